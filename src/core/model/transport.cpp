#include "model/transport.h"

namespace cuelock {

std::string_view get_verb_name(TransportVerb verb) {
  constexpr std::array kNames{"go",
                              "start",
                              "goto",
                              "back",
                              "set_playhead",
                              "next_playhead",
                              "previous_playhead",
                              "stop_cue",
                              "actions",
                              "pause",
                              "resume",
                              "stop",
                              "panic",
                              "arm_chase",
                              "disarm_chase",
                              "start_performance",
                              "end_performance",
                              "anchor"};
  return kNames.at(static_cast<std::size_t>(verb));
}

}  // namespace cuelock
