#pragma once

#include <fmt/core.h>

#include <memory>
#include <optional>
#include <stdexcept>
#include <string_view>

#include "model/node.h"
#include "sim/environment/scheduler.h"
#include "verify/display_merger.h"

namespace cuelock::sim {

/// One submission of a request to one voter.
struct Attempt {
  AttemptId id;
  NodeId voter;
  Request request;
  GlobalTime sent_at;
  std::optional<Reply> reply;
  GlobalTime replied_at;
};

/// One submission of a command for the sink to one voter.
struct SinkAttempt {
  NodeId voter;
  SinkCommand command;
  GlobalTime sent_at;
  std::optional<Reply> reply;
  /// The voter replied before it knew that the sink had been replaced.
  bool addressed_old_sink = false;
};

/// One fader move, sent to one voter.
struct LevelAttempt {
  NodeId voter;
  Action action;
  /// The voter has acknowledged it, as with the HTTP status 202.
  bool is_accepted = false;
};

/// A message, or a duplicate of one, as its receiver gets it.
struct DeliveredMessage {
  NodeId sender;
  Incarnation sender_incarnation;
  std::shared_ptr<const Message> message;
  Delivery delivery = Delivery::kUrgent;
};

/// A frame of timecode, at its true start.
struct TimecodeFrame {
  std::string source;
  Timecode timecode;
  /// It is the first frame after a start or a jump.
  bool after_jump = false;
  /// The following frames repeat this one, and are not reported.
  bool is_stopped = false;
};

[[nodiscard]] inline SurfaceSet find_presented_surfaces(const Rig& rig, const ClosedTick& tick) {
  SurfaceSet presented;
  for (const auto& classified : tick.records) {
    if (classified.verdict == Verdict::kPresented)
      presented.insert(rig.get_surface(classified.player));
  }
  return presented;
}

/// Sees every effect of every node at the moment it happens. An observer may kill or pause the node
/// that it is told about; the remaining effects of that poll are then lost or delayed.
class Observer {
 public:
  Observer() = default;
  Observer(const Observer&) = delete;
  Observer& operator=(const Observer&) = delete;
  virtual ~Observer() = default;

  /// `kind` is a string literal.
  virtual void observe_fault(std::string_view /*kind*/, std::string_view /*details*/) {}
  virtual void observe_sink_start(NodeId /*sink*/, bool /*has_marker*/) {}
  virtual void observe_event(NodeId /*node*/, std::string_view /*name*/) {}
  virtual void observe_message(NodeId /*sender*/, NodeId /*destination*/,
                               const Message& /*message*/, std::optional<GlobalTime> /*arrival*/) {}
  /// Precedes the effects of the poll that consumed the message.
  virtual void observe_delivery(NodeId /*receiver*/, const DeliveredMessage& /*delivered*/) {}
  virtual void observe_request(const Attempt& /*attempt*/) {}
  virtual void observe_reply(const Attempt& /*attempt*/) {}
  /// Called at the submission, and again with the reply.
  virtual void observe_sink_attempt(const SinkAttempt& /*attempt*/) {}
  virtual void observe_level(const LevelAttempt& /*attempt*/) {}
  virtual void observe_timecode(const TimecodeFrame& /*frame*/) {}
  /// A sink of a pair has changed it, on any of its hosts. Precedes the other effects of that poll.
  virtual void observe_member_marker(NodeId /*sink*/, const MemberMarker& /*marker*/) {}
  virtual void observe_assertion(NodeId /*sink*/, const EpochAssertion& /*assertion*/) {}
  /// What one sink has recorded.
  virtual void observe_sink_tick(NodeId /*sink*/, const ClosedTick& /*tick*/) {}
  /// Only with sink pairs. It precedes `observe_tick`, about one frame after the tick.
  virtual void observe_displayed_tick(const DisplayedTick& /*displayed*/) {}
  /// What the displays show.
  virtual void observe_tick(const ClosedTick& /*tick*/) {}
};

/// A broken promise. It ends the simulation.
class Violation : public std::runtime_error {
 public:
  template <typename... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace cuelock::sim
