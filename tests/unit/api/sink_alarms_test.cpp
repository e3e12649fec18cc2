#include <gmock/gmock.h>

#include "api/alarms.h"
#include "api/fixtures.h"

namespace cuelock {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::Not;

class SinkAlarmsTest : public testing::Test {
 public:
  const Rig rig = make_control_rig();
  const NodeId voter{0};
  ClusterStatus status = make_healthy_status(rig);
};

TEST_F(SinkAlarmsTest, RecoveringVoterWithoutALeaderAdvisesTheRestartOfAFailingSinkFirst) {
  status.cue_log_failing = true;
  status.leader.reset();
  status.recovery_state = RecoveryState::kEmpty;
  EXPECT_THAT(list_alarms(status, voter, rig),
              ElementsAre(FieldsAre("no_quorum", AllOf(HasSubstr("recover` can lose"),
                                                       Not(HasSubstr("use `cuelock recover`")))),
                          FieldsAre("cue_log_failing", HasSubstr("restart the sink now"))));
}

TEST_F(SinkAlarmsTest, FailingSinkWithoutAPictureAdvisesItsRestartNow) {
  status.cue_log_failing = true;
  status.leader.reset();
  status.recovery_state.reset();
  status.presenting = false;
  EXPECT_THAT(list_alarms(status, rig.get_first_sink(), rig),
              Contains(FieldsAre("cue_log_failing", HasSubstr("restart the sink now"))));
}

TEST_F(SinkAlarmsTest, FailingSinkWithAPictureRefersToTheVoters) {
  status.cue_log_failing = true;
  status.leader.reset();
  status.recovery_state.reset();
  EXPECT_THAT(list_alarms(status, rig.get_first_sink(), rig),
              Contains(FieldsAre("cue_log_failing", HasSubstr("now if a voter's alarm"))));
}

TEST_F(SinkAlarmsTest, RestartOfAFailingSinkWaitsIfNoVoterNeedsItsLog) {
  status.cue_log_failing = true;
  const auto advises_waiting = Contains(FieldsAre("cue_log_failing", HasSubstr("after the show")));
  EXPECT_THAT(list_alarms(status, voter, rig), advises_waiting);
  status.leader.reset();
  status.presenting = false;
  EXPECT_THAT(list_alarms(status, voter, rig), advises_waiting);
}

TEST_F(SinkAlarmsTest, SinkThatReceivesNoEntryRaisesAnAlarm) {
  status.feed_stalled = true;
  EXPECT_THAT(list_alarms(status, rig.get_first_sink(), rig),
              ElementsAre(FieldsAre("sink_feed_stalled", HasSubstr("MTU"))));
}

}  // namespace
}  // namespace cuelock
