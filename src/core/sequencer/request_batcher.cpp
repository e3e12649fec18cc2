#include "sequencer/request_batcher.h"

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxUndecidedCount = 8192;
/// The leader sends its entries and heartbeats before it stamps more.
constexpr std::size_t kMaxBatchCount = 2000;
constexpr std::size_t kMaxBatchBytes = std::size_t{128} * 1024;
/// Every node handles a batch in one step, which must stay well below the election timeout.
constexpr std::size_t kMaxBatchActionCount = 2500;
/// A batch of any size costs two syncs and a message to each player. The gap between batches
/// therefore grows, from a sixth of this interval after a quiet period to all of it.
constexpr Duration kSustainedBatchInterval = 4ms;
constexpr int kBatchGapDivisor = 6;
constexpr std::size_t kSinkCountPerGap = 6;
/// A Reschedule reads every unreleased request in one step, so full batches must not accumulate.
constexpr Duration kMaxFullBatchReleaseWait = 250ms;
/// A few requests at once are usually the start of a burst that is arriving through several voters.
constexpr std::size_t kMinArrayCount = 100;
constexpr Duration kBurstGap = 300us;
constexpr Duration kMaxBurstWait = 1ms;
/// A paced batch that is stamped this much later still gets its frame.
constexpr Duration kWakeMargin = 500us;
/// After this long without a batch, a request does not wait for a paced one.
constexpr int kIdleTickCount = 2;

/// Every sink adds messages to a batch, and pushes to its players only about once per tick.
std::int64_t get_gap_factor(const Rig& rig) {
  return 1 + static_cast<std::int64_t>(rig.sink_count / kSinkCountPerGap);
}

bool contains_panic(const ForwardedRequests& requests) {
  std::string_view payloads = requests.payloads;
  for (const auto size : requests.sizes) {
    if (has_verb(decode_request_bytes(payloads.substr(0, size)), is_panic)) return true;
    payloads.remove_prefix(size);
  }
  return false;
}

}  // namespace

void RequestBatcher::add_requests(ForwardedRequests requests, std::size_t undecided_count) {
  if (queued_requests_.empty()) {
    queued_count_ = 0;
    first_queued_time_ = context_.now;
  }
  last_queued_time_ = context_.now;
  if (undecided_count + queued_count_ >= kMaxUndecidedCount) {
    // A panic passes the limit. So do its voter's earlier requests, which must not run after it.
    auto& panic_sequence = panic_sequences_[requests.sender];
    if (requests.last_sequence > panic_sequence && !contains_panic(requests)) return;
    panic_sequence = std::max(panic_sequence, requests.last_sequence);
  }
  queued_count_ += requests.sizes.size();
  queued_requests_.push_back(std::move(requests));
}

bool RequestBatcher::is_batch_due(LogIndex release_index, const ClockEstimator& clock,
                                  std::optional<Duration> cutoff_budget) {
  if (queued_requests_.empty()) return false;
  // The wait for a release is bounded, because the request that unblocks it may be in the queue.
  const auto [index, deadline] = full_batches_.front();
  if (log_.find_last_timed(release_index, index) && !context_.check_deadline(deadline))
    return false;

  // Frames do not decrease in log order. So the requests of a new frame wait for those of the
  // previous one that other voters are still forwarding.
  const auto& frame_rate = context_.rig.frame_rate;
  const auto frame = frame_rate.get_frame_at(clock.to_show_time(context_.now));
  const auto frame_start = clock.to_local_time(frame_rate.get_frame_start(frame));
  // A voter with a wrong clock must not make its requests wait for their frame.
  const auto is_ahead = [&](const ForwardedRequests& requests) {
    return requests.received_frame > frame + 1;
  };
  if (cutoff_budget && std::ranges::none_of(queued_requests_, is_ahead)) {
    if (is_paced_batch_due(clock, *cutoff_budget)) return true;
    if (awaits_paced_batch()) return false;
  }
  const auto round_trip = get_round_trip();
  const bool is_forwarded = is_previous_frame_forwarded(clock);
  const auto is_earlier = [&](const ForwardedRequests& requests) {
    // A queued request that has missed its lead is stamped like one of the present frame.
    return requests.received_frame < frame &&
           !(requests.backlog_head && requests.received_frame + context_.rig.lead_frames < frame);
  };
  const bool has_earlier = std::ranges::any_of(queued_requests_, is_earlier);
  if (!has_earlier && !is_forwarded) return false;
  // The last requests of a frame have the least time, so they do not wait for the gap.
  if (has_earlier && context_.check_deadline(frame_start + round_trip) &&
      last_batch_time_ < frame_start + round_trip)
    next_batch_time_ = first_queued_time_ = kDistantPast;
  if (!is_gap_over()) {
    context_.wake_at(clock.to_local_time(frame_rate.get_frame_start(frame + 1)) + round_trip);
    return false;
  }
  const auto later = std::ranges::stable_partition(queued_requests_, is_earlier);
  due_count_ = queued_requests_.size() - (is_forwarded ? 0 : later.size());
  return true;
}

