#pragma once

// The sink's record of every tick; docs/reference/formats.md has the layout.

#include <array>
#include <cstdint>
#include <istream>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>

#include "base/result.h"
#include "model/frame_record.h"

namespace cuelock {

/// A key block depends on no earlier block, so damage costs at most this many ticks.
inline constexpr std::uint64_t kKeyBlockInterval = 600;

struct RecordedTick {
  ClosedTick tick;
  /// Ticks immediately before this one that the sink closed but could not store.
  std::int64_t dropped_count = 0;
  /// If set, the block stores this instead of a tick.
  std::optional<EpochAssertion> assertion;

  bool operator==(const RecordedTick&) const = default;
};

/// What the encoder and the decoder both remember since the last key block.
struct FrameLogContext {
  std::uint64_t block_count = 0;
  /// The verdict, epoch and incarnation of each player's last record.
  std::unordered_map<std::uint64_t, std::array<std::uint64_t, 3>> players;
};

/// The first bytes of every frame log.
[[nodiscard]] std::string make_frame_log_header();

/// Appends one block to `output`. With a new `context`, it is a key block.
void encode_tick(const RecordedTick& recorded, FrameLogContext& context, std::string& output);

/// Reads one frame log in constant memory.
class FrameLogDecoder {
 public:
  explicit FrameLogDecoder(std::istream& input) : input_(input) {}

  /// The next tick, or nothing at the end of the input or at a torn last block. An error names the
  /// damaged bytes, and the next call continues after them.
  [[nodiscard]] Result<std::optional<RecordedTick>> read_tick();

 private:
  [[nodiscard]] Result<> read_header();
  [[nodiscard]] std::string_view peek_bytes(std::size_t byte_count);
  [[nodiscard]] std::optional<std::string_view> peek_payload();
  [[nodiscard]] Result<> skip_to_key_block();

  std::istream& input_;
  std::string buffer_;
  /// The offsets in the input of `buffer_` and of the next unread byte.
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t offset_ = 0;
  bool finished_ = false;
  std::uint32_t version_ = 0;
  FrameLogContext context_;
};

}  // namespace cuelock
