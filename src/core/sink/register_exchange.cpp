#include "sink/register_exchange.h"

namespace cuelock {
namespace {

constexpr Duration kMergeQueryInterval = 5ms;
/// Repairs the loss of a write while no voter runs.
constexpr Duration kRepairQueryInterval = 100ms;
/// A member that stays silent for this time has ended, and no round has been able to exclude it.
constexpr Duration kMergeTimeout = 500ms;

}  // namespace

const SinkMember* RegisterExchange::find_own_member() const {
  const auto* member = context_.sink_round.find_member(context_.id);
  return member != nullptr && member->id == store_.get_member_marker().state.id ? member : nullptr;
}

bool RegisterExchange::is_merged() const {
  const auto* member = find_own_member();
  return member != nullptr && merged_round_ >= member->joined_round;
}

RegisterUpdate RegisterExchange::make_copy(bool is_query) const {
  return {store_.get_registers().list_writes(), context_.sink_round.position, is_merged(),
          is_query};
}

bool RegisterExchange::track_membership() {
  const auto* member = find_own_member();
  if (member == nullptr) return false;
  if (std::exchange(joined_round_, member->joined_round) != member->joined_round) {
    senders_.clear();
    merge_deadline_ = context_.now + kMergeTimeout;
    next_query_time_ = context_.now;
  }
  return true;
}

void RegisterExchange::observe_update(NodeId sender, const RegisterUpdate& update) {
  // A member that has not adopted `joined_round_` may yet acknowledge a write without this sink.
  if (track_membership() && (context_.rig.is_voter(sender) || update.round >= joined_round_)) {
    senders_.insert(sender);
    if (update.is_merged) merged_round_ = std::max(merged_round_, joined_round_);
  }
  if (update.is_query) context_.send_message(sender, make_copy(false));
}

bool RegisterExchange::has_every_copy() const {
  const std::size_t voter_count =
      std::ranges::count_if(senders_, [&](NodeId node) { return context_.rig.is_voter(node); });
  return 2 * voter_count > context_.rig.voter_count &&
         std::ranges::all_of(context_.sink_round.members, [&](const SinkMember& member) {
           return member.sink == context_.id || senders_.contains(member.sink);
         });
}

void RegisterExchange::poll() {
  const auto& rig = context_.rig;
  bool is_merging = track_membership() && !is_merged();
  if (is_merging && (has_every_copy() || context_.check_deadline(merge_deadline_))) {
    context_.record_event(has_every_copy() ? "registers_merged_from_all"
                                           : "register_merge_timeout");
    merged_round_ = joined_round_;
    is_merging = false;
  }
  // Only a marker with a tick has the mute.
  if (store_.get_marked_tick() && store_.get_merged_round() < merged_round_)
    store_.set_merged_round(merged_round_);
  if (!context_.check_interval(next_query_time_,
                               is_merging ? kMergeQueryInterval : kRepairQueryInterval))
    return;
  auto nodes = rig.list_voters_and_sinks();
  std::erase_if(nodes, [&](NodeId node) {
    if (node == context_.id) return true;
    return !is_merging && !(rig.is_sink(node) && (node == context_.sink_round.arbiter ||
                                                  rig.get_pair(node) == rig.get_pair(context_.id)));
  });
  context_.multicast_message(nodes, make_copy(true));
}

}  // namespace cuelock
