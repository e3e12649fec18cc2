#include "feed/fetcher.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr Duration kMinFetchTimeout = 3ms;
constexpr int kFastAttemptCount = 16;
constexpr int kFallbackPeriod = 3;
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
    wait_start_ = is_gap_tolerated_ ? context_.now : kDistantPast;
  }
  target_ = std::max(target_, position);
  if (std::ranges::count(announcers_, source) == 0) announcers_.push_back(source);
  if (position.index - log_.get_last_index() <= kMaxSinkRepairEntryCount) {
    source_ = source;
  }
}

void Fetcher::observe_update(NodeId source, const FeedUpdate& update, bool log_changed) {
  announce_position(source, update.target);
  // A player's render window can end before the timeout of a first fetch from another node.
  if (context_.rig.is_sink(source) && context_.rig.get_role(context_.id) == Role::kPlayer &&
      attempt_count_ == 1 && last_queried_ != source && source_ == source &&
      update.release > log_.get_last_position()) {
    attempt_count_ = 0;
    wait_start_ = kDistantPast;
  }
  if (update.slice.entries.empty()) return;
  const LogPosition end{update.slice.entries.back().term, update.slice.get_last_index()};
  if (log_.contains(end)) matched_ = end;
  // Only progress triggers the next fetch, so duplicated batches do not multiply.
  if (log_changed) {
    const bool is_fetch_answer = attempt_count_ > 0 && source == last_queried_;
    source_ = source;
    attempt_count_ = 0;
    wait_start_ =
        update.continued || (is_gap_tolerated_ && !is_fetch_answer) ? context_.now : kDistantPast;
  }
}

void Fetcher::poll(LogPosition release, bool forced) {
  const auto last = log_.get_last_position();
  if (last >= target_ && !forced) {
    announcers_.clear();
    attempt_count_ = 0;
    wait_start_ = kDistantPast;
    return;
  }
  // The sink takes only released entries from a player, so players would only delay a voter's turn.
  if (context_.rig.is_sink(context_.id) && log_.contains(release)) {
    std::erase_if(announcers_,
                  [&](NodeId node) { return context_.rig.get_role(node) == Role::kPlayer; });
  }
  const bool retry_fast = attempt_count_ < kFastAttemptCount || !announcers_.empty();
  const auto timeout =
      std::max(2 * context_.round_trip, retry_fast ? kMinFetchTimeout : kSlowFetchTimeout);
  if (!context_.check_deadline(wait_start_ + timeout)) return;
  wait_start_ = context_.now;
  context_.wake_at(context_.now + timeout);

  // Announcers take turns, so one that cannot receive does not hide one that can.
  if (attempt_count_++ == 0) {
    send_request(source_, release);
  } else if (!announcers_.empty() && attempt_count_ % kFallbackPeriod != 0) {
    const bool has_had_turn = announcers_.size() > 1 && announcers_.front() == last_queried_;
    const auto next = announcers_.begin() + (has_had_turn ? 1 : 0);
    send_request(*next, release);
    announcers_.erase(next);
  } else {
    query_fallback_source(release);
  }
}

void Fetcher::query_fallback_source(LogPosition release) {
  send_request(fallback_sources_[++next_fallback_ % fallback_sources_.size()], release);
}

void Fetcher::send_request(NodeId source, LogPosition release) {
  last_queried_ = source;
  FetchRequest request{{log_.get_last_position()}, recovery_forced_};
  for (const auto position : {matched_, release, log_.get_base()}) {
    if (log_.can_attach(position)) request.positions.push_back(position);
  }
  context_.send_message(source, std::move(request));
}

}  // namespace cuelock
