#include "sim/checkers/consensus_checker.h"

#include "wire/operation_codec.h"

namespace cuelock::sim {

void ConsensusChecker::observe_message(NodeId sender, NodeId /*destination*/,
                                       const Message& message,
                                       std::optional<GlobalTime> /*arrival*/) {
  if (const auto* append = std::get_if<AppendRequest>(&message)) {
    check_single_leader(sender, append->term);
    check_append_request(*append);
    check_commit_advance(*append);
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

/// Until a majority has an entry of the leader's term, a voter with a log of an intermediate term
/// could be elected and replace whatever the leader commits.
void ConsensusChecker::check_commit_advance(const AppendRequest& request) {
  auto& commit_index =
      commit_indexes_.try_emplace(request.term, request.commit_index).first->second;
  if (std::exchange(commit_index, request.commit_index) >= request.commit_index) return;
  if (!is_synced_on_majority(
          [&](const Log& log) { return log.get_last_position().term >= request.term; })) {
    throw Violation("entry {} is committed before a majority has synced an entry of term {}",
                    commit_index.value, request.term.value);
  }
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
  const auto can_send = [&, start = first_send_time](NodeId source, NodeId destination) {
    return !cluster_.get_network().is_down_since(source, destination, start);
  };
  const auto can_receive = [&](NodeId node, NodeId peer) { return can_send(peer, node); };
  const auto reaches_majority = [&](NodeId voter) {
    return is_linked_to_majority(voter, can_send);
  };
  // A voter that can only receive may repeat the answer to a request that another one forwarded.
  if (std::ranges::none_of(receivers, reaches_majority) ||
      !is_linked_to_majority(attempt.voter, can_receive)) {
    throw Violation("P5: voter-{} acknowledged new request {} while cut off from a majority",
                    attempt.voter.value, attempt.request.request_id);
  }
}

bool ConsensusChecker::is_linked_to_majority(
    NodeId voter, const std::function<bool(NodeId, NodeId)>& has_link) const {
  NodeList linked{voter};
  for (std::size_t index = 0; index < linked.size(); ++index) {
    for (const auto peer : exclude_nodes(cluster_.get_voters(), linked)) {
      if (has_link(linked[index], peer)) linked.push_back(peer);
    }
  }
  return 2 * linked.size() > cluster_.get_voters().size();
}

/// A voter that had synced the entry before a fault destroyed its disk, or its host was replaced,
/// still counts.
bool ConsensusChecker::is_synced_on_majority(
    const std::function<bool(const Log&)>& has_entry) const {
  const auto synced_count = std::ranges::count_if(cluster_.get_voters(), [&](NodeId voter) {
    return std::ranges::any_of(cluster_.list_hosts(voter), [&](Host* host) {
      const auto& disk = host->get_disk();
      return has_entry(disk.get_synced_log().log) ||
             std::ranges::any_of(disk.get_destroyed_logs(), has_entry);
    });
  });
  return 2 * synced_count > std::ssize(cluster_.get_voters());
}

}  // namespace cuelock::sim
