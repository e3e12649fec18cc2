// The sink loses its marker before any voter has heard whether it released an entry.

#include <gtest/gtest-spi.h>

#include "sim/checkers/hold_checker.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

class UnknownReleaseTest : public ShowScenario {
 protected:
  Reply send_before_power_loss(const Request& request, Duration downtime) {
    cluster_->get_network().add_fault({sink_}, voters_, {.loss_percent = 100}, 100ms);
    const auto& attempt = cluster_->submit_request(get_leader(), request);
    get_disk(sink_).delay_syncs(1s, 1s, 100ms);
    advance_time(100ms);
    shown_cue_count_ = presented_record_.cue_sequence;
    cut_power({sink_});
    if (loses_disk_) get_disk(sink_).replace_content({});
    advance_time(downtime);
    start_nodes({sink_});
    return wait_for_reply(attempt);
  }
  void prevent_release() { drop_messages(voters_, {sink_}, is_message<ReleaseRequest>, 100ms); }

  /// No record of the sink's last ticks survives its power loss.
  void hide_presented_ticks() {
    drop_messages({sink_}, nodes_, is_message<ClockReply>, 100ms);
    loses_disk_ = true;
  }

  std::int64_t shown_cue_count_ = 0;
  bool loses_disk_ = false;
};

TEST_F(UnknownReleaseTest, ShownCueIsNeitherMovedNorRefused) {
  std::int64_t cue_count = 0;
  for (const auto downtime : {100ms, 1200ms}) {
    const auto reply = send_before_power_loss(make_cue(), downtime);
    ASSERT_EQ(shown_cue_count_, ++cue_count);
    EXPECT_EQ(reply.status, ReplyStatus::kUnconfirmed);
    EXPECT_GT(reply.log_index, LogIndex());
    EXPECT_EQ(reply.assigned_frame, reply.requested_frame);
    advance_time(2s);
  }
}

TEST_F(UnknownReleaseTest, CueThatWasNotShownIsUnconfirmedAndInEffect) {
  prevent_release();
  hide_presented_ticks();
  const auto reply = send_before_power_loss(make_cue(), 100ms);
  ASSERT_EQ(shown_cue_count_, 0);
  EXPECT_EQ(reply.status, ReplyStatus::kUnconfirmed);
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(UnknownReleaseTest, CueIsDeferredIfItsFrameIsKnownToHavePassedWithoutIt) {
  // The sink reports the tick of this cue, which follows the frame of the unreleased one.
  ASSERT_THAT(send_request(make_scheduled_cue(5)), is_on_time());
  prevent_release();
  const auto reply = send_before_power_loss(make_cue(), 100ms);
  ASSERT_EQ(shown_cue_count_, 1);
  EXPECT_THAT(reply, is_deferred());
  advance_time(1s);
  EXPECT_EQ(presented_record_.cue_sequence, 2);
}

TEST_F(UnknownReleaseTest, CancelIsUnconfirmedIfTheFrameOfItsTargetHasPassed) {
  for (const bool is_released : {true, false}) {
    const auto target = make_scheduled_cue(5);
    ASSERT_THAT(send_request(target), is_on_time());
    if (!is_released) prevent_release();
    hide_presented_ticks();
    const auto reply = send_before_power_loss(make_request(Cancel{target.request_id}), 100ms);
    ASSERT_EQ(shown_cue_count_, is_released ? 0 : 1);
    EXPECT_EQ(reply.status, ReplyStatus::kUnconfirmed);
    EXPECT_GT(reply.log_index, LogIndex());
    advance_time(2s);
    if (is_released) {
      EXPECT_EQ(presented_record_.cue_sequence, 0);
    }
  }
}

TEST_F(UnknownReleaseTest, UnreleasedCancelDoesNotUndoAShownCue) {
  const auto target = make_scheduled_cue(5);
  ASSERT_THAT(send_request(target), is_on_time());
  prevent_release();
  const auto reply = send_before_power_loss(make_request(Cancel{target.request_id}), 100ms);
  ASSERT_EQ(shown_cue_count_, 1);
  EXPECT_THAT(reply, is_refused(RefusalReason::kCancelTooLate));
  advance_time(2s);
  EXPECT_EQ(presented_record_.cue_sequence, 1);
}

TEST_F(UnknownReleaseTest, ReleasedCancelStaysInEffectBeforeAnUnreleasedOne) {
  const std::array targets{make_scheduled_cue(20), make_scheduled_cue(20)};
  for (const auto& target : targets) ASSERT_THAT(send_request(target), is_on_time());
  cluster_->get_network().add_fault({sink_}, voters_, {.loss_percent = 100}, 500ms);
  cluster_->submit_request(get_leader(), make_request(Cancel{targets[0].request_id}));
  advance_time(20ms);
  cut_links(voters_, {sink_}, 480ms);
  cluster_->submit_request(get_leader(), make_request(Cancel{targets[1].request_id}));
  advance_time(480ms);
  const auto shown_record = presented_record_;
  ASSERT_EQ(shown_record.cue_sequence, 1);
  cut_power({sink_});
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(2s);
  EXPECT_GT(presented_record_.show_frame, shown_record.show_frame);
  EXPECT_EQ(presented_record_.history_hash, shown_record.history_hash);
}

TEST_F(UnknownReleaseTest, UnreleasedPanicDoesNotUndoAShownCueAfterAPowerLossOfTheRig) {
  ASSERT_THAT(send_request(make_scheduled_cue(10)), is_on_time());
  cut_links(voters_, {sink_}, 300ms);
  cluster_->submit_request(get_leader(), make_transport(TransportVerb::kPanic));
  advance_time(300ms);
  ASSERT_EQ(presented_record_.cue_sequence, 1);
  cut_power(nodes_);
  start_nodes(nodes_);
  advance_time(5s);
  EXPECT_GE(presented_record_.cue_sequence, 1);
  EXPECT_EQ(get_status(sink_).misses.count, 0);
}

class KeptCueCheckerTest : public UnknownReleaseTest {
 protected:
  void TearDown() override {}
};

TEST_F(KeptCueCheckerTest, HoldCheckerRequiresAHoldByTheFrame) {
  const auto reply = send_before_power_loss(make_cue(), 100ms);
  auto attempt = cluster_->get_attempts().back();
  attempt.reply->status = ReplyStatus::kAcknowledged;
  attempt.reply->failed_surfaces.clear();
  const auto check_hold = [&](ShowFrame frame) {
    HoldChecker checker(*cluster_);
    for (const auto player : players_)
      checker.observe_message(player, sink_, PlayerReport{{{}, reply.log_index}, {}, frame}, {});
    checker.observe_reply(attempt);
  };
  EXPECT_NO_THROW(check_hold(reply.assigned_frame));
  EXPECT_THROW(check_hold(reply.assigned_frame + 1), Violation);
}

using KnownBugUnknownReleaseTest = UnknownReleaseTest;

TEST_F(KnownBugUnknownReleaseTest, CancelDoesNotUndoACueThatOnlyTheLostSinkKnewAsShown) {
  const auto target = make_scheduled_cue(5);
  ASSERT_THAT(send_request(target), is_on_time());
  prevent_release();
  hide_presented_ticks();
  send_before_power_loss(make_request(Cancel{target.request_id}), 100ms);
  ASSERT_EQ(shown_cue_count_, 1);
  advance_time(2s);
  constexpr auto kJournalPath = "journal/bugs/kept-cancel-undoes-shown-cue.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(presented_record_.cue_sequence, 1) << kJournalPath,
                          kJournalPath);
}

}  // namespace
}  // namespace cuelock::sim
