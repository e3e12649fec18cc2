// Every voter submits a desk's broadcasts, and one voter's copies are late or missing.

#include <gtest/gtest-spi.h>

#include "model/broadcast_id.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class BroadcastCopyTest : public ShowScenario {
 protected:
  using enum TransportVerb;

  void SetUp() override { start_show(3, 1); }
  void start_show(std::size_t voter_count, std::uint64_t seed, std::size_t sink_count = 1) {
    start_cluster(make_rig(voter_count, 2, sink_count), kSlowNetwork, seed);
    load_list(make_list(64));
    advance_time(1s);
  }

  static std::string format_datagram(const Request& request) {
    const auto& operation = std::get<TransportCommand>(request.command).operations.front();
    return fmt::format("{}/{}", get_verb_name(operation.verb), operation.cue_number);
  }
  /// Returns the datagram.
  std::string send_datagram(const NodeList& receivers, TransportVerb verb,
                            const std::string& cue_number = {},
                            const std::string& console = "desk") {
    std::string datagram;
    for (const NodeId voter : receivers) {
      auto request = make_transport(verb, cue_number, console);
      datagram = format_datagram(request);
      request.request_id.insert(
          0, format_broadcast_prefix(console, datagram, voter, kSharedOscIdPrefix) + "-");
      cluster_->submit_request(voter, request);
    }
    return datagram;
  }
  /// In log order.
  [[nodiscard]] std::vector<std::string> list_accepted_datagrams() const {
    const ReleasedLog log(*cluster_);
    std::vector<std::string> datagrams;
    for (const auto& [index, logged] : log.interpreter.get_requests()) {
      if (!logged.refused && logged.stamped.request.request_id.starts_with(kSharedOscIdPrefix))
        datagrams.push_back(format_datagram(logged.stamped.request));
    }
    return datagrams;
  }
  void pause_voter(NodeId voter, Duration duration) {
    cluster_->get_host(voter).pause_process(duration);
  }
};

TEST_F(BroadcastCopyTest, StalePanicDoesNotRunAgain) {
  pause_voter(list_followers().front(), 1500ms);
  std::vector expected{send_datagram(voters_, kGo, "1")};
  advance_time(300ms);
  expected.push_back(send_datagram(voters_, kPanic));
  advance_time(3s);
  EXPECT_EQ(list_accepted_datagrams(), expected);
}

TEST_F(BroadcastCopyTest, StalePanicDoesNotStopAGoAtTheEndOfTheStall) {
  for (auto offset = -10ms; offset <= 10ms; offset += 2ms) {
    pause_voter(list_followers().front(), 1500ms);
    send_datagram(voters_, kGo, "1");
    advance_time(300ms);
    send_datagram(voters_, kPanic);
    advance_time(1200ms + offset);
    send_datagram(voters_, kGo, "2");
    advance_time(2s);
    EXPECT_NE(compute_playback().positions.at(1), kEmpty) << "offset " << offset / 1ms << " ms";
    EXPECT_FALSE(muted_);
  }
}

TEST_F(BroadcastCopyTest, StalePanicRunsIfNoOtherVoterReceivedIt) {
  const auto voter = list_followers().front();
  pause_voter(voter, 1500ms);
  std::vector expected{send_datagram(voters_, kGo, "1")};
  advance_time(300ms);
  expected.push_back(send_datagram({voter}, kPanic));
  advance_time(3s);
  EXPECT_EQ(list_accepted_datagrams(), expected);
}

TEST_F(BroadcastCopyTest, UnloggedCopyOfABackupGoRaisesNoAlarm) {
  const auto voter = list_followers().front();
  pause_voter(voter, 3s);
  send_datagram(voters_, kGo, "1", "main");
  advance_time(20ms);
  send_datagram(voters_, kGo, "1", "backup");
  advance_time(6s);
  EXPECT_EQ(get_playhead(), 1);
  EXPECT_FALSE(get_status(voter).show->refused_go);
}

TEST_F(BroadcastCopyTest, StalledCopyDoesNotFireInTheNextPerformance) {
  pause_voter(list_followers().front(), 800ms);
  const std::vector expected{send_datagram(voters_, kGo)};
  advance_time(200ms);
  ASSERT_THAT(send_transport(kStartPerformance), is_acknowledged());
  advance_time(3s);
  EXPECT_EQ(list_accepted_datagrams(), expected);
  EXPECT_EQ(get_playhead(), 0);
}

/// The parameter is the number of sinks.
class BroadcastPanicTest : public BroadcastCopyTest,
                           public testing::WithParamInterface<std::size_t> {
 protected:
  void SetUp() override { start_show(3, 1, GetParam()); }
};

INSTANTIATE_TEST_SUITE_P(Sinks, BroadcastPanicTest, testing::Values(1, 2, 4));

TEST_P(BroadcastPanicTest, RestartedVoterDoesNotMuteForAPanicThatRan) {
  const auto voter = list_followers().front();
  std::vector<std::string> expected;
  for (auto delay = 0ms; delay < 400ms && !muted_; delay += 20ms) {
    kill_nodes({voter});
    advance_time(1s);
    start_nodes({voter});
    advance_time(delay);
    expected.push_back(send_datagram(voters_, kPanic));
    advance_time(3s);
  }
  EXPECT_EQ(list_accepted_datagrams(), expected);
  EXPECT_FALSE(muted_);
}

