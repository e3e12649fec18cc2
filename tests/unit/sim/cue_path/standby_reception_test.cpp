#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

/// Keeps the records of the blank ticks of surface 0.
class BlankTickRecorder final : public Observer {
 public:
  void observe_tick(const ClosedTick& tick) override {
    std::vector<bool> flags;
    for (const ClassifiedRecord& classified : tick.records) {
      if (rig->get_surface(classified.player) != kSurface0) continue;
      if (classified.verdict == Verdict::kPresented) return;
      flags.push_back(classified.record.is_sink_silent);
    }
    silence_flags.push_back(flags);
  }

  const Rig* rig = nullptr;
  /// FrameRecord::is_sink_silent of each record, by blank tick.
  std::vector<std::vector<bool>> silence_flags;
};

class StandbyReception : public Scenario {
 protected:
  /// The standby misses a cue, because it receives only what `is_dropped` lets pass. Then the
  /// on-air player fails.
  void blank_surface(MessagePredicate is_dropped) {
    start_cluster();
    const NodeId on_air = get_on_air_player(kSurface0);
    const NodeId standby = cluster_->get_rig().get_partner(on_air);
    drop_messages(exclude_nodes(nodes_, {standby}), {standby}, std::move(is_dropped), 2s);
    ASSERT_THAT(send_request(make_cue()), is_acknowledged());
    advance_time(100ms);
    recorder_.rig = &cluster_->get_rig();
    cluster_->add_observer(recorder_);
    kill_nodes({on_air});
    advance_until([&] { return recorder_.silence_flags.size() >= 3; }, 500ms);
  }

  BlankTickRecorder recorder_;
};

TEST_F(StandbyReception, RecordsShowThatTheStandbyReceivedNothing) {
  blank_surface([](const Message&) { return true; });
  for (const int index : {1, 2})
    EXPECT_THAT(recorder_.silence_flags.at(index), testing::ElementsAre(true));
}

TEST_F(StandbyReception, RecordsShowThatTheStandbyHeardTheSink) {
  blank_surface([](const Message& message) { return !is_message<RecordRequest>(message); });
  for (const int index : {1, 2})
    EXPECT_THAT(recorder_.silence_flags.at(index), testing::ElementsAre(false));
}

}  // namespace
}  // namespace cuelock::sim
