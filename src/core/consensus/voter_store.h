#pragma once

#include "storage/write_ahead_log.h"

namespace cuelock {

/// A voter's write-ahead log, and whether the voter may trust it.
///
/// A rolled-back disk looks valid. So an admitted voter copies the end of its chain of records to
/// the marker after each sync, before it sends anything that depends on that sync. A disk that has
/// the marked record therefore has everything that the voter ever promised.
class VoterStore : private WriteAheadLog {
 public:
  VoterStore(NodeContext& context, Disk& disk);

  /// Makes the next process unverified until `resolve_distrust`, because the voter may have run on
  /// another host since. A marker that does not match remains evidence of a rollback.
  static void distrust_marker(Disk& disk);

  using WriteAheadLog::append_operation;
  using WriteAheadLog::check_snapshot_due;
  using WriteAheadLog::get_durable;
  using WriteAheadLog::get_hard_state;
  using WriteAheadLog::get_log;
  using WriteAheadLog::get_sync_duration;
  using WriteAheadLog::merge_slice;
  using WriteAheadLog::start_snapshot_write;
  using WriteAheadLog::take_snapshot_state;

  [[nodiscard]] RecoveryState get_recovery_state() const { return recovery_state_; }
  /// Set while the disk matches a distrusted marker: the end of the log when it was last trusted.
  [[nodiscard]] std::optional<LogPosition> get_distrusted_position() const {
    return distrusted_position_;
  }
  /// Admits the voter, or removes the marker. Requires `get_distrusted_position()`.
  void resolve_distrust(bool is_marker_current);
  [[nodiscard]] Term get_term() const { return get_hard_state().term; }
  /// True once the current term and vote are synced.
  [[nodiscard]] bool is_vote_durable() const;

  /// Takes note of a completed write and updates the marker.
  void poll();
  /// Names the writer in the marker first, so that a restart recognises an unmarked record.
  void start_write();
  /// Called repeatedly once this incarnation's Readmit entry is committed.
  void complete_readmission(LogIndex readmit_index);

 private:
  /// Does nothing unless the marker matched at the start or the voter has been readmitted.
  void update_marker();

  NodeContext& context_;
  Disk& disk_;
  RecoveryState recovery_state_ = RecoveryState::kAdmitted;
  std::optional<LogPosition> distrusted_position_;
};

}  // namespace cuelock
