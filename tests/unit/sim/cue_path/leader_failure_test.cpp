// The time from a console to the screen while the leader fails without notice.
// CUELOCK_LOAD_SEED replaces the seed.

#include <cstdlib>

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

constexpr NetworkProfile kLocalNetwork{80us, 20us, 2us, 800us};
constexpr int kPhaseCount = 50;
constexpr Duration kSilentFaultDuration = 200ms;
constexpr std::size_t kFailoverConsoleCount = 5;

/// Each console sends every cue to the same two voters.
class LeaderFailureTest : public Scenario {
 protected:
  using FaultInjector = std::function<void(NodeId leader)>;

  void start_rig(const NetworkProfile& profile) {
    const char* seed = std::getenv("CUELOCK_LOAD_SEED");
    start_cluster(make_rig(5, 8), profile, seed == nullptr ? 1 : std::stoull(seed));
    advance_time(3s);
    first_term_ = get_status(get_leader()).term;
  }

  /// Expects every cue to be acknowledged, in its console's order. Returns the longest time from a
  /// send to the start of the cue's frame.
  Duration run_trials(const FaultInjector& inject_fault) {
    Duration sum{};
    Duration maximum{};
    for (int phase_index = 0; phase_index < kPhaseCount && !HasFailure(); ++phase_index) {
      run_trial(phase_index, inject_fault);
      const auto screen_delay = check_cues();
      sum += screen_delay;
      maximum = std::max(maximum, screen_delay);
    }
    fmt::print("{}: worst cue of a trial: mean {:.1f} ms, maximum {:.1f} ms\n",
               testing::UnitTest::GetInstance()->current_test_info()->name(),
               sum / kPhaseCount / 1.0ms, maximum / 1.0ms);
    EXPECT_EQ(blank_count_, 0);
    return maximum;
  }

  [[nodiscard]] std::int64_t count_elections() const {
    return get_status(get_leader()).term - first_term_;
  }

 private:
  struct SentCue {
    std::size_t console_index;
    ShowTime send_time;
    std::array<const Attempt*, 2> attempts;
  };

  void schedule_cue(Duration delay, std::size_t console_index) {
    cluster_->get_scheduler().schedule_task(delay, [this, console_index] {
      auto request = make_cue();
      request.console = fmt::format("console-{}", console_index);
      const auto submit_copy = [&](std::size_t voter_index) {
        return &cluster_->submit_request(voters_[voter_index % voters_.size()], request);
      };
      cues_.push_back({console_index,
                       cluster_->get_show_time(cluster_->get_time()),
                       {submit_copy(console_index), submit_copy(console_index + 1)}});
    });
  }

  /// A stream of 200 cues per second spans the fault, and a burst of 200 is near it.
  void run_trial(int phase_index, const FaultInjector& inject_fault) {
    auto& random = cluster_->get_random();
    const auto& frame_rate = cluster_->get_rig().frame_rate;
    const auto now = cluster_->get_show_time(cluster_->get_time());
    const Duration fault_delay = frame_rate.get_frame_start(frame_rate.get_frame_at(now) + 3) -
                                 now + (frame_rate.get_period() * phase_index / kPhaseCount);
    for (auto delay = random.draw_duration(0ms, 5ms); delay < fault_delay + 60ms; delay += 5ms)
      schedule_cue(delay, random.draw_index(kFailoverConsoleCount));
    const auto burst_delay = fault_delay - 12ms + random.draw_duration(0ms, 16ms);
    for (std::size_t index = 0; index < 200; ++index)
      schedule_cue(burst_delay, index % kFailoverConsoleCount);

    advance_time(fault_delay);
    const auto leader = get_leader();
    inject_fault(leader);
    advance_time(kSilentFaultDuration);
    start_nodes({leader});
    advance_time(300ms);
    advance_until([&] { return get_status(get_leader()).healthy_voters.all(); }, 1s);
  }

