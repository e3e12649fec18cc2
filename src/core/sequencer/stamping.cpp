#include "sequencer/stamping.h"

#include <algorithm>
#include <set>
#include <utility>

#include "sequencer/asset_index_check.h"
#include "sequencer/panic_order.h"

namespace cuelock {
namespace {

/// The least time before a cutoff in which a commit and a hold are worth attempting. A miss would
/// delay every other unreleased cue too.
constexpr Duration kMinReleaseBudget = 5ms;
constexpr int kMaxBackoffExponent = 8;
/// New cues queue behind a Reschedule, so this is how long they can be late after a fault ends.
constexpr Duration kMaxBackoff = 800ms;

/// The surfaces that refuse `stamped` while they are dark. It skips other dark surfaces, because
/// levels and the commands that stop or pause must still work.
SurfaceSet get_unskippable_surfaces(const StampedRequest& stamped) {
  const auto has_only_levels = [](const std::vector<Action>& actions) {
    return std::ranges::count(actions, ActionType::kLevel, &Action::type) == std::ssize(actions);
  };
  if (!stamped.resolution) {
    const auto* cue = std::get_if<Cue>(&stamped.request.command);
    return cue != nullptr && has_only_levels(cue->actions) ? SurfaceSet()
                                                           : stamped.get_required_surfaces();
  }
  SurfaceSet surfaces;
  for (const auto& operation : stamped.resolution->operations) {
    for (const auto& restored : operation.layers) surfaces = surfaces | restored.surfaces;
    for (const auto& step : operation.steps) {
      if (operation.verb == TransportVerb::kActions && has_only_levels(step.actions)) continue;
      for (const auto& action : step.actions) surfaces = surfaces | action.surfaces;
    }
  }
  return surfaces & stamped.get_required_surfaces();
}

/// The refusals that apply whenever a request gets a frame.
std::optional<Refusal> find_refusal(const StampedRequest& stamped, ShowFrame frame,
                                    const StampInputs& inputs) {
  if (std::holds_alternative<Cancel>(stamped.request.command) && frame >= stamped.target_frame) {
    return Refusal{RefusalReason::kCancelTooLate};
  }
  auto dark_surfaces = inputs.dark_surfaces - inputs.state_machine.get_state().out_of_service;
  if (!dark_surfaces.empty()) dark_surfaces = dark_surfaces & get_unskippable_surfaces(stamped);
  if (!dark_surfaces.empty()) return Refusal{RefusalReason::kSurfaceDark, dark_surfaces};
  if (frame > stamped.requested_frame + stamped.request.max_delay_frames) {
    return Refusal{RefusalReason::kTooLate};
  }
  return std::nullopt;
}

std::optional<Refusal> find_asset_refusal(const StampedRequest& stamped,
                                          const StampInputs& inputs) {
  if (can_play(stamped, inputs.state_machine.get_state().get_media())) return std::nullopt;
  return Refusal{RefusalReason::kUnknownAsset};
}

/// Whether `media` lacks an asset of a version that may be active before the entry at `index`.
bool may_remove_asset(const MediaSwitch& media, LogIndex index, const VoterState& state) {
  for (auto earlier = state.media_switches.lower_bound(index);;) {
    const auto& [earlier_index, active] = *--earlier;
    for (AssetId asset; asset.value < active.frame_counts.size(); ++asset) {
      if (active.get_frame_count(asset) > 0 && media.get_frame_count(asset) == 0) return true;
    }
    if (earlier_index <= state.decided_index) return false;
  }
}

/// Refuses a media switch at `key` that would take the asset of a waiting cue or, unless it is
/// forced, of a layer. `reschedule` is one that is being built, or null.
std::optional<Refusal> find_switch_refusal(const Request& request, CueKey key,
                                           const StampInputs& inputs,
                                           const Reschedule* reschedule = nullptr) {
  const auto* media = std::get_if<MediaSwitch>(&request.command);
  if (media == nullptr) return std::nullopt;
  auto cue = ScheduleForecast(inputs.state_machine, reschedule).find_dependent_cue(*media, key);
  if (!cue && request.protects_layers &&
      may_remove_asset(*media, key.index, inputs.state_machine.get_state()))
    cue = inputs.snapshots.find_dependent_layer(*media, key, reschedule);
  if (!cue) return std::nullopt;
  return Refusal{.reason = RefusalReason::kAssetInUse, .dependent_cue = *cue};
}

bool has_only_stops(const StampedRequest& stamped) {
  const auto are_stops = [](const std::vector<Action>& actions) {
    return std::ranges::count(actions, ActionType::kStop, &Action::type) == std::ssize(actions);
  };
  if (const auto* cue = std::get_if<Cue>(&stamped.request.command)) return are_stops(cue->actions);
  return stamped.resolution &&
         std::ranges::all_of(stamped.resolution->operations, [&](const auto& operation) {
           return operation.layers.empty() &&
                  std::ranges::all_of(operation.steps, are_stops, &Step::actions);
         });
}

SurfaceSet find_damaged_surfaces(const StampInputs& inputs) {
  SurfaceSet surfaces;
  for (const auto& [player, status] : inputs.media_table.list_players()) {
    if (status.phase == MediaPhase::kRepairing) surfaces.insert(inputs.rig.get_surface(player));
  }
  return surfaces;
}

void skip_surfaces(StampedRequest& stamped, const StampInputs& inputs) {
  auto skipped = inputs.state_machine.get_state().out_of_service;
  if (!inputs.dark_surfaces.empty()) {
    auto unskippable = get_unskippable_surfaces(stamped);
    // Stopping a damaged clip is what ends the darkness.
    if (!(unskippable & inputs.dark_surfaces).empty() && has_only_stops(stamped))
      unskippable = unskippable - find_damaged_surfaces(inputs);
    skipped = skipped | (inputs.dark_surfaces - unskippable);
  }
  stamped.skipped_surfaces = stamped.get_addressed_surfaces() & skipped;
}

/// The sender of such a cue had not seen the later level. It sends the other moves again.
bool has_superseded_move(const Cue& cue, const StampInputs& inputs) {
  if (cue.move_times.empty()) return false;
  const auto levels =
      inputs.state_machine.preview_levels(inputs.rig.frame_rate.get_frame_at(inputs.now));
  for (std::size_t index = 0; index < cue.actions.size(); ++index) {
    if (!levels.find_superseded(cue.actions[index], cue.move_times.at(index)).empty()) return true;
  }
  return false;
}

/// Only the list and the cue that `operation` would select. Requires that the show has the list.
Resolution resolve_cue_number(const TransportOperation& operation, const ShowInputs& inputs) {
  const auto resolution = resolve_command({{operation}}, inputs);
  return {{{operation.verb, inputs.show.find_list(operation.list)->name,
            resolution ? resolution->operations.front().cue_number : ""}}};
}

/// If `stamped` is a late copy, this sets its `target_frame`.
std::optional<ConsoleFilter::Rejection> filter_console(StampedRequest& stamped,
                                                       const ForwardedRequests& source,
                                                       const StampInputs& inputs) {
  const auto& state = inputs.state_machine.get_state();
  const auto find_rejection = [&](ShowFrame first_send_frame) {
    return state.console_filter.find_rejection(stamped, *state.shows.get_loaded(), first_send_frame,
                                               source.uncertainty_frames);
  };
  const auto is_duplicate = [](const auto& rejection) {
    return rejection && rejection->reason == RefusalReason::kDuplicateGo;
  };
  const auto rejection = find_rejection({});
  if (is_duplicate(rejection)) return rejection;
  // A copy can also be late because of an outage, or because a stalled stream has renewed its time.
  std::vector<ShowFrame> frames;
  if (can_be_retried(stamped.request)) {
    frames = inputs.outage_frames;
    frames.push_back(inputs.voter_failure_frame);
  }
  // No command of a MIDI backlog has a time.
  if (source.uncertainty_frames > 0 &&
      (source.has_later_input || stamped.request.request_id.starts_with("msc-")))
    frames.push_back(stamped.received_frame - source.uncertainty_frames);
  for (const auto frame : frames) {
    if (frame <= ShowFrame()) continue;
    if (const auto late_rejection = find_rejection(frame); is_duplicate(late_rejection)) {
      stamped.target_frame = frame;
      return late_rejection;
    }
  }
  return rejection;
}

bool has_expected_show(const Request& request, const StampInputs& inputs) {
  const auto index = inputs.state_machine.get_state().shows.get_loaded()->get_index();
  return request.expected_show_index.value_or(index) == index;
}

bool has_expected_playhead(const Request& request, const ResolvedOperation& operation,
                           const ShowInputs& inputs) {
  if (!request.expected_cue_number.empty() && operation.cue_number != request.expected_cue_number)
    return false;
  if (!request.expected_playhead_index) return true;
  const auto* list = inputs.show.find_list(operation.list);
  return list != nullptr &&
         std::cmp_equal(
             inputs.show.find_playhead(*list, inputs.transport.get_list(list->name).playhead),
             *request.expected_playhead_index);
}

// Each stamp_command sets the fields of `stamped` that depend on the command, or refuses it.

std::optional<Refusal> stamp_command(const Cue& cue, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  skip_surfaces(stamped, inputs);
  stamped.affects_follows = inputs.state_machine.get_state().shows.affects_follows(cue);
  const bool has_outdated_groups =
      cue.show_index != LogIndex() &&
      cue.show_index != inputs.state_machine.get_state().shows.get_loaded()->get_index();
  if (has_outdated_groups || has_superseded_move(cue, inputs))
    return Refusal{RefusalReason::kTooLate};
  return find_asset_refusal(stamped, inputs);
}

std::optional<Refusal> stamp_command(const Cancel& cancel, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  const auto* record = inputs.state_machine.get_requests().find_record(
      hash_bytes_wide(cancel.target_request_id), 0, stamped.request_scope);
  if (record == nullptr || !record->is_cue || record->get_reply().status == ReplyStatus::kRefused) {
    return Refusal{RefusalReason::kUnknownTarget};
  }
  // If a Reschedule moves the target, it moves this cancel to the same frame and so refuses it.
  stamped.target_index = record->log_index;
  stamped.target_frame = record->get_reply().assigned_frame;
  return std::nullopt;
}

std::optional<Refusal> stamp_command(const MediaSwitch& media, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  skip_surfaces(stamped, inputs);
  auto players = inputs.media_table.list_players_without(
      media.version, stamped.get_required_surfaces() - inputs.dark_surfaces);
  if (players.empty()) return std::nullopt;
  return Refusal{RefusalReason::kMediaMissing, {}, std::move(players)};
}

std::optional<Refusal> stamp_command(const TransportCommand& command, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  if (!has_expected_show(stamped.request, inputs)) return Refusal{RefusalReason::kPlayheadMoved};
  const auto show_inputs = inputs.state_machine.get_show_inputs();
  auto resolution = resolve_command(command, show_inputs);
  if (!resolution) return Refusal{resolution.error()};
  if (!has_expected_playhead(stamped.request, resolution->operations.front(), show_inputs))
    return Refusal{RefusalReason::kPlayheadMoved};
  stamped.resolution = std::make_shared<Resolution>(*std::move(resolution));
  skip_surfaces(stamped, inputs);
  return find_asset_refusal(stamped, inputs);
}

std::optional<Refusal> stamp_command(const ShowPart& part, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  if (!has_expected_show(stamped.request, inputs)) return Refusal{RefusalReason::kShowChanged};
  if (inputs.state_machine.get_state().shows.can_accept(part)) return std::nullopt;
  return Refusal{RefusalReason::kShowLoadInterrupted};
}

std::optional<Refusal> stamp_command(const ServiceChange& /*change*/, StampedRequest& /*stamped*/,
                                     const StampInputs& /*inputs*/) {
  return std::nullopt;
}

std::optional<Refusal> stamp_command(const RigChange& /*change*/, StampedRequest& /*stamped*/,
                                     const StampInputs& /*inputs*/) {
  return std::nullopt;
}

ShowFrame get_first_releasable_frame(const StampInputs& inputs, Duration release_budget) {
  return inputs.rig.get_first_open_frame(
      inputs.now + get_cutoff_budget(inputs.rig, inputs.sink_load, release_budget));
}

void assign_frames(StampedRequest& stamped, ShowFrame received_frame, const StampInputs& inputs) {
  const auto& rig = inputs.rig;
  const auto& request = stamped.request;
  // The limit keeps a voter with a wrong clock from pushing `minimum_frame` into the future.
  stamped.received_frame = std::min(received_frame, rig.frame_rate.get_frame_at(inputs.now) + 1);
  if (!is_timed(request)) return;
  stamped.requested_frame = request.at_frame.value_or(
      stamped.received_frame + request.delay_frames.value_or(rig.lead_frames));
  const auto last_frame = stamped.requested_frame + request.max_delay_frames;
  // The pacer's budget is a precaution, and no reason for a refusal.
  stamped.assigned_frame =
      std::max({stamped.requested_frame,
                stamped.received_frame + rig.lead_frames + (inputs.sink_load.is_congested ? 1 : 0),
                get_first_releasable_frame(inputs, Duration()),
                std::min(get_first_releasable_frame(inputs, inputs.release_budget), last_frame),
                inputs.state_machine.get_state().minimum_frame});
  // A request that has already waited for a whole lead is not worth the risk of a missed cutoff.
  if (const auto frame = rig.frame_rate.get_frame_at(inputs.now);
      frame > stamped.received_frame + rig.lead_frames) {
    stamped.assigned_frame =
        std::max(stamped.assigned_frame, std::min(frame + rig.lead_frames, last_frame));
  }
}

/// Finds the requests that were stamped on the assumption that a refused one would run.
class DependencyTracker {
 public:
  void add_refused(const StampedRequest& stamped) {
    if (std::holds_alternative<MediaSwitch>(stamped.request.command)) media_switch_refused_ = true;
    if (!stamped.resolution) return;
    for (const auto& operation : stamped.resolution->operations) {
      if (operation.playhead) lists_.insert(operation.list);
      if (operation.verb == TransportVerb::kStartPerformance) all_lists_ = true;
    }
  }

