#include "benchmark/results/incidents.h"

#include <gmock/gmock.h>

#include "benchmark/test_rig.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::EndsWith;
using testing::IsEmpty;

/// Frame n starts at n × 20 ms. The sink first shows the release of entry 7 on tick 10.
struct IncidentsTest : testing::Test {
  IncidentsTest() {
    for (int frame = 0; frame < 30; ++frame) {
      ticks[ShowFrame(frame)] = {.nominal_start = LocalTime(frame * 20ms),
                                 .release_index = LogIndex(frame < 10 ? 5 : 8)};
    }
  }

  void add_acknowledgement(Duration intended_at, Duration replied_at, int frame) {
    attempts.push_back(
        {.request = {.request_id = std::to_string(attempts.size())},
         .intended_at = LocalTime(intended_at),
         .replied_at = LocalTime(replied_at),
         .reply = Reply{.status = ReplyStatus::kAcknowledged, .assigned_frame = ShowFrame(frame)}});
  }

  [[nodiscard]] std::vector<std::int64_t> list_costs() const {
    return list_spurious_election_costs(std::array{LogPosition{Term(3), LogIndex(7)}}, faults,
                                        CueTable(attempts).list_cues(), ticks, make_test_rig(2));
  }

  TickSummaries ticks;
  std::vector<ClientAttempt> attempts;
  std::vector<InjectedFault> faults;
};

TEST_F(IncidentsTest, ElectionCostsTheLongestDelayOfAnUnansweredCue) {
  add_acknowledgement(0ms, 100ms, 9);
  add_acknowledgement(300ms, 400ms, 29);
  EXPECT_THAT(list_costs(), ElementsAre(0));
  add_acknowledgement(150ms, 195ms, 12);  // Frame 10 would have been on time.
  EXPECT_THAT(list_costs(), ElementsAre(2));
}

TEST_F(IncidentsTest, OnlyAConcurrentVoterFaultExplainsAnElection) {
  faults = {{"earlier", {LocalTime(0ms), LocalTime(100ms)}, Term(2)},
            {"concurrent", {LocalTime(150ms), LocalTime(300ms)}}};
  EXPECT_THAT(list_costs(), ElementsAre(0));
  faults[1].final_term = Term(3);
  EXPECT_THAT(list_costs(), IsEmpty());
  // The cluster can be healthy before the first release of the term.
  faults[1].interval.end = LocalTime(160ms);
  EXPECT_THAT(list_costs(), IsEmpty());
}

TEST_F(IncidentsTest, FaultRequiresAnExclusionOfItsOwnSinkInItsInterval) {
  Rig rig = make_test_rig(2);
  rig.sink_count = 2;
  faults = {{.description = "a kill",
             .interval = {LocalTime(100ms), LocalTime(200ms)},
             .nodes = {NodeId(0), rig.get_sink(1)},
             .excludes_sinks = true}};
  std::vector<Exclusion> exclusions{{rig.get_sink(0), LocalTime(120ms)},
                                    {rig.get_sink(1), LocalTime(220ms)}};
  EXPECT_THAT(list_missing_exclusions(exclusions, faults, rig),
              ElementsAre("the exclusion of sink-1 after a kill"));
  exclusions.push_back({rig.get_sink(1), LocalTime(120ms)});
  EXPECT_THAT(list_missing_exclusions(exclusions, faults, rig), IsEmpty());
}

TEST_F(IncidentsTest, DefectsAfterTheStartUpAreGroupedByCause) {
  for (const int frame : {0, 1, 5, 6, 15, 25}) {
    ticks[ShowFrame(frame)].defective = true;
    ticks[ShowFrame(frame)].blank_count = frame;
  }
  faults = {{"a killed leader", {LocalTime(290ms), LocalTime(310ms)}}};
  EXPECT_THAT(
      describe_defects(ticks, faults, {{LocalTime(85ms), LocalTime(95ms)}}, 20ms),
      ElementsAre("Ticks 5 to 6: up to 6 blank surfaces, closed up to 0 ms late; host stall",
                  EndsWith("; a killed leader"), EndsWith("no host stall and no fault")));
}

}  // namespace
}  // namespace cuelock
