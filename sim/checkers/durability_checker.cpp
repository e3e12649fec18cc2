#include "sim/checkers/durability_checker.h"

namespace cuelock::sim {

void DurabilityChecker::observe_message(NodeId sender, NodeId /*destination*/,
                                        const Message& message,
                                        std::optional<GlobalTime> /*arrival*/) {
  if (const auto* request = std::get_if<AppendRequest>(&message)) {
    record_append_request(sender, *request);
  } else if (const auto* reply = std::get_if<AppendReply>(&message)) {
    check_recovery_state(sender, reply->recovery_state);
    check_append_reply(sender, *reply);
  } else if (const auto* vote = std::get_if<VoteReply>(&message)) {
    check_recovery_state(sender, vote->recovery_state);
    if (vote->granted && !vote->pre_vote) check_vote(sender, vote->term, vote->candidate);
  }
}

void DurabilityChecker::check_vote(NodeId voter, Term term, Incarnation candidate) {
  const auto& disk = cluster_.get_host(voter).get_disk();
  const std::tuple key(&disk, disk.get_destroyed_logs().size(), term);
  if (votes_.try_emplace(key, candidate).first->second != candidate) {
    throw Violation("voter-{} voted twice in term {}", voter.value, term.value);
  }
  const auto& synced = disk.get_synced_log().hard_state;
  if (synced.term != term || synced.voted_for != candidate) {
    throw Violation("the vote of voter-{} in term {} is not synced", voter.value, term.value);
  }
}

void DurabilityChecker::record_append_request(NodeId leader, const AppendRequest& request) {
  if (!entry_terms_.contains(request.term)) {
    check_vote(leader, request.term, cluster_.get_host(leader).get_incarnation());
  }
  auto& terms = entry_terms_[request.term];
  terms.resize(std::max(std::ssize(terms), request.slice.get_last_index().value + 1));
  auto index = request.slice.previous.index.value;
  terms[index] = request.slice.previous.term;
  for (const auto& entry : request.slice.entries) terms[++index] = entry.term;
}

void DurabilityChecker::check_append_reply(NodeId follower, const AppendReply& reply) {
  const auto index = reply.durable_index;
  if (index == LogIndex()) return;
  const auto& disk = cluster_.get_host(follower).get_disk();
  const auto& log = disk.get_synced_log().log;
  if (index > log.get_last_index()) {
    throw Violation("voter-{} acknowledged entry {}, which it has not synced", follower.value,
                    index.value);
  }
  const auto terms = entry_terms_.find(reply.term);
  if (terms == entry_terms_.end() || index.value >= std::ssize(terms->second) ||
      (terms->second[index.value] != Term() &&
       !log.contains({terms->second[index.value], index}))) {
    throw Violation("voter-{} acknowledged an entry {} that the leader of term {} has not sent",
                    follower.value, index.value, reply.term.value);
  }
  acknowledgements_[&disk] = {log.get_position(index), disk.get_destroyed_logs().size()};
}

void DurabilityChecker::check_recovery_state(NodeId voter, RecoveryState recovery_state) {
  const auto& disk = cluster_.get_host(voter).get_disk();
  const auto [position, replacement_count] = acknowledgements_[&disk];
  if (recovery_state != RecoveryState::kAdmitted ||
      disk.get_destroyed_logs().size() == replacement_count)
    return;
  if (disk.get_synced_log().log.get_last_position() < position) {
    throw Violation("voter-{} claims to be admitted, but has lost acknowledged entry {}",
                    voter.value, position.index.value);
  }
  acknowledgements_.erase(&disk);
}

}  // namespace cuelock::sim
