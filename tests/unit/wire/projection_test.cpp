#include "wire/projection.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/core_fixtures.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

constexpr SurfaceId kSurface(1);

Action draw_action() {
  using enum ActionType;
  const auto type = static_cast<ActionType>(*rc::gen::inRange(0, 7));
  const auto number = *rc::gen::inRange<std::int64_t>(0, kMaxFrameCount);
  return {.type = type,
          .surfaces = {SurfaceId(*rc::gen::inRange(0, 2)), SurfaceId(*rc::gen::inRange(0, 2))},
          .layer = *rc::gen::inRange<std::size_t>(0, kLayerCount),
          .asset = AssetId(type == kPlay ? number % 1000 : 0),
          .loop = type == kPlay && number % 2 == 0,
          .position_frames = type == kPlay || type == kSeek ? number : 0,
          .opacity = type == kFade || type == kLevel ? number % kFullOpacity : 0,
          .duration_frames = type == kFade ? number : 0};
}

Log project_log(const Log& log) {
  Log projected;
  while (projected.get_last_index() < log.get_last_index()) {
    const LogProjector projector(make_rig(), log, projected.get_last_index(), log.get_last_index());
    projected.merge_slice({projector.get_previous(),
                           expand_projection(SharedBytes(projector.project_entries(kSurface)))});
  }
  return projected;
}

RC_GTEST_PROP(Projection, KeepsEachCuesFrameAndOwnActionsThroughAPartner, ()) {
  Log log;
  std::vector<std::vector<Action>> expected(*rc::gen::inRange(1, 3000));
  for (auto& own_actions : expected) {
    const Cue cue{{draw_action(), draw_action()}};
    for (auto action : cue.actions) {
      if (std::exchange(action.surfaces, {}).contains(kSurface)) own_actions.push_back(action);
    }
    const auto index = log.get_last_index().value;
    log.append_entry(encode_entry(
        Term(1 + (index / 100)),
        StampedRequest{.request = {.command = cue}, .assigned_frame = ShowFrame(1 + (index / 7))}));
  }
  const auto projected = project_log(project_log(log));
  for (std::size_t index = 0; index < expected.size(); ++index) {
    const auto& entry = projected.get_entry(LogIndex(index + 1));
    std::vector<Action> actions;
    for (auto payload = entry.payload.get_view(); !payload.empty();)
      actions.push_back(take_projected_action(payload));
    RC_ASSERT(actions == expected[index]);
    RC_ASSERT(entry.term == Term(1 + (index / 100)));
    RC_ASSERT(entry.cue_frame == ShowFrame(1 + (index / 7)));
  }
}

TEST(Projection, IgnoresASurfaceThatTheRigLacks) {
  const Cue cue{{{.type = ActionType::kStop, .surfaces = {kSurface, SurfaceId(511)}}}};
  Log log;
  log.append_entry(encode_entry(
      Term(1), StampedRequest{.request = {.command = cue}, .assigned_frame = ShowFrame(1)}));
  EXPECT_EQ(project_log(log).get_entry(LogIndex(1)).payload.get_view(),
            project_actions(cue.actions, kSurface));
}

TEST(Projection, KeepsWhatTheTimelineReadsAndOmitsTheShow) {
  auto followed = make_stamped_cue("seek", 10);
  followed.affects_follows = true;
  const std::vector<Operation> kept{followed, Reschedule{LogIndex(1), ShowFrame(12)},
                                    Outcome{LogIndex(2)}};
  Log log;
  for (const auto& operation : kept) log.append_entry(encode_entry(Term(1), operation));
  log.append_entry(
      encode_entry(Term(1), StampedRequest{{.command = ShowPart{.fragment = {"tour"}}}}));

  const auto projected = project_log(project_log(log));
  for (std::size_t index = 0; index < kept.size(); ++index)
    EXPECT_EQ(decode_entry(projected.get_entry(LogIndex(index + 1))), kept[index]);
  EXPECT_EQ(projected.get_entry(LogIndex(4)).payload.size(), 0);
}

}  // namespace
}  // namespace cuelock::fixtures
