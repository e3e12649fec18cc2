#pragma once

#include <span>
#include <string>

#include "model/message.h"

namespace cuelock {

/// Stands for handshakes, rejected datagrams and the received fragments before a message's last.
inline constexpr std::size_t kOtherMessageType = std::variant_size_v<Message>;

/// The name of each alternative of Message by its index, and then "Other".
[[nodiscard]] std::span<const std::string> list_message_types();

}  // namespace cuelock
