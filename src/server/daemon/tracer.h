#pragma once

#include <deque>
#include <map>

#include "daemon/trace_format.h"
#include "model/node.h"

namespace cuelock {

/// A node traces if this environment variable is set.
inline constexpr const char* kTraceVariable = "CUELOCK_TRACE";

/// Records in memory when a node passes each phase of the cue path, and how its thread spends the
/// time. It sees only the messages, from which it also estimates the show time.
class Tracer final : public Node {
 public:
  /// Every call of the Node interface is passed on to `node`.
  Tracer(const NodeContext& context, Node& node) : context_(context), node_(node) {}

  void receive_message(const Origin& origin, const Message& message) override;
  void observe_unreachable(NodeId node) override { node_.observe_unreachable(node); }
  void poll() override { node_.poll(); }

  void observe_outbox();
  void observe_counts(std::span<const DatagramCount> counts);
  void observe_leader(LogIndex last_index, LogIndex commit_index);
  void observe_player(LogIndex release_index);
  /// Attributes the time since the previous call to `activity`, or else to waiting.
  void end_activity(std::optional<TraceEvent> activity);

  /// The content of a trace file. It does not use the node or its context.
  [[nodiscard]] std::string encode_records() const;

 private:
  struct ClockSample {
    LocalTime time;
    Duration round_trip{};
    /// Show time minus local time.
    Duration offset{};
  };

  void observe_clock_reply(LocalTime arrival, const ClockReply& reply);
  /// Ignores an `index` that is not the highest so far.
  void add_index(LocalTime time, TraceEvent event, LogIndex index, NodeId subject = {});
  /// Ignores records before the show time is known.
  void add_record(LocalTime time, TraceEvent event, std::int64_t value, std::size_t subject = 0);

  const NodeContext& context_;
  Node& node_;
  std::deque<TraceRecord> records_;
  std::optional<ClockSample> clock_;
  std::map<std::pair<TraceEvent, NodeId>, LogIndex> highest_indexes_;
  LogIndex durable_index_;
  LocalTime activity_start_;
  std::vector<DatagramCount> recorded_counts_;
  LocalTime next_count_time_;
};

}  // namespace cuelock
