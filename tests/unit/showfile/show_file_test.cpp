#include "showfile/show_fixtures.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

/// `keys` start on line 6.
Result<Show> parse_cue(const std::string& keys, const Rig& rig = make_arena_rig()) {
  return parse_show("version = 1\n[[lists]]\nname = 'main'\n[[lists.cues]]\nnumber = 1.10\n" + keys,
                    rig);
}

TEST(ShowFileTest, ReadsTheExampleInTheManual) {
  const std::string page = read_source_file("docs/reference/show-file.md");
  const std::size_t start = page.find("version = 1");
  const SurfaceSet wall{SurfaceId(0), SurfaceId(1), SurfaceId(2)};
  const Rig rig = make_arena_rig();
  const Action fade{
      .type = ActionType::kFade, .surfaces = rig.get_all_surfaces(), .duration_frames = 90};
  const Action song{.surfaces = wall | SurfaceSet{SurfaceId(3)}, .layer = 1, .asset = AssetId(1)};
  const ShowCue film{.number = "1",
                     .label = "Opening film",
                     .actions = {{.surfaces = wall}},
                     .continuation = Continuation::kAutoFollow,
                     .post_wait_frames = 30,
                     .surface_names = {"wall"}};
  const CueList main{"main",
                     {film, {.number = "1.5", .actions = {fade}, .surface_names = {"all"}}}};
  const CueList songs{"songs",
                      {{.number = "101",
                        .actions = {song},
                        .timecode_frame = 90000,
                        .surface_names = {"wall surface-3"}}},
                      "main",
                      TimecodeRate::k25};
  const Show expected{
      "Spring tour", {main, songs}, {{"wall", wall, ""}}, {{"lighting", {"lx-main", "lx-backup"}}}};
  EXPECT_EQ(get_value(parse_show(page.substr(start, page.find("```", start) - start), rig)),
            expected);
}

TEST(ShowFileTest, NamesTheLineAndKeyOfAnError) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"prewait = 1", ":6: lists[0].cues[0].prewait is not a known key"},
      {"pre_wait = -1", ":6: lists[0].cues[0].pre_wait is invalid"},
      {"post_wait = 1", ":6: lists[0].cues[0].post_wait requires a continuation"},
      {"continuation = 'hang'", ":6: lists[0].cues[0].continuation is invalid"},
      {"timecode = '01:00:00:00'", ":6: lists[0].cues[0].timecode requires timecode_source"},
      {"label = '" + std::string(513, 'x') + "'", ":4: lists[0].cues[0] is invalid: label"},
      {"label = Intro", "show.toml:6: "},
      {"[[lists.cues]]\nnumber = '01.1'", ":7: lists[0].cues[1].number is \"1.1\", as is that"},
      {"[[lists]]\nname = 'main'", ":7: lists[1].name"},
      {"[[lists]]\nname = 'b'\ntimecode_source = 'main'", ":6: lists[1].timecode_rate is missing"},
      {"[[surface_groups]]\nname = 'surface-1'\nsurfaces = 'all'", ":7: surface_groups[0].name"}};
  for (const auto& [keys, expected] : cases)
    EXPECT_THAT(get_error(parse_cue(keys)), HasSubstr(expected));
  EXPECT_THAT(
      get_error(parse_show("version = 1\nbase_revision = 'a'\nlists = [{name = 'a'}]", make_rig())),
      HasSubstr(":2: base_revision"));
  EXPECT_THAT(get_error(parse_show("version = 2", make_rig())), HasSubstr(":1: version is 2"));
  EXPECT_THAT(get_error(parse_show("version = 1", make_rig())), HasSubstr("lists is missing"));
}

