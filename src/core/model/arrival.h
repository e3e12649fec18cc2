#pragma once

#include "model/reply.h"

namespace cuelock {

/// When an input reached its host. A datagram has an exact time. A stream does not tell when each
/// part of a backlog arrived, so input that waited through a stall has only an interval.
struct Arrival {
  LocalTime latest;
  Duration uncertainty{};
  /// Only the inputs of one stream are known to be in order. 0 for a datagram.
  std::uint64_t stream_id = 0;
  /// When the operator gave the command, if the client reports that. All its copies share this
  /// time.
  LocalTime issue_time = kDistantFuture;
  /// Whether other input precedes and follows this one in a TCP backlog. `latest` is the time of
  /// the backlog's last byte.
  bool has_earlier_input = false;
  bool has_later_input = false;
  /// It starts playback, and may have arrived before or after a stop from another socket.
  bool is_order_unknown = false;

  /// The arrival that orders a write to an output register, so that a late copy is not a new write.
  [[nodiscard]] Arrival date_from_issue() const {
    return issue_time < latest ? Arrival{issue_time, {}, stream_id} : *this;
  }
  [[nodiscard]] LocalTime get_earliest() const { return latest - uncertainty; }
  /// True if the input may be stale and has no exact time. A cue must then not run.
  [[nodiscard]] bool is_expired(LocalTime now) const {
    return uncertainty > Duration() && now - get_earliest() > kMaxInputStall;
  }
};

}  // namespace cuelock
