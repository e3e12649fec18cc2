#include "http/event_broadcaster.h"

#include <boost/json/serialize.hpp>

#include "api/reply_json.h"
#include "api/status_json.h"
#include "http/client_connection.h"
#include "http/json_changes.h"
#include "http/websocket_frames.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxPendingUpdateCount = 16;
constexpr std::size_t kInitialDecisionCount = 100;

SharedText make_event_frame(std::string_view topic, std::string_view json) {
  const auto payload =
      fmt::format(R"({{"type":"{0}","time_ms":{1},"{0}":{2}}})", topic, read_event_time_ms(), json);
  return std::make_shared<const std::string>(
      format_websocket_header(WebSocketOpcode::kText, payload.size()) + payload);
}

}  // namespace

std::int64_t read_event_time_ms() {
  return read_monotonic_clock().time_since_epoch() / 1ms;
}

void EventBroadcaster::StatusStream::set_status(boost::json::object next_status) {
  const auto changes = find_json_changes(status, next_status);
  status = std::move(next_status);
  complete_frame = make_event_frame("status", serialize(status));
  changes_frame =
      changes ? make_event_frame("status_changes", serialize(*changes)) : complete_frame;
}

void EventBroadcaster::set_topics(const std::shared_ptr<ClientConnection>& connection,
                                  EventTopics topics) {
  subscribers_.erase(connection.get());
  if (!topics.status && !topics.status_changes && !topics.decisions) return;
  subscribers_[connection.get()] = std::make_shared<Subscriber>(Subscriber{connection, topics});
  if (!subscription_)
    subscription_ = hub_.subscribe([this](const auto& update) { handle_update(update); });
}

void EventBroadcaster::handle_update(const std::shared_ptr<const StatusUpdate>& update) {
  std::erase_if(subscribers_, [](const auto& entry) { return entry.first->is_closing(); });
  if (subscribers_.empty()) return subscription_.reset();
  if (pending_updates_.size() == kMaxPendingUpdateCount) pending_updates_.pop_front();
  pending_updates_.push_back(update);
  if (thread_.get_job_count() > 0) return;
  const auto subscribers = std::make_shared<const Subscribers>(subscribers_);
  thread_.post_job([this, updates = std::exchange(pending_updates_, {}),
                    subscribers] { broadcast_updates(updates, *subscribers); },
                   [subscribers] { finish_broadcast(*subscribers); });
}

void EventBroadcaster::finish_broadcast(const Subscribers& subscribers) {
  for (const auto& [key, subscriber] : subscribers) {
    if (!subscriber->is_reading) continue;
    subscriber->connection->mark_used();
    subscriber->connection->resume_after_offer();
  }
}

void EventBroadcaster::broadcast_updates(const Updates& updates, const Subscribers& subscribers) {
  const Rig& rig = hub_.get_rig();
  for (const auto& update : updates) {
    for (const auto& decision : update->decisions) {
      if (!decisions_.empty() && decision.reply.log_index <= decisions_.back().log_index) continue;
      if (decisions_.size() == kMaxDecisionsPerUpdate) decisions_.pop_front();
      decisions_.push_back({decision.reply.log_index, serialize(encode_decision(decision, rig))});
    }
  }
  auto status =
      encode_status(updates.back()->status, hub_.get_node(), rig, updates.back()->asset_alarm);
  stream_with_outputs_.set_status(status);
  for (auto& surface : status.at("surfaces").as_array()) surface.as_object().erase("output");
  stream_without_outputs_.set_status(std::move(status));
  std::map<std::size_t, SharedText> frame_by_first_decision;
  for (const auto& [key, subscriber] : subscribers) {
    std::vector<SharedText> frames;
    const auto first_index = find_first_decision(*subscriber);
    if (subscriber->topics.decisions && first_index < decisions_.size()) {
      auto& frame = frame_by_first_decision[first_index];
      if (!frame) frame = make_decisions_frame(first_index);
      frames.push_back(frame);
    }
    if (subscriber->topics.status) {
      frames.push_back(stream_with_outputs_.complete_frame);
    } else if (subscriber->topics.status_changes) {
      const auto& stream =
          subscriber->topics.outputs ? stream_with_outputs_ : stream_without_outputs_;
      frames.push_back(subscriber->is_reading ? stream.changes_frame : stream.complete_frame);
    }
    subscriber->is_reading = subscriber->connection->get_stream().offer_output(frames);
    if (!subscriber->is_reading) continue;
    subscriber->last_decision_index = decisions_.empty() ? LogIndex() : decisions_.back().log_index;
  }
}

std::size_t EventBroadcaster::find_first_decision(const Subscriber& subscriber) const {
  if (!subscriber.last_decision_index) {
    return decisions_.size() - std::min(decisions_.size(), kInitialDecisionCount);
  }
  return std::ranges::upper_bound(decisions_, *subscriber.last_decision_index, {},
                                  &EncodedDecision::log_index) -
         decisions_.begin();
}

SharedText EventBroadcaster::make_decisions_frame(std::size_t first_index) const {
  std::string array = "[";
  for (auto index = first_index; index < decisions_.size(); ++index) {
    array.append(decisions_[index].json) += ',';
  }
  array.back() = ']';
  return make_event_frame("decisions", array);
}

}  // namespace cuelock
