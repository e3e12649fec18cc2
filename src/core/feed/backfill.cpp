#include "feed/backfill.h"

namespace cuelock {

Backfill::Backfill(NodeContext& context, Log& log)
    : context_(context),
      log_(log),
      prefix_(log),
      fetcher_(context, prefix_, context.rig.list_nodes(Role::kVoter)) {
  context.record_event("backfill_started");
}

void Backfill::poll() {
  fetcher_.poll({}, true);
}

bool Backfill::receive_update(NodeId source, const FeedUpdate& update) {
  // A new generation may have shortened the log.
  const auto target = log_.get_position(std::min(target_, log_.get_last_index()));
  if (update.target >= target && !update.slice.entries.empty() &&
      prefix_.can_attach(update.slice.previous)) {
    const auto previous_last = prefix_.get_last_position();
    prefix_.merge_slice(update.slice);
    fetcher_.observe_update(source, update, prefix_.get_last_position() != previous_last);
  }
  if (!prefix_.contains(target)) return false;

  context_.record_event("log_backfilled");
  prefix_.truncate_after(target.index);
  prefix_.merge_slice(log_.copy_slice(target.index, log_.get_last_index()));
  log_ = std::exchange(prefix_, {});
  return true;
}

}  // namespace cuelock
