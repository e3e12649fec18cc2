#include "verify/recording/evidence_files.h"

#include "system/files.h"
#include "system/temporary_directory.h"
#include "verify/verifier_fixture.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class EvidenceFiles : public VerifierFixture {
 protected:
  std::string get_history_error(std::string_view text) {
    write_file(path, text);
    const auto result = read_history_file(path, NameIndex(rig));
    return result ? "" : result.error().message;
  }

  std::string get_entry_error(const std::string& line) {
    return get_history_error(R"({"format": "cuelock-history", "version": 1})"
                             "\n\n" +
                             line);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "input.jsonl";
};

TEST_F(EvidenceFiles, RoundTripsAHistory) {
  append_released_cue("unanswered \"\n", 200, 138);
  write_history_file(path, history, rig);
  EXPECT_TRUE(read_history_file(path, NameIndex(rig)).value() == history);
}

TEST_F(EvidenceFiles, AppendsToAHistory) {
  append_released_cue("first", 200, 138);
  write_history_file(path, {.complete = history.complete}, rig);
  append_history_file(path, history, rig);
  append_history_file(path, history, rig);
  const auto attempts = read_history_file(path, NameIndex(rig)).value().attempts;
  ASSERT_EQ(attempts.size(), 2 * history.attempts.size());
  EXPECT_TRUE(attempts.back() == history.attempts.back());
}

TEST_F(EvidenceFiles, RoundTripsStalls) {
  stalls = {{LocalTime(1ns), LocalTime(2ns)}, {LocalTime(9000h + 1ns), LocalTime(9000h + 3ns)}};
  write_stalls_file(path, stalls);
  EXPECT_EQ(read_stalls_file(path).value(), stalls);
  EXPECT_THROW(write_stalls_file(path / "not-a-directory", stalls), std::system_error);
}

TEST_F(EvidenceFiles, AcceptsAByteOrderMarkCarriageReturnsAndBlankLines) {
  write_file(path,
             "\xef\xbb\xbf{\"format\": \"cuelock-stalls\", \"version\": 1}\r\n\r\n"
             R"({"start_ns": 5, "end_ns": 7})");
  EXPECT_THAT(read_stalls_file(path).value(),
              ElementsAre(TimeInterval{LocalTime(5ns), LocalTime(7ns)}));
}

TEST_F(EvidenceFiles, RejectsAWrongHeader) {
  EXPECT_THAT(get_history_error(""), HasSubstr("input.jsonl is empty"));
  EXPECT_THAT(get_history_error(R"({"format": "cuelock-stalls", "version": 1})"),
              HasSubstr("input.jsonl:1: format"));
  EXPECT_THAT(get_history_error(R"({"format": "cuelock-history", "version": 2})"),
              HasSubstr("input.jsonl:1: version is 2"));
}

TEST_F(EvidenceFiles, NamesTheLineAndTheFieldOfAnError) {
  EXPECT_THAT(get_entry_error("{"), HasSubstr("input.jsonl:3: "));
  EXPECT_THAT(get_entry_error(R"({"type": "cut_off", "voters": [], "start_ns": 2, "end_ns": 1})"),
              HasSubstr(":3: end_ns is 1"));
  EXPECT_THAT(
      get_entry_error(R"({"type": "cut_off", "voters": ["sink"], "start_ns": 1, "end_ns": 2})"),
      HasSubstr("the name of a voter"));
  EXPECT_THAT(get_entry_error(R"({"type": "attempt", "request": {}})"), HasSubstr(":3: request: "));
}

}  // namespace
}  // namespace cuelock
