#include "sink/peer_links.h"

#include "model/relay_rule.h"

namespace cuelock {
namespace {

constexpr Duration kMinPeerTimeout = 2ms;
/// A sink that is not in doubt thereby learns of a round or release that it has missed.
constexpr Duration kRefreshInterval = 50ms;
/// Bounds the arbiter's and the witness's packets per sink, whatever the cue rate.
constexpr Duration kMinUpdateInterval = 2ms;
/// How long a loss keeps the second route in use.
constexpr Duration kRelayDuration = 1s;

}  // namespace

void PeerLinks::observe_update(const MemberUpdate& update, bool is_relayed) {
  auto& peer = get_peer(update.sender);
  peer.round = update.round;
  if (update.requests_relay) peer.relay_request_time = context_.now;
  if (update.sequence > peer.received_sequence + (is_relayed ? 0 : 1) &&
      context_.now >= peer.loss_time + kRelayDuration / 2) {
    peer.is_due = true;
    peer.loss_time = context_.now;
  }
  // The sequence of a restarted peer begins again.
  if (!is_relayed || update.sequence > peer.received_sequence)
    peer.received_sequence = update.sequence;
  const auto& own = marker_.state;
  const auto& other = update.state;
  const bool lacks_close = own.is_closed && marker_.round.arbiter == context_.id &&
                           other.held > std::max(own.proposal, marker_.round.kept);
  // A sender in another round either needs the entry, or must hear that this sink needs it.
  const bool lacks_state = update.round != marker_.round.position || lacks_close ||
                           (update.is_repeat && other.release < own.release);
  peer.is_due = peer.is_due || lacks_state;
  peer.is_answer = peer.is_answer || (lacks_state && update.is_repeat);
}

bool PeerLinks::mark_changes(LogIndex permitted_index) {
  const auto& round = marker_.round;
  const auto& state = marker_.state;
  const bool is_new_round = std::exchange(sent_round_, round.position) != round.position;
  const bool has_progressed = is_new_round || state.release != sent_state_.release;
  const bool has_permitted =
      std::exchange(sent_permitted_index_, permitted_index) != permitted_index;
  if (!is_new_round && !has_permitted && state == sent_state_) return false;
  const auto previous = std::exchange(sent_state_, state);
  if (has_progressed) is_waiting_ = false;
  if (marker_.find_member(context_.id) == nullptr) return is_new_round;

  if (is_new_round || has_permitted || state.held > previous.held ||
      state.is_sealed != previous.is_sealed)
    get_peer(round.arbiter).is_due = true;
  const bool is_arbiter = round.arbiter == context_.id;
  if (is_arbiter && state.proposal > previous.proposal) get_peer(round.witness).is_due = true;
  const bool has_closed = state.is_closed && (is_new_round || !previous.is_closed ||
                                              state.proposal != previous.proposal);
  if ((is_arbiter && has_closed) ||
      (round.witness == context_.id && state.release > std::max(previous.release, round.release))) {
    for (auto& peer : peers_) peer.is_due = true;
  }
  return is_new_round || has_closed || state.is_sealed != previous.is_sealed;
}

void PeerLinks::mark_repeats() {
  const auto& round = marker_.round;
  const auto timeout = std::max(kMinPeerTimeout, 2 * context_.round_trip);
  bool is_due = context_.check_interval(next_refresh_time_, kRefreshInterval);
  if (marker_.state.held <= marker_.state.release) {
    is_waiting_ = false;
  } else {
    // The timer's first copy is the update that started the wait.
    const bool has_waited = std::exchange(is_waiting_, true);
    if (!has_waited) retransmission_.reset();
    is_due = (retransmission_.check_due(context_, timeout) && has_waited) || is_due;
  }
  if (!is_due) return;
  ++relay_attempt_;
  const auto& rig = context_.rig;
  for (const auto sink : rig.list_sinks()) {
    auto& peer = get_peer(sink);
    if (sink == round.arbiter || sink == round.witness ||
        rig.get_pair(sink) == rig.get_pair(context_.id) ||
        (round.arbiter == context_.id && peer.round < round.position))
      peer.is_due = peer.is_repeat = true;
  }
}

void PeerLinks::send_updates(LogIndex permitted_index, VoterSet healthy_voters) {
  const bool has_round_changed = mark_changes(permitted_index);
  mark_repeats();
  const auto& round = marker_.round;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    auto& peer = peers_[index];
    const auto sink = context_.rig.get_sink(index);
    if (!peer.is_due || sink == context_.id) continue;
    const bool is_critical =
        has_round_changed || peer.is_repeat ||
        std::minmax(context_.id, sink) == std::minmax(round.arbiter, round.witness);
    if (!is_critical && !context_.check_deadline(peer.send_time + kMinUpdateInterval)) continue;
    peer.is_due = false;
    peer.send_time = context_.now;
    const bool has_loss = context_.now < peer.loss_time + kRelayDuration;
    // A lost hold only defers a cue, and a member in doubt asks again for a lost release.
    const bool needs_relay = std::exchange(peer.is_answer, false) || is_critical || has_loss ||
                             context_.now < peer.relay_request_time + kRelayDuration;
    std::vector destinations{sink};
    if (const auto relay =
            choose_relay(context_.rig, healthy_voters, context_.id, sink, relay_attempt_);
        relay && needs_relay)
      destinations.push_back(*relay);
    context_.multicast_message(
        destinations,
        MemberUpdate{context_.id, sink, round.position,
                     peer.round < round.position ? std::optional(round) : std::nullopt,
                     marker_.state, permitted_index, std::exchange(peer.is_repeat, false),
                     ++peer.sent_sequence, has_loss});
  }
}

}  // namespace cuelock
