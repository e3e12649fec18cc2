#include "fuzz_target.h"
#include "osc/osc_translator.h"
#include "support/protocol_fixtures.h"

void cuelock::fuzz_input(std::string_view bytes) {
  static const NameIndex names(make_protocol_rig());
  static const auto show = make_protocol_show();
  const auto messages = decode_osc_packet(bytes);
  if (!messages) return;
  for (const auto& message : *messages) {
    const auto packet = encode_osc_message(message);
    CUELOCK_INVARIANT(encode_osc_message(decode_osc_packet(packet).value().at(0)) == packet);
  }
  for (const auto& batch :
       translate_osc_messages(*messages, show, names, {}).value_or(OscTranslation()).batches) {
    CUELOCK_INVARIANT(batch.delay <= kTimeTagHorizon);
    CUELOCK_INVARIANT(batch.command.operations.empty() == batch.command.muted.has_value());
  }
}