TEST_P(BroadcastPanicTest, VoterWithoutQuorumDoesNotMuteForAPanicThatRan) {
  const auto voter = list_followers().front();
  cut_links({voter}, exclude_nodes(voters_, {voter}), 3s);
  advance_time(1s);
  const std::vector expected{send_datagram(voters_, kPanic)};
  advance_time(4s);
  EXPECT_EQ(list_accepted_datagrams(), expected);
  EXPECT_FALSE(muted_);
}

TEST_P(BroadcastPanicTest, PanicThatOnlyAVoterWithoutQuorumReceivesMutes) {
  const auto voter = list_followers().front();
  cut_links({voter}, exclude_nodes(voters_, {voter}), 10s);
  advance_time(1s);
  send_datagram(voters_, kPanic);
  advance_time(3s);
  ASSERT_FALSE(muted_);
  send_datagram(voters_, kGo);
  advance_time(200ms);
  send_datagram({voter}, kPanic);
  advance_time(150ms);
  EXPECT_TRUE(muted_);
}

TEST_P(BroadcastPanicTest, PanicWithoutALeaderMutes) {
  send_datagram(voters_, kGo);
  advance_time(1s);
  cluster_->get_network().add_fault(voters_, voters_, kLinkDown, 3s);
  advance_time(1s);
  send_datagram(voters_, kPanic);
  advance_time(150ms);
  EXPECT_TRUE(muted_);
}

TEST_P(BroadcastPanicTest, IgnoredMuteOfAPanicDoesNotDelayAnOperatorsMute) {
  const auto voter = list_followers().front();
  cut_links({voter}, exclude_nodes(voters_, {voter}), 10s);
  advance_time(1s);
  send_datagram(voters_, kPanic);
  advance_time(110ms);
  const auto& attempt = cluster_->submit_sink_command(voter, {SinkVerb::kMute});
  advance_time(300ms);
  EXPECT_TRUE(muted_);
  EXPECT_TRUE(attempt.reply);
}

TEST_P(BroadcastPanicTest, MutePassesAnUnansweredCommand) {
  const auto voter = list_followers().front();
  send_datagram(voters_, kGo);
  advance_time(1s);
  kill_nodes(exclude_nodes(voters_, {voter}));
  advance_time(1s);
  cluster_->get_network().add_fault(sinks_, {voter}, kLinkDown, 3s);
  cluster_->submit_sink_command(voter, {SinkVerb::kRestore});
  advance_time(50ms);
  send_datagram({voter}, kPanic);
  advance_time(200ms);
  EXPECT_TRUE(muted_);
}

TEST_P(BroadcastPanicTest, MuteThatPassesACommandIsIgnoredIfThePanicRan) {
  const auto voter = list_followers().front();
  cut_links({voter}, exclude_nodes(voters_, {voter}), 10s);
  advance_time(1s);
  cluster_->get_network().add_fault(sinks_, {voter}, kLinkDown, 3s);
  cluster_->submit_sink_command(voter, {SinkVerb::kRestore});
  advance_time(50ms);
  send_datagram(voters_, kPanic);
  advance_time(4s);
  EXPECT_FALSE(muted_);
}

TEST_P(BroadcastPanicTest, SecondPanicMutesIfTheQuorumFailsAfterTheFirst) {
  send_datagram(voters_, kPanic);
  advance_time(70ms);
  cluster_->get_network().add_fault(voters_, voters_, kLinkDown, 3s);
  send_datagram(voters_, kPanic);
  advance_time(150ms);
  EXPECT_TRUE(muted_);
}

TEST_P(BroadcastPanicTest, PanicAfterAPanicAndAGoRunsOrMutesIfTheQuorumFails) {
  for (int step = 0; step < 8; ++step) {
    send_datagram(voters_, kPanic);
    advance_time(18ms);
    send_datagram(voters_, kGo, "1");
    advance_time(step * 2ms);
    send_datagram(voters_, kPanic);
    advance_time((step % 4) * 1ms);
    cluster_->get_network().add_fault(voters_, voters_, kLinkDown, 1s);
    advance_time(300ms);
    EXPECT_TRUE(muted_ || compute_playback().positions.at(0) == kEmpty) << "step " << step;
    advance_time(3s);
    send_sink_command(SinkVerb::kRestore);
  }
}

using KnownBugBroadcastCopyTest = BroadcastCopyTest;

TEST_F(KnownBugBroadcastCopyTest, CopyThatReachesItsHost700MsLateDoesNotFire) {
  const auto voter = list_followers().front();
  send_datagram(exclude_nodes(voters_, {voter}), kGo);
  advance_time(700ms);
  send_datagram({voter}, kGo);
  advance_time(1s);
  constexpr auto kJournalPath = "journal/bugs/late-broadcast-copy-fires-again.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 1) << kJournalPath, kJournalPath);
}

