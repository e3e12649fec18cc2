#include "sequencer/request_batcher.h"

#include "model/fan_out_time.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxUndecidedCount = 8192;
/// The leader sends its entries and heartbeats before it stamps more.
constexpr std::size_t kMaxBatchCount = 2000;
constexpr std::size_t kMaxBatchBytes = std::size_t{128} * 1024;
/// Every node handles a batch in one step, which must stay well below the election timeout.
constexpr std::size_t kMaxBatchActionCount = 2500;
/// A batch of any size costs two syncs and up to two wake-ups per surface. The gap between batches
/// therefore grows, from a sixth of this interval after a quiet period to all of it.
constexpr Duration kSustainedBatchInterval = 4ms;
constexpr int kBatchGapDivisor = 6;
constexpr Duration kMaxReleaseWait = 20ms;
/// A Reschedule reads every unreleased request in one step, so full batches must not accumulate.
constexpr Duration kMaxFullBatchReleaseWait = 250ms;
/// A few requests at once are usually the start of a burst that is arriving through several voters.
constexpr std::size_t kMinArrayCount = 100;
constexpr Duration kBurstGap = 300us;
constexpr Duration kMaxBurstWait = 1ms;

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

bool RequestBatcher::is_batch_due(LogIndex commit_index, LogIndex release_index) {
  if (queued_requests_.empty() || !context_.check_deadline(next_batch_time_)) return false;
  // A third batch in flight would only take processor time from the first, so batches grow instead.
  // The wait for a release is bounded, because the request that unblocks it may be in the queue.
  const auto [index, deadline] = recent_batches_.front();
  const auto unreleased = log_.find_last_timed(release_index, index);
  if (index > commit_index || (unreleased && !context_.check_deadline(deadline))) return false;
  const bool is_array = queued_count_ >= kMinArrayCount && last_queued_time_ == first_queued_time_;
  return queued_count_ == 1 || queued_count_ >= kMaxBatchCount || is_array ||
         context_.check_deadline(
             std::min(last_queued_time_ + scale_to_rig(kBurstGap, context_.rig),
                      first_queued_time_ + scale_to_rig(kMaxBurstWait, context_.rig)));
}

void RequestBatcher::take_batch(const std::function<std::size_t(const ForwardedRequests&)>& stamp) {
  sustained_time_ =
      std::max(sustained_time_, context_.now) +
      std::max(kSustainedBatchInterval, scale_to_rig(kSustainedBatchInterval / 2, context_.rig));
  next_batch_time_ = context_.now + (sustained_time_ - context_.now) / kBatchGapDivisor;
  std::size_t count = 0;
  std::size_t byte_count = 0;
  std::size_t action_count = 0;
  const auto is_full = [&] {
    return byte_count >= kMaxBatchBytes || action_count >= kMaxBatchActionCount;
  };
  for (; !queued_requests_.empty() && count < kMaxBatchCount && !is_full();
       queued_requests_.pop_front()) {
    byte_count += queued_requests_.front().payloads.size();
    action_count += stamp(queued_requests_.front());
    count += queued_requests_.front().sizes.size();
  }
  queued_count_ -= count;
  const auto wait = is_full() ? kMaxFullBatchReleaseWait : kMaxReleaseWait;
  recent_batches_ = {recent_batches_.back(), {log_.get_last_index(), context_.now + wait}};
  if (queued_requests_.empty()) return;
  next_batch_time_ = context_.now;
  context_.wake_at(next_batch_time_);
}

void RequestBatcher::requeue_requests(ForwardedRequests requests) {
  queued_count_ += requests.sizes.size();
  queued_requests_.push_back(std::move(requests));
}

}  // namespace cuelock
