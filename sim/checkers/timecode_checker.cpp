#include "sim/checkers/timecode_checker.h"

#include <fmt/format.h>

#include "sim/checkers/chain_checker.h"
#include "sim/checkers/timing_checker.h"
#include "sim/workload/timecode_source.h"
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
constexpr Duration kDocumentedHysteresis = 3ms;

/// `difference` between two times of day, by the shorter way around midnight.
Duration wrap_difference(Duration difference, TimecodeRate rate) {
  return difference - round_to_days(difference, rate);
}

/// Requires of one list's anchors that only a backward one repeats a step.
class RepetitionChecker {
 public:
  void observe_anchor(const Anchor& anchor, FrameRate frame_rate) {
    if (!anchor.is_rolling()) return;
    if (anchor.type == AnchorType::kUpdate && anchor.era != anchor_.era)
      throw Violation("an update continues a timecode sequence in another era");
    const auto delay = frame_rate.get_frame_start(anchor.origin_frame) -
                       frame_rate.get_frame_start(anchor_.origin_frame);
    // A start that counts from another midnight reuses the offsets.
    if (anchor.type == AnchorType::kStart &&
        (wrap_difference(delay, anchor.position.rate) >= 100ms || abs(delay) > 12h))
      steps_.clear();
    anchor_ = anchor;
  }

  void observe_step(const std::string& list, const Step& step) {
    if (!steps_.emplace(step.cue_number, step.offset_frames).second) {
      throw Violation("cue {} of list {} ran again without a backward anchor", step.cue_number,
                      list);
    }
  }

 private:
  Anchor anchor_;
  std::set<std::pair<std::string, std::int64_t>> steps_;
};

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
  const auto rate = frame.timecode.rate;
  const auto time = cluster_.get_time();
  const auto get_advance = [&](Timecode earlier) {
    return wrap_difference(frame.timecode.get_elapsed_time() - earlier.get_elapsed_time(), rate);
  };
  if (frame.after_jump) {
    source.jumps.push_back(frame.timecode);
    if (source.last_timecode && get_advance(*source.last_timecode) < time - source.last_frame_time)
      source.backward_jumps.push_back(frame.timecode);
  }
  if (source.last_timecode)
    source.forward_time += std::max(get_advance(*source.last_timecode), Duration());
  source.last_timecode = frame.timecode;
  source.last_frame_time = time;
  Sample sample{frame.timecode, cluster_.get_show_time(time)};
  const auto origin =
      source.last_origin +
      wrap_difference(sample.start - frame.timecode.get_elapsed_time() - source.last_origin, rate);
  const auto jitter_window = kJitterFrameCount * get_frame_rate(frame.timecode.rate).get_period();
  if (const auto stopped = std::exchange(source.stopped_frame, std::nullopt)) {
    // A reader cannot distinguish the first stopped frame from a rolling one.
    const auto age = time - stopped->time;
    const auto delay = age - get_advance(stopped->timecode);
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
  if (time < source.jitter_end) {
    sample.jitter_delay = source.jitter_delay;
    // The trim that ends the allowance needs a leader.
    if (!cluster_.find_leader())
      source.jitter_end = std::max(source.jitter_end, time + get_lock_duration());
  }
  auto& origins = source.origins;
  if (origins.empty() || abs(origin - origins.back()) > 1ms) origins.push_back(origin);
  sample.has_drifted = std::any_of(origins.rbegin() + 1, origins.rend(), [&](ShowTime earlier) {
    return abs(origin - earlier) < kMinJump;
  });
  cluster_.get_scheduler().schedule_task(
      kCatchUpTimeout, [this, &source, sample, time] { collect_sample(source, sample, time); });
}

