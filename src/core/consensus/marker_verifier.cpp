#include "consensus/marker_verifier.h"

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr Duration kQueryInterval = 50ms;
/// How long distrusted voters wait for another voter's objection before they confirm each other.
constexpr Duration kObjectionTimeout = 300ms;

/// Whether a process of `voter` other than `incarnation` has a Readmit entry after `position`.
bool has_later_readmission(const Log& log, LogPosition position, NodeId voter,
                           Incarnation incarnation) {
  for (auto index = log.get_last_index(); log.get_position(index) > position; index = index - 1) {
    const auto entry = log.get_entry(index);
    if (entry.timed) continue;
    const auto operation = decode_entry(entry);
    const auto* readmit = std::get_if<Readmit>(&operation);
    if (readmit != nullptr && readmit->voter == voter && readmit->incarnation != incarnation)
      return true;
  }
  return false;
}

}  // namespace

void MarkerVerifier::answer_query(const Origin& origin, const ReadmissionQuery& query) {
  const bool is_admitted = store_.get_recovery_state() == RecoveryState::kAdmitted;
  const bool is_readmitted =
      has_later_readmission(store_.get_log(), query.position, origin.node, origin.incarnation);
  if (!is_readmitted && !is_admitted && !store_.get_distrusted_position()) return;
  context_.send_message(origin.node,
                        ReadmissionReport{origin.incarnation, is_readmitted, is_admitted});
}

void MarkerVerifier::receive_report(NodeId sender, const ReadmissionReport& report) {
  if (report.query_sender != context_.incarnation || !store_.get_distrusted_position()) return;
  if (report.is_readmitted) {
    witnesses_ = admitted_witnesses_ = {};
    store_.resolve_distrust(false);
    return;
  }
  witnesses_.set(sender.value);
  if (report.is_admitted) admitted_witnesses_.set(sender.value);
}

void MarkerVerifier::poll(bool has_sink_release) {
  const auto position = store_.get_distrusted_position();
  if (!position) return;
  first_query_time_ = std::min(first_query_time_, context_.now);
  // Voters that have all returned to former hosts find their Readmit entries in the sink's log.
  if (completes_majority(admitted_witnesses_) ||
      (has_witness_majority() && has_sink_release &&
       context_.now - first_query_time_ >= kObjectionTimeout)) {
    store_.resolve_distrust(
        !has_later_readmission(store_.get_log(), *position, context_.id, context_.incarnation));
  } else if (context_.check_interval(next_query_time_, kQueryInterval)) {
    for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
      if (voter != context_.id && !admitted_witnesses_[voter.value])
        context_.send_message(voter, ReadmissionQuery{*position});
    }
  }
}

// A single voter has no witness. Its election is unanimous.
bool MarkerVerifier::completes_majority(VoterSet others) const {
  return others.any() && others.count() >= context_.rig.voter_count / 2;
}

}  // namespace cuelock
