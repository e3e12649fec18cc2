// The mute survives the loss of the nodes that had its first copies.

#include "sim/checkers/mute_checker.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

using RegisterCopyTest = ShowScenario;

TEST_F(RegisterCopyTest, VotersPassOnAMuteWhileTheSinkIsDown) {
  const auto voter = list_followers().front();
  drop_messages({sink_}, exclude_nodes(voters_, {voter}), is_message<RegisterUpdate>, 100ms);
  const auto& attempt = cluster_->submit_sink_command(voter, {SinkVerb::kMute});
  advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
  ASSERT_THAT(attempt.reply.value(), is_acknowledged());
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  advance_time(250ms);
  isolate_nodes({voter}, 2s);
  start_nodes({sink_});
  advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 1s);
  EXPECT_TRUE(muted_);
}

TEST_F(RegisterCopyTest, NewSinkHostKeepsTheMuteOfAnEraThatNoClockHasKept) {
  auto rebooted_nodes = voters_;
  rebooted_nodes.push_back(sink_);
  cut_links(players_, rebooted_nodes, 1s);
  drop_messages({sink_}, voters_, is_message<ClockReply>, 1s);
  cut_power(rebooted_nodes);
  get_disk(sink_).replace_content({});
  start_nodes(rebooted_nodes);
  advance_time(900ms);
  // The voters have stored the mute of the new era. The next sink inherits the players' old era.
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  advance_time(200ms);
  start_nodes({sink_});
  advance_time(2s);
  ASSERT_THAT(send_sink_command(SinkVerb::kMute), is_acknowledged());
  cluster_->propose_replacement(sink_);
  advance_time(3s);
  EXPECT_TRUE(muted_);
}

/// A second checker is told of a mute that the cluster never makes.
class OrderUnknownMuteTest : public ShowScenario {
 protected:
  void TearDown() override {}

  /// Returns whether a muted tick is accepted after the acknowledgement of a panic.
  bool run_panic(MuteChecker& checker, Duration pause, std::string_view event, NodeId node) {
    if (pause > Duration()) cluster_->get_host(voters_[0]).pause_process(pause);
    const auto& panic = cluster_->submit_request(voters_[0], make_transport(TransportVerb::kPanic));
    checker.observe_event(node, event);
    EXPECT_THAT(wait_for_reply(panic), is_acknowledged());
    return accepts_mute(checker);
  }

  static bool accepts_mute(MuteChecker& checker) {
    try {
      checker.observe_tick({.muted = true});
    } catch (const Violation&) {
      return false;
    }
    return true;
  }
};

TEST_F(OrderUnknownMuteTest, CheckerAcceptsItOnlyForAStalledPanicAndUntilARestore) {
  constexpr auto kEvent = "stale_panic_order_unknown";
  MuteChecker checker(*cluster_);
  EXPECT_FALSE(run_panic(checker, 0ms, kEvent, voters_[0]));
  EXPECT_FALSE(run_panic(checker, 20ms, "stale_panic_executed", voters_[0]));
  EXPECT_FALSE(run_panic(checker, 20ms, kEvent, voters_[1]));
  EXPECT_TRUE(run_panic(checker, 20ms, kEvent, voters_[0]));
  EXPECT_THAT(send_sink_command(SinkVerb::kRestore), is_acknowledged());
  EXPECT_FALSE(accepts_mute(checker));
}

TEST_F(OrderUnknownMuteTest, StalledPanicOfKnownOrderDoesNotMute) {
  const auto voter = list_followers().front();
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(100ms);
  cluster_->get_host(voter).pause_process(300ms);
  advance_time(280ms);
  EXPECT_THAT(send_request(make_transport(TransportVerb::kPanic), voter), is_acknowledged());
  advance_time(300ms);
  EXPECT_FALSE(muted_);
}

TEST_F(OrderUnknownMuteTest, PanicThatIsAcknowledgedAtOnceMutes) {
  const auto voter = list_followers().front();
  cluster_->get_host(voter).pause_process(210ms);
  advance_time(60ms);
  EXPECT_THAT(send_request(make_cue()), is_acknowledged());
  advance_time(80ms);
  EXPECT_THAT(send_request(make_transport(TransportVerb::kPanic), voter), is_acknowledged());
  advance_time(100ms);
  EXPECT_EQ(get_status(sink_).mute, MuteState::kOrderUnknown);
}

}  // namespace
}  // namespace cuelock::sim
