#pragma once

#include "sim/scenario.h"

namespace cuelock::sim {

/// What each sink has recorded, whether or not a display showed it.
class SinkTickRecorder final : public Observer {
 public:
  struct SinkTicks {
    ShowFrame last_tick;
    std::int64_t muted_count = 0;
    std::int64_t unmuted_count = 0;
    bool is_muted = false;

    [[nodiscard]] std::int64_t get_count() const { return muted_count + unmuted_count; }
  };

  explicit SinkTickRecorder(Cluster& cluster) { cluster.add_observer(*this); }

  void observe_event(NodeId node, std::string_view name) override { events[name].push_back(node); }
  void observe_sink_tick(NodeId sink, const ClosedTick& tick) override {
    auto& ticks = sinks[sink];
    if (tick.tick <= std::exchange(ticks.last_tick, tick.tick))
      throw Violation("sink {} closed tick {} after a later one", sink.value, tick.tick.value);
    ticks.is_muted = tick.muted;
    ++(tick.muted ? ticks.muted_count : ticks.unmuted_count);
    const auto start = tick.presented_at - tick.lateness;
    if (std::exchange(tick_, tick.tick) != tick.tick) first_start_ = start;
    max_offset = std::max(max_offset, std::chrono::abs(start - first_start_));
  }

  std::map<NodeId, SinkTicks> sinks;
  /// The node of each occurrence.
  std::map<std::string_view, NodeList> events;
  /// Between the true times at which two sinks' clocks began one tick.
  Duration max_offset{};

 private:
  ShowFrame tick_;
  LocalTime first_start_;
};

/// Five voters, and sink pairs with one surface each. The parameter is the number of sinks.
class SinkTickScenario : public Scenario, public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override {
    start_cluster(make_rig(5, 1, GetParam()));
    recorder_.emplace(*cluster_);
    ASSERT_THAT(send_request(make_cue()), is_on_time());
    wait_until_presenting(sinks_);
    arbiter_ = get_arbiter();
    const auto& rig = cluster_->get_rig();
    partner_ = exclude_nodes(rig.list_pair_sinks(rig.get_pair(arbiter_)), {arbiter_}).front();
  }

  /// Waits for a further tick of each of `sinks`.
  void wait_until_presenting(const NodeList& sinks) {
    auto previous = recorder_->sinks;
    const auto has_new_tick = [&](NodeId sink) {
      return get_ticks(sink).last_tick != previous[sink].last_tick;
    };
    advance_until([&] { return std::ranges::all_of(sinks, has_new_tick); }, kRecoveryTimeout);
  }
  void wait_until_excluded(NodeId sink) {
    advance_until([&] { return cluster_->get_sink_round().find_member(sink) == nullptr; }, 1s);
  }
  Reply send_command(NodeId node, SinkVerb verb, NodeId player = {}) {
    const auto& attempt = cluster_->submit_sink_command(node, {verb, player});
    advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
    return *attempt.reply;
  }
  void expect_muted(const NodeList& sinks, bool expected) {
    wait_until_presenting(sinks);
    for (const auto sink : sinks) EXPECT_EQ(get_ticks(sink).is_muted, expected) << sink.value;
  }
  [[nodiscard]] const SinkTickRecorder::SinkTicks& get_ticks(NodeId sink) {
    return recorder_->sinks[sink];
  }
  [[nodiscard]] const NodeList& list_event_nodes(std::string_view name) {
    return recorder_->events[name];
  }

  std::optional<SinkTickRecorder> recorder_;
  /// Of the first round.
  NodeId arbiter_;
  NodeId partner_;
};

}  // namespace cuelock::sim
