// Quotation marks that are text, but that CSV would pair across rows.

#include "showfile/cue_sheet.h"
#include "showfile/show_fixtures.h"

namespace cuelock {
namespace {

TEST(StrayQuoteTest, RefusesMarksThatWouldMergeRows) {
  for (const auto* text :
       {"Cue\tLabel\n1\tslow\n2\t\"\n3\t\"\n4\tfast\n",
        "Cue\tLabel\r1\tslow\r2\t\"\r3\t\"\r4\tfast\r", "Cue,Label\n1,slow\n2,\"\n3,\"\n4,fast\n",
        "Cue, Label\n1, slow\n2, \" \n3, \"\n4, fast\n",
        "Cue | Label | Notes\n1 | slow | a\n2 | \" | b\n3 | \" | c\n",
        "Cue;Label;Notes\n1;slow;a\n2;\";b\n3;\";c\n",
        "Cue\tLabel\tNotes\n1\tslow\ta\n2\t\"To be\tb\n3\tor not\"\tc\n"}) {
    EXPECT_THAT(get_error(import_cue_sheet(text, make_arena_rig(), {})),
                testing::HasSubstr("row 3, column 2: a quotation mark"))
        << text;
  }
}

TEST(StrayQuoteTest, AcceptsQuotedCellsWithLineBreaksAndSeparators) {
  for (const auto* text : {"Cue,Label,Notes\n1,a,\"wait, look,\nthen, go,\"\n2,b,\"\"\"\"\n",
                           "Cue,Label,Notes\n1,a,\"\nwait, go\n\"\n2,b,\",\"\n",
                           "Cue\tLabel\tNotes\n1\ta\t\"wait,\ngo\"\n2\tb\t\"x\ty\"\n"}) {
    const auto imported = get_value(import_cue_sheet(text, make_arena_rig(), {}));
    EXPECT_EQ(imported.show.lists.at(0).cues.size(), 2) << text;
  }
}

}  // namespace
}  // namespace cuelock
