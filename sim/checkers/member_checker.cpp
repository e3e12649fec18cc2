#include "sim/checkers/member_checker.h"

#include "sim/checkers/timing_checker.h"
#include "wire/message_codec.h"

namespace cuelock::sim {
namespace {

constexpr Duration kMaxSteadySinkSkew = 1ms;

}  // namespace

MemberMarker MemberChecker::read_marker(NodeId sink) const {
  return decode_member_marker(cluster_.get_host(sink).get_disk().read_member_marker())
      .value_or(MemberMarker());
}

bool MemberChecker::is_member(NodeId sink) const {
  const auto* member = get_latest_round().find_member(sink);
  return member != nullptr && member->id == read_marker(sink).state.id;
}

bool MemberChecker::can_end_doubt() const {
  const auto& round = get_latest_round();
  const auto is_sealed = [&](NodeId sink) { return read_marker(sink).state.is_sealed; };
  return is_member(round.arbiter) && is_member(round.witness) &&
         !(is_sealed(round.arbiter) && is_sealed(round.witness)) && round.kept == round.release;
}

void MemberChecker::observe_member_marker(NodeId sink, const MemberMarker& marker) {
  const auto& [round, state] = std::tie(marker.round, marker.state);
  states_[state.id] = state;
  const auto [entry, is_new] = rounds_.try_emplace(round.position, RoundHistory{round});
  auto& history = entry->second;
  if (history.round != round)
    throw Violation("two sinks have different rounds at entry {}", round.position.index.value);
  if (is_new) check_latches();
  release_ = std::max(release_, round.release);
  interrupting_round_ =
      std::max(interrupting_round_, round.kept > round.release ? round.position : round.era);
  if (marker.find_member(sink) != nullptr) {
    auto& hold = history.holds[state.id];
    hold = std::max(hold, state.held);
    if (sink == round.arbiter) check_arbiter(history, state);
    if (sink == round.witness && state.release > release_ && state.release <= history.proposal) {
      release_ = history.latch = state.release;
      check_latches();
    }
  }
  if (state.release > release_) {
    throw Violation("{} has released entry {} without a proposal and a latch",
                    rig_.get_node_name(sink), state.release.index.value);
  }
}

void MemberChecker::check_arbiter(RoundHistory& history, const MemberState& state) const {
  if (history.final_proposal && state.proposal > *history.final_proposal)
    throw Violation("the arbiter has proposed entry {} after a close", state.proposal.index.value);
  if (state.is_closed) history.final_proposal = state.proposal;
  if (state.proposal <= std::max(history.proposal, history.round.release)) return;
  history.proposal = state.proposal;
  for (const auto& member : history.round.members) {
    if (history.holds[member.id] >= state.proposal) continue;
    throw Violation("the arbiter has proposed entry {} without a hold by {}",
                    state.proposal.index.value, rig_.get_node_name(member.sink));
  }
}

void MemberChecker::check_latches() const {
  LogIndex latched_index;
  for (const auto& [position, history] : rounds_) {
    if (history.round.kept.index < latched_index) {
      throw Violation("the round at entry {} does not keep latched entry {}", position.index.value,
                      latched_index.value);
    }
    latched_index = std::max(latched_index, history.latch.index);
  }
}

void MemberChecker::observe_message(NodeId sender, NodeId /*destination*/, const Message& message,
                                    std::optional<GlobalTime> /*arrival*/) {
  const auto* update = std::get_if<MemberUpdate>(&message);
  if (update != nullptr && sender == update->sender && states_[update->state.id] != update->state)
    throw Violation("{} has sent a state that is not in its marker", rig_.get_node_name(sender));
}

void MemberChecker::observe_displayed_tick(const DisplayedTick& displayed) {
  auto earliest = LocalTime::max();
  auto latest = LocalTime::min();
  for (const auto& output : displayed.outputs) {
    if (!output.is_current) continue;
    earliest = std::min(earliest, output.tick.presented_at - output.tick.lateness);
    latest = std::max(latest, output.tick.presented_at - output.tick.lateness);
  }
  if (latest < earliest || latest - earliest <= kMaxSteadySinkSkew) return;
  // With a greater skew, the arbiter could release a cue for a frame that a display has shown.
  if (latest - earliest > rig_.get_render_window() + Rig::kReleaseGuard ||
      cluster_.get_fault_end() + kRecoveryTimeout <= cluster_.get_time()) {
    throw Violation("two members start tick {} {} us apart", displayed.tick.tick.value,
                    (latest - earliest) / 1us);
  }
}

}  // namespace cuelock::sim
