#pragma once

#include <algorithm>
#include <compare>
#include <deque>
#include <optional>
#include <vector>

#include "base/shared_bytes.h"
#include "base/types.h"
#include "model/spilled_sequence.h"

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
  /// The content of a log without a base, for a stored snapshot.
  struct Image {
    SpilledSequence::Image spilled;
    std::vector<LogPosition> term_starts;
    std::vector<LogEntry> resident;
  };

  Log() = default;
  explicit Log(LogPosition base) : base_(base) {}
  /// Spills all but the last `resident_count` entries to `store`. Positions stay in memory, but
  /// reading a spilled entry may wait for the disk or throw; see `prefetch_entries`.
  Log(PageStore& store, std::size_t resident_count)
      : spilled_(store), resident_count_(resident_count) {}

  [[nodiscard]] LogPosition get_base() const { return base_; }
  [[nodiscard]] LogIndex get_last_index() const {
    return get_last_spilled_index() + std::ssize(resident_);
  }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(get_last_index()); }
  [[nodiscard]] LogEntry get_entry(LogIndex index) const;
  [[nodiscard]] LogPosition get_position(LogIndex index) const {
    const bool is_resident = index > get_last_spilled_index();
    return {is_resident ? get_resident_entry(index).term : get_spilled_term(index), index};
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

  /// Starts loading the spilled entries that follow `after`. Returns the last index up to which
  /// they can be read at once. If that exceeds `after`, it covers one `copy_batch`.
  [[nodiscard]] LogIndex prefetch_entries(LogIndex after) const;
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
  void append_entry(LogEntry entry);
  void truncate_after(LogIndex last);
  /// Moves the base forward to `index`. Requires a log that does not spill.
  void discard_through(LogIndex index);
  /// Removes every entry.
  void reset_base(LogPosition base = {});

  /// Has at least the entries up to `last`. It reads no page.
  [[nodiscard]] Image copy_image(LogIndex last) const;
  void restore_image(Image image);

 private:
  [[nodiscard]] LogIndex get_last_spilled_index() const { return base_.index + spilled_.size(); }
  [[nodiscard]] const LogEntry& get_resident_entry(LogIndex index) const {
    return resident_.at(static_cast<std::size_t>(index - get_last_spilled_index() - 1));
  }
  /// `index` may be that of the base.
  [[nodiscard]] Term get_spilled_term(LogIndex index) const;

  LogPosition base_;
  SpilledSequence spilled_;
  /// The first spilled entry of each term.
  std::vector<LogPosition> term_starts_;
  std::size_t resident_count_ = SIZE_MAX;
  std::deque<LogEntry> resident_;
};

/// Payload bytes that fit one 1,500-byte packet beside the headers of any message.
inline constexpr std::size_t kDatagramPayloadBudget = 1280;
/// Datagrams sent to one node without waiting for it. They fit Linux's default socket buffer.
inline constexpr std::size_t kMaxBatchDatagramCount = 40;

}  // namespace cuelock
