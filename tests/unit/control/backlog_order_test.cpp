#include "control/backlog_order.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "api/fixtures.h"
#include "control/run_handlers.h"
#include "control/stream_backlog.h"
#include "system/clock.h"

namespace cuelock {
namespace {

using enum TransportVerb;
using testing::ElementsAre;

/// A message that is no request, such as a status query.
constexpr auto kQuery = kActions;

/// The parameter is whether the voter has detected the stall.
class BacklogOrderTest : public testing::TestWithParam<bool> {
 protected:
  /// Reads one connection, whose last byte arrived `age` after the start of the stall.
  void read_stream(const std::vector<TransportVerb>& verbs, Duration age) {
    StreamBacklog backlog;
    const auto read = backlog.observe_read({kStallStart + age, GetParam() ? age : Duration()}, 100,
                                           kStallStart + 400ms);
    for (const auto& verb : verbs) {
      const auto arrival = backlog.observe_message(read, &verb != &verbs.back());
      if (verb == kQuery) continue;
      attempts_.push_back(
          {{},
           EncodedRequest({.request_id = "a", .command = TransportCommand{{{verb}}}}),
           arrival});
    }
  }

  void read_datagram(TransportVerb verb, Duration age, bool has_earlier_input = false) {
    attempts_.push_back({{},
                         EncodedRequest({.request_id = "a", .command = TransportCommand{{{verb}}}}),
                         {.latest = kStallStart + age, .has_earlier_input = has_earlier_input}});
  }

  /// Omits the requests that the voter refuses.
  std::vector<TransportVerb> sort_verbs() {
    sort_by_arrival(attempts_);
    std::vector<TransportVerb> verbs;
    for (const auto& attempt : std::exchange(attempts_, {})) {
      if (attempt.arrival.is_order_unknown) continue;
      verbs.push_back(
          std::get<TransportCommand>(attempt.request.to_request().command).operations.at(0).verb);
    }
    return verbs;
  }

  /// An undetected stall refuses nothing, so there the GO precedes `stop_verb`.
  static std::vector<TransportVerb> list_verbs_of_unknown_order(TransportVerb stop_verb) {
    return GetParam() ? std::vector{stop_verb} : std::vector{kGo, stop_verb};
  }

 private:
  static constexpr LocalTime kStallStart{1h};
  std::vector<ControlAttempt> attempts_;
};

INSTANTIATE_TEST_SUITE_P(IsDetected, BacklogOrderTest, testing::Bool());

TEST_P(BacklogOrderTest, LaterInputDoesNotRenewTheFirstCommandOfAStream) {
  read_stream({kGo, kResume}, 300ms);
  read_stream({kStop}, 200ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kGo, kStop, kResume));
  read_stream({kStop, kQuery}, 300ms);
  read_stream({kGo}, 200ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kStop, kGo));
}

TEST_P(BacklogOrderTest, CommandFollowsTheOnlyInputOfAStreamThatWasReadableEarlier) {
  read_stream({kStop}, 100ms);
  read_stream({kGo, kQuery}, 300ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kStop, kGo));
}

TEST_P(BacklogOrderTest, CommandFollowsADatagramThatWasReadEarlier) {
  read_datagram(kStop, 40ms);
  read_stream({kGo, kQuery}, 210ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kStop, kGo));
}

TEST_P(BacklogOrderTest, DatagramsOfTwoSocketsKeepTheirOwnTimes) {
  read_datagram(kPause, 20ms);
  read_datagram(kStop, 240ms);
  read_datagram(kGo, 60ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kPause, kGo, kStop));
}

TEST_P(BacklogOrderTest, NoCommandIsMovedBeforeAPanic) {
  read_stream({kGo, kQuery}, 270ms);
  read_datagram(kPanic, 170ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kPanic, kGo));
}

TEST_P(BacklogOrderTest, LastCommandOfAStreamKeepsItsTime) {
  read_stream({kQuery, kGo}, 300ms);
  read_stream({kStop}, 200ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kStop, kGo));
}

TEST_P(BacklogOrderTest, GoIsRefusedWhereItsOrderWithAStopIsUnknown) {
  read_stream({kQuery, kStop, kQuery}, 300ms);
  read_stream({kGo}, 200ms);
  EXPECT_EQ(sort_verbs(), list_verbs_of_unknown_order(kStop));
  read_stream({kQuery, kStop}, 200ms);
  read_stream({kGo, kQuery}, 300ms);
  EXPECT_EQ(sort_verbs(), list_verbs_of_unknown_order(kStop));
  read_stream({kQuery, kGo}, 200ms);
  read_stream({kPause, kQuery}, 300ms);
  EXPECT_EQ(sort_verbs(), list_verbs_of_unknown_order(kPause));
}

TEST_P(BacklogOrderTest, GoRunsBeforeAStopCueOfUnknownOrder) {
  read_stream({kQuery, kStopCue, kQuery}, 300ms);
  read_stream({kGo}, 200ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kGo, kStopCue));
}

