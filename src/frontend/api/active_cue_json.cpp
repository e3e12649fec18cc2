#include "api/active_cue_json.h"

#include <boost/json/object.hpp>
#include <unordered_map>

#include "timeline/playback.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxWaitingStepCount = 32;
constexpr std::size_t kMaxActiveCueCount = 1024;

void add_active_cue(std::string_view list, std::string_view number, std::string_view state,
                    std::optional<std::int64_t> remaining_frames, boost::json::array& cues) {
  if (number.empty() || cues.size() == kMaxActiveCueCount) return;
  cues.push_back(
      {{"list", list},
       {"cue_number", number},
       {"state", state},
       {"remaining_frames", remaining_frames ? boost::json::value(*remaining_frames) : nullptr}});
}

void add_running_cues(const PlaybackState& state, ShowFrame frame, const Show& show,
                      boost::json::array& cues) {
  constexpr std::int64_t kLoopFrames = INT64_MAX;
  std::unordered_map<std::uint64_t, std::int64_t> remaining_frames;
  for (const Layer& layer : state.layers) {
    const auto frames = layer.loop ? kLoopFrames : get_remaining_frames(layer, frame);
    if (layer.cue_hash != 0 && frames > 0)
      remaining_frames[layer.cue_hash] = std::max(remaining_frames[layer.cue_hash], frames);
  }
  if (remaining_frames.empty()) return;
  for (const CueList& list : show.lists) {
    for (const ShowCue& cue : list.cues) {
      const auto found = remaining_frames.find(hash_list_cue(list.name, cue.number));
      if (found == remaining_frames.end()) continue;
      const auto frames = found->second;
      add_active_cue(list.name, cue.number, "running",
                     frames == kLoopFrames ? std::nullopt : std::optional(frames), cues);
    }
  }
}

/// `origin` counts from the current frame. The steps after a followed clip have none yet.
void add_waiting_step(std::string_view list, const Step& step, std::int64_t origin,
                      bool& has_origin, boost::json::array& cues) {
  add_active_cue(list, step.cue_number, "waiting",
                 has_origin ? std::optional(origin + step.offset_frames) : std::nullopt, cues);
  if (step.followed_layer) has_origin = false;
}

}  // namespace

boost::json::array encode_active_cues(const CueSchedule& schedule, ShowFrame frame,
                                      const Show& show) {
  boost::json::array cues;
  add_running_cues(schedule.get_state(), frame, show, cues);
  for (const Sequence& sequence : schedule.get_state().sequences) {
    bool has_origin = sequence.origin.has_value();
    const auto origin = sequence.origin.value_or(frame) - sequence.suspended_at.value_or(frame);
    const auto steps = std::span(sequence.table->steps).subspan(sequence.next_index);
    for (const auto& step : steps.first(std::min(steps.size(), kMaxWaitingStepCount)))
      add_waiting_step(sequence.list, *step, origin, has_origin, cues);
  }
  for (const auto& [start_frame, scheduled_cues] : schedule.get_scheduled_cues()) {
    for (const ScheduledCue& cue : scheduled_cues) {
      if (!cue.stamped || !cue.stamped->resolution) continue;
      for (const auto& operation : cue.stamped->resolution->operations) {
        if (operation.anchor) continue;
        bool has_origin = true;
        for (const Step& step : operation.steps)
          add_waiting_step(operation.list, step, start_frame - frame, has_origin, cues);
      }
    }
  }
  return cues;
}

}  // namespace cuelock
