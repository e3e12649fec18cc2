#include "sink/round_member.h"

#include <algorithm>

namespace cuelock {
namespace {

/// Doubt about a distant frame ends after this time, so that a later failure cannot blank it.
constexpr Duration kProposalTimeout = 50ms;
/// Covers the queues of the witness and the arbiter.
constexpr Duration kLatchMargin = 3ms;

}  // namespace

RoundMember::RoundMember(NodeContext& context, SinkLog& log,
                         std::function<void(LogPosition)> advance_release)
    : context_(context), log_(log), advance_release_(std::move(advance_release)) {
  context_.sink_round = round_;
}

void RoundMember::adopt_round(const SinkRound& round) {
  if (round.position <= round_.position) return;
  context_.record_event("round_adopted");
  context_.sink_round = marker_.round = round;
  marker_.has_started_era = false;
  state_ = {.id = state_.id, .release = state_.release, .proposal = round.release};
  std::ranges::fill(holds_, Hold());
  wait_start_ = kDistantFuture;
  if (is_member()) {
    state_.held = round.kept;
    // The log may lack the kept entries, so they put every frame in doubt.
    state_.doubts.add_entry(round.kept.index, ShowFrame());
  }
  if (round.position <= marker_.promised_round) seal_round(round.position);
  learn_release(round.release);
}

void RoundMember::seal_round(LogPosition round) {
  // Until it adopts a promised round, a sink must keep ending the doubt of the current one.
  if (round > round_.position) marker_.promised_round = std::max(marker_.promised_round, round);
  if (round != round_.position) return;
  state_.is_sealed = true;
  if (is_arbiter()) close_round();
}

void RoundMember::receive_update(NodeId origin, const MemberUpdate& update) {
  if (update.round_entry) adopt_round(*update.round_entry);
  links_.observe_update(update, origin != update.sender);
  if (update.round != round_.position) return;
  const auto& sender = update.state;
  learn_release(sender.release);
  const auto* member = round_.find_member(update.sender);
  if (member == nullptr || member->id != sender.id || !is_member()) return;
  if (update.sender == round_.arbiter) receive_arbiter_update(sender);
  if (!is_arbiter()) return;

  auto& hold = get_hold(update.sender);
  hold.has_adopted = true;
  hold.permitted_index = std::max(hold.permitted_index, update.permitted_index);
  if (sender.held > hold.held) {
    hold.held = sender.held;
    hold.doubts = sender.doubts;
  }
  // A sealed witness latches no more, and only a sealed arbiter's proposal can reach the log.
  if (update.sender == round_.witness && sender.is_sealed && !state_.is_sealed) {
    state_.proposal = std::min(state_.proposal, std::max(round_.release, sender.release));
    close_round();
  }
}

void RoundMember::receive_arbiter_update(const MemberState& arbiter) {
  if (is_witness()) latch_proposal(arbiter.proposal);
  // The hold that a sealed plain member has reported may keep the entries' frames.
  if (!arbiter.is_closed || (state_.is_sealed && !is_witness())) return;
  state_.is_closed = true;
  drop_holds_after(arbiter.proposal);
}

void RoundMember::latch_proposal(LogPosition proposal) {
  if (!state_.is_sealed) learn_release(proposal);
}

void RoundMember::learn_release(LogPosition release) {
  const bool is_new = release > state_.release;
  state_.release = std::max(state_.release, release);
  state_.doubts.remove_through(state_.release.index);
  if (!is_new) return;
  restart_latch_timer();
  advance_release_(release);
}

void RoundMember::restart_latch_timer() {
  latch_deadline_ = context_.now + context_.round_trip + kLatchMargin;
}

void RoundMember::close_round() {
  // Sealing itself saves the leader a round trip.
  if (!std::exchange(state_.is_sealed, true)) context_.record_event("round_closed");
  state_.is_closed = true;
  drop_holds_after(state_.proposal);
}

void RoundMember::drop_holds_after(LogPosition proposal) {
  state_.held = std::min(state_.held, std::max({proposal, round_.kept, state_.release}));
  state_.doubts.remove_after(state_.held.index);
  state_.doubts.remove_through(state_.release.index);
}

bool RoundMember::is_open() const {
  return is_member() && !is_superseded() && !state_.is_closed && !state_.is_sealed &&
         log_.has_current_release() && log_.entries.contains(round_.position) &&
         log_.entries.can_attach(state_.held) &&
         log_.timeline.find_last_reschedule() <= round_.position.index;
}

std::span<const TimedRequest> RoundMember::list_movable_requests() const {
  const auto requests = log_.timeline.get_unreleased();
  const auto last_fixed = std::max(round_.kept, state_.proposal).index;
  return {std::ranges::upper_bound(requests, last_fixed, {},
                                   [](const TimedRequest& request) { return request.key.index; }),
          requests.end()};
}

void RoundMember::hold_entries(ShowFrame open_frame) {
  const auto last_position = log_.entries.get_last_position();
  if (last_position.term != round_.position.term || last_position == state_.held || !is_open())
    return;
  auto doubts = state_.doubts;
  auto last = last_position.index;
  for (const auto& request : list_movable_requests()) {
    const auto [frame, index] = request.key;
    if (index <= state_.held.index) continue;
    if (frame < open_frame) {
      last = index - 1;
      break;
    }
    doubts.add_entry(index, frame);
  }
  const auto after = std::max(state_.held.index, round_.position.index - 1);
  if (last <= after) return;
  if (const auto held = log_.entries.find_last_timed(after, last)) {
    state_.held = *held;
    state_.doubts = std::move(doubts);
  }
}

void RoundMember::permit_release(LogIndex index) {
  own_.permitted_index = std::max(own_.permitted_index, index);
}

void RoundMember::arbitrate_round(LogPosition commit, std::optional<ShowTime> now) {
  if (!is_arbiter() || state_.is_closed) return;
  own_.held = state_.held;
  own_.doubts = state_.doubts;
  const auto& rig = context_.rig;
  if (now && is_open()) propose_release(commit, rig.get_first_open_frame(*now));
  if (state_.is_closed) return;

  // A new round releases the proposal without the witness. Waiting for the voters to suspect it
  // would leave too little time for that.
  if (const auto frame = state_.doubts.find_first_frame(round_.kept.index);
      now && frame && state_.proposal > state_.release &&
      context_.check_deadline(
          std::max(latch_deadline_, context_.now + (rig.get_cutoff(*frame) - *now))))
    return close_round();

  const auto frame = find_unproposed_frame();
  wait_start_ = frame ? std::min(wait_start_, context_.now) : kDistantFuture;
  if (frame && (!now || context_.check_deadline(wait_start_ + kProposalTimeout) ||
                context_.check_deadline(context_.now + (rig.get_cutoff(*frame) - *now))))
    close_round();
}

void RoundMember::propose_release(LogPosition commit, ShowFrame open_frame) {
  auto last = commit.term == round_.position.term ? commit.index : LogIndex();
  std::vector<std::optional<LogIndex>> permitted_indexes(context_.rig.get_pair_count());
  for (const auto& member : round_.members) {
    const auto& hold = get_hold(member.sink);
    last = std::min(last, hold.held.index);
    auto& permitted = permitted_indexes[context_.rig.get_pair(member.sink)];
    permitted = std::max(permitted, std::optional(hold.permitted_index));
  }
  for (const auto permitted : permitted_indexes) last = std::min(last, permitted.value_or(last));

  const auto requests = list_movable_requests();
  const auto late = std::ranges::find_if(
      requests, [&](const TimedRequest& request) { return request.key.frame < open_frame; });
  const bool has_missed_cutoff = late != requests.end();
  if (has_missed_cutoff) last = std::min(last, late->key.index - 1);

  const auto after = std::max(state_.proposal.index, round_.position.index - 1);
  if (const auto proposal =
          last > after ? log_.entries.find_last_timed(after, last) : std::nullopt) {
    if (state_.proposal <= state_.release) restart_latch_timer();
    state_.proposal = *proposal;
    wait_start_ = kDistantFuture;
    if (is_witness()) latch_proposal(*proposal);
  }
  if (has_missed_cutoff) close_round();
}

std::optional<ShowFrame> RoundMember::find_unproposed_frame() const {
  std::optional<ShowFrame> earliest;
  for (const auto& hold : holds_) {
    if (const auto frame =
            hold.doubts.find_first_frame(std::max(state_.proposal, round_.kept).index))
      earliest = std::min(*frame, earliest.value_or(*frame));
  }
  return earliest;
}

bool RoundMember::take_era_permit() {
  const auto has_adopted = [&](const SinkMember& member) {
    return member.sink == context_.id || get_hold(member.sink).has_adopted;
  };
  if (!is_arbiter() || round_.era != round_.position || marker_.has_started_era ||
      !std::ranges::all_of(round_.members, has_adopted))
    return false;
  marker_.has_started_era = true;
  log_.store.write_member_marker();
  return true;
}

void RoundMember::flush(VoterSet healthy_voters) {
  log_.store.write_member_marker();
  links_.send_updates(own_.permitted_index, healthy_voters);
}

}  // namespace cuelock
