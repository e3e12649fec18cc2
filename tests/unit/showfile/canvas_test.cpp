#include "showfile/show_fixtures.h"

namespace cuelock {
namespace {

Result<Show> parse_canvas_show(const std::string& canvases, const std::string& cue_keys) {
  return parse_show(fmt::format("version = 1\n{}\n[[lists]]\nname = 'main'\n[[lists.cues]]\n"
                                "number = 1\n{}",
                                canvases, cue_keys),
                    make_arena_rig());
}

TEST(CanvasTest, ExampleInTheManualExpandsAndSurvivesAnExport) {
  const std::string page = read_source_file("docs/reference/show-file.md");
  const std::size_t start = page.find("[[canvases]]");
  const Show show = get_value(parse_canvas_show(
      page.substr(start, page.find("```", start) - start),
      "disabled = true\nactions = [{type = 'play', canvas = 'wall', asset = 'asset-0'},\n"
      "{type = 'play', canvas = 'stage', asset = 'asset-1', duration = 2},\n"
      "{type = 'stop', surfaces = 'stage', duration = '9f'}]"));
  const ShowCue& cue = show.lists.at(0).cues.at(0);
  EXPECT_TRUE(cue.actions.empty());
  const auto& actions = cue.disabled_actions;
  ASSERT_EQ(actions.size(), 7);
  EXPECT_EQ(actions[2].surfaces, SurfaceSet{SurfaceId(2)});
  EXPECT_EQ(actions[2].region, (Region{0, 500'000, 500'000, kRegionScale}));
  EXPECT_EQ(actions[5].region, (Region{416'666, 0, kRegionScale, kRegionScale}));
  EXPECT_EQ(actions[5].duration_frames, 120);
  EXPECT_EQ(actions[6].surfaces, (SurfaceSet{SurfaceId(0), SurfaceId(1)}));
  const Rig rig = make_arena_rig();
  EXPECT_EQ(get_value(parse_show(format_show(show, rig), rig)), show);
}

TEST(CanvasTest, ErrorsNameTheKey) {
  const auto* valid = "canvases = [{name = 'w', surfaces = 'all', columns = 6}]";
  for (const auto& [canvases, action_keys, expected] : std::vector<std::array<const char*, 3>>{
           {"canvases = [{name = 'w', surfaces = 'all', columns = 5}]", "canvas = 'w'",
            "columns must divide the 48 surfaces"},
           {"canvases = [{name = 'w', surfaces = ['surface-0', 'surface-0'], columns = 1}]",
            "canvas = 'w'", "has a surface more than once"},
           {"canvases = [{name = 'w', width = 4, height = 1, regions = [{surfaces = 'surface-0', "
            "x = 2, y = 0, width = 3, height = 1}]}]",
            "canvas = 'w'", "regions[0].width"},
           {valid, "canvas = 'x'", "canvas is not the name of a canvas"},
           {valid, "canvas = 'w', surfaces = 'all'", "surfaces cannot be combined with canvas"},
           {"", "surfaces = 'all', region = [0, 0, 0, 0]", "region must be [left, top"},
           {"", "surfaces = 'all', region = [0, 0, nan, 1]", "region must be [left, top"}}) {
    const auto actions =
        fmt::format("actions = [{{type = 'play', asset = 'asset-0', {}}}]", action_keys);
    EXPECT_THAT(get_error(parse_canvas_show(canvases, actions)), testing::HasSubstr(expected));
  }
}

}  // namespace
}  // namespace cuelock
