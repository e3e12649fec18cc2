#include "cuelist/chase.h"

#include "timeline/layer.h"

namespace cuelock {
namespace {

constexpr Duration kMinJump = 100ms;
/// A source that halts this close to its rolling position has stopped, not located.
constexpr Duration kMaxStopDistance = 300ms;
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

Schedule::iterator find_offset(Schedule schedule, std::int64_t offset) {
  return std::ranges::lower_bound(schedule, offset, {}, &TimedCue::offset_frames);
}

/// Compares one list with its source.
struct ListChase {
  const CueList& list;
  Schedule schedule;
  const TimecodeEstimate& source;
  const ShowInputs& inputs;
  bool page_due = false;
  const std::optional<Anchor>& last = inputs.transport.get_list(list.name).anchor;
  FrameRate frame_rate = inputs.rig.frame_rate;

  [[nodiscard]] std::int64_t get_offset(Timecode timecode) const {
    return round_to_frames(get_label_time(timecode, list.timecode_rate), frame_rate);
  }

  /// An anchor without steps. If its `end_offset` is unbounded, a page of them is to be added.
  [[nodiscard]] std::optional<Anchor> choose_anchor(ShowFrame frame) const {
    const auto origin = source.time - get_label_time(source.timecode, list.timecode_rate);
    const bool chasing = last && last->is_rolling();
    const auto error = last && chasing
                           ? abs(origin - frame_rate.get_frame_start(last->origin_frame))
                           : Duration::max();
    Anchor anchor{AnchorType::kStart,
                  source.timecode.convert_label(list.timecode_rate),
                  ShowFrame(round_to_frames(origin.time_since_epoch(), frame_rate)),
                  get_offset(source.timecode),
                  kUnboundedOffset,
                  inputs.show.get_index()};
    if (source.state == TimecodeState::kStopped) {
      if (last && !chasing && last->position == anchor.position) return std::nullopt;
      anchor.type = error < kMaxStopDistance ? AnchorType::kStop : AnchorType::kLocate;
      return anchor;
    }
    // The last anchor may have been up to a frame off before the source stepped.
    const auto min_jump = kMinJump + frame_rate.get_period();
    if (source.state == TimecodeState::kRolling && error >= min_jump) {
      // The frames that confirmed the start are played too, but not a source's distant past.
      const auto first_offset = get_offset(source.first_timecode);
      if (anchor.first_offset - first_offset < frame_rate.count_frames(2 * kMaxStopDistance))
        anchor.first_offset = first_offset;
      // If only the chase was interrupted, and not the source, some of those cues have run.
      const auto& ended = inputs.transport.get_list(list.name).ended_sequence;
      if (ended && abs(origin - frame_rate.get_frame_start(ended->origin_frame)) < min_jump)
        anchor.first_offset = std::max(anchor.first_offset, ended->end_offset);
      return anchor;
    }
    if (!last || !chasing) return std::nullopt;

    anchor.type = AnchorType::kUpdate;
    const bool drifted =
        source.state == TimecodeState::kRolling && error >= frame_rate.get_period();
    if (!drifted) anchor.origin_frame = last->origin_frame;
    if (last->show_index != anchor.show_index) {
      anchor.first_offset = std::min(last->end_offset, frame - anchor.origin_frame);
      return anchor;
    }
    anchor.first_offset = last->end_offset;
    if (needs_page(frame - anchor.origin_frame, last->end_offset)) return anchor;
    anchor.end_offset = last->end_offset;
    return drifted ? std::optional(anchor) : std::nullopt;
  }

  [[nodiscard]] bool needs_page(std::int64_t offset, std::int64_t end_offset) const {
    if (!page_due && end_offset - offset > frame_rate.count_frames(kMinArmedTime)) return false;
    const auto end = find_offset(schedule, end_offset);
    return end != schedule.end() &&
           end->preceding_cost -
                   find_offset(schedule, std::min(offset, end_offset))->preceding_cost <
               kArmedCost;
  }

  [[nodiscard]] ResolvedOperation make_operation(Anchor anchor) const {
    ResolvedOperation operation{TransportVerb::kAnchor, list.name};
    const auto first =
        find_offset(schedule, anchor.first_offset + (anchor.type == AnchorType::kLocate ? 1 : 0));
    if (anchor.type == AnchorType::kStart || anchor.type == AnchorType::kLocate)
      operation.layers = compute_layers({schedule.begin(), first},
                                        inputs.show.get_played_layers(list, true), inputs.media);
    if (anchor.type == AnchorType::kLocate) {
      for (auto& restored : operation.layers)
        freeze_layer(restored.state, ShowFrame(anchor.first_offset));
    }
    for (auto timed = first;
         anchor.is_rolling() && timed != schedule.end() && anchor.end_offset == kUnboundedOffset;
         ++timed) {
      // A page ends between two frames, because an offset is all that identifies a step.
      if (timed->preceding_cost - first->preceding_cost >= kPageCost &&
          timed->offset_frames > std::prev(timed)->offset_frames) {
        anchor.end_offset = timed->offset_frames;
      } else {
        operation.steps.push_back({timed->cue->number, timed->offset_frames, timed->cue->actions});
      }
    }
    operation.anchor = anchor;
    return operation;
  }

  void freeze_layer(Layer& layer, ShowFrame frame) const {
    apply_action(layer, {.type = ActionType::kPause}, frame, inputs.media);
    apply_action(layer, {.type = ActionType::kFade, .opacity = get_opacity(layer, frame)}, frame,
                 inputs.media);
  }
};

}  // namespace

std::vector<ResolvedOperation> Chase::make_anchors(const TimecodeTracker& tracker,
                                                   const ShowInputs& inputs, ShowFrame frame) {
  std::vector<ResolvedOperation> operations;
  if (inputs.transport.paused || !inputs.transport.chase_armed) return operations;
  if (const std::pair key(inputs.show.get_index(), inputs.media.version);
      std::exchange(schedules_key_, key) != key)
    schedules_.clear();

  for (const auto& [name, state] : inputs.transport.lists) {
    auto anchor = state.anchor;
    if (!anchor || !anchor->is_rolling()) continue;
    const auto* list = inputs.show.find_list(name);
    if (list != nullptr && !tracker.is_lost(list->timecode_source)) continue;
    anchor->type = AnchorType::kStop;
    operations.push_back({.verb = TransportVerb::kAnchor, .list = name, .anchor = anchor});
  }
  for (const auto& list : inputs.show.get_show().lists) {
    const auto source = tracker.get_estimate(list.timecode_source);
    if (source.state == TimecodeState::kLost) continue;
    const auto [entry, is_new] = schedules_.try_emplace(&list);
    if (is_new) entry->second = make_timecode_schedule(list, inputs.rig.frame_rate, inputs.media);
    const ListChase chase{list, entry->second, source, inputs, frame >= next_page_frame_};
    if (const auto anchor = chase.choose_anchor(frame))
      operations.push_back(chase.make_operation(*anchor));
  }
  if (!operations.empty())
    next_page_frame_ = frame + inputs.rig.frame_rate.count_frames(kPageInterval);
  return operations;
}

bool is_rate_mismatch(TimecodeRate list_rate, TimecodeRate source_rate) {
  return list_rate != source_rate &&
         (list_rate != TimecodeRate::k2997 || source_rate != TimecodeRate::k30);
}

}  // namespace cuelock
