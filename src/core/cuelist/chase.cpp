#include "cuelist/chase.h"

#include <set>

#include "cuelist/chased_layers.h"

namespace cuelock {
namespace {

constexpr Duration kMinJump = 100ms;
/// A source that halts this close to its rolling position has stopped, not located.
constexpr Duration kMaxStopDistance = 300ms;
/// A sequence that ended longer ago is not continued: the next start shows no earlier cycle.
constexpr Duration kMaxInterruption = 1h;
/// Exceeds the noise of the estimate, so a source halfway between two frames is not trimmed back
/// and forth.
constexpr Duration kTrimHysteresis = 3ms;
/// Exceeds the age that the last frame of a reader can have while it counts as rolling.
constexpr Duration kMaxReadingAge = 500ms;
/// In ShowCue::get_cost: what one anchor carries, and how far the anchors stay ahead.
constexpr std::size_t kPageCost = 256;
constexpr std::size_t kArmedCost = 2048;
/// Every player decodes every page, so they are spaced unless the armed cues are about to run out.
constexpr Duration kPageInterval = 50ms;
constexpr Duration kMinArmedTime = 500ms;

using Schedule = std::span<const TimedCue>;

/// The time from 00:00:00:00 to the label of `timecode`, if it were counted at `rate`.
Duration get_label_time(Timecode timecode, TimecodeRate rate) {
  if (timecode.rate == rate) return timecode.get_elapsed_time();
  const Timecode fraction{timecode.rate, timecode.get_label().frames};
  auto second = timecode.convert_label(rate);
  second.frame_number -= second.get_label().frames;
  return second.get_elapsed_time() + fraction.get_elapsed_time();
}

/// Compares one list with its source. Its times and offsets are those of TimecodeSchedule.
struct ListChase {
  const CueList& list;
  TimecodeSchedule& cycles;
  const TimecodeEstimate& source;
  const ShowInputs& inputs;
  ShowFrame frame;
  ShowTime era;
  bool page_due = false;
  const ListState& state = inputs.transport.get_list(list.name);
  FrameRate frame_rate = inputs.rig.frame_rate;
  Duration label_time = get_label_time(source.timecode, list.timecode_rate);
  /// The last anchor may have been up to a frame off before the source stepped.
  Duration min_jump = kMinJump + frame_rate.get_period();

  /// How far the source is ahead of `sequence`, on the day on which they are nearest.
  [[nodiscard]] Duration get_lead(const Anchor& sequence) const {
    const auto lead = label_time - get_sequence_time(sequence);
    return lead - round_to_days(lead, list.timecode_rate);
  }

  /// The position of `sequence` at the time of the source's last frame.
  [[nodiscard]] Duration get_sequence_time(const Anchor& sequence) const {
    return source.time - frame_rate.get_frame_start(sequence.origin_frame);
  }

  /// The position of the source, counted from the same midnight as `sequence`.
  [[nodiscard]] Duration get_source_time(const Anchor& sequence) const {
    return get_sequence_time(sequence) + get_lead(sequence);
  }

  /// The frames that confirmed a start are played too, but not a source's distant past.
  [[nodiscard]] Duration get_confirmation_time() const {
    if (source.state != TimecodeState::kRolling || source.rolling_time >= 2 * kMaxStopDistance)
      return {};
    const auto time = label_time - get_label_time(source.first_timecode, list.timecode_rate);
    return time - round_to_days(time, list.timecode_rate);
  }

  /// The position of the source, on the day that puts its start in cycle 0.
  [[nodiscard]] Duration get_first_cycle_time() const {
    return label_time - (cycles.get_cycle(label_time - get_confirmation_time()) *
                         get_day_duration(list.timecode_rate));
  }

  [[nodiscard]] Anchor make_anchor(AnchorType type, Duration source_time) const {
    return {type,
            source.timecode.convert_label(list.timecode_rate),
            ShowFrame(round_to_frames((source.time - source_time).time_since_epoch(), frame_rate)),
            round_to_frames(source_time - get_confirmation_time(), frame_rate),
            kUnboundedOffset,
            inputs.show.get_index(),
            true,
            inputs.media.version,
            std::nullopt,
            false,
            era};
  }

  /// Only a start or jump of the source after a Stop brings back what the Stop has removed.
  [[nodiscard]] Anchor skip_stopped_cues(Anchor anchor) const {
    const auto& stop_frame = state.stop_frame;
    if (!anchor.restores_layers() || !stop_frame ||
        (!anchor.resume_offset &&
         source.get_change_time() >= frame_rate.get_frame_start(*stop_frame)))
      return anchor;
    const auto offset = *stop_frame - anchor.origin_frame + 1;
    anchor.resume_offset = std::max(anchor.resume_offset, {offset});
    if (anchor.is_rolling()) anchor.first_offset = std::max(anchor.first_offset, offset);
    return anchor;
  }

