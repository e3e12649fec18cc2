#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "model/message.h"
#include "model/stored_state.h"

namespace cuelock {

[[nodiscard]] std::string encode_message(const Message& message);
[[nodiscard]] std::optional<Message> decode_message(std::string_view bytes);

[[nodiscard]] std::string encode_member_marker(const MemberMarker& marker);
[[nodiscard]] std::optional<MemberMarker> decode_member_marker(std::string_view bytes);

[[nodiscard]] std::string encode_log_record(const LogRecord& record);
[[nodiscard]] std::optional<LogRecord> decode_log_record(std::string_view bytes);

}  // namespace cuelock
