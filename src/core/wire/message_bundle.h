#pragma once

// A burst of cues takes 15 datagrams per receiver, and on separate machines each costs its sender
// 20 to 50 us. Compressed together, they take about 6 (journal/message-bundles.md).

#include <optional>
#include <span>
#include <string_view>

#include "model/message.h"

namespace cuelock {

/// A bundle is lost with any of its datagrams.
inline constexpr std::size_t kMaxBundleMessageCount = 8;
/// A shorter message is control traffic, and a longer one relies on the reuse of its fragments.
[[nodiscard]] bool can_bundle(std::string_view encoded_message);

/// Takes up to kMaxBundleMessageCount results of `encode_message`.
[[nodiscard]] MessageBundle make_bundle(std::span<const std::string_view> encoded_messages);
/// Empty if `bundle` is invalid.
[[nodiscard]] std::optional<std::vector<Message>> expand_bundle(const MessageBundle& bundle);

}  // namespace cuelock