  /// An anchor without steps. If its `end_offset` is unbounded, a page of them is to be added.
  [[nodiscard]] std::optional<Anchor> choose_anchor() const {
    const auto& last = state.anchor;
    const bool chasing = state.is_chasing();
    const auto error = last && chasing ? abs(get_lead(*last)) : Duration::max();
    if (source.state == TimecodeState::kStopped) {
      const auto anchor =
          make_anchor(error < kMaxStopDistance ? AnchorType::kStop : AnchorType::kLocate,
                      get_first_cycle_time());
      if (last && !chasing && last->position == anchor.position && !is_ended_by_era())
        return std::nullopt;
      return anchor;
    }
    const bool can_update = last && chasing && last->has_whole_chains;
    if (source.state == TimecodeState::kRolling && (!can_update || error >= min_jump))
      return is_reading_outdated() ? std::nullopt : std::optional(choose_start());
    return last && can_update ? choose_update(*last) : std::nullopt;
  }

  /// Whether a new era has ended the sequence, and the source has not been read since.
  [[nodiscard]] bool is_ended_by_era() const {
    const auto& change = state.source_change;
    return change && change->type == AnchorType::kStop && state.ended_sequence &&
           state.ended_sequence->era != change->era;
  }

  /// Whether the source's last frame is no later than the reading of the last logged start, jump or
  /// stop. A new leader may have missed the reports from which its predecessor logged that.
  [[nodiscard]] bool is_reading_outdated() const {
    const auto& change = state.source_change;
    if (!change) return false;
    auto age = change->position.get_elapsed_time() - get_sequence_time(*change);
    age -= round_to_days(age, change->position.rate);
    // `origin_frame` is rounded to the nearest frame.
    return age >= -frame_rate.get_period() / 2 && age < kMaxReadingAge;
  }

  /// A sequence runs past a halt of its source until the stop anchor takes effect.
  [[nodiscard]] bool continues_from_halt(const Anchor& previous) const {
    const auto& stop = state.anchor;
    if (!stop || stop->type != AnchorType::kStop || previous.era != era) return false;
    const auto advance =
        label_time - get_confirmation_time() - get_label_time(stop->position, list.timecode_rate);
    const auto offset = make_anchor(AnchorType::kStart, get_source_time(previous)).first_offset;
    const auto overrun_frames = previous.end_offset - offset;
    return advance >= round_to_days(advance, list.timecode_rate) && overrun_frames > 0 &&
           overrun_frames <= frame_rate.count_frames(kMaxStopDistance) + inputs.rig.lead_frames;
  }

  /// Whether the sequence of `last` has a trigger or a step of a chain at or after `offset`.
  [[nodiscard]] bool is_armed_from(const Anchor& last, std::int64_t offset) const {
    return last.end_offset > offset ||
           std::ranges::any_of(state.armed_steps,
                               [&](const ArmedStep& step) { return step.offset >= offset; });
  }

  /// Only a backward jump arms a cue again that the previous sequence has run.
  [[nodiscard]] Anchor choose_start() const {
    auto start = make_anchor(AnchorType::kStart, get_first_cycle_time());
    const auto& previous = state.is_chasing() ? state.anchor : state.ended_sequence;
    if (!previous) return start;
    auto continued = make_anchor(AnchorType::kStart, get_source_time(*previous));
    if (const auto lag = -get_lead(*previous); lag >= min_jump && !continues_from_halt(*previous)) {
      // A skip of the show clock locates like a jump, but it keeps the cues of the day before.
      const bool keeps_cycle = previous->era != era && lag < kMaxInterruption &&
                               state.start_show_index == start.show_index;
      return keeps_cycle ? continued : start;
    }
    if (state.is_chasing() && is_armed_from(*previous, continued.first_offset)) {
      // The sequence runs until the frame of the next anchor, which a Reschedule can defer. So this
      // update removes its steps from the new position on, and the start follows when the frame of
      // the update, and with it `executed_end_offset`, is final.
      return {.type = AnchorType::kUpdate,
              .position = continued.position,
              .origin_frame = previous->origin_frame,
              .first_offset = continued.first_offset,
              .end_offset = continued.first_offset,
              .show_index = previous->show_index,
              .era = era};
    }
    const auto reached_offset = state.is_chasing() ? state.reached_offset : previous->end_offset;
    const auto passed_frames = reached_offset - continued.first_offset;
    // After a show load, the cycles before the source's position may never have run.
    if (state.start_show_index == start.show_index &&
        -passed_frames < frame_rate.count_frames(kMaxInterruption))
      start = continued;
    if (state.is_paused && abs(get_lead(*previous)) < min_jump)
      start.resume_offset = start.first_offset + passed_frames;
    start.first_offset +=
        std::max<std::int64_t>(state.executed_end_offset - continued.first_offset, 0);
    return start;
  }

