#pragma once

#include <deque>
#include <functional>
#include <map>

#include "clock/clock_estimator.h"
#include "model/node.h"

namespace cuelock {

/// The requests that wait at the leader. It decides when to stamp them, and how many in one step.
class RequestBatcher {
 public:
  RequestBatcher(NodeContext& context, const Log& log) : context_(context), log_(log) {}

  /// Drops `requests` if too many are queued or undecided.
  void add_requests(ForwardedRequests requests, std::size_t undecided_count);
  /// For requests that were taken before their predecessors.
  void requeue_requests(ForwardedRequests requests);
  void clear() { queued_requests_.clear(); }
  /// With a `cutoff_budget`, a stream has one batch per frame, that long before its cutoff.
  [[nodiscard]] bool is_batch_due(LogIndex release_index, const ClockEstimator& clock,
                                  std::optional<Duration> cutoff_budget);
  /// Passes each message of the batch to `stamp`, which returns the number of its actions.
  void take_batch(const std::function<std::size_t(const ForwardedRequests&)>& stamp);

  /// Whether a request that gets the present frame defers none of the previous frame. So that a
  /// backlog cannot starve the caller, it is also true directly after a batch.
  [[nodiscard]] bool is_previous_frame_stamped(const ClockEstimator& clock);
  [[nodiscard]] bool has_request_before(ShowFrame frame) const {
    return !queued_requests_.empty() && queued_requests_.front().received_frame < frame;
  }

 private:
  [[nodiscard]] Duration get_round_trip() const;
  /// Whether the other voters have had the time to forward the requests of the previous frame.
  [[nodiscard]] bool is_previous_frame_forwarded(const ClockEstimator& clock);
  [[nodiscard]] bool is_paced_batch_due(const ClockEstimator& clock, Duration cutoff_budget);
  [[nodiscard]] bool awaits_paced_batch();
  [[nodiscard]] bool is_gap_over();

  NodeContext& context_;
  const Log& log_;
  std::deque<ForwardedRequests> queued_requests_;
  std::size_t queued_count_ = 0;
  /// By voter process, the sequence number of its last panic that arrived past the queue's limit.
  std::map<Incarnation, std::int64_t> panic_sequences_;
  LocalTime first_queued_time_;
  LocalTime last_queued_time_;
  /// Of the last two full batches: the last index, and the end of the wait for its release.
  std::array<std::pair<LogIndex, LocalTime>, 2> full_batches_;
  /// The messages at the front of the queue that the next batch may take.
  std::size_t due_count_ = 0;
  LocalTime last_batch_time_ = kDistantPast;
  LocalTime next_batch_time_ = kDistantPast;
  /// When the batches so far would end at the sustained rate.
  LocalTime sustained_time_ = kDistantPast;
};

}  // namespace cuelock
