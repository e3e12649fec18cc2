#pragma once

// What voters tell each other about the input of their clients, outside the log.

#include <vector>

#include "base/time.h"
#include "model/request.h"

namespace cuelock {

/// Asks a voter for a RetryReport. voter/retry_classifier.h explains both.
struct RetryQuery {
  LocalTime sent_at;
  /// The requests of which the sender must know whether they have been answered.
  std::vector<LogIndex> indexes;
};

/// The reply to a RetryQuery or, with only `answered_indexes`, an announcement.
struct RetryReport {
  /// The requests whose final answer the sender has just given to a client.
  std::vector<LogIndex> answered_indexes;
  Incarnation query_sender;
  RetryQuery query;
  /// For each of the query's `indexes`, how long the sender has known of an answer, or 0.
  std::vector<Duration> answer_ages;
  /// An earlier process of the sender may have answered a request that arrived by this frame.
  ShowFrame start_frame;
  /// VoterState::get_request_scope on the sender.
  std::int64_t scope = 0;
  /// The index of the last show load in the sender's log.
  LogIndex show_index;
};

/// Fader moves, which the receiver logs if the sender fails to.
struct LevelCopy {
  Cue moves;
  std::int64_t sequence = 0;
};

struct LevelCopyReply {
  Incarnation copy_sender;
  std::int64_t sequence = 0;
};

}  // namespace cuelock