Duration RequestBatcher::get_round_trip() const {
  return context_.rig.voter_count == 1
             ? Duration()
             : std::min(context_.round_trip, context_.rig.frame_rate.get_period() / 6);
}

bool RequestBatcher::is_previous_frame_forwarded(const ClockEstimator& clock) {
  const auto& frame_rate = context_.rig.frame_rate;
  const auto frame = frame_rate.get_frame_at(clock.to_show_time(context_.now));
  return context_.check_deadline(clock.to_local_time(frame_rate.get_frame_start(frame)) +
                                 (2 * get_round_trip()));
}

bool RequestBatcher::is_previous_frame_stamped(const ClockEstimator& clock) {
  const auto frame = context_.rig.frame_rate.get_frame_at(clock.to_show_time(context_.now));
  return is_previous_frame_forwarded(clock) &&
         (last_batch_time_ == context_.now ||
          std::ranges::none_of(queued_requests_, [&](const ForwardedRequests& requests) {
            return requests.received_frame < frame;
          }));
}

bool RequestBatcher::is_paced_batch_due(const ClockEstimator& clock, Duration cutoff_budget) {
  const auto& rig = context_.rig;
  const auto oldest_frame =
      std::ranges::min_element(queued_requests_, {}, &ForwardedRequests::received_frame)
          ->received_frame;
  const auto now = clock.to_show_time(context_.now);
  const auto frame =
      std::max(rig.get_first_open_frame(now + cutoff_budget), oldest_frame + rig.lead_frames);
  // By the second time, the other voters have forwarded their requests for `frame`.
  const auto due_time =
      std::min(rig.get_cutoff(frame) - cutoff_budget - kWakeMargin,
               rig.frame_rate.get_frame_start(frame - rig.lead_frames + 1) + get_round_trip());
  if (!context_.check_deadline(clock.to_local_time(due_time))) return false;
  const auto later =
      std::ranges::stable_partition(queued_requests_, [&](const ForwardedRequests& requests) {
        return requests.received_frame <= std::max(oldest_frame, frame - rig.lead_frames);
      });
  due_count_ = queued_requests_.size() - later.size();
  return true;
}

bool RequestBatcher::awaits_paced_batch() {
  const auto idle_duration = kIdleTickCount * context_.rig.frame_rate.get_period();
  // A burst needs more time than a stream, and a single cue causes no queue.
  if (queued_count_ >= kMinArrayCount || due_count_ > 0 ||
      first_queued_time_ >= last_batch_time_ + idle_duration)
    return false;
  // A leader whose timers are later than kWakeMargin misses every paced batch.
  return !context_.check_deadline(std::max(first_queued_time_, last_batch_time_) + idle_duration);
}

bool RequestBatcher::is_gap_over() {
  const auto gap_factor = queued_count_ < kMinArrayCount ? get_gap_factor(context_.rig) : 1;
  if (next_batch_time_ > last_batch_time_ &&
      !context_.check_deadline(last_batch_time_ +
                               ((next_batch_time_ - last_batch_time_) * gap_factor)))
    return false;
  const bool is_array = queued_count_ >= kMinArrayCount && last_queued_time_ == first_queued_time_;
  return queued_count_ == 1 || queued_count_ >= kMaxBatchCount || is_array ||
         context_.check_deadline(
             std::min(last_queued_time_ + kBurstGap, first_queued_time_ + kMaxBurstWait));
}

void RequestBatcher::take_batch(const std::function<std::size_t(const ForwardedRequests&)>& stamp) {
  last_batch_time_ = context_.now;
  sustained_time_ = std::max(sustained_time_, context_.now) +
                    (kSustainedBatchInterval * get_gap_factor(context_.rig));
  next_batch_time_ = context_.now + std::min(kSustainedBatchInterval,
                                             (sustained_time_ - context_.now) / kBatchGapDivisor);
  sustained_time_ =
      std::min(sustained_time_, context_.now + (kSustainedBatchInterval * kBatchGapDivisor));
  std::size_t count = 0;
  std::size_t byte_count = 0;
  std::size_t action_count = 0;
  const auto is_full = [&] {
    return byte_count >= kMaxBatchBytes || action_count >= kMaxBatchActionCount;
  };
  for (; due_count_ > 0 && count < kMaxBatchCount && !is_full(); --due_count_) {
    const auto requests = std::move(queued_requests_.front());
    queued_requests_.pop_front();
    byte_count += requests.payloads.size();
    action_count += stamp(requests);
    count += requests.sizes.size();
  }
  queued_count_ -= count;
  if (is_full())
    full_batches_ = {full_batches_.back(),
                     {log_.get_last_index(), context_.now + kMaxFullBatchReleaseWait}};
  if (queued_requests_.empty()) return;
  next_batch_time_ = context_.now;
  context_.wake_at(next_batch_time_);
}

void RequestBatcher::requeue_requests(ForwardedRequests requests) {
  queued_count_ += requests.sizes.size();
  queued_requests_.push_back(std::move(requests));
}

}  // namespace cuelock
