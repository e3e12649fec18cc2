#include "feed/fetcher.h"

namespace cuelock {
namespace {

constexpr Duration kFetchTimeout = 3ms;
constexpr int kFastAttemptCount = 16;
constexpr Duration kSlowFetchTimeout = 25ms;
/// A larger gap is fetched from the current source, not from the sink or the leader that announced
/// it.
constexpr std::int64_t kMaxSinkRepairEntryCount = 1024;

}  // namespace

Fetcher::Fetcher(NodeContext& context, const Log& log, std::vector<NodeId> fallback_sources)
    : context_(context),
      log_(log),
      fallback_sources_(std::move(fallback_sources)),
      next_fallback_(context.id.value),
      source_(fallback_sources_.back()) {}

void Fetcher::announce_position(NodeId source, LogPosition position) {
  if (position <= log_.get_last_position()) return;
  if (log_.get_last_position() >= target_) {
    // Forced fetches may have backed off, but this gap is new.
    attempt_count_ = 0;
    next_fetch_time_ = kDistantPast;
  }
  target_ = std::max(target_, position);
  if (context_.rig.get_role(context_.id) != Role::kPlayer ||
      position.index - log_.get_last_index() <= kMaxSinkRepairEntryCount) {
    source_ = source;
  }
}

void Fetcher::observe_update(NodeId source, const FeedUpdate& update, bool log_changed) {
  announce_position(source, update.target);
  if (update.slice.entries.empty()) return;
  const LogPosition end{update.slice.entries.back().term, update.slice.get_last_index()};
  if (log_.contains(end)) matched_ = end;
  // Only progress triggers the next fetch, so duplicated trains do not multiply.
  if (log_changed) {
    source_ = source;
    attempt_count_ = 0;
    next_fetch_time_ = context_.now + (update.continued ? kFetchTimeout : Duration());
  }
}

void Fetcher::poll(LogPosition release, bool forced) {
  const auto last = log_.get_last_position();
  if (last >= target_ && !forced) {
    attempt_count_ = 0;
    next_fetch_time_ = kDistantPast;
    return;
  }
  const auto timeout = attempt_count_ < kFastAttemptCount ? kFetchTimeout : kSlowFetchTimeout;
  if (!context_.check_interval(next_fetch_time_, timeout)) return;

  if (attempt_count_++ % 2 == 0) {
    send_request(source_, release);
  } else {
    query_fallback_source(release);
  }
}

void Fetcher::query_fallback_source(LogPosition release) {
  send_request(fallback_sources_[++next_fallback_ % fallback_sources_.size()], release);
}

void Fetcher::send_request(NodeId source, LogPosition release) {
  FetchRequest request{{log_.get_last_position()}};
  for (const auto position : {matched_, release, log_.get_base()}) {
    if (log_.can_attach(position)) request.positions.push_back(position);
  }
  context_.send_message(source, std::move(request));
}

}  // namespace cuelock
