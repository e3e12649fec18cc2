#include "model/command_replies.h"

namespace cuelock {
namespace {

/// After the first reply. A sink with a slow disk delays its own by up to 100 ms.
constexpr Duration kMemberReplyTimeout = 150ms;
constexpr Duration kSilentMemberReplyTimeout = 10ms;

}  // namespace

std::vector<NodeId> list_affected_sinks(const Rig& rig, const SinkCommand& command) {
  if (command.verb == SinkVerb::kMute || command.verb == SinkVerb::kRestore)
    return rig.list_sinks();
  return rig.list_sinks(rig.get_surface(command.player));
}

void CommandReplies::add_reply(NodeId sink, const SinkCommandReply& reply) {
  if (std::exchange(sequence_, reply.sequence) != reply.sequence) {
    replies_.clear();
    first_reply_time_ = context_.now;
  }
  silent_sinks_.erase(sink);
  auto& stored = replies_[sink];
  if (reply.round.position >= stored.round.position) stored = reply;
}

std::optional<Reply> CommandReplies::find_answer(const SinkCommand& command) {
  if (command.sequence != sequence_) return std::nullopt;
  const auto* round = &context_.sink_round;
  for (const auto& [sink, reply] : replies_) {
    if (reply.round.position > round->position) round = &reply.round;
  }
  std::map<RefusalReason, std::vector<NodeId>> responders;
  std::vector<NodeId> missing;
  for (const NodeId sink : list_affected_sinks(context_.rig, command)) {
    // Every sink counts with a single sink, and before the first round.
    const bool has_round = round->position != LogPosition();
    const auto* member = round->find_member(sink);
    if (has_round && member == nullptr) continue;
    const auto found = replies_.find(sink);
    const bool has_replied = found != replies_.end() &&
                             (!has_round || (found->second.round.position == round->position &&
                                             found->second.member_id == member->id));
    (has_replied ? responders[found->second.refusal] : missing).push_back(sink);
  }
  if (responders.empty()) return std::nullopt;
  const bool are_silent =
      std::ranges::all_of(missing, [&](NodeId sink) { return silent_sinks_.contains(sink); });
  const auto timeout = are_silent ? kSilentMemberReplyTimeout : kMemberReplyTimeout;
  if (!missing.empty() && !context_.check_deadline(first_reply_time_ + timeout))
    return std::nullopt;
  silent_sinks_.insert(missing.begin(), missing.end());
  // The registers converge to the later command. A takeover acts on each sink by itself.
  if (responders.contains(RefusalReason::kSuperseded))
    return make_command_reply(RefusalReason::kSuperseded);
  auto answer = make_command_reply(responders.begin()->first);
  if (answer.status != ReplyStatus::kAcknowledged) return answer;
  std::ranges::copy(responders[RefusalReason::kNoStandby], std::back_inserter(missing));
  std::ranges::sort(missing);
  answer.unconfirmed_sinks = std::move(missing);
  return answer;
}

}  // namespace cuelock
