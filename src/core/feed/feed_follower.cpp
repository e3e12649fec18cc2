#include "feed/feed_follower.h"

#include "wire/projection.h"

namespace cuelock {
namespace {

constexpr int kMaxBatchesPerTick = 16;
/// The sink settles for a player's log only if no voter has sent it a whole batch for this long.
constexpr Duration kPlayerSourceDelay = 50ms;

std::vector<NodeId> list_fallback_sources(const Rig& rig, NodeId id) {
  auto sources = rig.list_nodes(Role::kVoter);
  if (rig.get_role(id) == Role::kPlayer) {
    std::ranges::copy(rig.list_sinks(rig.get_surface(id)), std::back_inserter(sources));
    sources.push_back(rig.get_partner(id));
  } else {
    for (const auto node : rig.list_nodes()) {
      if (node != id && !rig.is_voter(node)) sources.push_back(node);
    }
    sources.push_back(sources.front());
  }
  return sources;
}

}  // namespace

FeedFollower::FeedFollower(NodeContext& context, Log initial_log,
                           std::optional<SnapshotBuilder::Image> initial_state)
    : context_(context),
      log_(std::move(initial_log)),
      snapshots_(context, log_, std::move(initial_state)),
      fetcher_(context, log_, list_fallback_sources(context.rig, context.id)),
      server_(context, log_, snapshots_) {
  fold_old_entries();
}

void FeedFollower::fold_old_entries() {
  const auto last =
      log_.get_last_index() - (kRetainedIntervalCount * context_.rig.snapshot_interval);
  while (snapshots_.fold_batch(last)) {
  }
}

void FeedFollower::receive_update(NodeId source, const FeedUpdate& update, LogPosition release) {
  if (update.projection.size() == 0) {
    if (!update.continued && !update.slice.entries.empty() &&
        log_.can_attach(update.slice.previous))
      voter_feed_time_ = context_.now;
    merge_update(source, update, release);
    if (backfill_ && backfill_->receive_update(source, update)) backfill_.reset();
    return;
  }
  FeedUpdate expanded{{update.slice.previous, expand_projection(update.projection)},
                      update.target,
                      update.release,
                      update.continued};
  if (!is_sink()) {
    merge_update(source, expanded, release);
  } else if (needs_player_source(release) && log_.can_attach(update.slice.previous)) {
    // The sink cannot release a projected cue, because it does not know the cue's surfaces.
    expanded.slice.truncate_after(release.index);
    if (!backfill_) backfill_.emplace(context_, log_);
    merge_update(source, expanded, release);
    backfill_->set_target(log_.get_last_index());
  } else if (update.target >= release) {
    // The answer came too early. This keeps the fetcher from backing off meanwhile.
    fetcher_.announce_position(source, release);
  }
}

void FeedFollower::merge_update(NodeId source, const FeedUpdate& update, LogPosition release) {
  const auto previous_last = log_.get_last_position();
  if (contradicts_snapshot(update, release)) log_.reset_base();
  if (can_merge(update, release)) log_.merge_slice(update.slice);
  if (!log_.contains(previous_last)) context_.record_event("feed_suffix_replaced");
  if (!log_.contains(snapshots_.get_read_position())) {
    // A new generation has replaced released entries.
    if (log_.get_base() != LogPosition()) log_.reset_base();
    snapshots_.install_snapshot(std::nullopt);
  }
  fetcher_.observe_update(source, update, log_.get_last_position() != previous_last);
}

void FeedFollower::receive_snapshot(const Snapshot& snapshot, LogPosition release) {
  if (snapshot.position <= log_.get_last_position() || (is_sink() && !needs_player_source(release)))
    return;
  context_.record_event("snapshot_installed");
  if (is_sink()) {
    if (!backfill_) backfill_.emplace(context_, log_);
    backfill_->set_target(snapshot.position.index);
  }
  log_.reset_base(snapshot.position);
  snapshots_.install_snapshot(snapshot);
}

void FeedFollower::serve_fetch(NodeId requester, const FetchRequest& request, LogPosition release) {
  server_.serve_fetch(requester, request, release, get_partial_index());
}

void FeedFollower::poll(LogPosition release) {
  fetcher_.poll(release, !log_.contains(release));
  if (backfill_) backfill_->poll();
}

void FeedFollower::compact_log(LogPosition release) {
  if (!log_.contains(release)) return;
  for (int count = 0; count < kMaxBatchesPerTick; ++count) {
    const auto readable_index = log_.prefetch_entries(snapshots_.get_read_position().index);
    if (!snapshots_.fold_batch(release.index, readable_index)) break;
  }
  if (is_sink()) return;
  log_.discard_through(snapshots_.get_position().index -
                       (kRetainedIntervalCount * context_.rig.snapshot_interval));
}

bool FeedFollower::needs_player_source(LogPosition release) const {
  return !log_.contains(release) && context_.now - voter_feed_time_ > kPlayerSourceDelay;
}

bool FeedFollower::contradicts_snapshot(const FeedUpdate& update, LogPosition release) const {
  const auto base = log_.get_base();
  if (update.release <= std::max(release, base)) return false;
  const auto offset = base.index - update.slice.previous.index;
  if (offset < 0 || offset > std::ssize(update.slice.entries))
    return update.release.index <= base.index;
  return base.term !=
         (offset == 0 ? update.slice.previous.term : update.slice.entries[offset - 1].term);
}

bool FeedFollower::can_merge(const FeedUpdate& update, LogPosition release) const {
  if (!log_.can_attach(update.slice.previous)) return false;
  const auto conflict = log_.find_conflict(update.slice);
  if (!conflict) return true;
  // A log with a higher last term has every committed entry of this one.
  if (update.target.term <= log_.get_last_position().term) return false;
  return *conflict > release.index || !log_.contains(release) || update.release > release;
}

}  // namespace cuelock
