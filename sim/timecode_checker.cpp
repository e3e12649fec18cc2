#include "sim/timecode_checker.h"

#include <fmt/format.h>

#include "sim/list_model.h"
#include "sim/timecode_source.h"
#include "sim/timing_checker.h"
#include "verify/reference/reference_timeline.h"

namespace cuelock::sim {
namespace {

/// The change of a reader and three frames.
constexpr Duration kLockDuration = 400ms;
/// Jitter, the error of the show clock, and the lag of the jitter filter behind drift.
constexpr Duration kTimingAllowance = kMaxTimecodeJitter + 2ms;
/// A delay of the documented 25 ms, plus that allowance, counts as jitter for this many frames.
constexpr Duration kMaxJitterStep = 25ms + kTimingAllowance;
constexpr int kJitterFrameCount = 32;
/// 100 ms and two frames at 24 fps. A shorter step may be no jump, so the cues that it passes run.
constexpr Duration kMinJump = 190ms;

/// Whether exactly one of the two rates drops a label within a second of `position`.
bool is_near_dropped_label(Timecode position, TimecodeRate list_rate) {
  const auto label = position.get_label();
  return (position.rate == TimecodeRate::k2997Drop) != (list_rate == TimecodeRate::k2997Drop) &&
         ((label.seconds == 0 && label.minutes % 10 != 0) ||
          (label.seconds == 59 && label.minutes % 10 != 9));
}

}  // namespace

Duration TimecodeChecker::get_lock_duration() const {
  const Rig& rig = cluster_.get_rig();
  return kLockDuration + ((rig.lead_frames + 1) * rig.frame_rate.get_period());
}

void TimecodeChecker::observe_timecode(const TimecodeFrame& frame) {
  SourceHistory& source = sources_[frame.source];
  if (frame.is_stopped) {
    source.stopped_frame = StoppedFrame{frame.timecode, cluster_.get_time()};
    return;
  }
  if (frame.after_jump) source.jumps.push_back(frame.timecode);
  source.last_timecode = frame.timecode;
  const auto time = source.last_frame_time = cluster_.get_time();
  Sample sample{frame.timecode, cluster_.get_show_time(time)};
  const auto origin = sample.start - frame.timecode.get_elapsed_time();
  const auto jitter_window = kJitterFrameCount * get_frame_rate(frame.timecode.rate).get_period();
  if (const auto stopped = std::exchange(source.stopped_frame, std::nullopt)) {
    // A reader cannot distinguish the first stopped frame from a rolling one.
    const auto age = time - stopped->time;
    const auto delay =
        age - (frame.timecode.get_elapsed_time() - stopped->timecode.get_elapsed_time());
    if (age < jitter_window + kTimingAllowance && delay > Duration() && delay <= kMaxJitterStep)
      source.origins.push_back(origin - delay);
  }
  const auto step = origin - std::exchange(source.last_origin, origin);
  if (frame.after_jump || abs(step) > 500us) {
    if (!frame.after_jump) source.steps.push_back(frame.timecode);
    source.steady_since = time;
    // The filter may still follow an earlier origin, because a jump needs three frames.
    source.jitter_delay = {};
    for (const ShowTime earlier : source.origins) {
      if (origin - earlier <= kMaxJitterStep)
        source.jitter_delay = std::max(source.jitter_delay, origin - earlier);
    }
    source.jitter_end = time + get_lock_duration() + jitter_window;
  }
  if (time < source.jitter_end) sample.jitter_delay = source.jitter_delay;
  auto& origins = source.origins;
  if (origins.empty() || abs(origin - origins.back()) > 1ms) origins.push_back(origin);
  sample.has_drifted = std::any_of(origins.rbegin() + 1, origins.rend(), [&](ShowTime earlier) {
    return abs(origin - earlier) < kMinJump;
  });
  cluster_.get_scheduler().schedule_task(kCatchUpTimeout, [this, &source, sample, time] {
    const auto start = std::max(source.steady_since, cluster_.get_fault_end() + kRecoveryTimeout);
    if (start + get_lock_duration() <= time &&
        source.last_frame_time > time + (kCatchUpTimeout / 2))
      source.steady_samples.push_back(sample);
  });
}

void TimecodeChecker::observe_tick(const ClosedTick& /*tick*/) {
  if (std::exchange(has_tick_, true)) return;
  // Until the first tick, Cluster::get_show_time lacks its offset.
  const auto offset = cluster_.get_show_time(GlobalTime()).time_since_epoch();
  for (auto& [name, source] : sources_) {
    source.last_origin += offset;
    for (auto& origin : source.origins) origin += offset;
  }
}

void TimecodeChecker::observe_message(NodeId /*sender*/, NodeId /*destination*/,
                                      const Message& message,
                                      std::optional<GlobalTime> /*arrival*/) {
  // A new era skips show frames or omits the sink's outage. To the chase, every source then jumps.
  const auto* reply = std::get_if<ClockReply>(&message);
  if (reply == nullptr || !reply->locked || !eras_.insert(reply->bound.era).second) return;
  for (auto& [source_name, source] : sources_) {
    if (source.last_timecode) source.jumps.push_back(*source.last_timecode);
  }
}

std::int64_t TimecodeChecker::check_log(const verify::LogInterpreter& interpreter,
                                        const std::map<LogIndex, Show>& shows) {
  if (sources_.empty()) return 0;
  collect_executions(interpreter, shows);
  // After a second load, one number may denote several cues.
  for (const CueList& list : shows.rbegin()->second.lists) {
    for (const ShowCue& cue : list.cues) {
      if (shows.size() == 2) check_repetitions(list, cue);
    }
  }
  std::int64_t checked_count = 0;
  const auto check_sample = [&](const CueList& list, Sample sample) {
    // An anchor that was made for another rate of the list is trimmed like drift.
    for (const auto& [index, show] : shows) {
      const auto other = std::ranges::find(show.lists, list.name, &CueList::name);
      if (other != show.lists.end() && other->timecode_rate != list.timecode_rate)
        sample.has_drifted = true;
    }
    for (const ShowCue& cue : list.cues) {
      if (cue.timecode_frame != sample.timecode.frame_number || cue.pre_wait_frames > 0) continue;
      check_frame({list.name, cue.number}, sample);
      ++checked_count;
    }
  };
  for (const auto& [name, source] : sources_) {
    for (const Sample& sample : source.steady_samples) {
      const Show* show = find_chased_show(cluster_.get_rig().frame_rate.get_frame_at(sample.start));
      if (show == nullptr) continue;
      for (const CueList& list : show->lists) {
        if (list.timecode_source == name && list.timecode_rate == sample.timecode.rate)
          check_sample(list, sample);
      }
    }
  }
  return checked_count;
}

void TimecodeChecker::collect_executions(const verify::LogInterpreter& interpreter,
                                         const std::map<LogIndex, Show>& shows) {
  const Evidence evidence{cluster_.get_rig()};
  verify::ReferenceTimeline timeline(evidence, interpreter);
  while (const auto execution =
             timeline.execute_next(cluster_.get_show_frame(cluster_.get_time()))) {
    if (const auto& due = execution->due_step; due && due->operation->anchor) {
      executions_[{due->operation->list, due->step->cue_number}].push_back(execution->frame);
    }
  }
  using enum TransportVerb;
  bool paused = false;
  bool armed = true;
  const Show* show = nullptr;
  ShowFrame frame;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    if (!interpreter.has_run(logged)) continue;
    // A load has no frame. It lies between the frames of the entries around it.
    frame = std::max(frame, logged.stamped.received_frame);
    if (shows.contains(index)) show = &shows.at(index);
    bool interrupts = shows.contains(index);
    for (const ResolvedOperation& operation : logged.get_operations()) {
      const TransportVerb verb = operation.verb;
      if (verb >= kPause && verb <= kPanic) paused = verb == kPause;
      if (verb >= kPanic && verb <= kDisarmChase) armed = verb == kArmChase;
      interrupts = interrupts || paused || !armed;
    }
    if (interrupts) {
      chased_shows_.emplace(frame, nullptr);
    } else if (!paused && armed && logged.is_timed() &&
               (chased_shows_.empty() || chased_shows_.rbegin()->second != show)) {
      chased_shows_.emplace(frame, show);
    }
  }
}

