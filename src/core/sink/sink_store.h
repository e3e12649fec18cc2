#pragma once

#include <deque>

#include "storage/write_ahead_log.h"

namespace cuelock {

/// The sink's release, with its marker and its background copy of the released entries. No
/// release or tick waits for the disk, and a failing disk only delays the copy.
class SinkStore {
 public:
  SinkStore(NodeContext& context, Disk& disk);

  /// With a marker this is the highest release of any incarnation; otherwise a lower bound.
  [[nodiscard]] LogPosition get_release() const { return release_; }
  /// The tick in the marker. No incarnation has closed a later one.
  [[nodiscard]] std::optional<ShowFrame> get_marked_tick() const { return marked_tick_; }
  [[nodiscard]] const Log& get_stored_log() const { return file_.get_log(); }
  [[nodiscard]] ClockBound get_clock_bound() const { return file_.get_hard_state().clock_bound; }

  [[nodiscard]] bool is_hard_state_durable() const { return file_.is_hard_state_durable(); }
  [[nodiscard]] bool is_failing() const { return file_.is_failing(); }

  /// Must precede any use or announcement of `release`, and the presentation of `tick`. Only a sink
  /// of a pair has a release before it has the time.
  void write_marker(LogPosition release, std::optional<ShowFrame> tick);
  /// For a sink of a pair. Changes are stored by `write_member_marker`.
  [[nodiscard]] MemberMarker& get_member_marker() { return member_; }
  [[nodiscard]] const MemberMarker& get_member_marker() const { return member_; }
  void write_member_marker();
  [[nodiscard]] LogPosition get_merged_round() const { return member_.merged_round; }
  void set_merged_round(LogPosition round) {
    member_.merged_round = round;
    write_member_marker();
  }
  /// True while the results of a recent release wait for its entries to be stored.
  [[nodiscard]] bool has_pending_release() const { return !pending_releases_.empty(); }
  /// The release up to which the entries are stored, or have waited too long for that. Cues that
  /// are acknowledged only up to here survive the loss of every voter's disk and of this process.
  [[nodiscard]] LogIndex find_stored_release();
  /// Leaves the release as after a reboot.
  void discard_marker();
  [[nodiscard]] const OutputRegisters& get_registers() const {
    return file_.get_hard_state().registers;
  }
  [[nodiscard]] MuteState get_mute() const {
    return get_registers().get_write(rig_.get_mute_register()).value;
  }
  /// See OutputRegisters::merge_writes. The marker has the mute at once.
  std::vector<RegisterWrite> merge_writes(std::span<const RegisterWrite> writes);
  /// The last tick that an earlier process has checked for missed cues, if that is known.
  [[nodiscard]] std::optional<ShowFrame> get_checked_tick() const {
    return std::max(marked_tick_, file_.get_hard_state().checked_tick);
  }
  [[nodiscard]] HardState& get_hard_state() { return file_.get_hard_state(); }
  /// Starts storing the hard state and more released entries, unless a write is in progress.
  /// `log` is null while it has incomplete entries; the file then stays a valid lower bound.
  /// Returns whether a write is in progress or waits for entries to load.
  bool store_released(const Log* log, const ClockBound& clock_bound);

  /// See WriteAheadLog.
  [[nodiscard]] std::optional<std::string> take_snapshot_state() {
    return file_.take_snapshot_state();
  }
  [[nodiscard]] bool check_snapshot_due(LogIndex index) { return file_.check_snapshot_due(index); }
  void start_snapshot_write(PageStore::SnapshotEncoder encode_node_state) {
    file_.start_snapshot_write(std::move(encode_node_state));
  }

 private:
  struct PendingRelease {
    LogIndex previous_index;
    LogIndex index;
    LocalTime deadline;
  };

  NodeContext& context_;
  const Rig& rig_;
  Disk& disk_;
  /// No later Reschedule changes a stored entry, so the last one can serve as a release.
  WriteAheadLog file_;
  LogPosition release_;
  std::optional<ShowFrame> marked_tick_;
  MemberMarker member_;
  std::optional<MemberMarker> stored_member_;
  std::deque<PendingRelease> pending_releases_;
};

}  // namespace cuelock
