#include "sequencer/voter_state_machine.h"

#include <algorithm>

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// Together the checkpoints reach further back than a leader can be ahead of its commits.
constexpr std::int64_t kSnapshotIntervalsPerCheckpoint = 64;
constexpr std::size_t kCheckpointCount = 4;

/// After these commands, the playhead no longer depends on the number of earlier GOs.
void clear_ambiguous_gos(VoterState& state, const StampedRequest& stamped) {
  const auto* command = std::get_if<TransportCommand>(&stamped.request.command);
  if (command == nullptr || state.ambiguous_gos.empty()) return;
  for (std::size_t index = 0; index < command->operations.size(); ++index) {
    const auto& operation = command->operations[index];
    const auto& resolved = stamped.resolution->operations.at(index);
    if (operation.verb == TransportVerb::kStartPerformance) state.ambiguous_gos.clear();
    if (resolved.playhead &&
        (operation.verb == TransportVerb::kSetPlayhead || !operation.cue_number.empty()))
      state.ambiguous_gos.erase(resolved.list);
  }
}

void apply_resolution(TransportState& transport, const StampedRequest& stamped) {
  if (!stamped.resolution) return;
  for (const auto& operation : stamped.resolution->operations) {
    transport.apply_operation(operation, stamped.assigned_frame);
    if (!operation.resets_controls) continue;
    for (const auto verb : {TransportVerb::kResume, TransportVerb::kArmChase})
      transport.apply_operation({verb}, stamped.assigned_frame);
  }
}

/// Applies the undecided entry `index` to `transport`, which already has the effect of `show`.
void replay_resolution(TransportState& transport, const StampedRequest& stamped, LogIndex index,
                       const LoadedShow& show) {
  apply_resolution(transport, stamped);
  if (index > show.get_index()) return;
  // The load resets `stop_frame`, unless a pause, which may still follow, has ended the chase.
  for (auto& [name, list] : transport.lists) {
    if (!list.is_chasing() && !list.is_paused) list.stop_frame.reset();
  }
}

void apply_rig_change(VoterState& state, const RigChange& change) {
  const auto admitted = (state.absent_surfaces & SurfaceSet::make_prefix(change.surface_count)) -
                        change.absent_surfaces;
  state.absent_surfaces = (state.absent_surfaces - admitted) | change.absent_surfaces;
  state.joining_surfaces = (state.joining_surfaces | admitted) - state.absent_surfaces;
  state.out_of_service = state.out_of_service | state.absent_surfaces;
}

}  // namespace

VoterState::VoterState(const Rig& rig)
    : schedule({.state = {.media = std::make_shared<MediaSwitch>(get_initial_media(rig))}}),
      levels(rig),
      epochs(rig.surfaces.size()),
      media_switches{{LogIndex(), get_initial_media(rig)}},
      console_filter(rig),
      broadcast_filter(rig) {}

std::int64_t VoterState::find_first_scope(ShowFrame frame) const {
  return std::lower_bound(scope_end_frames.begin(), scope_end_frames.end() - 1, frame) -
         scope_end_frames.begin();
}

SurfaceSet VoterState::get_committed_out_of_service(LogIndex commit_index) const {
  const auto next = previous_out_of_service.upper_bound(std::max(commit_index, release_index));
  return next == previous_out_of_service.end() ? out_of_service : next->second;
}

const SinkRound& VoterState::get_committed_sink_round(LogIndex commit_index) const {
  return *std::prev(
      std::find_if(std::next(sink_rounds.begin()), sink_rounds.end(),
                   [&](const SinkRound& round) { return round.position.index > commit_index; }));
}

MediaVersion VoterState::get_previous_media_version() const {
  MediaVersion previous;
  for (const auto& [index, media] : media_switches) {
    if (media.version != get_media().version) previous = media.version;
  }
  return previous;
}

VoterStateMachine::VoterStateMachine(NodeContext& context, const Log& log, PageStore& store,
                                     std::optional<Image> image)
    : context_(context), log_(log), state_(context.rig), requests_(store) {
  if (image) {
    position_ = image->position;
    state_ = std::move(image->state);
    requests_.restore_image(std::move(image->requests));
    for (auto& undecided : state_.undecided)
      undecided.record = &requests_.get_resident_record(undecided.index);
    reset_undecided_records();
    add_checkpoint();
  }
  follow_log();
}

VoterStateMachine::Image VoterStateMachine::copy_image() const {
  // State that is derived from the log belongs in VoterState, or the image would lack it.
  const auto& [context, log, last_position, truncation_count, last_state, requests, checkpoints,
               spill_end] = *this;
  const auto& [position, state] = checkpoints.front();
  return {position, state, requests.copy_image(position.index)};
}

