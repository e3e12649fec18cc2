#include "sequencer/ledger.h"

#include <algorithm>

#include "wire/operation_codec.h"

namespace cuelock {

const RequestRecord* LedgerState::find_request(const std::string& request_id) const {
  const auto found = requests.find(request_id);
  return found == requests.end() ? nullptr : &found->second;
}

MediaVersion LedgerState::get_previous_media_version() const {
  MediaVersion previous;
  for (const auto& [index, media] : media_switches) {
    if (media.version != get_media().version) previous = media.version;
  }
  return previous;
}

Ledger::Ledger(NodeContext& context, const Log& log) : context_(context), log_(log) {
  reset_state();
  follow_log();
}

void Ledger::reset_state() {
  position_ = {};
  state_ = {};
  state_.media_switches[LogIndex()] = get_initial_media(context_.rig);
  state_.epochs.resize(context_.rig.surfaces.size());
}

void Ledger::follow_log() {
  if (!log_.contains(position_)) {
    context_.record_event("ledger_rebuilt");
    reset_state();
  }
  while (position_.index < log_.get_last_index()) {
    apply_appended(decode_entry(log_.get_entry(position_.index + 1)));
  }
}

void Ledger::apply_appended(Operation operation) {
  position_ = log_.get_position(position_.index + 1);
  std::visit([this](auto& alternative) { apply_operation(alternative); }, operation);
}

RequestRecord& Ledger::add_record(const StampedRequest& stamped) {
  const auto& request = stamped.request;
  state_.schedule_budget.expire_through(stamped.received_frame);
  return state_.requests[request.request_id] = {
             .fingerprint = compute_fingerprint(request),
             .is_cue = std::holds_alternative<Cue>(request.command),
             .reply = {.log_index = position_.index,
                       .received_frame = stamped.received_frame,
                       .requested_frame = stamped.requested_frame,
                       .assigned_frame = stamped.assigned_frame,
                       .skipped_surfaces = stamped.skipped_surfaces.to_vector()}};
}

void Ledger::refuse_request(const RefusedRequest& refused) {
  auto& record = state_.requests.at(refused.stamped.request.request_id);
  record.decision_index = position_.index;
  record.reply.status = ReplyStatus::kRefused;
  record.reply.reason = refused.refusal.reason;
  record.reply.assigned_frame = {};
  record.reply.skipped_surfaces.clear();
  record.reply.failed_surfaces = refused.refusal.dark_surfaces.to_vector();
  record.reply.failed_players = refused.refusal.players_without_media;
  state_.media_switches.erase(record.reply.log_index);
}

void Ledger::apply_operation(StampedRequest& stamped) {
  auto& record = add_record(stamped);
  const auto& request = stamped.request;
  const auto* change = std::get_if<ServiceChange>(&request.command);
  if (change == nullptr) {
    if (!request.at_frame && !request.delay_frames) {
      state_.minimum_frame = std::max(state_.minimum_frame, stamped.assigned_frame);
    }
    if (const auto* media = std::get_if<MediaSwitch>(&request.command))
      state_.media_switches[position_.index] = *media;
    state_.schedule_budget.add_request(position_.index, stamped);
    state_.undecided.push_back({position_, std::move(stamped)});
    return;
  }
  record.decision_index = position_.index;
  record.reply.status = ReplyStatus::kAcknowledged;
  if (change->in_service) {
    state_.out_of_service.erase(change->surface);
    state_.disabled_by_operator.erase(change->surface);
  } else {
    state_.out_of_service.insert(change->surface);
    if (!request.request_id.empty()) state_.disabled_by_operator.insert(change->surface);
  }
}

void Ledger::apply_operation(const RefusedRequest& refused) {
  add_record(refused.stamped);
  refuse_request(refused);
}

void Ledger::apply_operation(const Reschedule& reschedule) {
  state_.release_index = std::max(state_.release_index, reschedule.release_index);
  state_.minimum_frame = std::max(state_.minimum_frame, reschedule.frame);
  for (auto& [position, stamped] : std::exchange(state_.undecided, {})) {
    if (const auto* refusal = reschedule.find_refusal(position.index)) {
      refuse_request({std::move(stamped), *refusal});
      continue;
    }
    if (position.index > reschedule.release_index) {
      stamped.assigned_frame = std::max(stamped.assigned_frame, reschedule.frame);
      stamped.skipped_surfaces =
          stamped.skipped_surfaces |
          (get_addressed_surfaces(stamped.request) & reschedule.out_of_service);
      auto& reply = state_.requests.at(stamped.request.request_id).reply;
      reply.assigned_frame = stamped.assigned_frame;
      reply.skipped_surfaces = stamped.skipped_surfaces.to_vector();
    }
    state_.undecided.push_back({position, std::move(stamped)});
  }
}

void Ledger::apply_operation(const Outcome& outcome) {
  state_.decided_index = outcome.last_index;
  state_.minimum_frame = std::max(state_.minimum_frame, outcome.settled_frame + 1);
  state_.release_index = std::max(state_.release_index, outcome.last_index);
  for (auto& undecided = state_.undecided;
       !undecided.empty() && undecided.front().position.index <= outcome.last_index;
       undecided.pop_front()) {
    const auto index = undecided.front().position.index;
    const auto& stamped = undecided.front().stamped;
    state_.schedule_budget.remove_cue({stamped.target_frame, stamped.target_index});
    auto& record = state_.requests.at(stamped.request.request_id);
    record.decision_index = position_.index;
    const auto unconfirmed =
        std::ranges::lower_bound(outcome.unconfirmed_cues, index, {}, &UnconfirmedCue::index);
    if (unconfirmed != outcome.unconfirmed_cues.end() && unconfirmed->index == index) {
      record.reply.failed_surfaces = unconfirmed->surfaces.to_vector();
    } else {
      record.reply.status = ReplyStatus::kAcknowledged;
    }
  }
}

void Ledger::apply_operation(const TakeoverList& list) {
  for (const auto& takeover : list.takeovers)
    state_.epochs.at(takeover.surface.value) = takeover.epoch;
}

}  // namespace cuelock
