#include "sequencer/stamping.h"

#include <algorithm>
#include <set>

namespace cuelock {
namespace {

/// The least time before a cutoff in which a commit and a hold are worth attempting. A miss would
/// delay every other unreleased cue too.
constexpr Duration kMinReleaseBudget = 5ms;
constexpr int kMaxBackoffExponent = 8;
/// New cues queue behind a Reschedule, so this is how long they can be late after a fault ends.
constexpr Duration kMaxBackoff = 800ms;

/// The refusals that apply whenever a request gets a frame.
std::optional<Refusal> find_refusal(const StampedRequest& stamped, ShowFrame frame,
                                    const StampInputs& inputs) {
  if (std::holds_alternative<Cancel>(stamped.request.command) && frame >= stamped.target_frame) {
    return Refusal{RefusalReason::kCancelTooLate};
  }
  const auto dark_surfaces =
      (stamped.get_required_surfaces() - inputs.ledger.get_state().out_of_service) &
      inputs.dark_surfaces;
  if (!dark_surfaces.empty()) return Refusal{RefusalReason::kSurfaceDark, dark_surfaces};
  if (frame > stamped.requested_frame + stamped.request.max_delay_frames) {
    return Refusal{RefusalReason::kTooLate};
  }
  return std::nullopt;
}

std::optional<Refusal> find_asset_refusal(const std::vector<Action>& actions,
                                          const StampInputs& inputs) {
  for (const auto& action : actions) {
    if (action.type == ActionType::kPlay && inputs.ledger.get_state().get_media().get_frame_count(
                                                action.asset) <= action.position_frames) {
      return Refusal{RefusalReason::kUnknownAsset};
    }
  }
  return std::nullopt;
}

void skip_surfaces(StampedRequest& stamped, bool skips_dark, const StampInputs& inputs) {
  const auto& out_of_service = inputs.ledger.get_state().out_of_service;
  stamped.skipped_surfaces = stamped.get_addressed_surfaces() &
                             (skips_dark ? out_of_service | inputs.dark_surfaces : out_of_service);
}

// Each stamp_command sets the fields of `stamped` that depend on the command, or refuses it.

std::optional<Refusal> stamp_command(const Cue& cue, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  skip_surfaces(
      stamped,
      std::ranges::count(cue.actions, ActionType::kLevel, &Action::type) == std::ssize(cue.actions),
      inputs);
  stamped.affects_follows = inputs.ledger.get_state().shows.affects_follows(cue);
  if (inputs.ledger.get_state().fader_order.is_overtaken(stamped))
    return Refusal{RefusalReason::kTooLate};
  return find_asset_refusal(cue.actions, inputs);
}

std::optional<Refusal> stamp_command(const Cancel& cancel, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  const auto* record = inputs.ledger.get_requests().find_record(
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
  skip_surfaces(stamped, false, inputs);
  auto players = inputs.media_table.list_players_without(
      media.version, stamped.get_required_surfaces() - inputs.dark_surfaces);
  if (players.empty()) return std::nullopt;
  return Refusal{RefusalReason::kMediaMissing, {}, std::move(players)};
}

std::optional<Refusal> stamp_command(const TransportCommand& command, StampedRequest& stamped,
                                     const StampInputs& inputs) {
  const auto show_inputs = inputs.ledger.get_show_inputs();
  if (const auto original =
          inputs.ledger.get_state().go_filter.find_original(stamped, show_inputs.show)) {
    stamped.target_index = *original;
    return Refusal{RefusalReason::kDuplicateGo};
  }
  auto resolution = resolve_command(command, show_inputs);
  if (!resolution) return Refusal{resolution.error()};
  stamped.resolution = std::make_shared<Resolution>(*std::move(resolution));
  skip_surfaces(stamped, has_verb(stamped.request, controls_playback), inputs);
  for (const auto& operation : stamped.resolution->operations) {
    for (const auto& step : operation.steps) {
      if (auto refusal = find_asset_refusal(step.actions, inputs)) return refusal;
    }
  }
  return std::nullopt;
}

std::optional<Refusal> stamp_command(const ShowPart& part, StampedRequest& /*stamped*/,
                                     const StampInputs& inputs) {
  if (inputs.ledger.get_state().shows.can_accept(part)) return std::nullopt;
  return Refusal{RefusalReason::kShowLoadInterrupted};
}

std::optional<Refusal> stamp_command(const ServiceChange& /*change*/, StampedRequest& /*stamped*/,
                                     const StampInputs& /*inputs*/) {
  return std::nullopt;
}

void assign_frames(StampedRequest& stamped, ShowFrame received_frame, const StampInputs& inputs) {
  const auto& rig = inputs.rig;
  const auto& request = stamped.request;
  // The limit keeps a voter with a wrong clock from pushing `minimum_frame` into the future.
  stamped.received_frame = std::min(received_frame, rig.frame_rate.get_frame_at(inputs.now) + 1);
  stamped.requested_frame = request.at_frame.value_or(
      stamped.received_frame + request.delay_frames.value_or(rig.lead_frames));
  stamped.assigned_frame =
      std::max({stamped.requested_frame, stamped.received_frame + rig.lead_frames,
                rig.get_first_open_frame(inputs.now + kMinReleaseBudget),
                inputs.ledger.get_state().minimum_frame});
  // A request that has already waited for a whole lead is not worth the risk of a missed cutoff.
  if (const auto frame = rig.frame_rate.get_frame_at(inputs.now);
      frame > stamped.received_frame + rig.lead_frames) {
    stamped.assigned_frame = std::max(
        stamped.assigned_frame,
        std::min(frame + rig.lead_frames, stamped.requested_frame + request.max_delay_frames));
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

Operation stamp_request(Request request, ShowFrame received_frame, const StampInputs& inputs) {
  StampedRequest stamped{.request = std::move(request)};
  const auto& ledger = inputs.ledger.get_state();
  const bool timed = is_timed(stamped.request);
  stamped.request_scope =
      has_verb(stamped.request, changes_performance) ? kPermanentScope : ledger.request_scope;
  if (timed) assign_frames(stamped, received_frame, inputs);

  auto refusal =
      std::visit([&](const auto& command) { return stamp_command(command, stamped, inputs); },
                 stamped.request.command);
  if (!refusal && timed) refusal = find_refusal(stamped, stamped.assigned_frame, inputs);
  if (!refusal && timed && !ledger.schedule_budget.can_accept(stamped))
    refusal = Refusal{RefusalReason::kScheduleFull};
  if (refusal) return RefusedRequest{std::move(stamped), *std::move(refusal)};
  return stamped;
}

StampedRequest stamp_anchors(std::vector<ResolvedOperation> anchors, ShowFrame received_frame,
                             const StampInputs& inputs) {
  StampedRequest stamped{.request = {.console = "timecode",
                                     .command = TransportCommand{{{TransportVerb::kAnchor}}},
                                     .max_delay_frames = kMaxFrameCount},
                         .resolution = std::make_shared<Resolution>(Resolution{std::move(anchors)}),
                         .request_scope = inputs.ledger.get_state().request_scope};
  assign_frames(stamped, received_frame, inputs);
  return stamped;
}

Reschedule make_reschedule(LogIndex release_index, int miss_count, const StampInputs& inputs) {
  const auto backoff_frames =
      std::min<std::int64_t>((1 << std::clamp(miss_count - 1, 0, kMaxBackoffExponent)) - 1,
                             inputs.rig.frame_rate.count_frames(kMaxBackoff));
  Reschedule reschedule{
      release_index,
      inputs.rig.get_first_open_frame(inputs.now + kMinReleaseBudget) + backoff_frames,
      inputs.ledger.get_state().out_of_service};
  DependencyTracker dependencies;
  for (const auto& undecided : inputs.ledger.get_state().undecided) {
    if (undecided.index <= release_index) continue;
    const auto stamped = inputs.ledger.read_request(undecided);
    auto refusal = dependencies.find_refusal(stamped);
    if (!refusal)
      refusal = find_refusal(stamped, std::max(stamped.assigned_frame, reschedule.frame), inputs);
    if (!refusal) continue;
    dependencies.add_refused(stamped);
    reschedule.refused_entries.push_back({undecided.index, *refusal});
  }
  return reschedule;
}

}  // namespace cuelock
