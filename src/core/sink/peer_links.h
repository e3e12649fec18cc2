#pragma once

#include "consensus/retransmission_timer.h"
#include "model/node.h"

namespace cuelock {

/// Sends a sink's MemberState to the sinks that need each change, and repeats it while in doubt.
class PeerLinks {
 public:
  PeerLinks(NodeContext& context, const MemberMarker& marker)
      : context_(context), marker_(marker), peers_(context.rig.sink_count) {}

  /// Notes whether the sender lacks something that this sink knows.
  void observe_update(const MemberUpdate& update, bool is_relayed);
  void send_updates(LogIndex permitted_index, VoterSet healthy_voters);

 private:
  struct Peer {
    /// The round in its last update.
    LogPosition round;
    bool is_due = false;
    bool is_repeat = false;
    /// The peer has repeated its update, so it may have missed a direct one.
    bool is_answer = false;
    LocalTime send_time = kDistantPast;
    std::int64_t sent_sequence = 0;
    std::int64_t received_sequence = 0;
    /// When this sink missed a direct update from the peer, and when the peer reported the same.
    LocalTime loss_time = kDistantPast;
    LocalTime relay_request_time = kDistantPast;
  };

  /// Returns whether the round, its seal or its close has changed.
  bool mark_changes(LogIndex permitted_index);
  void mark_repeats();
  [[nodiscard]] Peer& get_peer(NodeId sink) { return peers_.at(context_.rig.get_sink_index(sink)); }

  NodeContext& context_;
  const MemberMarker& marker_;
  std::vector<Peer> peers_;  ///< By sink index.
  LogPosition sent_round_;
  MemberState sent_state_;
  LogIndex sent_permitted_index_;
  RetransmissionTimer retransmission_;
  /// False from the last progress until the first timeout.
  bool is_waiting_ = false;
  LocalTime next_refresh_time_ = kDistantPast;
  std::size_t relay_attempt_ = 0;
};

}  // namespace cuelock