const RequestRecord* VoterStateMachine::find_record(const WideHash& id_hash,
                                                    std::int64_t scope) const {
  // The earliest scope decides: in a later one, another request may have the same id.
  for (; scope != kPermanentScope && scope <= state_.get_request_scope(); ++scope) {
    if (const auto* record = requests_.find_record(id_hash, scope, scope)) return record;
  }
  return requests_.find_record(id_hash, kPermanentScope, kPermanentScope);
}

StampedRequest VoterStateMachine::read_request(const UndecidedRequest& undecided) const {
  auto stamped = std::get<StampedRequest>(decode_entry(log_.get_entry(undecided.index)));
  stamped.assigned_frame = undecided.assigned_frame;
  if (undecided.skipped_surfaces) stamped.skipped_surfaces = *undecided.skipped_surfaces;
  if (undecided.resolution) stamped.resolution = undecided.resolution;
  return stamped;
}

ShowFrame VoterStateMachine::get_played_go_frame(std::optional<ShowFrame> frame) const {
  if (!state_.last_go) return {};
  const auto go = requests_.read_record(*state_.last_go).get_reply();
  const bool has_played = go.status == ReplyStatus::kAcknowledged && go.assigned_frame <= frame;
  return has_played ? go.received_frame : ShowFrame();
}

LevelTable VoterStateMachine::preview_levels(ShowFrame frame) const {
  auto table = state_.levels.compute_table(frame);
  for (const auto& undecided : state_.undecided) {
    if (!undecided.record->sets_levels) continue;
    const auto stamped = read_request(undecided);
    if (stamped.request.is_immediate()) state_.levels.preview_request(stamped, table);
  }
  return table;
}

void VoterStateMachine::follow_log() {
  if (!log_.contains(position_)) restore_checkpoint();
  while (position_.index < log_.get_last_index()) {
    apply_appended(decode_entry(log_.get_entry(position_.index + 1)));
  }
}

void VoterStateMachine::restore_checkpoint() {
  ++truncation_count_;
  while (!checkpoints_.empty() && !log_.contains(checkpoints_.back().position))
    checkpoints_.pop_back();
  context_.record_event(checkpoints_.empty() ? "ledger_rebuilt" : "ledger_checkpoint_restored");
  position_ = checkpoints_.empty() ? LogPosition() : checkpoints_.back().position;
  state_ = checkpoints_.empty() ? VoterState(context_.rig) : checkpoints_.back().state;
  requests_.truncate_after(position_.index);
  spill_end_ = std::min(spill_end_, position_.index);
  reset_undecided_records();
}

void VoterStateMachine::reset_undecided_records() {
  for (const auto& undecided : state_.undecided) {
    undecided.record->decision_index = {};
    undecided.record->set_reply(read_request(undecided), ReplyStatus::kUnconfirmed);
  }
}

void VoterStateMachine::apply_appended(Operation operation) {
  position_ = log_.get_position(position_.index + 1);
  std::visit([this](auto& alternative) { apply_operation(alternative); }, operation);
  state_.shows.expire_load(position_.index);
  add_checkpoint();
  requests_.spill_records(spill_end_);
}

void VoterStateMachine::add_checkpoint() {
  const auto checkpoint_index =
      checkpoints_.empty() ? LogIndex() : checkpoints_.back().position.index;
  if (position_.index - checkpoint_index <
          kSnapshotIntervalsPerCheckpoint * context_.rig.snapshot_interval ||
      state_.shows.is_loading())
    return;
  checkpoints_.push_back({position_, state_});
  if (checkpoints_.size() > kCheckpointCount) checkpoints_.pop_front();
  const auto& [position, state] = checkpoints_.front();
  spill_end_ = state.undecided.empty() ? position.index : state.undecided.front().index;
}

RequestRecord& VoterStateMachine::add_record(const StampedRequest& stamped) {
  auto& end_frame = state_.scope_end_frames.back();
  end_frame = std::max(end_frame, stamped.received_frame);
  return requests_.add_record(position_.index, stamped);
}

void VoterStateMachine::set_last_go() {
  state_.last_go = requests_.size() - 1;
  state_.last_go_index = position_.index;
}

void VoterStateMachine::decide_request(RequestRecord& record, const StampedRequest& stamped,
                                       ReplyStatus status, const Refusal& failure) {
  state_.last_decision_index = record.decision_index = position_.index;
  record.set_reply(stamped, status, failure);
}

