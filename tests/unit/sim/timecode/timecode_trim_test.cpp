// A delay of the source that counts as jitter until a trim, which needs a leader.

#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class TimecodeTrimTest : public ShowScenario {
 protected:
  /// The source is delayed by 22 ms at 3 s. The only cue is at 6 s.
  void SetUp() override {
    ShowScenario::SetUp();
    auto list = make_list(1);
    list.timecode_source = "ltc";
    list.timecode_rate = TimecodeRate::k30;
    list.cues[0].timecode_frame = 108'180;
    load_list(list);
    source_.emplace(*cluster_, "ltc", std::vector<TimecodeSource::Reader>{{list_followers()[0]}});
    start_time_ = cluster_->get_time();
    source_->roll_from({TimecodeRate::k30, 108'000});
    advance_time(3s);
    source_->delay_next_frame(22ms);
    advance_time(900ms);
  }
  void TearDown() override {}

  /// Sends the leader 3 s of readings as if the source had not been delayed.
  void replay_old_timing() {
    for (std::int64_t frame_count = 117; frame_count < 207; ++frame_count) {
      const auto time = start_time_ + (frame_count * Duration(1s) / 30);
      const TimecodeReport report{{"ltc", 0, {TimecodeRate::k30, 108'000 + frame_count}},
                                  cluster_->get_show_time(time)};
      cluster_->get_host(get_leader())
          .enqueue_message(time + 1ms, list_followers()[0], Incarnation(1),
                           std::make_shared<Message>(report), Delivery::kUrgent);
    }
  }

  std::optional<TimecodeSource> source_;
  GlobalTime start_time_;
};

TEST_F(TimecodeTrimTest, CueKeepsTheOldAnchorWithoutALeader) {
  kill_nodes(voters_);
  advance_time(3s);
  simulation_->heal_and_check_progress();
  EXPECT_EQ(simulation_->get_coverage().trigger_count, 1);
}

TEST_F(TimecodeTrimTest, CheckerRequiresTheTrimDuringAFaultThatLeavesALeader) {
  // A leader that gets readings with the old timing stands for one that omits the trim.
  drop_messages(voters_, voters_, is_message<TimecodeReport>, 3s);
  replay_old_timing();
  advance_time(3s);
  EXPECT_THAT([&] { simulation_->heal_and_check_progress(); },
              testing::ThrowsMessage<Violation>(testing::HasSubstr("was due in frame")));
}

}  // namespace
}  // namespace cuelock::sim
