#include "voter/level_replicator.h"

namespace cuelock {
namespace {

/// A sync can delay a GO, so it is only the fallback.
constexpr Duration kCopyTimeout = 20ms;
constexpr Duration kCleanupInterval = 1s;
/// Fewer moves fit one datagram, which is cheap enough to send to every voter.
constexpr std::size_t kMinLargeCopyMoveCount = 64;

}  // namespace

LevelReplicator::LevelReplicator(NodeContext& context, VoterStore& store, LevelCoalescer& levels,
                                 std::vector<AttemptReply>& replies)
    : context_(context),
      store_(store),
      levels_(levels),
      replies_(replies),
      copied_sequences_(context.rig.voter_count) {
  levels.adopt_moves(store.get_hard_state().fader_moves);
}

void LevelReplicator::add_attempt(AttemptId attempt) {
  const auto timeout = context_.rig.voter_count > 1 ? kCopyTimeout : Duration();
  attempts_.push_back(
      {attempt, ++last_sequence_, context_.now + timeout, levels_.get_last_serial()});
  copy_timer_.reset();
  // While an earlier attempt is unanswered, one of the usual receivers may have failed.
  if (attempts_.size() == 1) is_copy_repeated_ = false;
}

void LevelReplicator::receive_copy(const Origin& origin, const LevelCopy& copy) {
  levels_.adopt_moves(copy.moves);
  context_.send_message(origin.node, LevelCopyReply{origin.incarnation, copy.sequence});
}

void LevelReplicator::receive_reply(NodeId voter, const LevelCopyReply& reply) {
  if (reply.copy_sender != context_.incarnation) return;
  auto& sequence = copied_sequences_.at(voter.value);
  sequence = std::max(sequence, reply.sequence);
}

void LevelReplicator::poll(Duration reply_timeout) {
  auto& stored = store_.get_hard_state().fader_moves;
  // With its old time, a stored move would replace a later one after the next restart.
  if (levels_.take_time_change() && !stored.actions.empty()) stored = levels_.list_pending_moves();
  if (attempts_.empty()) {
    if (!stored.actions.empty() && context_.check_interval(next_cleanup_time_, kCleanupInterval) &&
        levels_.list_pending_moves().actions.empty())
      stored = {};
    return;
  }
  store_moves();
  for (; !attempts_.empty() && is_safe(attempts_.front().sequence); attempts_.pop_front()) {
    if (is_copied(attempts_.front().sequence)) copied_serial_ = attempts_.front().move_serial;
    replies_.push_back({attempts_.front().id, {ReplyStatus::kAcknowledged}});
  }
  for (; !attempts_.empty() && context_.now >= attempts_.front().store_time + kRequestTimeout;
       attempts_.pop_front())
    replies_.push_back({attempts_.front().id, {ReplyStatus::kUnconfirmed}});
  if (attempts_.empty() || !copy_timer_.check_due(context_, reply_timeout)) return;
  auto voters = context_.rig.list_nodes(Role::kVoter);
  std::erase_if(voters, [&](NodeId voter) {
    return voter == context_.id || copied_sequences_[voter.value] == last_sequence_;
  });
  auto moves = levels_.list_pending_moves(copied_serial_);
  // A large copy first goes only to a majority, made of the voters that answered most recently.
  if (!std::exchange(is_copy_repeated_, true) && moves.actions.size() >= kMinLargeCopyMoveCount) {
    std::ranges::stable_sort(voters, std::greater{},
                             [&](NodeId voter) { return copied_sequences_[voter.value]; });
    voters.resize(copied_sequences_.size() / 2);
  }
  context_.multicast_message(voters, LevelCopy{std::move(moves), last_sequence_});
}

bool LevelReplicator::is_copied(std::int64_t sequence) const {
  const auto copy_count =
      std::ranges::count_if(copied_sequences_, [&](auto copied) { return copied >= sequence; });
  return copy_count > 0 && copy_count >= std::ssize(copied_sequences_) / 2;
}

void LevelReplicator::store_moves() {
  auto& stored = store_.get_hard_state().fader_moves;
  const auto& synced = store_.get_durable().hard_state.fader_moves;
  if (stored != synced) return;
  synced_sequence_ = stored_sequence_;
  const auto first = std::ranges::find_if(
      attempts_, [&](const auto& attempt) { return !is_safe(attempt.sequence); });
  if (first == attempts_.end() || !context_.check_deadline(first->store_time)) return;
  stored = levels_.list_pending_moves();
  stored_sequence_ = last_sequence_;
  if (stored == synced) synced_sequence_ = stored_sequence_;
}

}  // namespace cuelock
