#include "showfile/cue_sheet.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>

#include "showfile/show_fixtures.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Result<ImportedShow> import_text(std::string_view text, const ImportOptions& options = {
                                                            .timecode_rate = TimecodeRate::k25}) {
  return import_cue_sheet(text, make_arena_rig(), options);
}

std::vector<ShowCue> import_cues(std::string_view text, const ImportOptions& options = {}) {
  return get_value(import_text(text, options)).show.lists.at(0).cues;
}

TEST(CueSheetTest, AddsTheExampleSheetToTheExampleShow) {
  const Show base =
      get_value(parse_show(read_source_file("examples/arena.toml"), make_arena_rig()));
  auto [show, notices] = get_value(import_text(read_source_file("examples/support-act.csv"),
                                               {.base = base, .list_name = "support"}));
  EXPECT_THAT(notices, ElementsAre("ignored the columns \"Notes\""));
  const auto cues = show.lists.back().cues;
  ASSERT_EQ(cues.size(), 6);
  EXPECT_EQ(cues[0].actions.size(), 2);
  EXPECT_EQ(cues[1].actions.at(0).surfaces.to_vector().size(), 32);
  EXPECT_EQ(cues[3].post_wait_frames, 9000);
  EXPECT_EQ(cues[3].actions.at(0).opacity, 26214);
  show.lists.pop_back();
  EXPECT_EQ(show, base);
}

TEST(CueSheetTest, ReadsSheetsAsPeopleSaveThem) {
  const SurfaceSet surfaces{SurfaceId(0), SurfaceId(2)};
  const Action play{.surfaces = surfaces, .layer = 2, .asset = AssetId(3)};
  const Action fade{
      .type = ActionType::kFade, .surfaces = surfaces, .opacity = 32768, .duration_frames = 90};
  const std::vector<ShowCue> expected{
      {.number = "1.5", .label = "Intro", .actions = {play, fade}, .surface_names = {"", ""}}};
  for (const char* text :
       {"cue,label,action,surfaces,layer,asset,opacity,duration_frames\n"
        "1.5,Intro,play,surface-0 surface-2,2,asset-3\n,,fade,surface-0 surface-2,,,0.5,90",
        "\ufeffsep=;\r\nTour 2027;;\r\n;;\r\nQ#;Description;Screens;Layer;Clip;Type;Level "
        "(%);Fade\r\n"
        "Act 1\r\n1,500;Intro;Surface-0, SURFACE-2;2,00;asset-3.mov;;100;0\r\n;;;\r\n"
        "1,500;Intro;surface-0+surface-2;-;-;FADE;50;00:01,5;;\r\n;Interval\r\nTotal;;;2;;;150\r\n",
        "No.\tName\tOutput\tLayer\tMedia\tCommand\tOpacity\tFade [ms]\tAuto-follow\r"
        "'\uFF11.50\t Intro\u00a0\t\"surface-0\nsurface-2\"\t2\tasset-3\r"
        "No.\tName\tOutput\tLayer\tMedia\tCommand\tOpacity\tFade [ms]\tAuto-follow\r"
        "\t\tsurface-0;surface-2\t\t\tFade\t50%\t1500\tFALSE\r\t\t\t\t\t\t\t\tFALSE\r"}) {
    EXPECT_EQ(import_cues(text), expected) << text;
  }
}

TEST(CueSheetTest, DecodesOnlyAKnownEncoding) {
  const std::u16string_view text = u"\ufeffCue\tLabel\r\n1\tCaf\u00e9\r\n";
  EXPECT_EQ(import_cues({reinterpret_cast<const char*>(text.data()), 2 * text.size()})[0].label,
            "Caf\u00e9");
  EXPECT_EQ(import_cues("Cue,Label\n1,Caf\xE9", {.encoding = "windows-1252"})[0].label,
            "Caf\u00e9");
  EXPECT_THAT(get_error(import_text("Cue,Label\n1,Caf\xE9")),
              HasSubstr("line 2 is not valid UTF-8"));
  EXPECT_THAT(get_error(import_text("Cue,Label\n1,\xF5\x80\x80\x80")),
              HasSubstr("not valid UTF-8"));
  EXPECT_THAT(get_error(import_text("", {.encoding = "none"})), HasSubstr("\"none\" is unknown"));
  EXPECT_THAT(get_error(import_text("PK\x03\x04")), HasSubstr("workbook"));
}