  [[nodiscard]] std::optional<Anchor> choose_update(const Anchor& last) const {
    auto anchor = make_anchor(AnchorType::kUpdate, get_source_time(last));
    const auto period = frame_rate.get_period();
    const auto min_drift = std::min(period, (period / 2) + kTrimHysteresis);
    const bool drifted =
        source.state == TimecodeState::kRolling && abs(get_lead(last)) >= min_drift;
    if (!drifted) anchor.origin_frame = last.origin_frame;
    if (last.show_index != anchor.show_index || last.media_version != anchor.media_version) {
      anchor.first_offset = std::min(
          last.end_offset, std::max(frame - anchor.origin_frame, state.executed_end_offset));
      return anchor;
    }
    anchor.first_offset = last.end_offset;
    if (needs_page(anchor)) return anchor;
    anchor.end_offset = last.end_offset;
    return drifted ? std::optional(anchor) : std::nullopt;
  }

  [[nodiscard]] Schedule load_schedule(const Anchor& anchor) const {
    cycles.load_cycles(get_source_time(anchor) - get_confirmation_time(), inputs.media);
    return cycles.get_cues();
  }

  [[nodiscard]] bool needs_page(const Anchor& update) const {
    const auto offset = frame - update.origin_frame;
    const auto end_offset = update.first_offset;
    if (!page_due && end_offset > offset + frame_rate.count_frames(kMinArmedTime)) return false;
    const auto schedule = load_schedule(update);
    if (end_offset >= cycles.get_end_offset()) return false;
    const auto end = find_offset(schedule, end_offset);
    return end == schedule.end() ||
           end->preceding_cost -
                   find_offset(schedule, std::min(offset, end_offset))->preceding_cost <
               kArmedCost;
  }

  /// A page ends between two frames, because an offset is all that identifies a trigger.
  [[nodiscard]] std::int64_t find_page_end(Schedule upcoming) const {
    for (std::size_t index = 1; index < upcoming.size(); ++index) {
      if (upcoming[index].preceding_cost - upcoming.front().preceding_cost >= kPageCost &&
          upcoming[index].offset_frames > upcoming[index - 1].offset_frames)
        return std::min(upcoming[index].offset_frames, cycles.get_end_offset());
    }
    return cycles.get_end_offset();
  }

