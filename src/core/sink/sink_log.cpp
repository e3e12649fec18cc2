#include "sink/sink_log.h"

namespace cuelock {

SinkLog::SinkLog(NodeContext& context, Disk& disk)
    : is_paired(context.rig.has_sink_pairs()),
      store(context, disk),
      feed(context, store.get_stored_log(), load_sink_snapshot(context, store)),
      entries(feed.get_log()),
      confirmations(context.rig.get_all_surfaces() -
                    context.rig.get_pair_surfaces(context.rig.get_pair(context.id))),
      timeline(context, entries, feed.get_snapshots(), [this](const TimedRequest& request) {
        confirmations.add_request(request);
        panics.add_request(request);
      }) {}

void SinkLog::receive_update(NodeId source, const FeedUpdate& update) {
  const auto partial_index = feed.get_partial_index();
  feed.receive_update(source, update, store.get_release());
  if (feed.get_partial_index() != LogIndex() || partial_index <= timeline.get_decided_index())
    return;
  // The complete entries tell which surfaces must still confirm them. Later cues keep their
  // confirmations, because their frames may have passed.
  follow_log();
  const auto previous = confirmations;
  timeline.request_rebuild(LogIndex());
  follow_log();
  confirmations.restore_groups_after(previous, partial_index);
}

void SinkLog::follow_log() {
  // Until the sink can present or release, the timeline would only accumulate the whole history.
  if (!is_presented && !has_current_release() &&
      (is_paired || limit == LogPosition() || !entries.contains(limit))) {
    feed.fold_old_entries();
    return;
  }
  timeline.follow_log(has_current_release() ? store.get_release().index : LogIndex());
  confirmations.forget_decided(timeline.get_decided_index());
}

void SinkLog::advance_release(LogPosition position, std::optional<ShowFrame> closed_tick) {
  confirmations.start_release(store.get_release().index);
  store.write_marker(position, closed_tick);
  follow_log();
}

}  // namespace cuelock
