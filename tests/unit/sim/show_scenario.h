#pragma once

#include "sim/scenario.h"
#include "sim/workload/timecode_source.h"

namespace cuelock::sim {

/// Assets of 600 and 20 frames.
inline constexpr AssetId kLongAsset{0};
inline constexpr AssetId kShortAsset{2};
/// The position of an empty layer.
inline constexpr std::int64_t kEmpty = -1;

/// A scenario with a show of one list, "main", whose consoles "main" and "backup" form a group.
class ShowScenario : public Scenario {
 protected:
  /// What the log yields at the last tick. TearDown verifies that the players presented the same.
  struct Playback {
    /// Of the list cues that ran, in order. A timecode sequence counts up to the last tick before
    /// `cycle_power`, because the first reading of the next era replaces its later steps.
    std::vector<std::string> cue_numbers;
    std::vector<ShowFrame> cue_frames;
    /// Of the layers of surface 0.
    std::vector<std::int64_t> positions;
    std::vector<std::int64_t> opacities;
  };

  void SetUp() override { start_cluster(make_rig(3, 2)); }

  /// Cues "1" to `cue_count`. Cue n plays kLongAsset on layer (n - 1) % 16 of both surfaces.
  [[nodiscard]] static CueList make_list(std::size_t cue_count);
  void load_list(const CueList& list);
  [[nodiscard]] Request make_transport(TransportVerb verb, const std::string& cue_number = {},
                                       const std::string& console = "console");
  /// Also waits until the command is on air, and a further GO would not be a double press.
  Reply send_transport(TransportVerb verb, const std::string& cue_number = {});
  Reply send_action(Action action);
  Reply send_sink_command(SinkVerb verb, NodeId player = {});
  /// Of the whole rig.
  void cycle_power(Duration outage = {}, Duration wall_clock_step = {});

  [[nodiscard]] Playback compute_playback() const;
  [[nodiscard]] ShowStatus get_show_status() const { return get_status(get_leader()).show.value(); }
  [[nodiscard]] std::size_t get_playhead() const {
    return get_show_status().lists.at(0).playhead_index;
  }

 private:
  std::vector<ShowFrame> era_end_ticks_;
};

}  // namespace cuelock::sim