TEST(ShowFileTest, RefusesAFileBeyondItsLimits) {
  std::string headers;
  for (int index = 0; index <= 200'000; ++index) headers += "[[lists.cues.actions]]\n";
  EXPECT_THAT(get_error(parse_cue(headers)), HasSubstr("has 200001 [[lists.cues.actions]]"));
  EXPECT_THAT(get_error(parse_cue(std::string(kMaxShowFileBytes, '\n'))),
              HasSubstr("the limit is"));
}

TEST(ShowFileTest, NamesTheFieldOfAnInvalidAction) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"type = 'level', surfaces = 'all'", "type"},
      {"type = 'stop'", "surfaces is missing"},
      {"type = 'stop', surfaces = []", "surfaces"},
      {"type = 'stop', surfaces = 'surface-48'", "surfaces"},
      {"type = 'stop', surfaces = 'surface-3..surface-1'", "surfaces"},
      {"type = 'stop', surfaces = 'all', layer = 16", "layer"},
      {"type = 'stop', surfaces = 'all', asset = 'asset-0'", "asset is not a known key"},
      {"type = 'play', surfaces = 'all', asset = 'asset-0.v2'", "asset"},
      {"type = 'seek', surfaces = 'all', position = 1, position_frames = 60", "position cannot"},
      {"type = 'fade', surfaces = 'all', opacity = 50, duration = 1", "opacity"},
      {"type = 'fade', surfaces = 'all', opacity = 1", "duration is missing"}};
  for (const auto& [fields, expected] : cases) {
    EXPECT_THAT(get_error(parse_cue("actions = [\n{" + fields + "}]")),
                HasSubstr("show.toml:7: lists[0].cues[0].actions[0]." + expected));
  }
}

TEST(ShowFileTest, IgnoresLetterCaseOnlyWhereOneNameMatches) {
  Rig rig = make_rig();
  rig.assets = {{"Intro", 9}, {"intro", 9}, {"Caf\u00e9", 9}};
  const auto find_asset = [&](const std::string& name) {
    const auto show =
        parse_cue("actions = [{type = 'Play', surfaces = 'ALL', asset = '" + name + "'}]", rig);
    return show ? static_cast<int>(show->lists[0].cues[0].actions[0].asset.value) : -1;
  };
  EXPECT_EQ(find_asset("Intro"), 0);
  EXPECT_EQ(find_asset("intro.MOV"), 1);
  EXPECT_EQ(find_asset("INTRO"), -1);
  EXPECT_EQ(find_asset("CAFE\u0301"), 2);
}

TEST(ShowFileTest, MakesAValidSampleForAnyRig) {
  for (const std::size_t surface_count : {1, 512}) {
    Rig rig = make_rig(1, surface_count);
    rig.assets.resize(1);
    const Show show = make_sample_show(rig);
    EXPECT_EQ(get_value(parse_show(format_show(show, rig), rig)), show);
    EXPECT_EQ(show.lists.at(0).cues.back().number, "40");
  }
}

std::string draw_text(int max_fragment_count) {
  static const std::vector<std::string> kFragments{
      "a",      " ",      "\"",     "'",          "\\",
      "\n",     "\r",     "\t",     "\x7F",       std::string(1, '\0'),
      "\u00e9", "\u2028", "\u0085", "\U0001F3B8", "=1+1",
      "#",      "....",   "...."};
  std::string text;
  for (int remaining = draw_integer(max_fragment_count); remaining > 0; --remaining) {
    text += *rc::gen::elementOf(kFragments);
  }
  return text;
}

SurfaceSet draw_surfaces(const Rig& rig) {
  SurfaceSet surfaces{SurfaceId(draw_integer(rig.surfaces.size()))};
  for (int remaining = draw_integer(30); remaining > 0; --remaining) {
    surfaces.insert(SurfaceId(draw_integer(rig.surfaces.size())));
  }
  return surfaces;
}

std::int64_t draw_frame_count() {
  return draw_integer(*rc::gen::element<std::int64_t>(1, 100, kMaxFrameCount + 1));
}

Action draw_action(const Rig& rig) {
  Action action{static_cast<ActionType>(draw_integer(6)), draw_surfaces(rig),
                draw_integer(kLayerCount)};
  if (action.type == ActionType::kPlay) {
    action.asset = AssetId(draw_integer(rig.assets.size()));
    action.loop = draw_integer(2) == 0;
    action.position_frames = draw_integer(10);
  } else if (action.type == ActionType::kSeek) {
    action.position_frames = draw_frame_count();
  } else if (action.type == ActionType::kFade) {
    action.opacity = draw_integer(*rc::gen::element<std::int64_t>(5, kFullOpacity + 1));
    action.duration_frames = draw_frame_count();
  }
  return action;
}