TEST(CueSheetTest, RefusesCueNumbersThatASpreadsheetConverted) {
  for (const char* number : {"01.Mai", "2-Jan", "Jan-02", "2027-05-01", "1/5/2027", "01.05.2027",
                             "01.02.10", "1.00E+03", "#REF!", "NaN", "1,000"}) {
    EXPECT_THAT(get_error(import_text(fmt::format("Cue\tLabel\n{}\tx", number))),
                HasSubstr("row 2, column 1 (Cue)"))
        << number;
  }
  for (const char* number : {"1.2.10", "10.10.10", "A7", "12A", "12-A", "1-2", "1000"}) {
    EXPECT_EQ(import_cues(fmt::format("Cue,Label\n{}", number)).at(0).number, number);
  }
}

TEST(CueSheetTest, NamesTheRowAndColumnOfAnError) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"Cue,Label\n1.1,a\n\n1.10,b", "row 4, column 1 (Cue): row 2 also has"},
      {"Cue,Label\n1,a,b", "row 2, column 3: the header has only 2"},
      {"Cue,Label\n1,\"a", "row 2, column 2: a quotation mark"},
      {"Cue,Label\n1," + std::string(513, 'x'), "row 2, column 2 (Label)"},
      {"Cue,#,Label\n1,2,a", "row 1, column 2 (#): column 1 (Cue) has the same meaning"},
      {"Cue,Delay\n1,01:30:00", "row 2, column 2 (Delay): \"01:30:00\" is ambiguous"},
      {"Cue,Delay\n1,\"1,500\"", "row 2, column 2 (Delay): \"1,500\" is ambiguous"},
      {"Cue,Delay\n1,1\n,2", "row 3, column 2 (Delay): this row continues cue 1"},
      {"Cue,Follow\n1,yes", "row 2, column 2 (Follow)"},
      {"Cue,Post-wait\n1,2", "row 2, column 2 (Post-wait)"},
      {"Cue,Auto-follow,Auto-continue\n1,x,x", "row 2, column 2 (Auto-follow)"},
      {"Cue,TC\n1,01:00:00", "row 2, column 2 (TC)"},
      {"Cue,Asset\n1,asset-0", "row 2, column 1 (Cue): this row's action requires a column"},
      {"Cue,Asset,Surfaces\n,asset-0,all", "row 2, column 1 (Cue): the cue number is missing"},
      {"Cue,Asset,Surfaces\n1,intro,all", "row 2, column 2 (Asset)"},
      {"Cue,Asset,Surfaces\n1,asset-0,wall", "row 2, column 3 (Surfaces)"},
      {"Cue,Asset,Surfaces,Layer\n1,asset-0,all,1.5", "row 2, column 4 (Layer)"},
      {"Cue,Asset,Surfaces,In\n1,asset-0,all,10", "row 2, column 4 (In)"},
      {"Cue,Asset,Surfaces,Fade\n1,asset-0,all,2", "row 2, column 4 (Fade): play does not use"},
      {"Cue,Asset,Surfaces,Loop,Follow\n1,asset-0,all,x,follow",
       "row 2, column 1 (Cue): auto-follow"},
      {"Cue,Action,Surfaces,Position\n1,seek,all,", "row 2, column 4 (Position)"},
      {"#,Name,Start\nM1,a,5.1.00", "row 2, column 3 (Start): \"5.1.00\" is in measures"},
      {"#,Name,Start\nM1,a,48000", "row 2, column 3 (Start): integers may be"},
      {"#,Name,Start\nM1,a,86400.0", "row 2, column 3 (Start): timecode 24:00:00:00"},
      {"Cue,Label\n", "no cue"},
      {"1,Intro\n", "no row is a header"}};
  for (const auto& [text, expected] : cases)
    EXPECT_THAT(get_error(import_text(text)), HasSubstr(expected));
  EXPECT_THAT(get_error(import_text("Cue,TC\n1,01:00:00:00", {})), HasSubstr("--timecode-rate"));
}

