#pragma once

// What the verifier is given besides the ticks. Every time is a reading of the first sink's
// CLOCK_MONOTONIC.

#include <functional>
#include <optional>
#include <vector>

#include "model/devices.h"
#include "model/log.h"
#include "model/message.h"
#include "model/reply.h"
#include "model/request.h"
#include "model/status.h"

namespace cuelock {

/// Includes both ends.
struct TimeInterval {
  LocalTime start;
  LocalTime end;

  [[nodiscard]] bool contains(LocalTime time) const { return start <= time && time <= end; }
  bool operator==(const TimeInterval&) const = default;
};

/// One transmission of a request to one voter.
struct ClientAttempt {
  Request request;
  NodeId voter;
  LocalTime intended_at;
  LocalTime sent_at;
  /// Meaningful only with a `reply`.
  LocalTime replied_at;
  std::optional<Reply> reply;

  bool operator==(const ClientAttempt&) const = default;
};

/// Throughout `interval`, `voters` had no path to a majority, not even through other voters.
struct CutOff {
  VoterSet voters;
  TimeInterval interval;

  bool operator==(const CutOff&) const = default;
};

struct ClientHistory {
  std::vector<ClientAttempt> attempts;  ///< In any order.
  std::vector<CutOff> cut_offs;
  /// `attempts` has every attempt of every client since the cluster was created.
  bool complete = false;

  bool operator==(const ClientHistory&) const = default;
};

/// The logs on the disks after the show. A missing file is an empty log.
struct ClusterLogs {
  std::vector<Log> voters;  ///< Indexed by NodeId.
  std::vector<Log> sinks;   ///< Indexed by Rig::get_sink_index; may be shorter.
  /// StoredLog::clock_bounds of each log in turn.
  std::vector<ClockBound> clock_bounds;
};

/// The XXH3-64 of one media frame.
using MediaDigestFunction = std::function<std::uint64_t(MediaPosition)>;

struct VerifierInput {
  Rig rig;
  ClusterLogs logs;
  MediaDigestFunction get_media_digest;
  ClientHistory history;
  /// When the host did not run a thread that was ready. In any order; they may overlap.
  std::vector<TimeInterval> stalls;
  /// Rotation has removed the oldest frame logs.
  bool frame_logs_rotated = false;
  /// `rig` was read after the show, so its lead_frames may have been changed since.
  bool lead_may_differ = false;
  /// The files were copied from a running cluster, so the cue logs may outlast the frame logs.
  bool is_live_copy = false;
  /// The bytes of one media frame, until the next call. Only a clip with a region needs them.
  std::function<std::string_view(MediaPosition)> read_media_frame;
  /// The copy lacks the files of every sink of these, so nothing is known about their pictures.
  SurfaceSet unrecorded_surfaces;
};

}  // namespace cuelock
