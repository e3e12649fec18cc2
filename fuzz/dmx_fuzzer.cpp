#include "dmx/dmx_translator.h"
#include "dmx/source_selector.h"
#include "fuzz_target.h"

void cuelock::fuzz_input(std::string_view bytes) {
  static const NameIndex kNames(
      {.surfaces = {{"left"}}, .assets = {{"1_intro", 600}, {"song-2", 600}, {"2", 1}}});
  for (const auto& packet : {decode_artnet_dmx(bytes), decode_sacn(bytes)}) {
    if (!packet) continue;
    CUELOCK_INVARIANT(packet->channels.size() <= kDmxChannelCount);
    SourceSelector selector(1s);
    CUELOCK_INVARIANT(selector.classify_packet(*packet, {}) !=
                      SourceSelector::Verdict::kContinuous);
    DmxTranslator translator(kNames);
    for (const DmxFixture& fixture : {DmxFixture{0, "left", 0}, {505, "all", kMasterLayer}}) {
      const auto state = read_fixture(fixture, packet->channels);
      translator.add_clip_change(fixture, {}, state);
      translator.add_level(fixture, state.level);
    }
    CUELOCK_INVARIANT(validate_actions(translator.get_actions(), kNames.get_rig()).has_value());
  }
}