void VoterStateMachine::apply_operation(StampedRequest& stamped) {
  auto& record = add_record(stamped);
  auto& request = stamped.request;
  if (!is_timed(request)) {
    decide_request(record, stamped, ReplyStatus::kAcknowledged);
    apply_untimed(request);
    if (state_.shows.get_loaded()->get_index() == position_.index)
      state_.show_load_frame = stamped.received_frame;
    return;
  }
  if (has_verb(request, is_panic) && stamped.received_frame >= state_.stamped_panic.first)
    state_.stamped_panic = {stamped.received_frame, stamped.forward_id};
  if (has_verb(request, is_panic)) state_.stamped_panic_index = position_.index;
  record.set_reply(stamped, ReplyStatus::kUnconfirmed);
  if (stamped.request_scope == kPermanentScope)
    state_.last_performance_command_index = position_.index;
  record.sets_levels = !list_level_actions(stamped).empty();
  if (request.is_immediate()) {
    state_.minimum_frame = std::max(state_.minimum_frame, stamped.assigned_frame);
  }
  if (const auto* media = std::get_if<MediaSwitch>(&request.command)) {
    state_.media_switches[position_.index] = *media;
    state_.last_chase_input_index = position_.index;
  }
  state_.broadcast_filter.add_original(position_.index, stamped);
  if (state_.console_filter.add_accepted(position_.index, stamped, *state_.shows.get_loaded()))
    context_.record_event("console_group_switched");
  if (stamped.resolution) {
    apply_resolution(state_.transport, stamped);
    if (has_verb(request, fires_cue) || stamped.resolution->operations.front().resets_controls)
      set_last_go();
    if (has_verb(request, affects_chase)) state_.last_chase_input_index = position_.index;
  }
  state_.undecided.push_back(
      {position_.index, &record, stamped.assigned_frame, nullptr,
       starts_playback(request) ? stamped.received_frame : ShowFrame(),
       stamped.get_plain_cue() == nullptr || request.at_frame || request.delay_frames});
}

void VoterStateMachine::apply_untimed(Request& request) {
  if (auto* part = std::get_if<ShowPart>(&request.command)) {
    state_.shows.add_part(std::move(*part), position_.index);
    if (!state_.shows.is_loading()) remap_playheads();
    return;
  }
  auto& previous = state_.previous_out_of_service;
  previous.erase(previous.begin(), previous.upper_bound(state_.release_index));
  previous[position_.index] = state_.out_of_service;
  const auto* change = std::get_if<ServiceChange>(&request.command);
  if (change == nullptr) {
    const auto& rig_change = std::get<RigChange>(request.command);
    context_.rig.require_surface_count(rig_change.required_surface_count);
    apply_rig_change(state_, rig_change);
  } else if (change->in_service) {
    if (state_.absent_surfaces.contains(change->surface)) return;
    state_.joining_surfaces.erase(change->surface);
    state_.out_of_service.erase(change->surface);
    state_.disabled_by_operator.erase(change->surface);
  } else {
    state_.out_of_service.insert(change->surface);
    if (!request.request_id.empty()) state_.disabled_by_operator.insert(change->surface);
  }
}

void VoterStateMachine::remap_playheads() {
  const auto& show = *state_.shows.get_loaded();
  state_.transport.remap_playheads(show);
  state_.decided_transport.remap_playheads(show);
  for (auto& undecided : state_.undecided) {
    const auto logged = undecided.affects_schedule ? read_request(undecided).resolution : nullptr;
    if (!logged) continue;
    auto resolution = std::make_shared<Resolution>(*logged);
    for (auto& operation : resolution->operations) {
      if (operation.playhead) show.remap_playhead(operation.list, *operation.playhead);
    }
    undecided.resolution = std::move(resolution);
  }
}

void VoterStateMachine::apply_operation(const RefusedRequest& refused) {
  auto& record = add_record(refused.stamped);
  decide_request(record, refused.stamped, ReplyStatus::kRefused, refused.refusal);
  using enum RefusalReason;
  const auto& stamped = refused.stamped;
  const auto reason = refused.refusal.reason;
  if (reason == kBroadcastCopy) return state_.broadcast_filter.add_copy(stamped);
  state_.broadcast_filter.add_original(position_.index, stamped);
  if (reason == kDuplicateGo || reason == kConsoleNotFollowed) {
    state_.console_filter.add_rejected(position_.index, stamped, *state_.shows.get_loaded());
    if (stamped.resolution)
      state_.ambiguous_gos[stamped.resolution->operations.front().list] = requests_.size() - 1;
    return;
  }
  if (reason == kEarlierGoRefused) {
    state_.refused_gos.add_dependent(stamped);
  } else {
    state_.refused_gos.add_refusal(stamped, position_.index, stamped.target_frame);
  }
  if (has_verb(stamped.request, fires_cue) && reason != kPlayheadMoved) set_last_go();
}

