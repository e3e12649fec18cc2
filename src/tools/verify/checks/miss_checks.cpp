#include "verify/checks/miss_checks.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "verify/reference/reference_timeline.h"

namespace cuelock::verify {
namespace {

/// The surfaces that are out of service, by frame.
class ServiceSchedule {
 public:
  ServiceSchedule(const LogInterpreter& interpreter, const PresentationIndex& presentation) {
    // Older logs have no `received_frame` for a change. It then precedes the frames of all later
    // entries, and its own release, which follows within about 1 s.
    ShowFrame latest_frame(INT64_MAX);
    for (const auto& [index, logged] : std::views::reverse(interpreter.get_requests())) {
      if (!interpreter.has_run(logged)) continue;
      const StampedRequest& stamped = logged.stamped;
      if (logged.is_timed()) latest_frame = std::min(latest_frame, stamped.assigned_frame);
      if (const auto* rig_change = std::get_if<RigChange>(&stamped.request.command)) {
        rig_change->absent_surfaces.visit_members([&](SurfaceId surface) {
          changes_.emplace_front(stamped.received_frame, ServiceChange{surface, false});
        });
      }
      const auto* change = std::get_if<ServiceChange>(&stamped.request.command);
      if (change == nullptr) continue;
      if (const auto tick = presentation.find_release_tick(index))
        latest_frame = std::min(latest_frame, *tick);
      changes_.emplace_front(
          stamped.received_frame > ShowFrame() ? stamped.received_frame : latest_frame, *change);
    }
  }

  /// `frame` must not decrease from call to call.
  const SurfaceSet& find_out_of_service(ShowFrame frame) {
    for (; !changes_.empty() && changes_.front().first <= frame; changes_.pop_front()) {
      const auto& [surface, in_service] = changes_.front().second;
      out_of_service_.erase(surface);
      if (!in_service) out_of_service_.insert(surface);
    }
    return out_of_service_;
  }

 private:
  std::deque<std::pair<ShowFrame, ServiceChange>> changes_;
  SurfaceSet out_of_service_;
};

/// The frame log may lack the last ticks, but a release proves that the sink ran until then.
ShowFrame find_last_due_frame(const LogInterpreter& interpreter,
                              const PresentationIndex& presentation) {
  ShowFrame frame = presentation.get_last_tick().value_or(ShowFrame());
  for (const auto& [index, logged] : interpreter.get_requests()) {
    if (logged.is_timed() && interpreter.has_run(logged))
      frame = std::max(frame, logged.stamped.received_frame);
  }
  return frame;
}

/// Empty for a GO or an anchor, because only their steps are cues.
SurfaceSet find_affected_surfaces(const Execution& execution) {
  const ResolvedOperation* operation = execution.operation;
  SurfaceSet surfaces;
  if (execution.due_step) {
    for (const Action& action : execution.step_actions) surfaces = surfaces | action.surfaces;
  } else if (operation == nullptr || controls_playback(operation->verb) ||
             operation->resets_controls) {
    surfaces = execution.logged->stamped.get_addressed_surfaces();
  } else if (!operation->anchor) {
    for (const RestoredLayer& layer : operation->layers) surfaces = surfaces | layer.surfaces;
  }
  return surfaces - execution.logged->stamped.skipped_surfaces;
}

/// Whether the first step of the executed operation runs on the same frame.
bool has_immediate_step(const Execution& execution) {
  const ResolvedOperation* operation = execution.operation;
  return operation != nullptr && !operation->anchor && !operation->steps.empty() &&
         operation->steps.front().offset_frames == 0;
}

MissedCue make_missed_cue(const Execution& execution, const MissingSurfaces& missing) {
  const LoggedRequest& logged = *execution.logged;
  MissedCue cue{.request_id = logged.stamped.request.request_id,
                .log_index = logged.position.index,
                .acknowledged = logged.acknowledged,
                .command = logged.has_command<MediaSwitch>() ? "media" : "cue",
                .frame = execution.frame,
                .surfaces = missing.surfaces,
                .cause = missing.cause};
  if (const auto& due = execution.due_step; due && !due->step->cue_number.empty()) {
    cue.list = due->operation->list;
    cue.cue_number = due->step->cue_number;
  } else if (const auto* operation = due ? due->operation : execution.operation) {
    cue.command = get_verb_name(operation->verb);
    cue.list = operation->list;
    cue.cue_number = operation->cue_number;
  }
  return cue;
}

}  // namespace

std::set<LogIndex> report_missed_cues(const VerifierInput& evidence,
                                      const LogInterpreter& interpreter,
                                      const PresentationIndex& presentation,
                                      VerificationReport& report) {
  MissFigures& misses = report.misses;
  for (const auto& surface : evidence.rig.surfaces) misses.surface_names.push_back(surface.name);
  std::map<MissCause, std::int64_t> counts_by_cause;
  std::set<LogIndex> missed_entries;
  // A go to or back and the cue that it fires on the same frame count as one cue.
  std::map<const ResolvedOperation*, SurfaceSet> restored_surfaces;

  ServiceSchedule service(interpreter, presentation);
  ReferenceTimeline timeline(evidence, interpreter);
  const ShowFrame last_frame = find_last_due_frame(interpreter, presentation);
  while (const auto execution = timeline.execute_next(last_frame)) {
    const ShowFrame frame = execution->frame;
    MissingSurfaces missing = presentation.find_missing_surfaces(frame);
    if (missing.surfaces.empty() || !report.is_selected(frame)) continue;
    // The operator prepares the stage under that mute, with commands such as stop and go to.
    const bool is_cue = execution->due_step || execution->logged->has_command<Cue>();
    if (missing.cause == MissCause::kMutedByRestart &&
        (!is_cue || report.find_performance(frame) == nullptr))
      continue;

    SurfaceSet affected = find_affected_surfaces(*execution);
    if (has_immediate_step(*execution)) {
      restored_surfaces[execution->operation] = affected;
      continue;
    }
    if (const auto& due = execution->due_step) {
      if (const auto node = restored_surfaces.extract(due->operation))
        affected = affected | node.mapped();
    }
    missing.surfaces = (missing.surfaces & affected) - service.find_out_of_service(frame);
    if (missing.surfaces.empty()) continue;
    const SurfaceSet recorded = missing.surfaces - evidence.unrecorded_surfaces;
    if (recorded.empty()) {
      missing.cause = MissCause::kNotRecorded;
    } else if (missing.cause < MissCause::kSinkRestarted) {
      missing.surfaces = recorded;
    }

    const bool is_known = missing.cause < MissCause::kSinkRestarted;
    MissedCueList& list = is_known ? misses.missed : misses.unverified;
    ++list.total_count;
    if (execution->logged->acknowledged) ++list.acknowledged_count;
    if (++counts_by_cause[missing.cause] <= kMaxListedCuesPerCause)
      list.cues.push_back(make_missed_cue(*execution, missing));
    if ((is_known || recorded.empty()) && frame == execution->logged->stamped.assigned_frame)
      missed_entries.insert(execution->logged->position.index);
  }
  return missed_entries;
}

}  // namespace cuelock::verify
