#include "sequencer/sink_link.h"

#include "model/relay_rule.h"

namespace cuelock {
namespace {

constexpr Duration kMinReportTimeout = 2ms;
/// Applies until the first round trip of the term is measured.
constexpr Duration kInitialReportTimeout = 5ms;
constexpr Duration kIdleInterval = 20ms;
/// A sink that keeps reporting needs requests too. It counts the leader as lost after 200 ms.
constexpr Duration kMaxRequestInterval = 100ms;
/// A result follows its request after the round trips for the holds and the confirmations.
constexpr int kResultTimeoutFactor = 3;
/// A shorter silence can be one long step of the sink.
constexpr Duration kMinRelayDelay = 8ms;
/// The leader's own queue delays every sink at once, and each relay multiplies a sink's reports.
constexpr Duration kPairBroadcastDelay = 50ms;
constexpr std::size_t kMaxSendTimeCount = 64;

}  // namespace

void SinkLink::send_request(ReleaseRequest request, bool awaiting_report) {
  // The sink changes no reported result between requests, so `decided_index` can wait for the next.
  sent_request_.decided_index = request.decided_index;
  request.sequence = sent_request_.sequence;
  if (request != sent_request_ || (!unanswered_sequence_ && is_request_due(awaiting_report))) {
    unanswered_sequence_ = request.sequence + 1;
    retransmission_.reset();
  }
  if (!unanswered_sequence_ || !retransmission_.check_due(context_, get_timeout())) return;
  ++request.sequence;
  sent_request_ = request;
  request_time_ = context_.now;
  send_times_.push_back(context_.now);
  if (send_times_.size() > kMaxSendTimeCount) send_times_.pop_front();
  unanswered_since_ = std::min(unanswered_since_, context_.now);

  std::vector<NodeId> destinations{context_.rig.get_sink(request.sink_index)};
  // By then a request and its copy are lost.
  const auto silence = context_.now - unanswered_since_;
  const bool is_lost = silence >= std::max(2 * get_timeout(), kMinRelayDelay);
  if (is_lost && !std::exchange(relaying_, true)) context_.record_event("release_relayed");
  if (is_lost && (!context_.rig.has_sink_pairs() || silence >= kPairBroadcastDelay)) {
    for (const auto voter : context_.rig.list_nodes(Role::kVoter)) {
      if (voter != context_.id) destinations.push_back(voter);
    }
  } else if (is_lost || request.sealed_round || request.sink_round) {
    // Sinks may be in doubt, so a loss must cost no time.
    if (const auto relay = choose_relay(context_.rig, request.healthy_voters, context_.id,
                                        destinations.front(), request.sequence))
      destinations.push_back(*relay);
  }
  context_.multicast_message(destinations, request);
}

bool SinkLink::is_request_due(bool awaiting_report) {
  const auto interval = awaiting_report ? kResultTimeoutFactor * get_timeout() : kIdleInterval;
  return context_.check_deadline(std::min(report_time_ + std::min(interval, kIdleInterval),
                                          request_time_ + kMaxRequestInterval));
}

void SinkLink::observe_report(NodeId sender, const ReleaseReport& report) {
  if (report.round.term != sent_request_.round.term) return;
  report_time_ = context_.now;
  if (report.request_sequence >= unanswered_sequence_) unanswered_sequence_.reset();
  if (!context_.rig.is_sink(sender)) return;
  unanswered_since_ = kDistantFuture;
  relaying_ = false;
  const auto later_count =
      std::max<std::int64_t>(sent_request_.sequence - report.request_sequence, 0);
  if (later_count >= std::ssize(send_times_)) return;
  const auto answered_end = send_times_.end() - later_count;
  round_trips_.add_sample(context_.now - *std::prev(answered_end));
  send_times_.erase(send_times_.begin(), answered_end);
}

Duration SinkLink::get_timeout() const {
  return round_trips_.get_timeout(
      round_trips_.get_round_trip() > Duration() ? kMinReportTimeout : kInitialReportTimeout);
}

}  // namespace cuelock
