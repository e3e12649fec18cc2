#include "client/cue_file.h"

#include <gmock/gmock.h>

#include "api/fixtures.h"
#include "api/http_api.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

const Rig kRig = make_control_rig();
const NameIndex kNames(kRig);
const std::string kActions =
    R"("actions": [{"type": "stop", "surfaces": ["surface-0"], "layer": 0}])";
const std::string kFirstCue = R"({"request_id": "a", )" + kActions + "}";
const std::string kSecondCue = R"({"request_id": "b", )" + kActions + "}";

Result<std::vector<Request>> read_cues(std::string_view bytes,
                                       const boost::json::object& overrides = {}) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "cues.json";
  write_file(path, bytes);
  return read_cue_file(path, overrides, kNames);
}

TEST(CueFile, GivesTheSameCuesForEveryLayoutAndEncoding) {
  const auto array = fmt::format("[{},{}]", kFirstCue, kSecondCue);
  std::string little_endian = "\xFF\xFE";
  std::string big_endian = "\xFE\xFF";
  for (const char byte : array) {
    little_endian += {byte, '\0'};
    big_endian += {'\0', byte};
  }
  const std::vector expected{make_stop_cue("a"), make_stop_cue("b")};
  for (const auto& bytes :
       {array, "\xEF\xBB\xBF" + array, little_endian, big_endian,
        fmt::format("\r\n{}\r\n\r\n{}\r\n\r\n", kFirstCue, kSecondCue),
        fmt::format("// Act 1\n[{}, /* encore */ {},]\n// End", kFirstCue, kSecondCue)}) {
    const auto cues = read_cues(bytes);
    EXPECT_EQ(cues, expected) << get_error_message(cues) << bytes;
  }
}

TEST(CueFile, GeneratesMissingIdsAndAppliesOverrides) {
  const auto text = fmt::format("{{{0}}} {{{0}}}", kActions);
  const auto cues = read_cues(text, {{"delay_frames", 9}}).value();
  EXPECT_NE(cues.at(0).request_id, cues.at(1).request_id);
  EXPECT_NE(cues.at(0).request_id, read_cues(text).value().at(0).request_id);
  EXPECT_EQ(cues.at(1).delay_frames, 9);
}

TEST(CueFile, NamesTheFileAndTheCauseOfAnError) {
  const std::map<std::string, std::string> cases{
      {"", "the file has 0 cues"},
      {std::string(kMaxBodyBytes + 1, ' '), "the file exceeds"},
      {kFirstCue + "\n\n{oops}", "invalid JSON at line 3, column 2"},
      {std::string("\xFF\xFE[\0\0\xD8]\0", 8), "line 1 is not valid UTF-16"},
      {kFirstCue + "{}", "cue 2: actions is missing"},
      {kFirstCue + kFirstCue, R"(cue 2: request_id "a" is used by an earlier cue)"}};
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(get_error_message(read_cues(text)), HasSubstr("cues.json: " + expected));
  }
  const TemporaryDirectory directory;
  EXPECT_THAT(get_error_message(read_cue_file(directory.get_path() / "absent", {}, kNames)),
              HasSubstr("absent: No such file"));
  EXPECT_THAT(get_error_message(read_cue_file(directory.get_path(), {}, kNames)),
              HasSubstr("Is a directory"));
}

}  // namespace
}  // namespace cuelock
