#include "feed/feed_follower.h"

namespace cuelock {
namespace {

std::vector<NodeId> list_fallback_sources(const Rig& rig, NodeId id) {
  auto sources = rig.list_nodes(Role::kVoter);
  if (rig.get_role(id) == Role::kPlayer) {
    sources.push_back(rig.get_player(rig.get_surface(id), 1 - rig.get_slot(id)));
    sources.push_back(rig.get_sink());
  } else {
    std::ranges::copy(rig.list_nodes(Role::kPlayer), std::back_inserter(sources));
  }
  return sources;
}

}  // namespace

FeedFollower::FeedFollower(NodeContext& context, Log initial_log)
    : context_(context),
      log_(std::move(initial_log)),
      fetcher_(context, log_, list_fallback_sources(context.rig, context.id)) {}

void FeedFollower::receive_update(NodeId source, const FeedUpdate& update, LogPosition release) {
  const auto previous_last = log_.get_last_position();
  if (can_merge(update, release)) log_.merge_slice(update.slice);
  if (!log_.contains(previous_last)) context_.record_event("feed_suffix_replaced");
  fetcher_.observe_update(source, update, log_.get_last_position() != previous_last);
}

bool FeedFollower::can_merge(const FeedUpdate& update, LogPosition release) const {
  if (!log_.contains(update.slice.previous)) return false;
  const auto conflict = log_.find_conflict(update.slice);
  if (!conflict) return true;
  // A log with a higher last term has every committed entry of this one.
  if (update.target.term <= log_.get_last_position().term) return false;
  return *conflict > release.index || !log_.contains(release) || update.release > release;
}

}  // namespace cuelock
