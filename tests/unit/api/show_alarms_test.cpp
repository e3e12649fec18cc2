#include "api/show_alarms.h"

#include <gmock/gmock.h>

namespace cuelock {
namespace {

TEST(ShowAlarms, NamesTheInputsThatShareABroadcastButNoConsoleGroup) {
  ControlConfig control;
  for (const auto* console : {"left", "right"}) {
    control.msc_inputs.push_back(
        {{NodeId(control.msc_inputs.size()), {}, 6004, Ipv4Address(255)}, console});
  }
  Show show{.console_groups = {{"desk", {"left", "spare"}}}};
  const auto alarms = list_input_alarms(show, find_input_mismatches(show, control));
  ASSERT_EQ(alarms.size(), 1);
  EXPECT_EQ(alarms[0].code, "consoles_not_grouped");
  EXPECT_THAT(alarms[0].message, testing::HasSubstr("left, right"));
  show.console_groups[0].consoles.emplace_back("right");
  EXPECT_THAT(find_input_mismatches(show, control).ungrouped_consoles, testing::IsEmpty());
}

TEST(ShowAlarms, NamesASkippedCommandAndItsConsole) {
  const ShowStatus status{
      .show = std::make_shared<const Show>(),
      .skipped_command = Decision{"a", "lx-backup", TransportVerb::kGo, {.cue_number = "7"}}};
  const auto alarms = list_control_alarms(status, Rig());
  ASSERT_EQ(alarms.size(), 1);
  EXPECT_EQ(alarms[0].code, "console_command_skipped");
  EXPECT_THAT(alarms[0].message, testing::HasSubstr("go 7 of the console lx-backup"));
}

TEST(ShowAlarms, NamesOnlyTheListsWhoseSourceHasNoReaderInAnyLetterCase) {
  ControlConfig control;
  control.timecode_readers.emplace_back().source = "main";
  const Show show{.lists = {{.name = "songs", .timecode_source = "Main"},
                            {.name = "intro", .timecode_source = "house"}}};
  EXPECT_THAT(find_input_mismatches(show, control).lists_without_reader, testing::ElementsAre(1));
}

}  // namespace
}  // namespace cuelock
