#include "sim/consensus_checker.h"

#include "wire/operation_codec.h"

namespace cuelock::sim {

void ConsensusChecker::observe_message(NodeId sender, NodeId /*destination*/,
                                       const Message& message,
                                       std::optional<GlobalTime> /*arrival*/) {
  if (const auto* append = std::get_if<AppendRequest>(&message)) {
    check_single_leader(sender, append->term);
    check_append_request(*append);
  } else if (const auto* release = std::get_if<ReleaseRequest>(&message)) {
    if (sender != release->leader) return;
    check_single_leader(sender, release->round.term);
    check_commit(release->round.term, release->limit);
  }
}

void ConsensusChecker::check_single_leader(NodeId sender, Term term) {
  const auto incarnation = cluster_.get_host(sender).get_incarnation();
  if (leaders_.try_emplace(term, incarnation).first->second != incarnation) {
    throw Violation("voter-{} is the second leader of term {}", sender.value, term.value);
  }
}

void ConsensusChecker::check_append_request(const AppendRequest& request) {
  auto position = request.slice.previous;
  const auto check_position = [&] {
    if (position.index == commit_position_.index && position != commit_position_ &&
        request.term > commit_term_) {
      throw Violation("the leader of term {} has replaced committed entry {}", request.term.value,
                      position.index.value);
    }
    if (position.index <= request.commit_index) check_commit(request.term, position);
  };
  check_position();
  for (const auto& entry : request.slice.entries) {
    position = {entry.term, position.index + 1};
    check_position();
  }
}

void ConsensusChecker::check_commit(Term leader_term, LogPosition position) {
  if (position.index <= commit_position_.index) return;
  if (!is_synced_on_majority([&](const Log& log) { return log.contains(position); })) {
    throw Violation("entry {} is committed in term {} but not synced on a majority",
                    position.index.value, leader_term.value);
  }
  commit_position_ = position;
  commit_term_ = leader_term;
}

void ConsensusChecker::observe_request(const Attempt& attempt) {
  submissions_.try_emplace(attempt.request.request_id, Submissions{attempt.sent_at})
      .first->second.voters.insert(attempt.voter);
}

void ConsensusChecker::observe_reply(const Attempt& attempt) {
  if (attempt.reply->status != ReplyStatus::kAcknowledged) return;
  check_durability(attempt);
  check_majority_reachable(attempt);
}

void ConsensusChecker::check_durability(const Attempt& attempt) const {
  const auto index = attempt.reply->log_index;
  const auto has_request = [&](const Log& log) {
    if (index == LogIndex() || index > log.get_last_index()) return false;
    const auto operation = decode_entry(log.get_entry(index));
    const auto* stamped = std::get_if<StampedRequest>(&operation);
    return stamped != nullptr && stamped->request.request_id == attempt.request.request_id;
  };
  if (!is_synced_on_majority(has_request)) {
    throw Violation("P1: request {} is acknowledged as entry {}, which is not synced on a majority",
                    attempt.request.request_id, index.value);
  }
}

void ConsensusChecker::check_majority_reachable(const Attempt& attempt) const {
  const auto& [first_send_time, receivers] = submissions_.at(attempt.request.request_id);
  NodeList reachable(receivers.begin(), receivers.end());
  for (std::size_t index = 0; index < reachable.size(); ++index) {
    for (const auto voter : exclude_nodes(cluster_.get_voters(), reachable)) {
      if (!cluster_.get_network().is_down_since(reachable[index], voter, first_send_time)) {
        reachable.push_back(voter);
      }
    }
  }
  if (2 * reachable.size() < cluster_.get_voters().size()) {
    throw Violation("P5: voter-{} acknowledged new request {} while cut off from a majority",
                    attempt.voter.value, attempt.request.request_id);
  }
}

/// A voter that had synced the entry before a fault destroyed its disk still counts.
bool ConsensusChecker::is_synced_on_majority(
    const std::function<bool(const Log&)>& has_entry) const {
  const auto synced_count = std::ranges::count_if(cluster_.get_voters(), [&](NodeId voter) {
    const auto& disk = cluster_.get_host(voter).get_disk();
    return has_entry(disk.get_synced_log().log) ||
           std::ranges::any_of(disk.get_destroyed_logs(), has_entry);
  });
  return 2 * synced_count > std::ssize(cluster_.get_voters());
}

}  // namespace cuelock::sim
