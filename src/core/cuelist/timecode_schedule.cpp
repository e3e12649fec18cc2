#include "cuelist/timecode_schedule.h"

namespace cuelock {
namespace {

/// A position this close before a list is its pre-roll, and this close after it shows its last
/// state, on either side of midnight. More would reach into other songs, which often get an hour
/// each.
constexpr Duration kCycleMargin = 1h;

/// The lowest trigger or, if the list spans midnight, the one after its longest gap. The gap alone
/// does not decide, because songs at hours 1, 2 and 20 do not span midnight.
std::optional<std::int64_t> find_first_trigger(const CueList& list) {
  std::vector<std::int64_t> triggers;
  for (const auto& cue : list.cues) {
    if (cue.timecode_frame) triggers.push_back(*cue.timecode_frame);
  }
  if (triggers.empty()) return std::nullopt;
  const auto first_listed = triggers.front();
  std::ranges::sort(triggers);
  const auto day_frames = get_day_frame_count(list.timecode_rate);
  const auto midnight_gap = triggers.front() + day_frames - triggers.back();
  auto longest_gap = midnight_gap;
  auto candidate = triggers.front();
  for (std::size_t index = 1; index < triggers.size(); ++index) {
    if (triggers[index] - triggers[index - 1] <= longest_gap) continue;
    longest_gap = triggers[index] - triggers[index - 1];
    candidate = triggers[index];
  }
  const bool surrounds_midnight = midnight_gap < day_frames / 24 && longest_gap > day_frames / 2;
  return candidate == first_listed || surrounds_midnight ? candidate : triggers.front();
}

}  // namespace

TimecodeSchedule::TimecodeSchedule(const CueList& list, FrameRate frame_rate,
                                   const MediaSwitch& media)
    : list_(list), frame_rate_(frame_rate), first_trigger_(find_first_trigger(list)) {
  if (!first_trigger_) return;
  first_time_ = Timecode{list.timecode_rate, *first_trigger_}.get_elapsed_time();
  append_cycle(0, media);
  const auto last_offset = std::ranges::max(cues_, {}, &TimedCue::offset_frames).offset_frames;
  last_time_ = frame_rate.get_frame_start(ShowFrame(last_offset)).time_since_epoch();
  const auto previous_end = last_time_ - get_day_duration(list.timecode_rate);
  const auto margin = std::clamp((first_time_ - previous_end) / 2, Duration(), kCycleMargin);
  start_time_ = std::min(std::max(Duration(), previous_end + margin), first_time_ - margin);
}

std::int64_t TimecodeSchedule::get_cycle(Duration time) const {
  return floor_to_days(time - start_time_, list_.timecode_rate);
}

void TimecodeSchedule::load_cycles(Duration time, const MediaSwitch& media) {
  if (!first_trigger_) return;
  // A complete cycle plays on every layer of the list, so no earlier one matters. The cycle is
  // negative only if a show load has moved the first trigger across midnight.
  const auto complete_cycle = floor_to_days(time - kCycleMargin - last_time_, list_.timecode_rate);
  const std::pair cycles(std::max(complete_cycle, std::min<std::int64_t>(get_cycle(time), 0)),
                         std::max(get_cycle(time), floor_to_days(time + kCycleMargin - first_time_,
                                                                 list_.timecode_rate)));
  if (std::exchange(loaded_cycles_, cycles) == cycles) return;
  end_offset_ = get_trigger_offset(*first_trigger_, cycles.second + 1);
  cues_.clear();
  for (auto cycle = cycles.first; cycle <= cycles.second; ++cycle) append_cycle(cycle, media);
  std::ranges::stable_sort(cues_, {}, [](const TimedCue& timed) {
    return std::pair(timed.offset_frames, timed.chain_offset);
  });
  std::size_t cost = 0;
  for (auto& timed : cues_)
    timed.preceding_cost = std::exchange(cost, cost + timed.cue->get_cost());
}

std::int64_t TimecodeSchedule::get_trigger_offset(std::int64_t trigger, std::int64_t cycle) const {
  const auto rate = list_.timecode_rate;
  const auto day = cycle + (trigger < first_trigger_ ? 1 : 0);
  return round_to_frames(
      Timecode{rate, trigger}.get_elapsed_time() + (day * get_day_duration(rate)), frame_rate_);
}

void TimecodeSchedule::append_cycle(std::int64_t cycle, const MediaSwitch& media) {
  for (std::size_t index = 0; index < list_.cues.size(); ++index) {
    if (const auto trigger = list_.cues[index].timecode_frame)
      append_chain(cues_, list_, index, get_trigger_offset(*trigger, cycle), media);
  }
}

}  // namespace cuelock
