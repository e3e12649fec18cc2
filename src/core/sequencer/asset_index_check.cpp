#include "sequencer/asset_index_check.h"

#include <ranges>

#include "model/asset_names.h"

namespace cuelock {

bool has_asset_index_conflict(const Request& request, const VoterState& state_machine) {
  const auto& active_names = state_machine.get_media().asset_name_hashes;
  if (const auto* media = std::get_if<MediaSwitch>(&request.command)) {
    return find_name_conflict(media->asset_name_hashes, active_names) ||
           find_name_conflict(media->asset_name_hashes,
                              state_machine.shows.get_loaded()->get_show().asset_name_hashes);
  }
  if (const auto* part = std::get_if<ShowPart>(&request.command)) {
    // Unlike a timed request, a load stays in effect if the switch before it is refused.
    for (const auto& [index, media] : std::views::reverse(state_machine.media_switches)) {
      if (find_name_conflict(part->fragment.asset_name_hashes, media.asset_name_hashes))
        return true;
      if (index <= state_machine.decided_index) break;
    }
    return false;
  }
  return has_name_conflict(request, active_names);
}

}  // namespace cuelock
