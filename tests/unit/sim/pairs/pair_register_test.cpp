#include "sim/pairs/sink_tick_scenario.h"

namespace cuelock::sim {
namespace {

bool carries_registers(const Message& message) {
  return std::holds_alternative<RegisterUpdate>(message) ||
         std::holds_alternative<SinkCommand>(message);
}

MATCHER_P(is_acknowledged_except_by, sinks, "") {
  return arg.status == ReplyStatus::kAcknowledged && arg.unconfirmed_sinks == sinks;
}

auto is_confirmed_by_all() {
  return is_acknowledged_except_by(NodeList());
}

class PairRegisterTest : public SinkTickScenario {
 protected:
  [[nodiscard]] SurfaceStatus get_last_surface_status(NodeId sink) const {
    return get_status(sink).surfaces.back();
  }

  /// The excluded `partner_` misses a mute, and becomes a member 600 to 1,000 ms later.
  void expect_no_picture_before_merge() {
    drop_messages(nodes_, {partner_}, carries_registers, 1s);
    const auto drop_end = cluster_->get_time() + 1s;
    EXPECT_THAT(send_command(get_leader(), SinkVerb::kMute), is_confirmed_by_all());
    advance_time(drop_end - 400ms - cluster_->get_time());
    start_nodes({partner_});
    advance_until([&] { return cluster_->get_sink_round().find_member(partner_) != nullptr; },
                  350ms);
    const auto unmuted_count = get_ticks(partner_).unmuted_count;
    advance_time(drop_end - cluster_->get_time());
    expect_muted(sinks_, true);
    EXPECT_EQ(get_ticks(partner_).unmuted_count, unmuted_count);
  }
};

INSTANTIATE_TEST_SUITE_P(SinkCount, PairRegisterTest, testing::Values(2, 4));

TEST_P(PairRegisterTest, CommandThroughAnyNodeReachesEverySink) {
  for (const auto node : cluster_->get_rig().list_voters_and_sinks()) {
    for (const auto verb : {SinkVerb::kMute, SinkVerb::kRestore}) {
      const auto start = cluster_->get_time();
      EXPECT_THAT(send_command(node, verb), is_confirmed_by_all());
      EXPECT_LT(cluster_->get_time() - start, 30ms);
      expect_muted(sinks_, verb == SinkVerb::kMute);
    }
  }
}

TEST_P(PairRegisterTest, CommandsOnAnySinkReachThePairWithoutVoters) {
  kill_nodes(voters_);
  const auto& rig = cluster_->get_rig();
  const auto pair_sinks = rig.list_sinks(rig.get_surface(players_.back()));
  const auto expect_on_air = [&](NodeId player) {
    advance_time(200ms);
    for (const auto sink : pair_sinks) EXPECT_EQ(get_last_surface_status(sink).on_air, player);
  };
  for (const auto sink : sinks_) {
    const auto player = get_last_surface_status(pair_sinks.front()).standby.value();
    EXPECT_THAT(send_command(sink, SinkVerb::kTakeOver, player), is_confirmed_by_all());
    expect_on_air(player);
    EXPECT_THAT(send_command(sink, SinkVerb::kDrain, player), is_confirmed_by_all());
    expect_on_air(rig.get_partner(player));
    EXPECT_THAT(send_command(sink, SinkVerb::kUndrain, player), is_confirmed_by_all());
    EXPECT_THAT(send_command(sink, SinkVerb::kMute), is_confirmed_by_all());
    expect_muted(sinks_, true);
    EXPECT_THAT(send_command(sink, SinkVerb::kRestore), is_confirmed_by_all());
    expect_muted(sinks_, false);
  }
  EXPECT_EQ(blank_count_, 0);
}

TEST_P(PairRegisterTest, TakeoverByAStoppedPlayerIsRefused) {
  const auto player = get_last_surface_status(sinks_.back()).standby.value();
  kill_nodes({player});
  advance_time(300ms);
  for (const auto node : {voters_.front(), sinks_.front()}) {
    EXPECT_THAT(send_command(node, SinkVerb::kTakeOver, player),
                is_refused(RefusalReason::kNoStandby));
  }
}

TEST_P(PairRegisterTest, AnswerNamesADeadMemberWhichThenMergesTheMute) {
  kill_nodes(voters_);
  for (const auto dead : {arbiter_, partner_}) {
    const auto survivors = exclude_nodes(sinks_, {dead});
    advance_time(200ms);
    kill_nodes({dead});
    EXPECT_THAT(send_command(survivors.front(), SinkVerb::kRestore),
                is_acknowledged_except_by(NodeList{dead}));
    const auto start = cluster_->get_time();
    EXPECT_THAT(send_command(survivors.front(), SinkVerb::kMute),
                is_acknowledged_except_by(NodeList{dead}));
    EXPECT_LT(cluster_->get_time() - start, 30ms);
    expect_muted(survivors, true);
    const auto unmuted_count = get_ticks(dead).unmuted_count;
    start_nodes({dead});
    expect_muted(sinks_, true);
    EXPECT_EQ(get_ticks(dead).unmuted_count, unmuted_count);
    EXPECT_THAT(send_command(dead, SinkVerb::kRestore), is_confirmed_by_all());
  }
}

TEST_P(PairRegisterTest, SinksRepairAMissedMuteWithoutVoters) {
  kill_nodes(voters_);
  const auto sink = sinks_.back();
  drop_messages(nodes_, {sink}, carries_registers, 300ms);
  EXPECT_THAT(send_command(arbiter_, SinkVerb::kMute), is_acknowledged_except_by(NodeList{sink}));
  advance_time(300ms);
  expect_muted(sinks_, true);
}

TEST_P(PairRegisterTest, MuteOnARestartingSinkFollowsARestoreThatItMissed) {
  EXPECT_THAT(send_command(arbiter_, SinkVerb::kMute), is_confirmed_by_all());
  kill_nodes(voters_);
  kill_nodes({partner_});
  EXPECT_THAT(send_command(arbiter_, SinkVerb::kRestore), is_acknowledged());
  start_nodes({partner_});
  EXPECT_THAT(send_command(partner_, SinkVerb::kMute), is_confirmed_by_all());
  expect_muted(sinks_, true);
}

TEST_P(PairRegisterTest, PanicWithoutAQuorumMutesEverySink) {
  kill_nodes(exclude_nodes(voters_, {voters_.front()}));
  cluster_->submit_request(voters_.front(),
                           make_request(TransportCommand{{{.verb = TransportVerb::kPanic}}}));
  advance_time(120ms);
  expect_muted(sinks_, true);
}

// Counter-example 8 of journal/sink-pairs-model.md.
TEST_P(PairRegisterTest, RejoiningSinkPresentsNothingBeforeItMerges) {
  isolate_nodes({partner_}, 620ms);
  wait_until_excluded(partner_);
  expect_no_picture_before_merge();
}

TEST_P(PairRegisterTest, RestartedSinkPresentsNothingBeforeItMerges) {
  cut_power({partner_});
  wait_until_excluded(partner_);
  expect_no_picture_before_merge();
}

// Counter-example 9.
TEST_P(PairRegisterTest, ReplyCountsOnlyInTheRoundThatExcludedTheOtherSink) {
  const auto round = cluster_->get_sink_round().position;
  const auto carries_later_round = [round](const Message& message) {
    const auto* request = std::get_if<ReleaseRequest>(&message);
    return std::holds_alternative<MemberUpdate>(message) ||
           (request != nullptr && request->sink_round && request->sink_round->position > round);
  };
  const auto leader = get_leader();
  drop_messages(nodes_, {partner_}, carries_later_round, 500ms);
  cut_links({arbiter_}, cluster_->get_rig().list_voters_and_sinks());
  advance_until([&] { return cluster_->get_host(leader).get_sink_round().position > round; },
                200ms);
  ASSERT_EQ(cluster_->get_host(partner_).get_sink_round().position, round);

  const auto reply = send_command(leader, SinkVerb::kMute);
  const bool has_adopted = cluster_->get_host(partner_).get_sink_round().position > round;
  EXPECT_THAT(reply, is_acknowledged_except_by(has_adopted ? NodeList() : NodeList{partner_}));
}

}  // namespace
}  // namespace cuelock::sim
