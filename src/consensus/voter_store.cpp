#include "consensus/voter_store.h"

namespace cuelock {
namespace {

std::optional<LogFileTail> read_marked_tail(Disk& disk) {
  const auto marker = disk.read_marker();
  if (!marker) return std::nullopt;
  return LogFileTail{(*marker)[0], (*marker)[1]};
}

}  // namespace

VoterStore::VoterStore(NodeContext& context, Disk& disk)
    : WriteAheadLog(context, disk, read_marked_tail(disk)), context_(context), disk_(disk) {
  const auto marked_tail = read_marked_tail(disk);
  if (marked_tail == get_durable().tail) return;
  context_.record_event("voter_recovering");
  if (marked_tail) {
    context_.record_event("disk_rollback_detected");
    get_hard_state().complete = false;
    disk_.write_marker(std::nullopt);
  }
  standing_ = get_hard_state().complete ? Standing::kUnverified : Standing::kEmpty;
}

bool VoterStore::is_vote_durable() const {
  const auto& durable = get_durable().hard_state;
  return durable.term == get_term() && durable.voted_for == get_hard_state().voted_for;
}

void VoterStore::poll() {
  if (finish_write() && standing_ == Standing::kAdmitted) write_marker();
}

void VoterStore::complete_readmission(LogIndex readmit_index) {
  if (standing_ == Standing::kAdmitted) return;
  // The record that stores this flag also stores every entry up to `readmit_index`.
  get_hard_state().complete = true;
  if (!get_durable().hard_state.complete || get_durable().last_index < readmit_index) return;
  context_.record_event("voter_readmitted");
  standing_ = Standing::kAdmitted;
  write_marker();
}

void VoterStore::write_marker() {
  disk_.write_marker(Marker{get_durable().tail.offset, get_durable().tail.hash, 0});
}

}  // namespace cuelock