void TimecodeChecker::collect_sample(SourceHistory& source, Sample sample, GlobalTime time) const {
  if (source.steady_since + get_lock_duration() > time ||
      source.last_frame_time <= time + (kCatchUpTimeout / 2))
    return;
  if (cluster_.get_fault_end() + kRecoveryTimeout + get_lock_duration() <= time) {
    source.locked_sample = sample;
    source.locked_since = source.steady_since;
  } else {
    const auto& locked = source.locked_sample;
    if (!locked || source.locked_since != source.steady_since) return;
    // A trim needs a leader, so a fault may delay it.
    const auto drift = sample.start - locked->start -
                       (sample.timecode.get_elapsed_time() - locked->timecode.get_elapsed_time());
    if (abs(wrap_difference(drift, sample.timecode.rate)) > 1ms) return;
    sample.locked_start = locked->start;
  }
  source.steady_samples.push_back(sample);
}

void TimecodeChecker::observe_tick(const ClosedTick& tick) {
  const auto previous_origin = std::exchange(clock_origin_, cluster_.get_show_time(GlobalTime()));
  if (const auto previous = std::exchange(last_tick_, tick.tick)) {
    if (clock_origin_ - previous_origin > kMaxJitterStep) skips_.push_back({*previous, tick.tick});
    return;
  }
  // Until the first tick, Cluster::get_show_time lacks its offset.
  const auto offset = clock_origin_.time_since_epoch();
  for (auto& [name, source] : sources_) {
    source.last_origin += offset;
    for (auto& origin : source.origins) origin += offset;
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
    if (!sample.locked_start) {
      check_continuity(list, sample);
    } else if (!is_uninterrupted(list, *sample.locked_start, sample.start + get_lock_duration())) {
      return;
    }
    // An anchor that was made for another rate of the list is trimmed like drift.
    for (const auto& [index, show] : shows) {
      const auto other = std::ranges::find(show.lists, list.name, &CueList::name);
      if (other != show.lists.end() && other->timecode_rate != list.timecode_rate)
        sample.has_drifted = true;
    }
    for (const ShowCue& cue : list.cues) {
      if (cue.timecode_frame != sample.timecode.frame_number || cue.pre_wait_frames > 0) continue;
      check_frame(list, cue, sample);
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
  const VerifierInput evidence{cluster_.get_rig()};
  verify::ReferenceTimeline timeline(evidence, interpreter);
  std::map<std::string, RepetitionChecker> repetitions;
  ChainChecker chains;
  while (const auto execution =
             timeline.execute_next(cluster_.get_show_frame(cluster_.get_time()))) {
    if (execution->operation != nullptr) chains.observe_operation(*execution->operation);
    if (const auto& due = execution->due_step) {
      if (!due->operation->anchor) continue;
      chains.observe_step(due->operation->list, *due->step);
      repetitions[due->operation->list].observe_step(due->operation->list, *due->step);
      executions_[{due->operation->list, due->step->cue_number}].push_back(
          {execution->frame, due->step,
           has_skip_between(execution->logged->stamped.received_frame + 1, execution->frame)});
    } else if (const auto* operation = execution->operation;
               operation != nullptr && operation->anchor) {
      repetitions[operation->list].observe_anchor(*operation->anchor, evidence.rig.frame_rate);
      anchors_[operation->list][execution->frame] = *operation->anchor;
      if (operation->anchor->type != AnchorType::kUpdate)
        restarts_[operation->list].insert(execution->frame);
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
      if (verb == kStartPerformance) {
        paused = false;
        armed = true;
      }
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

bool TimecodeChecker::has_skip_between(ShowFrame first, ShowFrame last) const {
  return std::ranges::any_of(skips_, [&](const ClockSkip& skip) {
    return first < skip.next_tick && skip.previous_tick < last;
  });
}

bool TimecodeChecker::is_uninterrupted(const CueList& list, ShowTime first, ShowTime last) {
  const FrameRate rate = cluster_.get_rig().frame_rate;
  const auto is_constant = [&](const auto& changes) {
    return changes.lower_bound(rate.get_frame_at(first)) ==
           changes.upper_bound(rate.get_frame_at(last));
  };
  // Without a quorum, the sequence ends with the steps of its last anchor.
  const auto& anchors = anchors_[list.name];
  const auto next = anchors.upper_bound(rate.get_frame_at(last - (2 * get_lock_duration())));
  if (next == anchors.begin()) return false;
  const Anchor& anchor = std::prev(next)->second;
  return anchor.end_offset > rate.get_frame_at(last) - anchor.origin_frame &&
         is_constant(restarts_[list.name]) && is_constant(chased_shows_);
}

void TimecodeChecker::check_continuity(const CueList& list, const Sample& sample) {
  const FrameRate rate = cluster_.get_rig().frame_rate;
  const auto end = sample.start + get_frame_rate(sample.timecode.rate).get_period();
  const auto& frames = restarts_[list.name];
  const auto restart = frames.lower_bound(rate.get_frame_at(sample.start));
  if (restart != frames.end() && *restart <= rate.get_frame_at(end)) {
    throw Violation("the chase of list {} restarted in frame {}, at {} of steady timecode",
                    list.name, restart->value, format_timecode(sample.timecode));
  }
}

void TimecodeChecker::check_repetitions(const CueList& list, const ShowCue& cue) {
  if (!cue.timecode_frame || cue.pre_wait_frames > 0) return;
  const auto trigger_time = Timecode{list.timecode_rate, *cue.timecode_frame}.get_elapsed_time();
  const auto precedes_trigger = [&](Timecode position) {
    const auto time = position.convert_label(list.timecode_rate).get_elapsed_time();
    return wrap_difference(time - trigger_time, list.timecode_rate) <= kMinJump;
  };
  const SourceHistory& source = sources_[list.timecode_source];
  const auto pass_count =
      floor_to_days(source.forward_time, list.timecode_rate) +
      std::min(std::ranges::count_if(source.jumps, precedes_trigger),
               1 + std::ranges::count_if(source.backward_jumps, precedes_trigger)) +
      std::ranges::count_if(source.steps, [&](Timecode position) {
        return is_near_dropped_label(position, list.timecode_rate) && precedes_trigger(position);
      });
  const auto run_count =
      std::ranges::count(executions_[{list.name, cue.number}], false, &CueRun::follows_skip);
  if (run_count > pass_count) {
    throw Violation("cue {} of list {} ran {} times, but timecode could pass it only {} times",
                    cue.number, list.name, run_count, pass_count);
  }
}

void TimecodeChecker::check_frame(const CueList& list, const ShowCue& cue, const Sample& sample) {
  const FrameRate rate = cluster_.get_rig().frame_rate;
  const auto rounding_error = rate.get_period() / 2;
  const auto max_error =
      rounding_error + kTimingAllowance +
      (sample.has_drifted ? std::min(rounding_error, kDocumentedHysteresis) : Duration());
  std::vector<std::int64_t> errors_us;
  bool ran_in_chain = false;
  const auto due_frame = rate.get_frame_at(sample.start);
  for (const auto& [frame, step, follows_skip] : executions_[{list.name, cue.number}]) {
    // A sample of the outage still has the time of the era that has ended.
    if (follows_skip && !has_skip_between(due_frame, due_frame + 2)) continue;
    // ResolutionChecker has checked the offset. Its rounding depends on the day.
    const auto offset_time =
        rate.get_frame_start(ShowFrame(step->offset_frames)).time_since_epoch();
    const auto due_time =
        sample.start +
        wrap_difference(offset_time - sample.timecode.get_elapsed_time(), sample.timecode.rate);
    const auto error = rate.get_frame_start(frame) - due_time;
    if (step->trigger != ChainTrigger{cue.number, step->offset_frames}) {
      // A chain of an earlier show stands in for the trigger only on the trigger's own frame.
      ran_in_chain =
          ran_in_chain || (error <= max_error && -error <= max_error + sample.jitter_delay);
    } else if (abs(rate.get_frame_start(frame) - sample.start) <= kCatchUpTimeout / 2) {
      errors_us.push_back(error / 1us);
    }
  }
  if (errors_us.empty() && ran_in_chain) return;
  if (errors_us.size() != 1 || errors_us[0] * 1us > max_error ||
      -errors_us[0] * 1us > max_error + sample.jitter_delay) {
    throw Violation(
        "cue {} of list {} was due in frame {} of steady timecode, but ran at [{}] us from its "
        "trigger",
        cue.number, list.name, due_frame.value, fmt::join(errors_us, ", "));
  }
}

}  // namespace cuelock::sim
