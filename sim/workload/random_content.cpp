#include "sim/workload/random_content.h"

namespace cuelock::sim {
namespace {

constexpr std::size_t kTimecodeRateCount = 5;

std::int64_t draw_wait(Random& random) {
  return random.draw_chance(60) ? 0 : random.draw_integer(1, random.draw_chance(50) ? 5 : 90);
}

/// Gives some actions a crossfade or a region. They follow from the values that were drawn, so that
/// a seed keeps its faults and its timing.
void add_mix(Action& action) {
  const auto hash = static_cast<std::int64_t>(hash_actions({action}, 0) >> 1U);
  if (hash % 4 == 0) action.duration_frames = 1 + (hash / 4 % 90);
  if (action.type == ActionType::kPlay && hash % 5 == 0)
    action.region = make_region(hash / 5 % 2, hash / 10 % 2, 1, 1, 2, 2);
}

CueList draw_list(Random& random, const Rig& rig, const MediaSwitch& media, std::string name,
                  std::int64_t cue_count) {
  CueList list{std::move(name)};
  const auto continuation_percent = random.draw_element(std::array{0, 30, 70});
  for (std::int64_t number = 1; std::ssize(list.cues) < cue_count; ++number) {
    if (random.draw_chance(20)) continue;
    ShowCue& cue = list.cues.emplace_back(std::to_string(number));
    cue.actions.resize(random.draw_index(4));
    for (auto& action : cue.actions) action = draw_action(random, rig, media);
    cue.pre_wait_frames = draw_wait(random);
    if (!random.draw_chance(continuation_percent)) continue;
    cue.continuation =
        random.draw_chance(50) ? Continuation::kAutoContinue : Continuation::kAutoFollow;
    cue.post_wait_frames = draw_wait(random);
    // An auto-follow needs a clip that ends.
    const auto clip = std::ranges::find(cue.actions, ActionType::kPlay, &Action::type);
    if (clip != cue.actions.end()) clip->loop = false;
  }
  return list;
}

void add_triggers(Random& random, const TimecodeRange& range, CueList& list) {
  list.timecode_source = range.source;
  list.timecode_rate = random.draw_chance(90)
                           ? range.first.rate
                           : static_cast<TimecodeRate>(random.draw_index(kTimecodeRateCount));
  bool starts_chain = true;
  for (ShowCue& cue : list.cues) {
    if (&cue == list.cues.data() || (starts_chain && random.draw_chance(90))) {
      cue.timecode_frame =
          range.draw_position(random).convert_label(list.timecode_rate).frame_number;
    }
    starts_chain = cue.continuation == Continuation::kNone;
  }
}

}  // namespace

SurfaceSet draw_surfaces(Random& random, const Rig& rig) {
  if (random.draw_chance(25)) return rig.get_all_surfaces();
  SurfaceSet surfaces;
  while (surfaces.empty() || random.draw_chance(30)) {
    surfaces.insert(SurfaceId(random.draw_index(rig.surfaces.size())));
  }
  return surfaces;
}

Action draw_action(Random& random, const Rig& rig, const MediaSwitch& media) {
  using enum ActionType;
  Action action{
      .type = random.draw_element(std::array{kPlay, kPlay, kStop, kPause, kResume, kSeek, kFade}),
      .surfaces = draw_surfaces(random, rig),
      // Most actions share two layers, so that they interact.
      .layer = random.draw_index(random.draw_chance(90) ? 2 : kLayerCount)};
  if (action.type == kPlay) {
    action.asset = AssetId(random.draw_index(media.frame_counts.size()));
    if (media.get_frame_count(action.asset) == 0) action.asset = AssetId(0);
    action.loop = random.draw_chance(50);
    action.position_frames = random.draw_integer(0, media.get_frame_count(action.asset) - 1);
  } else if (action.type == kSeek) {
    action.position_frames = random.draw_integer(0, random.draw_chance(50) ? 30 : 1000);
  } else if (action.type == kFade) {
    action.opacity = random.draw_chance(30) ? 0 : random.draw_integer(0, kFullOpacity);
    action.duration_frames = random.draw_chance(20) ? 0 : random.draw_integer(1, 120);
  }
  if (action.replaces_clip()) add_mix(action);
  return action;
}

TimecodeRange draw_timecode_range(Random& random, std::string source, Duration duration) {
  const auto rate = static_cast<TimecodeRate>(random.draw_index(kTimecodeRateCount));
  // The second label is just before a minute that drops frames, and the third before midnight.
  const auto label =
      random.draw_element(std::array<TimecodeLabel, 3>{{{}, {1, 0, 57}, {23, 59, 55}}});
  return {std::move(source), make_timecode(label, rate).value(),
          get_frame_rate(rate).count_frames(duration)};
}

Show draw_show(Random& random, const Rig& rig, const MediaSwitch& media,
               const std::vector<TimecodeRange>& ranges) {
  Show show{.name = "random",
            .console_groups = {{"desks", {kGroupedConsoles.begin(), kGroupedConsoles.end()}}}};
  for (const auto* name : {"main", "side"}) {
    if (!show.lists.empty() && random.draw_chance(40)) continue;
    show.lists.push_back(draw_list(random, rig, media, name, random.draw_integer(1, 30)));
  }
  for (const TimecodeRange& range : ranges) {
    // The largest lists need several parts to load, and several anchors to play.
    const auto cue_count = random.draw_chance(2) ? 1500 : random.draw_integer(1, 60);
    add_triggers(random, range,
                 show.lists.emplace_back(draw_list(random, rig, media, range.source, cue_count)));
  }
  return show;
}

}  // namespace cuelock::sim
