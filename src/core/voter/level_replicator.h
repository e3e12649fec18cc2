#pragma once

#include "consensus/retransmission_timer.h"
#include "consensus/voter_store.h"
#include "voter/level_coalescer.h"

namespace cuelock {

/// Acknowledges fader moves once they would survive the end of this process, which takes a round
/// trip and no sync: a majority of the voters has them in memory. Without one, they are on this
/// voter's disk.
class LevelReplicator {
 public:
  /// Passes the stored moves to `levels`. Replies are appended to `replies`.
  LevelReplicator(NodeContext& context, VoterStore& store, LevelCoalescer& levels,
                  std::vector<AttemptReply>& replies);

  /// Answers `attempt` when the moves that `levels` has now are safe.
  void add_attempt(AttemptId attempt);
  void receive_copy(const Origin& origin, const LevelCopy& copy);
  void receive_reply(NodeId voter, const LevelCopyReply& reply);
  /// A majority of the voters answers within `reply_timeout`.
  void poll(Duration reply_timeout);

 private:
  struct WaitingAttempt {
    AttemptId id;
    std::int64_t sequence = 0;
    LocalTime store_time;
    /// FaderMove::serial of its last move.
    std::int64_t move_serial = 0;
  };

  [[nodiscard]] bool is_copied(std::int64_t sequence) const;
  [[nodiscard]] bool is_safe(std::int64_t sequence) const {
    return sequence <= synced_sequence_ || is_copied(sequence);
  }
  void store_moves();

  NodeContext& context_;
  VoterStore& store_;
  LevelCoalescer& levels_;
  std::vector<AttemptReply>& replies_;
  std::deque<WaitingAttempt> attempts_;
  std::int64_t last_sequence_ = 0;
  /// The last attempt whose moves each other voter has, indexed by NodeId.
  std::vector<std::int64_t> copied_sequences_;
  /// The same for the hard state, and for the disk.
  std::int64_t stored_sequence_ = 0;
  std::int64_t synced_sequence_ = 0;
  /// A majority has received the moves up to this FaderMove::serial, so no copy repeats them.
  std::int64_t copied_serial_ = 0;
  RetransmissionTimer copy_timer_;
  bool is_copy_repeated_ = false;
  LocalTime next_cleanup_time_ = kDistantPast;
};

}  // namespace cuelock
