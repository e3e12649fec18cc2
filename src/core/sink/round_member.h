#pragma once

#include <functional>

#include "sink/peer_links.h"
#include "sink/sink_log.h"

namespace cuelock {

/// One sink's steps in the release protocol of sink pairs: adopt, hold, propose, latch, close and
/// seal. docs/internals/sink-pairs.md gives the rules, and spec/pair_release.pml checks them.
class RoundMember {
 public:
  /// `advance_release` must store the position that it is given.
  RoundMember(NodeContext& context, SinkLog& log, std::function<void(LogPosition)> advance_release);

  void receive_update(NodeId origin, const MemberUpdate& update);
  /// `round` is committed.
  void adopt_round(const SinkRound& round);
  void seal_round(LogPosition round);

  /// Holds the log, up to its first entry before `open_frame`.
  void hold_entries(ShowFrame open_frame);
  /// This sink's surfaces permit a release up to `index`.
  void permit_release(LogIndex index);
  /// As the arbiter, proposes what it can up to `commit`, and closes a round that cannot proceed.
  /// `now` includes SinkLoad::cutoff_advance, and is empty without the show time.
  void arbitrate_round(LogPosition commit, std::optional<ShowTime> now);
  /// Returns true once per round that starts an era: on the arbiter, when every member has adopted
  /// it.
  [[nodiscard]] bool take_era_permit();
  /// Stores the marker, and then tells the other sinks what has changed.
  void flush(VoterSet healthy_voters);

  [[nodiscard]] const MemberMarker& get_marker() const { return marker_; }
  [[nodiscard]] bool is_member() const { return marker_.find_member(context_.id) != nullptr; }
  [[nodiscard]] bool is_arbiter() const { return is_member() && round_.arbiter == context_.id; }
  /// Only a later round without this member can have released more than it has held.
  [[nodiscard]] bool is_superseded() const { return state_.release > state_.held; }
  /// True while a release of this round may still need this sink's permission.
  [[nodiscard]] bool awaits_surfaces() const {
    return is_open() && own_.permitted_index < state_.held.index;
  }
  /// The unreleased requests that have yet to meet their cutoff.
  [[nodiscard]] std::span<const TimedRequest> list_movable_requests() const;

 private:
  /// What a member has sent in the adopted round.
  struct Hold {
    bool has_adopted = false;
    LogPosition held;
    DoubtList doubts;
    LogIndex permitted_index;
  };

  [[nodiscard]] bool is_witness() const { return is_member() && round_.witness == context_.id; }
  /// True if this member may hold and propose: the log has the round's own frames.
  [[nodiscard]] bool is_open() const;
  void receive_arbiter_update(const MemberState& arbiter);
  void learn_release(LogPosition release);
  void restart_latch_timer();
  void latch_proposal(LogPosition proposal);
  void close_round();
  void drop_holds_after(LogPosition proposal);
  void propose_release(LogPosition commit, ShowFrame open_frame);
  [[nodiscard]] std::optional<ShowFrame> find_unproposed_frame() const;
  [[nodiscard]] Hold& get_hold(NodeId sink) { return holds_[context_.rig.get_sink_index(sink)]; }

  NodeContext& context_;
  SinkLog& log_;
  std::function<void(LogPosition)> advance_release_;
  MemberMarker& marker_ = log_.store.get_member_marker();
  MemberState& state_ = marker_.state;
  const SinkRound& round_ = marker_.round;
  std::vector<Hold> holds_{context_.rig.sink_count};  ///< By sink index.
  Hold& own_ = get_hold(context_.id);
  /// Since when some member has been in doubt about an entry after the last proposal.
  LocalTime wait_start_ = kDistantFuture;
  /// The witness's answer to the oldest open proposal is overdue from then on.
  LocalTime latch_deadline_;
  PeerLinks links_{context_, marker_};
};

}  // namespace cuelock
