#include "feed/backfill.h"

namespace cuelock {

Backfill::Backfill(NodeContext& context, Log& log)
    : context_(context),
      log_(log),
      fetcher_(context, prefix_, context.rig.list_nodes(Role::kVoter)) {}

void Backfill::poll() {
  fetcher_.poll({}, true);
}

void Backfill::receive_update(NodeId source, const FeedUpdate& update) {
  const auto base = log_.get_base();
  if (update.target < base || update.slice.entries.empty() ||
      !prefix_.can_attach(update.slice.previous))
    return;
  const auto previous_last = prefix_.get_last_position();
  prefix_.merge_slice(update.slice);
  fetcher_.observe_update(source, update, prefix_.get_last_position() != previous_last);
  if (!prefix_.contains(base)) return;

  context_.record_event("log_backfilled");
  prefix_.truncate_after(base.index);
  prefix_.merge_slice(log_.copy_slice(base.index, log_.get_last_index()));
  log_ = std::exchange(prefix_, {});
}

}  // namespace cuelock
