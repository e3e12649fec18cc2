#include "consensus/voter_store.h"

namespace cuelock {
namespace {

/// Matches no file. It preserves the evidence of a rollback until the voter is readmitted.
constexpr Marker kRollbackMarker{1, 0, 0};
/// The integer of the marker that `distrust_marker` sets to 1.
constexpr std::size_t kDistrustIndex = 3;
/// The distrusted position, or 0 until a process has started with that marker.
constexpr std::size_t kTermIndex = 4;
constexpr std::size_t kLogIndexIndex = 5;

std::optional<WriteAheadLog::MarkedTail> read_marked_tail(Disk& disk) {
  const auto marker = disk.read_marker();
  if (!marker) return std::nullopt;
  return WriteAheadLog::MarkedTail{{(*marker)[0], (*marker)[1]}, Incarnation((*marker)[2])};
}

}  // namespace

VoterStore::VoterStore(NodeContext& context, Disk& disk)
    : WriteAheadLog(context, disk, read_marked_tail(disk)), context_(context), disk_(disk) {
  if (disk.get_write_state() == Disk::WriteState::kFailed) {
    // An unreadable log is no evidence of a rollback. The marker stays valid for the next process.
    recovery_state_ = RecoveryState::kEmpty;
    return;
  }
  const auto marked = read_marked_tail(disk);
  const bool matches_marker = marked && marked->tail == get_durable().tail;
  if (matches_marker && disk.read_marker().value()[kDistrustIndex] == 0) return;
  context_.record_event("voter_recovering");
  if (matches_marker) {
    const auto marker = disk.read_marker().value();
    const LogPosition position{Term(marker[kTermIndex]), LogIndex(marker[kLogIndexIndex])};
    distrusted_position_ = position == LogPosition() ? get_log().get_last_position() : position;
  } else if (marked) {
    // The disk is behind the marker, or was written elsewhere and may have been rolled back there.
    context_.record_event("disk_rollback_detected");
    get_hard_state().complete = false;
    disk_.write_marker(kRollbackMarker);
  }
  recovery_state_ = get_hard_state().complete ? RecoveryState::kUnverified : RecoveryState::kEmpty;
}

void VoterStore::distrust_marker(Disk& disk) {
  auto marker = disk.read_marker();
  if (marker) (*marker)[kDistrustIndex] = 1;
  disk.write_marker(marker);
}

void VoterStore::resolve_distrust(bool is_marker_current) {
  context_.record_event(is_marker_current ? "voter_marker_confirmed" : "voter_marker_discarded");
  distrusted_position_.reset();
  if (!is_marker_current) return disk_.write_marker(std::nullopt);
  recovery_state_ = RecoveryState::kAdmitted;
  update_marker();
}

bool VoterStore::is_vote_durable() const {
  const auto& durable = get_durable().hard_state;
  return durable.term == get_term() && durable.voted_for == get_hard_state().voted_for;
}

void VoterStore::poll() {
  if (finish_write()) update_marker();
}

void VoterStore::start_write() {
  if (!is_write_due()) return;
  update_marker();
  WriteAheadLog::start_write();
}

void VoterStore::complete_readmission(LogIndex readmit_index) {
  if (recovery_state_ == RecoveryState::kAdmitted) return;
  // The record that stores this flag also stores every entry up to `readmit_index`.
  get_hard_state().complete = true;
  if (!get_durable().hard_state.complete || get_durable().last_index < readmit_index) return;
  context_.record_event("voter_readmitted");
  recovery_state_ = RecoveryState::kAdmitted;
  distrusted_position_.reset();
  update_marker();
}

void VoterStore::update_marker() {
  if (recovery_state_ != RecoveryState::kAdmitted && !distrusted_position_) return;
  Marker marker{get_durable().tail.packed_address, get_durable().tail.hash, get_writer().value};
  if (distrusted_position_) {
    marker[kDistrustIndex] = 1;
    marker[kTermIndex] = distrusted_position_->term.value;
    marker[kLogIndexIndex] = distrusted_position_->index.value;
  }
  disk_.write_marker(marker);
}

}  // namespace cuelock
