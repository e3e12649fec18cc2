#pragma once

#include <algorithm>
#include <compare>
#include <deque>
#include <optional>
#include <vector>

#include "base/shared_bytes.h"
#include "base/types.h"

namespace cuelock {

/// Identifies an entry and, by Raft's log matching property, every entry before it. The order is
/// Raft's "more up to date".
struct LogPosition {
  Term term;
  LogIndex index;
  auto operator<=>(const LogPosition&) const = default;
};

/// Consensus, storage and the feed copy entries without decoding them.
struct LogEntry {
  Term term;
  /// Players must hold this entry and the sink must release it. Other entries wake no player.
  bool timed = false;
  /// An encoded Operation; see wire/operation_codec.h.
  SharedBytes payload;
  /// Set if `payload` is instead one surface's part of a cue; see wire/projection.h.
  ShowFrame cue_frame;

  [[nodiscard]] bool is_projected_cue() const { return cue_frame != ShowFrame(); }
};

/// Consecutive entries that follow `previous`.
struct LogSlice {
  LogPosition previous;
  std::vector<LogEntry> entries;

  [[nodiscard]] LogIndex get_last_index() const { return previous.index + std::ssize(entries); }
  void truncate_after(LogIndex last) {
    entries.resize(std::clamp<std::int64_t>(last - previous.index, 0, std::ssize(entries)));
  }
};

/// The entries after a base position. Only a snapshot moves the base from the start of the log.
class Log {
 public:
  Log() = default;
  explicit Log(LogPosition base) : base_(base) {}

  [[nodiscard]] LogPosition get_base() const { return base_; }
  [[nodiscard]] LogIndex get_last_index() const { return base_.index + std::ssize(entries_); }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(get_last_index()); }
  [[nodiscard]] const LogEntry& get_entry(LogIndex index) const {
    return entries_.at(static_cast<std::size_t>(index - base_.index - 1));
  }
  [[nodiscard]] LogPosition get_position(LogIndex index) const {
    return index == base_.index ? base_ : LogPosition{get_entry(index).term, index};
  }
  /// Whether `position` is the base or an entry.
  [[nodiscard]] bool can_attach(LogPosition position) const {
    return position.index >= base_.index && position.index <= get_last_index() &&
           get_position(position.index) == position;
  }
  /// Below the base, the result is valid only for a `position` that is known to be committed.
  [[nodiscard]] bool contains(LogPosition position) const {
    return position.index < base_.index ? position < base_ : can_attach(position);
  }

  /// The last timed entry in (`after`, `last`].
  [[nodiscard]] std::optional<LogPosition> find_last_timed(LogIndex after, LogIndex last) const;
  /// The entries in (`after`, `last`].
  [[nodiscard]] LogSlice copy_slice(LogIndex after, LogIndex last) const;
  /// A prefix of the entries in (`after`, `last`], as at most kMaxBatchDatagramCount slices that
  /// each fit one datagram or hold one entry. An empty range gives one empty slice.
  [[nodiscard]] std::vector<LogSlice> copy_batch(LogIndex after, LogIndex last) const;

  /// The first index at which this log and `slice` have entries of different terms.
  [[nodiscard]] std::optional<LogIndex> find_conflict(const LogSlice& slice) const;
  /// Removes the suffix that conflicts with `slice` and appends the missing entries. Requires
  /// `can_attach(slice.previous)`.
  void merge_slice(const LogSlice& slice);
  void append_entry(LogEntry entry) { entries_.push_back(std::move(entry)); }
  void truncate_after(LogIndex last) {
    entries_.resize(static_cast<std::size_t>(last - base_.index));
  }
  /// Moves the base forward to `index`.
  void discard_through(LogIndex index);

 private:
  LogPosition base_;
  std::deque<LogEntry> entries_;
};

/// Payload bytes that fit one 1,500-byte packet beside the headers of any message.
inline constexpr std::size_t kDatagramPayloadBudget = 1280;
/// Datagrams sent to one node without waiting for it. They fit Linux's default socket buffer.
inline constexpr std::size_t kMaxBatchDatagramCount = 40;

}  // namespace cuelock