  [[nodiscard]] std::optional<Refusal> find_refusal(const StampedRequest& stamped) const {
    const auto plays_media = [](TransportVerb verb) {
      return fires_cue(verb) || verb == TransportVerb::kActions;
    };
    if (media_switch_refused_ && (!stamped.resolution || has_verb(stamped.request, plays_media)))
      return Refusal{RefusalReason::kMediaSwitchRefused};
    if (!stamped.resolution) return std::nullopt;
    for (const auto& operation : stamped.resolution->operations) {
      if (uses_list(operation.verb) && (all_lists_ || lists_.contains(operation.list)))
        return Refusal{RefusalReason::kEarlierGoRefused};
    }
    return std::nullopt;
  }

 private:
  bool media_switch_refused_ = false;
  /// The lists whose playhead a refused request would have moved.
  std::set<std::string> lists_;
  bool all_lists_ = false;
};

}  // namespace

std::optional<ConsoleFilter::Rejection> find_console_rejection(Request request,
                                                               const ForwardedRequests& source,
                                                               const StampInputs& inputs) {
  StampedRequest stamped{.request = std::move(request)};
  const auto& state = inputs.state_machine.get_state();
  assign_frames(stamped, source.received_frame, inputs);
  if (!state.broadcast_filter.list_originals(stamped).empty())
    return ConsoleFilter::Rejection{RefusalReason::kBroadcastCopy};
  if (source.is_ambiguous) return ConsoleFilter::Rejection{RefusalReason::kAmbiguousRetry};
  if (!expand_groups(stamped.request, state.shows.get_loaded()->get_show().surface_groups))
    return ConsoleFilter::Rejection{RefusalReason::kUnknownGroup};
  return filter_console(stamped, source, inputs);
}

Operation stamp_request(Request request, const ForwardedRequests& source, const StampInputs& inputs,
                        bool may_take_over) {
  StampedRequest stamped{.request = std::move(request),
                         .forward_id = source.sender.value + source.last_sequence};
  const auto& state_machine = inputs.state_machine.get_state();
  const bool timed = is_timed(stamped.request);
  stamped.request_scope = has_verb(stamped.request, changes_performance)
                              ? kPermanentScope
                              : state_machine.get_request_scope();
  assign_frames(stamped, source.received_frame, inputs);
  if (const auto originals = state_machine.broadcast_filter.list_originals(stamped);
      !originals.empty()) {
    stamped.target_index = originals.front();
    return RefusedRequest{std::move(stamped), {RefusalReason::kBroadcastCopy}};
  }
  if (source.is_ambiguous)
    return RefusedRequest{std::move(stamped), {RefusalReason::kAmbiguousRetry}};
  if (!expand_groups(stamped.request, state_machine.shows.get_loaded()->get_show().surface_groups))
    return RefusedRequest{std::move(stamped), {RefusalReason::kUnknownGroup}};

  if (const auto rejection = filter_console(stamped, source, inputs);
      rejection && (rejection->reason == RefusalReason::kDuplicateGo || !may_take_over)) {
    stamped.target_index = rejection->index;
    if (const auto index = rejection->ambiguous_operation_index) {
      stamped.resolution = std::make_shared<Resolution>(
          resolve_cue_number(std::get<TransportCommand>(stamped.request.command).operations[*index],
                             inputs.state_machine.get_show_inputs()));
    }
    return RefusedRequest{std::move(stamped), {rejection->reason}};
  }

  if (const auto reason = check_panic_order(stamped, source, inputs);
      reason != RefusalReason::kNone)
    return RefusedRequest{std::move(stamped), {reason}};

  auto refusal =
      std::visit([&](const auto& command) { return stamp_command(command, stamped, inputs); },
                 stamped.request.command);
  if (!refusal && has_asset_index_conflict(stamped.request, state_machine))
    refusal = Refusal{RefusalReason::kAssetIndexConflict};
  if (!refusal && timed) refusal = find_refusal(stamped, stamped.assigned_frame, inputs);
  if (!refusal) {
    refusal = find_switch_refusal(
        stamped.request, {stamped.assigned_frame, inputs.state_machine.get_position().index + 1},
        inputs);
  }
  if (const auto index = state_machine.refused_gos.find_refusal(stamped, source);
      index && !refusal) {
    stamped.target_index = *index;
    refusal = Refusal{RefusalReason::kEarlierGoRefused};
  }
  if (!refusal && timed && !inputs.forecast.reserve_capacity(stamped))
    refusal = Refusal{RefusalReason::kScheduleFull};
  if (refusal && stamped.resolution)
    stamped.target_frame = inputs.rig.frame_rate.get_frame_at(inputs.now);
  if (refusal) return RefusedRequest{std::move(stamped), *std::move(refusal)};
  if (!list_level_actions(stamped).empty()) {
    stamped.level_time =
        std::max(source.level_time, inputs.rig.frame_rate.get_frame_start(stamped.received_frame));
  }
  return stamped;
}

StampedRequest stamp_anchors(std::vector<ResolvedOperation> anchors, ShowFrame received_frame,
                             const StampInputs& inputs) {
  StampedRequest stamped{.request = {.console = "timecode",
                                     .command = TransportCommand{{{TransportVerb::kAnchor}}},
                                     .max_delay_frames = kMaxFrameCount},
                         .resolution = std::make_shared<Resolution>(Resolution{std::move(anchors)}),
                         .request_scope = inputs.state_machine.get_state().get_request_scope()};
  assign_frames(stamped, received_frame, inputs);
  return stamped;
}

Duration get_cutoff_budget(const Rig& rig, const SinkLoad& load, Duration release_budget) {
  // The holds are as slow as the announcement. At a congested sink they come with the records.
  auto budget = kMinReleaseBudget + (2 * load.cutoff_advance);
  if (load.is_congested) budget += rig.frame_rate.get_period();
  return std::max(budget, release_budget + load.cutoff_advance);
}

Reschedule make_reschedule(LogIndex release_index, int miss_count, const StampInputs& inputs) {
  const auto backoff_frames =
      std::min<std::int64_t>((1 << std::clamp(miss_count - 1, 0, kMaxBackoffExponent)) - 1,
                             inputs.rig.frame_rate.count_frames(kMaxBackoff));
  Reschedule reschedule{release_index,
                        get_first_releasable_frame(inputs, inputs.release_budget) + backoff_frames,
                        inputs.state_machine.get_state().out_of_service | inputs.dark_surfaces};
  reschedule.decision_frame = inputs.rig.frame_rate.get_frame_at(inputs.now);
  DependencyTracker dependencies;
  for (const auto& undecided : inputs.state_machine.get_state().undecided) {
    if (undecided.index <= release_index) continue;
    const auto stamped = inputs.state_machine.read_request(undecided);
    auto refusal = dependencies.find_refusal(stamped);
    const CueKey key{std::max(stamped.assigned_frame, reschedule.frame), undecided.index};
    if (!refusal) refusal = find_refusal(stamped, key.frame, inputs);
    if (!refusal) refusal = find_switch_refusal(stamped.request, key, inputs, &reschedule);
    if (!refusal) continue;
    dependencies.add_refused(stamped);
    reschedule.refused_entries.push_back({undecided.index, *refusal});
  }
  return reschedule;
}

}  // namespace cuelock