  [[nodiscard]] ResolvedOperation make_operation(Anchor anchor) const {
    ResolvedOperation operation{TransportVerb::kAnchor, list.name};
    const auto schedule = load_schedule(anchor);
    const bool is_page = anchor.is_rolling() && anchor.end_offset == kUnboundedOffset;
    const Schedule upcoming(is_page ? find_offset(schedule, anchor.first_offset) : schedule.end(),
                            schedule.end());
    if (anchor.end_offset == kUnboundedOffset) anchor.end_offset = find_page_end(upcoming);
    // A load can move an armed cue into a chain that has started.
    const bool omits_started_chains = anchor.type == AnchorType::kUpdate && state.anchor &&
                                      state.anchor->show_index == anchor.show_index;
    for (const auto& timed : upcoming) {
      if (timed.chain_offset >= anchor.end_offset || state.is_chain_stopped(timed, anchor) ||
          (timed.chain_offset < anchor.first_offset && omits_started_chains))
        continue;
      operation.steps.push_back({timed.cue->number, timed.offset_frames, timed.cue->actions,
                                 std::nullopt,
                                 ChainTrigger{timed.first_cue->number, timed.chain_offset}});
    }
    operation.anchor = anchor;
    return operation;
  }
};

bool restores_layers(const ResolvedOperation& operation) {
  return operation.anchor && operation.anchor->restores_layers();
}

}  // namespace

std::vector<ResolvedOperation> Chase::make_anchors(const TimecodeTracker& tracker,
                                                   const ShowInputs& inputs, ShowFrame frame,
                                                   ShowTime era) {
  std::vector<ResolvedOperation> operations;
  if (inputs.transport.paused || !inputs.transport.chase_armed) return operations;
  if (const std::pair key(inputs.show.get_index(), inputs.media.version);
      std::exchange(schedules_key_, key) != key)
    schedules_.clear();

  bool has_era_ended = false;
  for (const auto& [name, state] : inputs.transport.lists) {
    auto anchor = state.anchor;
    if (!anchor || !anchor->is_rolling()) continue;
    const auto* list = inputs.show.find_list(name);
    anchor->keeps_chains = list == nullptr || list->timecode_source.empty();
    // An origin is a frame of one era's clock. In another era it says nothing about the source.
    if (!anchor->keeps_chains && anchor->era == era && !tracker.is_lost(list->timecode_source))
      continue;
    has_era_ended |= anchor->era != era;
    anchor->type = AnchorType::kStop;
    anchor->era = era;
    operations.push_back({.verb = TransportVerb::kAnchor, .list = name, .anchor = anchor});
  }
  if (has_era_ended) return operations;
  std::set<std::string_view> jumping_sources;
  for (const auto& list : inputs.show.get_show().lists) {
    const auto source = tracker.get_estimate(list.timecode_source);
    if (source.state == TimecodeState::kLost) continue;
    if (source.state != TimecodeState::kStopped && source.time < era) continue;
    auto& schedule = get_schedule(list, inputs);
    const ListChase chase{list, schedule, source, inputs, frame, era, frame >= next_page_frame_};
    const auto anchor = chase.choose_anchor();
    if (!anchor) continue;
    if (!anchor->has_whole_chains) jumping_sources.insert(list.timecode_source);
    operations.push_back(chase.make_operation(chase.skip_stopped_cues(*anchor)));
  }
  // The lists of one source start together, after each has had its old steps removed.
  std::erase_if(operations, [&](const ResolvedOperation& operation) {
    return restores_layers(operation) &&
           jumping_sources.contains(inputs.show.find_list(operation.list)->timecode_source);
  });
  add_restored_layers(operations, inputs, frame);
  if (!operations.empty())
    next_page_frame_ = frame + inputs.rig.frame_rate.count_frames(kPageInterval);
  return operations;
}

TimecodeSchedule& Chase::get_schedule(const CueList& list, const ShowInputs& inputs) {
  return schedules_.try_emplace(&list, list, inputs.rig.frame_rate, inputs.media).first->second;
}

void Chase::add_restored_layers(std::vector<ResolvedOperation>& operations,
                                const ShowInputs& inputs, ShowFrame frame) {
  const auto first = std::ranges::find_if(operations, restores_layers);
  if (first == operations.end()) return;
  // The position of a stopped list is comparable only with that of a locate of its own source.
  std::set<std::string_view> located_sources;
  for (const auto& operation : operations) {
    if (operation.anchor && operation.anchor->type == AnchorType::kLocate)
      located_sources.insert(inputs.show.find_list(operation.list)->timecode_source);
  }
  std::vector<ChasedList> lists;
  for (const auto& list : inputs.show.get_show().lists) {
    const auto& state = inputs.transport.get_list(list.name);
    const auto operation = std::ranges::find(operations, list.name, &ResolvedOperation::list);
    const bool is_new = operation != operations.end();
    const auto& latest = is_new ? operation->anchor : state.anchor;
    if (!latest || (!latest->is_rolling() && !located_sources.contains(list.timecode_source)))
      continue;
    auto anchor = *latest;
    auto end_offset = anchor.first_offset + (anchor.is_rolling() ? 0 : 1);
    auto& schedule = get_schedule(list, inputs);
    if (!is_new || !anchor.restores_layers()) {
      // Its sequence runs on until the new entry takes effect.
      if (anchor.is_rolling())
        end_offset = frame + inputs.rig.lead_frames + 1 - anchor.origin_frame;
      anchor = {.type = anchor.is_rolling() ? AnchorType::kUpdate : AnchorType::kStop,
                .origin_frame = anchor.origin_frame};
      schedule.load_cycles(
          inputs.rig.frame_rate.get_frame_start(ShowFrame(end_offset)).time_since_epoch(),
          inputs.media);
    }
    const auto cues = schedule.get_cues();
    lists.push_back({&state,
                     &inputs.show.get_played_layers(list, true),
                     anchor,
                     {cues.begin(), find_offset(cues, end_offset)}});
  }
  if (const auto& anchor = first->anchor)
    first->layers = compute_chased_layers(lists, anchor->origin_frame, inputs.media);
}

bool is_rate_mismatch(TimecodeRate list_rate, TimecodeRate source_rate) {
  return list_rate != source_rate &&
         (list_rate != TimecodeRate::k2997 || source_rate != TimecodeRate::k30);
}

}  // namespace cuelock