void VoterStateMachine::apply_operation(const Reschedule& reschedule) {
  if (reschedule.sinks) {
    auto& rounds = state_.sink_rounds;
    rounds.push_back(*reschedule.sinks);
    while (rounds[1].position <= reschedule.sinks->release) rounds.pop_front();
  }
  const auto known_release_index = state_.release_index;
  state_.release_index = std::max(state_.release_index, reschedule.release_index);
  state_.minimum_frame = std::max(state_.minimum_frame, reschedule.frame);
  state_.transport = state_.decided_transport;
  for (auto& undecided : std::exchange(state_.undecided, {})) {
    auto& [index, record, assigned_frame, skipped_surfaces, playback_frame, affects_schedule,
           resolution] = undecided;
    // A released plain cue does not change, and reading thousands of them would stall the voter.
    if (index <= reschedule.release_index && !affects_schedule) {
      state_.undecided.push_back(std::move(undecided));
      continue;
    }
    auto stamped = read_request(undecided);
    if (const auto* refusal = reschedule.find_refusal(index)) {
      decide_request(*record, stamped, ReplyStatus::kRefused, *refusal);
      state_.media_switches.erase(index);
      state_.console_filter.remove_accepted(index);
      state_.refused_gos.add_refusal(stamped, position_.index, reschedule.decision_frame);
      continue;
    }
    if (index > reschedule.release_index) {
      assigned_frame = stamped.assigned_frame = std::max(assigned_frame, reschedule.frame);
      stamped.skipped_surfaces =
          stamped.skipped_surfaces | (stamped.get_addressed_surfaces() & reschedule.out_of_service);
      if (!stamped.skipped_surfaces.empty())
        skipped_surfaces = std::make_shared<SurfaceSet>(stamped.skipped_surfaces);
      record->set_reply(stamped, ReplyStatus::kUnconfirmed);
    } else if (reschedule.is_release_unknown && index > known_release_index &&
               std::holds_alternative<Cancel>(stamped.request.command) &&
               (stamped.target_frame < reschedule.frame || reschedule.frame == ShowFrame())) {
      // A round that starts an era has no frame, so any target may have been shown.
      state_.unconfirmed_cancels.push_back(index);
    }
    replay_resolution(state_.transport, stamped, index, *state_.shows.get_loaded());
    state_.undecided.push_back(std::move(undecided));
  }
}

void VoterStateMachine::apply_operation(const Outcome& outcome) {
  state_.decided_index = outcome.last_index;
  std::erase_if(state_.unconfirmed_cancels,
                [&](LogIndex index) { return index <= outcome.last_index; });
  state_.minimum_frame = std::max(state_.minimum_frame, outcome.settled_frame + 1);
  state_.release_index = std::max(state_.release_index, outcome.last_index);
  for (auto& undecided = state_.undecided;
       !undecided.empty() && undecided.front().index <= outcome.last_index; undecided.pop_front()) {
    const auto index = undecided.front().index;
    auto& record = *undecided.front().record;
    state_.last_decision_index = record.decision_index = position_.index;
    const auto unconfirmed =
        std::ranges::lower_bound(outcome.unconfirmed_cues, index, {}, &UnconfirmedCue::index);
    if (unconfirmed != outcome.unconfirmed_cues.end() && unconfirmed->index == index) {
      record.set_reply(read_request(undecided.front()), ReplyStatus::kUnconfirmed,
                       {.failed_surfaces = unconfirmed->surfaces});
    } else {
      record.set_acknowledged();
    }
    state_.last_playback_frame =
        std::max(state_.last_playback_frame, undecided.front().playback_frame);
    if (!undecided.front().affects_schedule && !record.sets_levels) continue;
    auto stamped = read_request(undecided.front());
    state_.levels.add_request(index, stamped);
    if (!undecided.front().affects_schedule) continue;
    clear_ambiguous_gos(state_, stamped);
    if (has_verb(stamped.request, is_panic))
      state_.last_panic_frame = std::max(state_.last_panic_frame, {stamped.received_frame});
    replay_resolution(state_.decided_transport, stamped, index, *state_.shows.get_loaded());
    if (stamped.request_scope == kPermanentScope)
      state_.scope_end_frames.push_back(state_.scope_end_frames.back());
    if (has_verb(stamped.request,
                 [](auto verb) { return verb == TransportVerb::kStartPerformance; }))
      state_.performance_scope = state_.get_request_scope();
    std::ignore = state_.schedule.add_request(make_timed_request({{}, index}, std::move(stamped)));
  }
  std::ignore = state_.schedule.advance_to(outcome.settled_frame);
  state_.levels.settle_changes(outcome.settled_frame);
}

void VoterStateMachine::apply_operation(const TakeoverList& list) {
  for (const auto& takeover : list.takeovers)
    state_.epochs.at(takeover.surface.value) = takeover.epoch;
}

}  // namespace cuelock