  Duration check_cues() {
    Duration maximum{};
    for (const auto& [console_index, send_time, attempts] : std::exchange(cues_, {})) {
      const auto& reply =
          attempts[0]->reply && attempts[0]->reply->status == ReplyStatus::kAcknowledged
              ? attempts[0]->reply.value()
              : attempts[1]->reply.value();
      EXPECT_THAT(reply, is_acknowledged());
      EXPECT_LT(std::exchange(last_indexes_.at(console_index), reply.log_index), reply.log_index);
      maximum =
          std::max(maximum, cluster_->get_rig().frame_rate.get_frame_start(reply.assigned_frame) -
                                send_time);
    }
    return maximum;
  }

  std::vector<SentCue> cues_;
  std::array<LogIndex, kFailoverConsoleCount> last_indexes_;
  Term first_term_;
};

TEST_F(LeaderFailureTest, CopiesKeepTheirOrderWhileTheLeaderLosesPackets) {
  start_rig(kSlowNetwork);
  run_trials([&](NodeId leader) {
    cluster_->get_network().add_two_way_fault({leader}, exclude_nodes(nodes_, {leader}),
                                              {.loss_percent = 30}, kSilentFaultDuration);
  });
}

TEST_F(LeaderFailureTest, StallsOfAllVotersCauseNoElection) {
  start_rig(kLocalNetwork);
  run_trials([&](NodeId /*leader*/) {
    for (const auto voter : voters_) {
      cluster_->get_host(voter).pause_process(cluster_->get_random().draw_duration(38ms, 42ms));
    }
  });
  EXPECT_EQ(count_elections(), 0);
}

TEST_F(LeaderFailureTest, RepeatedShortStallsCauseAtMostOneElection) {
  start_rig(kLocalNetwork);
  run_trials([&](NodeId leader) { cluster_->get_host(leader).pause_process(18ms); });
  EXPECT_LE(count_elections(), 1);
}

/// The parameter selects the slow network.
class SilentLeaderTest : public LeaderFailureTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override { start_rig(GetParam() ? kSlowNetwork : kLocalNetwork); }

  void expect_timely_failover(const FaultInjector& inject_fault) {
    EXPECT_LE(run_trials(inject_fault), GetParam() ? 90ms : 70ms);
    EXPECT_EQ(count_elections(), kPhaseCount);
  }
};

TEST_P(SilentLeaderTest, LosesPower) {
  expect_timely_failover([&](NodeId leader) { cut_power({leader}); });
}

TEST_P(SilentLeaderTest, LosesPowerAfterStallsHaveRaisedTheTimeout) {
  const auto screen_delay = run_trials([&](NodeId leader) {
    cut_power({leader});
    cluster_->get_scheduler().schedule_task(
        350ms, [this] { cluster_->get_host(get_leader()).pause_process(13ms); });
  });
  EXPECT_LE(screen_delay, GetParam() ? 90ms : 70ms);
  EXPECT_LE(count_elections(), kPhaseCount + 1) << "only the first stall may cause an election";
}

TEST_P(SilentLeaderTest, Stalls) {
  expect_timely_failover(
      [&](NodeId leader) { cluster_->get_host(leader).pause_process(kSilentFaultDuration); });
}

TEST_P(SilentLeaderTest, OnlySends) {
  expect_timely_failover([&](NodeId leader) {
    drop_messages(exclude_nodes(nodes_, {leader}), {leader}, {}, kSilentFaultDuration);
  });
}

TEST_P(SilentLeaderTest, OnlyReceives) {
  expect_timely_failover([&](NodeId leader) {
    drop_messages({leader}, exclude_nodes(nodes_, {leader}), {}, kSilentFaultDuration);
  });
}

INSTANTIATE_TEST_SUITE_P(Networks, SilentLeaderTest, testing::Bool(), [](const auto& network) {
  return network.param ? "SlowNetwork" : "LocalNetwork";
});

}  // namespace
}  // namespace cuelock::sim