TEST(CueSheetTest, SortsReaperMarkersAndKeepsTheActionsOfTheBase) {
  ImportOptions options{.base = make_sample_show(make_arena_rig()),
                        .timecode_offset = "02:00:00:00"};
  CueList& list = options.base.lists[0];
  list.cues[0].number = "M2";
  list.timecode_source = "band";
  list.timecode_rate = TimecodeRate::k25;
  const CueList expected{"main",
                         {{.number = "M2",
                           .label = "Hit",
                           .actions = list.cues[0].actions,
                           .timecode_frame = 180094,
                           .surface_names = {"all"}},
                          {.number = "M1", .label = "Hit", .timecode_frame = 180140},
                          {.number = "R1", .timecode_frame = 182110}},
                         "band",
                         TimecodeRate::k25};
  const auto* text =
      "#,Name,Start,End,Length,Color\nR1,,1:24.400,2:00.000,0:35.600,FF0000\n"
      "M1,Hit,00:00:05:15,,,\nM2,Hit,3.775,,,\n";
  EXPECT_THAT(get_value(import_text(text, options)).show.lists, ElementsAre(expected));
}

TEST(CueSheetTest, OffsetMovesMarkersPastMidnightInTheirOrder) {
  const ImportOptions options{.timecode_rate = TimecodeRate::k25, .timecode_offset = "23:59:58:00"};
  const auto imported = get_value(import_text("#,Name,Start\nM1,,3.000\nM2,,1.000\n", options));
  EXPECT_THAT(imported.show.lists.at(0).cues,
              ElementsAre(ShowCue{.number = "M2", .timecode_frame = 86'399 * 25},
                          ShowCue{.number = "M1", .timecode_frame = 25}));
}

constexpr std::string_view kEosExport =
    "START_SHOWCONTROL\n"
    "TARGET_TYPE,TARGET_TYPE_AS_TEXT,TARGET_LIST_NUMBER,TARGET_ID,TIME_ADDRESS,ACTION\n"
    "28,Event,1,0,,SMPTE\n28,Event,1,1,01:00:00:05,Cue  2 / 7.5 \n28,Event,1,2,01:00:01:00,Macro "
    "3\n"
    "END_SHOWCONTROL\nSTART_TARGETS\n"
    "TARGET_TYPE,TARGET_TYPE_AS_TEXT,TARGET_LIST_NUMBER,TARGET_ID,PART_NUMBER,LABEL,DURATION,"
    "FOLLOW,LINK\n"
    "15,Cue_List,,1,,Main,,,\n1,Cue,1,1,,Preset,5,F3,\n1,Cue,1,1,2,Movers,5,,\n1,Cue,1,2,,,1:00,H2,"
    "\n"
    "1.0,Cue,1.0,3.0,,,5,H-1,\n1,Cue,1,4,,,5,F1,1\n1,Cue,2,7.5,,Song,5,,\n2,Group,,1,,Spots,,,"
    "\nEND_"
    "TARGETS\n";

TEST(CueSheetTest, ReadsAnEosExport) {
  const auto [show, notices] = get_value(import_text(kEosExport));
  const auto make_cue = [](const char* number, const char* label, std::int64_t post_wait_frames) {
    return ShowCue{number, label, {}, 0, Continuation::kAutoContinue, post_wait_frames};
  };
  const CueList first{
      "1", {make_cue("1", "Preset", 180), make_cue("2", "", 3720), make_cue("3", "", 240), {"4"}}};
  const CueList second{"2",
                       {{.number = "7.5", .label = "Song", .timecode_frame = 90005}},
                       "main",
                       TimecodeRate::k25};
  EXPECT_THAT(show.lists, ElementsAre(first, second));
  EXPECT_THAT(notices, ElementsAre("ignored cue parts: 1, the first in row 11", HasSubstr("events"),
                                   HasSubstr("links")));
  EXPECT_THAT(get_error(import_text(kEosExport.substr(0, kEosExport.find("2,Group")))),
              HasSubstr("truncated"));
  EXPECT_THAT(get_error(import_text(
                  boost::replace_first_copy(std::string(kEosExport), "2 / 7.5", "2 / 8"))),
              HasSubstr("row 4, column 6 (ACTION)"));
}

RC_GTEST_PROP(CueSheetTest, ReadsTheSameCuesInEveryDialect, ()) {
  const auto delimiter = *rc::gen::element<std::string>(",", ";", "\t", "|");
  const auto line_end = *rc::gen::element<std::string>("\n", "\r\n", "\r", "\n\n");
  const char decimal_mark = *rc::gen::element('.', ',');
  const int first_column = draw_integer(6);
  auto text = *rc::gen::element<std::string>("", "\ufeff", "Tour; cues, final" + line_end);
  const auto append_row = [&](std::vector<std::string> fields) {
    std::ranges::rotate(fields, fields.begin() + first_column);
    for (auto& field : fields) field = '"' + boost::replace_all_copy(field, "\"", "\"\"") + '"';
    text += fmt::format("{}{}", fmt::join(fields, delimiter), line_end);
  };
  append_row({"Cue", "Label", "Pre-wait", "Action", "Surfaces", "Layer"});
  if (draw_integer(2) == 0) boost::to_upper(text);
  std::vector<ShowCue> expected(1 + draw_integer(8));
  for (int index = 0; ShowCue & cue : expected) {
    const std::int64_t tenths = draw_integer(1000);
    cue = {.number = fmt::format("{}.5", ++index),
           .label = *rc::gen::element<std::string>("", "=SUM(A1;B2)", "<b>\"x\", y</b>",
                                                   "a\nb\tc|d", "@\u00e9"),
           .pre_wait_frames = 6 * tenths};
    append_row({fmt::format("{}{}50", index, decimal_mark), cue.label,
                fmt::format("{}{}{}", tenths / 10, decimal_mark, tenths % 10), "", "", ""});
    for (std::size_t layer = draw_integer(3); layer > 0; --layer) {
      cue.actions.push_back({ActionType::kStop, {SurfaceId(index)}, layer});
      cue.surface_names.emplace_back();
      append_row({"", "", "", "Stop", fmt::format("surface-{}", index), std::to_string(layer)});
    }
  }
  RC_ASSERT(import_cues(text) == expected);
}

RC_GTEST_PROP(CueSheetTest, RefusesADamagedSheetOrWritesALoadableShow, ()) {
  const Rig rig = make_arena_rig();
  const ImportOptions options{
      .base = get_value(parse_show(read_source_file("examples/arena.toml"), rig)),
      .timecode_rate = TimecodeRate::k2997Drop};
  for (const std::string& text :
       {read_source_file("examples/support-act.csv"), std::string(kEosExport),
        std::string("#,Name,Start\nM1,Hit,1:24.400\nM2,End,00:00:05:15\n")}) {
    if (const auto result = import_text(mutate_text(text), options)) {
      RC_ASSERT(get_value(parse_show(format_show(result->show, rig), rig)) == result->show);
    }
  }
}

TEST(CueSheetTest, ImportsTheSmallExampleOnFourSurfaces) {
  Rig rig = make_arena_rig();
  rig.surfaces.resize(4);
  EXPECT_EQ(get_error(import_cue_sheet(read_source_file("examples/club.csv"), rig, {})),
            "accepted");
}

TEST(CueSheetTest, SuggestsTheCauseOfAnUnknownName) {
  Rig rig = make_arena_rig();
  rig.assets[3].name = "Act 1/Intro";
  for (const auto& [text, expected] :
       {std::pair{"Cue,Surfaces,Clip\n1,all,Act 1\\Intro.mov", "accepted"},
        {"Cue,Surfaces,Clip\n1,all,intro.mov", "did you mean \"Act 1/Intro\""},
        {"Cue,Surfaces,Clip\n1,all,Outro", "cuelock media push"},
        {"Cue,Surfaces,Video\n1,all,asset-0", "ignored the columns \"Video\""},
        {"Cue,Surfaces,Clip\n1,stage,asset-0", "--base"}}) {
    EXPECT_THAT(get_error(import_cue_sheet(text, rig, {})), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace cuelock
