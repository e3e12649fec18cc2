#include "daemon/tracer.h"

#include <spdlog/spdlog.h>

#include "daemon/message_types.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// 200 MB, which is a few minutes of a busy sink.
constexpr std::size_t kMaxTraceRecordCount = 8'000'000;
constexpr Duration kCountInterval = 50ms;
/// The error of a clock sample grows by up to 100 ppm of its age, as if its round trip grew by 200.
constexpr std::int64_t kAgePerRoundTrip = 5000;

}  // namespace

// This function and the next are all that depends on the messages. They find most fields by name,
// in whichever messages have them.
void Tracer::receive_message(const Origin& origin, const Message& message) {
  const auto& rig = context_.rig;
  const auto role = rig.get_role(context_.id);
  if (role == Role::kSink && rig.get_role(origin.node) == Role::kPlayer) {
    std::visit(
        [&](const auto& body) {
          if constexpr (requires { body.held.index; })
            add_index(origin.arrival, TraceEvent::kHoldReceived, body.held.index, origin.node);
          if constexpr (requires { body.held.index, body.release.index; })
            add_index(origin.arrival, TraceEvent::kAdoptionReceived, body.release.index,
                      origin.node);
        },
        message);
  }
  if (const auto* update = std::get_if<FeedUpdate>(&message);
      update != nullptr && role == Role::kPlayer && update->projection.size() > 0 &&
      !update->continued) {
    add_index(origin.arrival, TraceEvent::kEntriesReceived, update->target.index);
  }
  if (const auto* reply = std::get_if<ClockReply>(&message);
      reply != nullptr && rig.is_sink(origin.node)) {
    observe_clock_reply(origin.arrival, *reply);
  }
  node_.receive_message(origin, message);
}

void Tracer::observe_outbox() {
  const auto now = read_monotonic_clock();
  const auto role = context_.rig.get_role(context_.id);
  const auto observe_message = [&]<typename Body>(const Body& body) {
    if constexpr (requires { body.held.index; }) {
      if (role == Role::kPlayer) add_index(now, TraceEvent::kHoldSent, body.held.index);
    }
    if constexpr (requires { body.release.index; }) {
      if (role == Role::kSink) add_index(now, TraceEvent::kReleased, body.release.index);
    }
    if constexpr (requires { body.state.proposal.index; }) {
      if (role == Role::kSink) {
        add_index(now, TraceEvent::kMemberHeld, body.state.held.index);
        add_index(now, TraceEvent::kProposed, body.state.proposal.index);
        add_index(now, TraceEvent::kReleased, body.state.release.index);
      }
    }
    if constexpr (requires { body.outcome.last_index; }) {
      if (role == Role::kSink) add_index(now, TraceEvent::kDecided, body.outcome.last_index);
    }
    if constexpr (std::is_same_v<Body, AppendReply>) {
      if (std::exchange(durable_index_, body.durable_index) < body.durable_index)
        add_record(now, TraceEvent::kSync, body.sync_duration.count());
    }
    if constexpr (std::is_same_v<Body, ClockReply>) {
      if (role == Role::kSink && body.locked)
        clock_ = {.offset = body.sent_at.time_since_epoch() - context_.now.time_since_epoch()};
    }
  };
  for (const auto& outgoing : context_.outbox) std::visit(observe_message, *outgoing.message);
}

void Tracer::observe_clock_reply(LocalTime arrival, const ClockReply& reply) {
  if (!reply.locked || reply.prober != context_.incarnation) return;
  const auto round_trip = (arrival - reply.probe_sent_at) - (reply.sent_at - reply.received_at);
  if (!clock_ || round_trip < clock_->round_trip + ((arrival - clock_->time) / kAgePerRoundTrip)) {
    clock_ = {arrival, round_trip,
              reply.sent_at.time_since_epoch() + (round_trip / 2) - arrival.time_since_epoch()};
  }
  add_record(arrival, TraceEvent::kRoundTrip, round_trip.count());
}

void Tracer::observe_counts(std::span<const DatagramCount> counts) {
  const auto now = context_.now;
  if (now < next_count_time_) return;
  next_count_time_ = now + kCountInterval;
  recorded_counts_.resize(counts.size());
  for (std::size_t type = 0; type < counts.size(); ++type) {
    const auto previous = std::exchange(recorded_counts_[type], counts[type]);
    if (const auto count = counts[type].received_count - previous.received_count; count > 0)
      add_record(now, TraceEvent::kDatagramsReceived, count, type);
    if (const auto count = counts[type].sent_count - previous.sent_count; count > 0)
      add_record(now, TraceEvent::kDatagramsSent, count, type);
  }
}

void Tracer::observe_leader(LogIndex last_index, LogIndex commit_index) {
  const auto now = read_monotonic_clock();
  add_index(now, TraceEvent::kStamped, last_index);
  add_index(now, TraceEvent::kCommitted, commit_index);
}

void Tracer::observe_player(LogIndex release_index) {
  add_index(read_monotonic_clock(), TraceEvent::kAdopted, release_index);
}

void Tracer::end_activity(std::optional<TraceEvent> activity) {
  const auto now = read_monotonic_clock();
  const auto start = std::exchange(activity_start_, now);
  if (activity) add_record(start, *activity, (now - start).count());
}

std::string Tracer::encode_records() const {
  if (records_.size() == kMaxTraceRecordCount)
    spdlog::warn("the trace ends after its first {} records", kMaxTraceRecordCount);
  return encode_trace(list_message_types(), records_);
}

void Tracer::add_index(LocalTime time, TraceEvent event, LogIndex index, NodeId subject) {
  auto& highest_index = highest_indexes_[{event, subject}];
  if (index <= highest_index) return;
  highest_index = index;
  add_record(time, event, index.value, subject.value);
}

void Tracer::add_record(LocalTime time, TraceEvent event, std::int64_t value, std::size_t subject) {
  if (!clock_ || records_.size() == kMaxTraceRecordCount) return;
  records_.push_back({ShowTime(time.time_since_epoch() + clock_->offset), value, event,
                      static_cast<std::uint32_t>(subject)});
}

}  // namespace cuelock
