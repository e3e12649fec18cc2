#pragma once

#include <functional>
#include <list>

#include "sim/environment/cluster.h"

namespace cuelock::sim {

template <typename Type>
[[nodiscard]] bool is_message(const Message& message) {
  return std::holds_alternative<Type>(message);
}

/// Runs an action once, in the middle of a protocol step: the node that takes the step has not yet
/// sent the remaining messages of that poll.
class Triggers final : public Observer {
 public:
  using Handler = std::function<void(NodeId node)>;

  explicit Triggers(Cluster& cluster) { cluster.add_observer(*this); }

  /// `handler` gets the sender of the next message that matches.
  void run_after_message(MessagePredicate predicate, Handler handler) {
    message_triggers_.push_back({std::move(predicate), std::move(handler)});
  }
  /// `handler` gets the node that records the next event that matches.
  void run_after_event(std::function<bool(const std::string_view&)> predicate, Handler handler) {
    event_triggers_.push_back({std::move(predicate), std::move(handler)});
  }
  [[nodiscard]] bool has_pending_triggers() const {
    return !message_triggers_.empty() || !event_triggers_.empty();
  }

  void observe_message(NodeId sender, NodeId /*destination*/, const Message& message,
                       std::optional<GlobalTime> /*arrival*/) override {
    fire_first_match(message_triggers_, sender, message);
  }
  void observe_event(NodeId node, std::string_view name) override {
    fire_first_match(event_triggers_, node, name);
  }

 private:
  template <typename Subject>
  struct Trigger {
    std::function<bool(const Subject&)> predicate;
    Handler handler;
  };

  template <typename Subject>
  static void fire_first_match(std::list<Trigger<Subject>>& triggers, NodeId node,
                               const Subject& subject) {
    const auto match = std::ranges::find_if(
        triggers, [&](const auto& trigger) { return trigger.predicate(subject); });
    if (match == triggers.end()) return;
    const auto handler = std::move(match->handler);
    triggers.erase(match);
    handler(node);
  }

  std::list<Trigger<Message>> message_triggers_;
  std::list<Trigger<std::string_view>> event_triggers_;
};

}  // namespace cuelock::sim
