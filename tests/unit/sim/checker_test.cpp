// Each checker is shown something that a correct cluster never does.

#include "sim/scenario.h"

namespace cuelock::sim {
namespace {

auto is_violation(const std::string& text) {
  return testing::ThrowsMessage<Violation>(testing::HasSubstr(text));
}

class CheckerTest : public Scenario {
 protected:
  void SetUp() override {
    start_cluster();
    consensus_.emplace(*cluster_);
    timing_.emplace(*cluster_);
    ASSERT_THAT(send_request(make_cue()), is_on_time());
    attempt_ = cluster_->get_attempts().back();
    advance_time(100ms);
  }
  void TearDown() override {}

  void observe_append(NodeId sender, const AppendRequest& request) {
    consensus_->observe_message(sender, sink_, request, std::nullopt);
  }

  std::optional<ConsensusChecker> consensus_;
  std::optional<TimingChecker> timing_;
  Attempt attempt_;
};

TEST_F(CheckerTest, DetectsSecondLeader) {
  const AppendRequest request{get_status(get_leader()).term};
  EXPECT_THAT([&] { observe_append(list_followers()[0], request); }, is_violation("second leader"));
}

TEST_F(CheckerTest, DetectsUnsyncedAndReplacedCommits) {
  const Term term(99);
  const auto make_append = [&](LogIndex index) {
    return AppendRequest{term, {{term, index}}, index};
  };
  const auto last_index = get_status(get_leader()).last_index;
  EXPECT_THAT([&] { observe_append(voters_[0], make_append(last_index + 1)); },
              is_violation("not synced"));
  EXPECT_THAT([&] { observe_append(voters_[0], make_append(last_index)); },
              is_violation("replaced committed"));
}

TEST_F(CheckerTest, DetectsUnsyncedAcknowledgement) {
  ++attempt_.reply->log_index;
  EXPECT_THAT([&] { consensus_->observe_reply(attempt_); }, is_violation("P1"));
}

TEST_F(CheckerTest, DetectsAcknowledgementByAMinority) {
  isolate_nodes({attempt_.voter});
  ConsensusChecker checker(*cluster_);
  attempt_.sent_at = cluster_->get_time();
  checker.observe_request(attempt_);
  EXPECT_THAT([&] { checker.observe_reply(attempt_); }, is_violation("P5"));
}

TEST_F(CheckerTest, DetectsAcknowledgementOfARetryByAVoterThatCannotReceive) {
  isolate_nodes({attempt_.voter});
  ConsensusChecker checker(*cluster_);
  attempt_.sent_at = cluster_->get_time();
  auto first_attempt = attempt_;
  first_attempt.voter = list_followers().front();
  checker.observe_request(first_attempt);
  checker.observe_request(attempt_);
  EXPECT_NO_THROW(checker.observe_reply(first_attempt));
  EXPECT_THAT([&] { checker.observe_reply(attempt_); }, is_violation("P5"));
}

TEST_F(CheckerTest, DetectsBlankTick) {
  EXPECT_THAT([&] { timing_->observe_tick({}); }, is_violation("blank"));
}

TEST_F(CheckerTest, DetectsAThirdBlankTickUnderPacketLoss) {
  TimingChecker timing_checker(*cluster_);
  TakeoverChecker checker(*cluster_, timing_checker);
  cluster_->get_network().add_fault(nodes_, nodes_, {.loss_percent = kTolerableLossPercent});
  advance_time(100ms);
  checker.observe_tick({});
  checker.observe_tick({});
  EXPECT_THAT([&] { checker.observe_tick({}); }, is_violation("P3"));
}

TEST_F(CheckerTest, DetectsAnUnrequestedMute) {
  MuteChecker checker(*cluster_);
  EXPECT_THAT([&] { checker.observe_tick({.muted = true}); }, is_violation("muted=true"));
}

TEST_F(CheckerTest, DetectsALostFaderMove) {
  FaderChecker checker(*cluster_);
  const LevelAttempt attempt{NodeId(), {.type = ActionType::kLevel, .surfaces = {kSurface0}}};
  checker.observe_level(attempt);
  advance_time(kCatchUpTimeout);
  EXPECT_THAT([&] { checker.check_log(ReleasedLog(*cluster_).interpreter); },
              is_violation("missed frame"));
}

TEST_F(CheckerTest, DetectsLateAndUndecidedCues) {
  attempt_.reply->assigned_frame = attempt_.reply->assigned_frame + 2;
  EXPECT_THAT([&] { timing_->observe_reply(attempt_); }, is_violation("was due"));
  attempt_.reply = Reply();
  EXPECT_THAT([&] { timing_->observe_reply(attempt_); }, is_violation("no final answer"));
}

TEST_F(CheckerTest, DetectsMissingReply) {
  attempt_.reply.reset();
  timing_->observe_request(attempt_);
  EXPECT_THAT([&] { advance_time(kReplyTimeout); }, is_violation("did not answer"));
}

TEST_F(CheckerTest, DetectsSlowSinkRestartAndMissingReadiness) {
  cut_links({sink_}, voters_);
  cut_power({sink_});
  start_nodes({sink_});
  timing_->observe_sink_start(sink_, true);
  EXPECT_THAT([&] { advance_time(kCatchUpTimeout); }, is_violation("presented nothing"));
  EXPECT_THAT([&] { timing_->check_readiness(); }, is_violation("ready=false"));
}

TEST_F(CheckerTest, DetectsWrongContent) {
  auto record = presented_record_;
  ++record.content_hash;
  HistoryChecker checker(*cluster_);
  checker.observe_sink_start(sink_, false);
  checker.observe_tick({.tick = record.show_frame,
                        .release_index = get_status(sink_).release_index,
                        .records = {{get_on_air_player(kSurface1), Incarnation(1), record}}});
  EXPECT_THAT([&] { checker.finish_report(); }, is_violation("wrong_content_hash"));
}

using FaultEndTest = Scenario;

TEST_F(FaultEndTest, RequestThatPrecedesAStartInTheSameInstantNeedsNoAnswer) {
  start_cluster(make_rig(3, 2));
  const auto voter = list_followers().front();
  kill_nodes({voter});
  const Attempt& attempt = cluster_->submit_request(voter, make_cue());
  start_nodes({voter});
  advance_time(2 * kReplyTimeout);
  EXPECT_FALSE(attempt.reply.has_value());
}

TEST_F(FaultEndTest, SlowDiskIsFaultyUntilItsLastSlowSyncEnds) {
  start_cluster(make_rig(1, 2));
  const auto start = cluster_->get_time();
  get_disk(get_leader()).delay_syncs(400ms, 400ms, 10ms);
  EXPECT_THAT(send_request(make_cue()), is_deferred());
  EXPECT_GE(cluster_->get_fault_end(), start + 400ms);
  EXPECT_LE(cluster_->get_fault_end(), start + 410ms);
}

}  // namespace
}  // namespace cuelock::sim
