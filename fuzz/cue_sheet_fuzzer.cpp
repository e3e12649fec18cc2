#include "fuzz_target.h"
#include "showfile/cue_sheet.h"
#include "showfile/show_file.h"
#include "support/core_fixtures.h"

void cuelock::fuzz_input(std::string_view bytes) {
  static const Rig kRig = fixtures::make_rig();
  const auto result = import_cue_sheet(bytes, kRig, {.timecode_rate = TimecodeRate::k2997Drop});
  CUELOCK_INVARIANT(!result || parse_show(format_show(result->show, kRig), kRig) == result->show);
}
