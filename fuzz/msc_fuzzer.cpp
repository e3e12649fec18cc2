#include "fuzz_target.h"
#include "msc/msc_translator.h"
#include "support/protocol_fixtures.h"

void cuelock::fuzz_input(std::string_view bytes) {
  static const NameIndex names(make_protocol_rig());
  static const auto show = make_protocol_show();
  const auto profile = remove_grandma_header(bytes) ? MscProfile::kGrandMa : MscProfile::kStandard;
  for (const auto& midi_message : MidiParser().parse_bytes(bytes)) {
    const auto message = decode_msc_message(midi_message);
    if (!message) continue;
    const auto command =
        translate_msc_message(*message, {.faders = {{1, "all"}}}, profile, show, names);
    if (!command || command->operations.empty()) continue;
    const Request request{"id", "console", TransportCommand{command->operations}};
    CUELOCK_INVARIANT(validate_request(request, names.get_rig()).has_value());
  }
}
