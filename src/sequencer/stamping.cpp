#include "sequencer/stamping.h"

#include <algorithm>

namespace cuelock {
namespace {

/// The least time before a cutoff in which a commit and a hold are worth attempting. A miss would
/// delay every other unreleased cue too.
constexpr Duration kMinReleaseBudget = 5ms;
constexpr int kMaxBackoffExponent = 8;
/// New cues queue behind a Reschedule, so this is how long they can be late after a fault ends.
constexpr Duration kMaxBackoff = 800ms;

std::optional<Refusal> find_refusal(const StampedRequest& stamped, ShowFrame frame,
                                    const StampInputs& inputs) {
  if (std::holds_alternative<Cancel>(stamped.request.command) && frame >= stamped.target_frame) {
    return Refusal{RefusalReason::kCancelTooLate};
  }
  const auto dark_surfaces =
      (stamped.get_required_surfaces() - inputs.ledger.out_of_service) & inputs.dark_surfaces;
  if (!dark_surfaces.empty()) return Refusal{RefusalReason::kSurfaceDark, dark_surfaces};
  if (frame > stamped.requested_frame + stamped.request.max_delay_frames) {
    return Refusal{RefusalReason::kTooLate};
  }
  return std::nullopt;
}

std::optional<Refusal> find_media_refusal(const StampedRequest& stamped,
                                          const StampInputs& inputs) {
  if (const auto* media = std::get_if<MediaSwitch>(&stamped.request.command)) {
    auto players =
        inputs.media_table.list_players_without(media->version, stamped.get_required_surfaces());
    if (!players.empty()) return Refusal{RefusalReason::kMediaMissing, {}, std::move(players)};
  } else if (const auto* cue = std::get_if<Cue>(&stamped.request.command)) {
    for (const auto& action : cue->actions) {
      if (action.type == ActionType::kPlay &&
          inputs.ledger.get_media().get_frame_count(action.asset) <= action.position_frames) {
        return Refusal{RefusalReason::kUnknownAsset};
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Operation stamp_request(ReceivedRequest received, const StampInputs& inputs) {
  const auto& [rig, ledger, now, dark_surfaces, media_table] = inputs;
  StampedRequest stamped{.request = std::move(received.request)};
  const auto& request = stamped.request;
  if (std::holds_alternative<ServiceChange>(request.command)) return stamped;

  // The limit keeps a voter with a wrong clock from pushing `minimum_frame` into the future.
  stamped.received_frame = std::min(received.received_frame, rig.frame_rate.get_frame_at(now) + 1);
  stamped.requested_frame = request.at_frame.value_or(
      stamped.received_frame + request.delay_frames.value_or(rig.lead_frames));
  stamped.assigned_frame =
      std::max({stamped.requested_frame, stamped.received_frame + rig.lead_frames,
                rig.get_first_open_frame(now + kMinReleaseBudget), ledger.minimum_frame});
  stamped.skipped_surfaces = get_addressed_surfaces(request) & ledger.out_of_service;

  if (const auto* cancel = std::get_if<Cancel>(&request.command)) {
    const auto* target = ledger.find_request(cancel->target_request_id);
    if (target == nullptr || !target->is_cue || target->reply.status == ReplyStatus::kRefused) {
      return RefusedRequest{std::move(stamped), {RefusalReason::kUnknownTarget}};
    }
    // If a Reschedule moves the target, it moves this cancel to the same frame and so refuses it.
    stamped.target_index = target->reply.log_index;
    stamped.target_frame = target->reply.assigned_frame;
  }
  if (const auto refusal = find_refusal(stamped, stamped.assigned_frame, inputs)) {
    return RefusedRequest{std::move(stamped), *refusal};
  }
  if (!ledger.schedule_budget.can_accept(request, stamped.received_frame))
    return RefusedRequest{std::move(stamped), {RefusalReason::kScheduleFull}};
  if (const auto refusal = find_media_refusal(stamped, inputs)) {
    return RefusedRequest{std::move(stamped), *refusal};
  }
  return stamped;
}

Reschedule make_reschedule(LogIndex release_index, int miss_count, const StampInputs& inputs) {
  const auto backoff_frames =
      std::min<std::int64_t>((1 << std::clamp(miss_count - 1, 0, kMaxBackoffExponent)) - 1,
                             inputs.rig.frame_rate.count_frames(kMaxBackoff));
  Reschedule reschedule{
      release_index,
      inputs.rig.get_first_open_frame(inputs.now + kMinReleaseBudget) + backoff_frames,
      inputs.ledger.out_of_service};
  bool media_switch_refused = false;
  for (const auto& [position, stamped] : inputs.ledger.undecided) {
    if (position.index <= release_index) continue;
    const auto frame = std::max(stamped.assigned_frame, reschedule.frame);
    if (media_switch_refused) {
      reschedule.refused_entries.push_back({position.index, {RefusalReason::kMediaSwitchRefused}});
    } else if (const auto refusal = find_refusal(stamped, frame, inputs)) {
      media_switch_refused = std::holds_alternative<MediaSwitch>(stamped.request.command);
      reschedule.refused_entries.push_back({position.index, *refusal});
    }
  }
  return reschedule;
}

}  // namespace cuelock