CueList draw_list(std::string name, const Rig& rig) {
  CueList list{.name = std::move(name)};
  if (draw_integer(2) == 0) {
    list.timecode_source = "source" + draw_text(5);
    list.timecode_rate = static_cast<TimecodeRate>(draw_integer(5));
  }
  for (int remaining = draw_integer(6); remaining > 0; --remaining) {
    ShowCue cue{normalize_cue_number(std::to_string(remaining) + draw_text(4)), draw_text(20)};
    std::generate_n(std::back_inserter(cue.actions), draw_integer(4),
                    [&] { return draw_action(rig); });
    cue.pre_wait_frames = draw_frame_count();
    const bool has_loop = std::ranges::any_of(cue.actions, &Action::loop);
    cue.continuation = static_cast<Continuation>(draw_integer(has_loop ? 2 : 3));
    if (cue.continuation != Continuation::kNone) cue.post_wait_frames = draw_frame_count();
    const bool starts_chain =
        list.cues.empty() || list.cues.back().continuation == Continuation::kNone;
    if (starts_chain && !list.timecode_source.empty())
      cue.timecode_frame = draw_integer(24 * 86400);
    list.cues.push_back(cue);
  }
  return list;
}

RC_GTEST_PROP(ShowFileTest, ReadsEveryExportExactly, ()) {
  Rig rig = make_rig(1, *rc::gen::element(1, 4, 48, 512));
  rig.frame_rate = *rc::gen::element(FrameRate{60, 1}, FrameRate{25, 1}, FrameRate{60000, 1001});
  rig.assets[0].name += draw_text(5);
  Show show{.name = draw_text(10)};
  for (int remaining = 1 + draw_integer(3); remaining > 0; --remaining) {
    const std::string name = std::to_string(remaining);
    show.lists.push_back(draw_list(name + draw_text(5), rig));
    show.surface_groups.push_back({name, draw_surfaces(rig)});
    show.console_groups.push_back({name + draw_text(5), {name, "backup" + name + draw_text(5)}});
  }
  // Like a show of an earlier release, `show` has no surface names. Its export infers them.
  Show parsed = get_value(parse_show(format_show(show, rig), rig));
  RC_ASSERT(get_value(parse_show(format_show(parsed, rig), rig)) == parsed);
  RC_ASSERT(compute_revision(parsed, rig) == compute_revision(show, rig));
  for (SurfaceGroup& group : parsed.surface_groups) group.surface_names.reset();
  for (CueList& list : parsed.lists) {
    for (ShowCue& cue : list.cues) cue.surface_names.clear();
  }
  RC_ASSERT(parsed == show);
}

TEST(ShowFileTest, ExportsMoreDotsThanALineMayHave) {
  const Rig rig = make_rig();
  Show show = make_sample_show(rig);
  show.name.assign(kMaxLabelBytes, '.');
  ConsoleGroup& group = show.console_groups.emplace_back(ConsoleGroup{.name = "desks"});
  for (std::size_t index = 0; index < kMaxGroupedConsoleCount; ++index) {
    group.consoles.push_back(fmt::format("10.0.0.{}", index));
  }
  EXPECT_EQ(get_value(parse_show(format_show(show, rig), rig)), show);
}

RC_GTEST_PROP(ShowFileTest, RefusesADamagedFileOrExportsItExactly, ()) {
  const Rig rig = make_arena_rig();
  const auto show = parse_show(mutate_text(read_source_file("examples/arena.toml")), rig);
  if (show) {
    RC_ASSERT(get_value(parse_show(format_show(*show, rig), rig)) == *show);
  } else {
    RC_ASSERT(show.error().message.starts_with("show.toml:"));
  }
}

TEST(ShowFileTest, FormattedSurfacesDoNotDependOnTheOrderOfTheRig) {
  Rig rig = make_arena_rig();
  rig.surfaces[20].name = "upstage";
  rig.surfaces[21].name = "imag-left";
  rig.surfaces[22].name = "imag-right";
  const auto format_range = [&](const std::string& range) {
    return format_show(
        get_value(parse_cue("actions = [{type = 'stop', surfaces = '" + range + "'}]", rig)), rig);
  };
  EXPECT_THAT(format_range("upstage..imag-right"),
              HasSubstr(R"(["upstage", "imag-left", "imag-right"])"));
  const std::string text = format_range("surface-0..surface-11");
  EXPECT_THAT(text, HasSubstr("surface-0..surface-11"));
  std::swap(rig.surfaces[5], rig.surfaces[20]);
  EXPECT_THAT(get_error(parse_show(text, rig)), HasSubstr("list the names"));
  rig.surfaces.resize(4);
  EXPECT_THAT(get_error(parse_show(text, rig)), HasSubstr("\"surface-11\" in the range"));
}

}  // namespace
}  // namespace cuelock