TEST_F(KnownBugBroadcastCopyTest, FailedPanicInTheFrameOfAPanicAndAGoMutes) {
  bool is_panic_lost = false;
  // The commands have one frame in some of these steps.
  for (int step = 0; step < 8 && !is_panic_lost; ++step) {
    send_datagram(voters_, kPanic);
    send_datagram(voters_, kGo, "1");
    advance_time(10ms);
    cluster_->get_network().add_fault(voters_, voters_, kLinkDown, 1s);
    send_datagram(voters_, kPanic);
    advance_time(300ms);
    is_panic_lost = !muted_ && compute_playback().positions.at(0) != kEmpty;
    advance_time(3s);
    send_sink_command(SinkVerb::kRestore);
  }
  constexpr auto kJournalPath = "journal/bugs/broadcast-panic-mutes.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_panic_lost) << kJournalPath, kJournalPath);
}

TEST_F(KnownBugBroadcastCopyTest, GoThatPassesAnEqualGoIsNoDoublePress) {
  const auto leader = get_leader();
  const auto followers = list_followers();
  cluster_->get_network().add_fault({followers[0]}, {leader}, kLinkDown, 200ms);
  send_datagram({followers[0]}, kGo);
  advance_time(180ms);
  send_datagram(voters_, kGo);
  advance_time(2s);
  constexpr auto kJournalPath = "journal/bugs/passed-broadcast-is-double-press.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_playhead(), 2) << kJournalPath, kJournalPath);
}

class RandomBroadcastTest : public BroadcastCopyTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override { start_show(GetParam() % 2 == 0 ? 3 : 5, GetParam()); }

  /// Returns the voters that miss datagrams at random.
  NodeList inject_fault(Duration duration) {
    const auto voter = random_.draw_chance(50) ? get_leader() : random_.draw_element(voters_);
    is_leader_faulty_ = voter == get_leader();
    const auto kind = random_.draw_index(6);
    history_ += fmt::format("\nfault {} of voter {} (leader {}) for {} ms:", kind, voter.value,
                            get_leader().value, duration / 1ms);
    if (kind == 0) pause_voter(voter, duration);
    if (kind == 1) isolate_nodes({voter}, duration);
    if (kind == 2) cut_links({voter}, exclude_nodes(voters_, {voter}), duration);
    if (kind == 3) kill_nodes({voter});
    if (kind == 4) cut_power({voter});
    return kind == 5 ? NodeList{voter} : NodeList();
  }

  void send_grouped_go(const NodeList& receivers) {
    const bool is_main_first = random_.draw_chance(50);
    expected_.push_back(send_datagram(receivers, kGo, {}, is_main_first ? "main" : "backup"));
    advance_time(random_.draw_log_uniform_duration(100us, 30ms));
    send_datagram(receivers, kGo, {}, is_main_first ? "backup" : "main");
    history_ += " grouped";
  }

  void send_random_command(const NodeList& receivers) {
    if (GetParam() % 3 == 0) return send_grouped_go(receivers);
    const auto verb = random_.draw_chance(25) ? kPanic : kGo;
    const auto cue_number = verb == kGo && random_.draw_chance(50)
                                ? std::to_string(random_.draw_integer(1, 2))
                                : std::string();
    expected_.push_back(send_datagram(receivers, verb, cue_number));
    history_ += " " + expected_.back();
  }

  Random random_{static_cast<std::uint64_t>(GetParam())};
  std::vector<std::string> expected_;
  std::string history_;
  bool is_leader_faulty_ = false;
};

TEST_P(RandomBroadcastTest, EachDatagramRunsOnceInOrderDespiteOneFaultyVoter) {
  for (int round = 0; round < 6; ++round) {
    const auto duration = random_.draw_log_uniform_duration(20ms, 3s);
    const auto fault_index = random_.draw_index(3);
    auto restart_time = kNever;
    NodeList lossy_voters;
    for (std::size_t index = 0; index < 6; ++index) {
      send_random_command(random_.draw_chance(50) ? exclude_nodes(voters_, lossy_voters) : voters_);
      // The sum of the two intervals exceeds the window of a double press.
      advance_time(random_.draw_log_uniform_duration(100us, 200ms));
      if (index == fault_index) {
        lossy_voters = inject_fault(duration);
        restart_time = cluster_->get_time() + duration;
      }
      advance_time(random_.draw_duration(140ms, 500ms));
      if (cluster_->get_time() >= restart_time) start_nodes(voters_);
    }
    start_nodes(voters_);
    advance_time(6s);
    ASSERT_EQ(list_accepted_datagrams(), expected_) << history_;
    // A panic mutes without a leader by design.
    ASSERT_TRUE(!muted_ || is_leader_faulty_) << history_;
    if (muted_) send_sink_command(SinkVerb::kRestore);
    for (const NodeId voter : voters_)
      ASSERT_FALSE(get_status(voter).show->refused_go) << "voter " << voter.value << history_;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBroadcastTest, testing::Range(1, 25));

}  // namespace
}  // namespace cuelock::sim
