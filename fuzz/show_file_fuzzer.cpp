#include "fuzz_target.h"
#include "showfile/show_file.h"
#include "support/core_fixtures.h"

void cuelock::fuzz_input(std::string_view bytes) {
  static const Rig kRig = fixtures::make_rig();
  const auto show = parse_show(bytes, kRig);
  CUELOCK_INVARIANT(!show || parse_show(format_show(*show, kRig), kRig) == *show);
}