const Show* TimecodeChecker::find_chased_show(ShowFrame frame) const {
  const auto margin_frames = cluster_.get_rig().frame_rate.count_frames(get_lock_duration());
  const auto next = chased_shows_.upper_bound(frame - margin_frames);
  if (next == chased_shows_.begin() ||
      (next != chased_shows_.end() && next->first <= frame + margin_frames))
    return nullptr;
  return std::prev(next)->second;
}

void TimecodeChecker::check_repetitions(const CueList& list, const ShowCue& cue) {
  if (!cue.timecode_frame || cue.pre_wait_frames > 0) return;
  const auto trigger_time = Timecode{list.timecode_rate, *cue.timecode_frame}.get_elapsed_time();
  const auto precedes_trigger = [&](Timecode position) {
    return position.convert_label(list.timecode_rate).get_elapsed_time() <= trigger_time + kMinJump;
  };
  const SourceHistory& source = sources_[list.timecode_source];
  const auto jump_count =
      std::ranges::count_if(source.jumps, precedes_trigger) +
      std::ranges::count_if(source.steps, [&](Timecode position) {
        return is_near_dropped_label(position, list.timecode_rate) && precedes_trigger(position);
      });
  const auto run_count = std::ssize(executions_[{list.name, cue.number}]);
  if (run_count > jump_count) {
    throw Violation("cue {} of list {} ran {} times, but timecode started before it {} times",
                    cue.number, list.name, run_count, jump_count);
  }
}

void TimecodeChecker::check_frame(const CueName& name, const Sample& sample) {
  const FrameRate rate = cluster_.get_rig().frame_rate;
  const auto due_time = rate.get_frame_start(ShowFrame(get_trigger_offset(sample.timecode, rate))) +
                        (sample.start - sample.timecode.get_elapsed_time()).time_since_epoch();
  const auto max_error = (rate.get_period() / (sample.has_drifted ? 1 : 2)) + kTimingAllowance;
  std::vector<std::int64_t> errors_us;
  for (const ShowFrame frame : executions_[name]) {
    const auto error = rate.get_frame_start(frame) - due_time;
    if (abs(error) <= kCatchUpTimeout / 2) errors_us.push_back(error / 1us);
  }
  if (errors_us.size() != 1 || errors_us[0] * 1us > max_error ||
      -errors_us[0] * 1us > max_error + sample.jitter_delay) {
    throw Violation(
        "cue {} of list {} was due in frame {} of steady timecode, but ran at [{}] us from its "
        "trigger",
        name.second, name.first, rate.get_frame_at(due_time).value, fmt::join(errors_us, ", "));
  }
}

}  // namespace cuelock::sim