TEST_P(BacklogOrderTest, GoDoesNotUndoALaterStopBehindOtherDatagrams) {
  read_datagram(kStop, 200ms, true);
  read_stream({kGo, kQuery}, 300ms);
  EXPECT_EQ(sort_verbs(), list_verbs_of_unknown_order(kStop));
}

TEST_P(BacklogOrderTest, GoRunsIfItsStreamHasTheStopOrEndedBeforeIt) {
  read_stream({kQuery, kGo, kStop, kGo, kQuery}, 300ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kGo, kStop, kGo));
  read_stream({kQuery, kGo, kQuery}, 200ms);
  read_datagram(kStop, 300ms);
  EXPECT_THAT(sort_verbs(), ElementsAre(kGo, kStop));
}

TEST(LevelBacklogTest, ValueThatIsReadLaterLosesOnlyToOneThatCertainlyArrivedLater) {
  const SurfaceId first(0);
  const SurfaceId second(1);
  const auto make_level = [](SurfaceSet surfaces, Duration age, bool has_later_input = false) {
    return LevelInput{.action = {ActionType::kLevel, surfaces},
                      .arrival = LocalTime(1h + age),
                      .has_later_input = has_later_input,
                      .latest_arrival = LocalTime(1h + age)};
  };
  std::vector levels{make_level({first}, 240ms), make_level({second}, 300ms, true),
                     make_level({first}, 100ms), make_level({first, second}, 120ms),
                     make_level({first}, 240ms)};
  // As a MIDI value, which is dated at the start of the stall.
  levels.back().arrival -= 240ms;
  remove_outdated_levels(levels);
  std::vector<SurfaceSet> surfaces;
  for (const auto& level : levels) surfaces.push_back(level.action.surfaces);
  EXPECT_THAT(surfaces, ElementsAre(SurfaceSet{first}, SurfaceSet{second}, SurfaceSet{second},
                                    SurfaceSet{first}));
}

TEST(ShortStallTest, OrdersDatagramsAndStreamsByArrival) {
  const Rig rig = make_control_rig();
  ControlHub hub(rig, NodeId(0), {.on_input = [] {}});
  for (const std::uint64_t stream_id : {1, 0}) {
    for (const auto& arrival :
         {Arrival{LocalTime(50ms), {}, stream_id}, Arrival{LocalTime(30ms)}}) {
      hub.submit_request({"a", "console", Cue()}, arrival, [](const Reply&) {});
      hub.submit_level({ActionType::kLevel, {SurfaceId(0)}}, arrival);
    }
    run_handlers(hub);
    const auto input = hub.take_input();
    EXPECT_EQ(input.attempts.at(0).arrival.latest, LocalTime(30ms));
    EXPECT_EQ(input.levels.size(), 1);
  }
}

TEST(ShortStallTest, OlderStreamValueDoesNotReplaceADatagramInAShortStall) {
  const Rig rig = make_control_rig();
  ControlHub hub(rig, NodeId(0), {.on_input = [] {}});
  for (const auto& arrival : {Arrival{LocalTime(50ms)}, Arrival{LocalTime(30ms), {}, 1}})
    hub.submit_level({ActionType::kLevel, {SurfaceId(0)}}, arrival);
  run_handlers(hub);
  EXPECT_EQ(hub.take_input().levels.back().arrival, LocalTime(50ms));
}

TEST(KnownBugBacklogTest, InputOfALaterTurnPrecedesALaterOneOfAnotherSocket) {
  const Rig rig = make_control_rig();
  ControlHub hub(rig, NodeId(0), {.on_input = [] {}});
  for (const auto time : {50ms, 30ms}) {
    hub.submit_request({"a", "console", Cue()}, {LocalTime(time)}, [](const Reply&) {});
    run_handlers(hub);
  }
  const auto time = hub.take_input().attempts.back().arrival.latest;
  constexpr auto kJournalPath = "journal/bugs/short-stall-reorders-mixed-inputs.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(time == LocalTime(50ms)) << kJournalPath, kJournalPath);
}

TEST(KnownBugBacklogTest, LaterInputDoesNotRenewAFaderValue) {
  const Rig rig = make_control_rig();
  ControlHub hub(rig, NodeId(0), {.on_input = [] {}});
  // In the future, so that no stall of this test can make the input expire.
  Arrival arrival{read_monotonic_clock() + 1h, 200ms, 1};
  arrival.has_later_input = true;
  hub.submit_level({}, arrival);
  run_handlers(hub);
  const auto time = hub.take_input().levels.at(0).arrival;
  constexpr auto kJournalPath = "journal/bugs/tcp-backlog-has-one-time.md";
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(time < arrival.latest) << kJournalPath, kJournalPath);
}

}  // namespace
}  // namespace cuelock
