#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "model/node.h"

namespace cuelock {

/// Keeps the sink's messages within a budget, and within what the sink's
/// host can carry.
///
/// Updates that are sent together leave the host one after another. Their arrival times, which the
/// players echo, therefore give the cost of a packet and the time in which a release reaches all.
class LoadMonitor {
 public:
  explicit LoadMonitor(NodeContext& context);

  /// Counts messages of any kind, sent or received.
  void count_messages(std::int64_t count) { limiter_.take_tokens(context_.now, count); }
  void observe_update(NodeId player, ShowTime sent_at);
  void observe_report(NodeId player, const PlayerReport& report);
  void observe_released_cue() { has_released_cue_ = true; }
  /// Called while the leader paces its batches.
  void observe_pacing();
  void set_min_cutoff_advance(Duration advance) { min_cutoff_advance_ = advance; }
  void close_tick();
  /// True if no recent cue has yielded a measurement. The caller then sends every player an update.
  [[nodiscard]] bool start_measurement();

  /// When the budget permits `message_count` messages that could also be omitted.
  [[nodiscard]] LocalTime get_ready_time(std::int64_t message_count) const;
  /// False if packets are so slow that only the necessary messages may be sent.
  [[nodiscard]] bool is_budget_sustainable() const { return is_budget_sustainable_; }
  /// Also true for a while after the leader has paced on a slow network. A fan-out does not
  /// measure every queue, such as that of received packets.
  [[nodiscard]] bool is_constrained() const;
  [[nodiscard]] bool is_network_slow() const;
  [[nodiscard]] Duration get_packet_cost() const { return packet_cost_; }
  [[nodiscard]] const SinkLoad& get_load() const { return load_; }

 private:
  /// An update and, once it is echoed, its delay.
  struct Delivery {
    ShowTime sent_at;
    /// Among the updates with the same `sent_at`.
    std::int64_t index = 0;
    Duration delay{};
  };
  struct Measurement {
    Duration packet_cost{};
    Duration delivery_time{};
  };

  void measure_fan_out();

  NodeContext& context_;
  TokenBucket limiter_;
  std::vector<Delivery> updates_;  ///< The last to each node.
  Delivery last_update_;
  std::vector<Delivery> deliveries_;
  std::deque<Measurement> measurements_;
  LocalTime next_measurement_time_ = kDistantPast;
  bool has_released_cue_ = false;
  /// The consecutive ticks in which a cue was released.
  std::int64_t cue_tick_count_ = 0;
  bool is_budget_sustainable_ = true;
  Duration packet_cost_{};
  Duration min_cutoff_advance_{};
  LocalTime constraint_end_ = kDistantPast;
  LocalTime congestion_end_ = kDistantPast;
  SinkLoad load_;
};

}  // namespace cuelock
