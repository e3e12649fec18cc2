#pragma once

#include <algorithm>
#include <memory>
#include <variant>
#include <vector>

#include "model/host_table.h"
#include "model/reply.h"
#include "model/request.h"
#include "model/resolution.h"
#include "model/sink_round.h"

namespace cuelock {

/// A leader's first entry. Committing it commits every entry of earlier terms.
struct TermStart {
  bool operator==(const TermStart&) const = default;
};

/// Once this entry commits without it, that incarnation of `voter` votes and counts again.
struct Readmit {
  NodeId voter;
  Incarnation incarnation;
  bool operator==(const Readmit&) const = default;
};

/// The scope of the requests that change the performance, which must outlive that change.
inline constexpr std::int64_t kPermanentScope = -1;

/// An accepted request. An untimed one has only `received_frame`. An empty request_id marks a
/// request of the leader's own: an anchor, or the automatic change of an optional surface.
struct StampedRequest {
  Request request;
  ShowFrame received_frame;
  ShowFrame requested_frame;
  /// Provisional until the entry is released: a later Reschedule may move it.
  ShowFrame assigned_frame;
  SurfaceSet skipped_surfaces;
  /// The cue that a Cancel removes, or the entry that caused kDuplicateGo, kBroadcastCopy,
  /// kConsoleNotFollowed or kEarlierGoRefused.
  LogIndex target_index;
  /// The frame of a Cancel's target. With kDuplicateGo, the last frame of a voter failure. With
  /// another refusal of a resolved command, the frame of that refusal.
  ShowFrame target_frame;
  /// Set for a TransportCommand, unless it was refused before it could be resolved. A duplicate
  /// GO has one, with only its list and cue, if it is ambiguous.
  std::shared_ptr<const Resolution> resolution;
  /// Set for a Cue that changes a layer on which some cue of a list has an auto-follow.
  bool affects_follows = false;
  /// A request id is unique within a scope: the number of decided changes of performance.
  std::int64_t request_scope = 0;
  /// `sender` plus `last_sequence` of the ForwardedRequests that carried the request, or 0.
  /// Incarnations are random, so the ids of different processes do not overlap.
  std::uint64_t forward_id = 0;
  /// If the request sets levels: fader moves that arrived before this time do not replace them.
  ShowTime level_time;

  [[nodiscard]] SurfaceSet get_addressed_surfaces() const {
    return resolution ? resolution->surfaces : cuelock::get_addressed_surfaces(request);
  }
  /// The surfaces that must hold and confirm this request.
  [[nodiscard]] SurfaceSet get_required_surfaces() const {
    return get_addressed_surfaces() - skipped_surfaces;
  }
  /// Null unless this is a cue whose actions concern only their own surfaces.
  [[nodiscard]] const Cue* get_plain_cue() const {
    return affects_follows ? nullptr : std::get_if<Cue>(&request.command);
  }
  bool operator==(const StampedRequest&) const = default;
};

struct Refusal {
  RefusalReason reason = RefusalReason::kNone;
  SurfaceSet failed_surfaces;
  std::vector<NodeId> failed_players;
  std::string dependent_cue;
  bool operator==(const Refusal&) const = default;
};

/// A request that was refused when it was stamped. It is logged so that no retry can run.
struct RefusedRequest {
  StampedRequest stamped;
  Refusal refusal;
  bool operator==(const RefusedRequest&) const = default;
};

struct RefusedEntry {
  LogIndex index;
  Refusal refusal;
  bool operator==(const RefusedEntry&) const = default;
};

/// Starts a round. It applies to the timed requests between `release_index` and itself: those in
/// `refused_entries` never run, the others run at `frame` at the earliest and also skip the
/// surfaces in `out_of_service`, which include the dark ones.
struct Reschedule {
  LogIndex release_index;
  ShowFrame frame;
  SurfaceSet out_of_service;
  std::vector<RefusedEntry> refused_entries;  ///< In ascending index order.
  /// The frame in which the leader appended this entry. 0 before log format 4.
  ShowFrame decision_frame;
  /// `release_index` is the highest index that a lost sink may have released.
  bool is_release_unknown = false;
  /// Set in a rig with sink pairs. `release_index` is then that of SinkRound::kept.
  std::optional<SinkRound> sinks;

  /// Null unless the entry at `index` is refused.
  [[nodiscard]] const Refusal* find_refusal(LogIndex index) const {
    const auto found = std::ranges::lower_bound(refused_entries, index, {}, &RefusedEntry::index);
    return found != refused_entries.end() && found->index == index ? &found->refusal : nullptr;
  }
  bool operator==(const Reschedule&) const = default;
};

struct UnconfirmedCue {
  LogIndex index;
  SurfaceSet surfaces;
  bool operator==(const UnconfirmedCue&) const = default;
};

/// Decides the replies to the timed requests up to `last_index`, all of which are released.
/// Those not in `unconfirmed_cues` are acknowledged.
struct Outcome {
  LogIndex last_index;
  std::vector<UnconfirmedCue> unconfirmed_cues;  ///< In ascending index order.
  /// Every request above `last_index` has a later frame. Set by the leader.
  ShowFrame settled_frame;
  bool operator==(const Outcome&) const = default;
};

struct Takeover {
  SurfaceId surface;
  Epoch epoch;
  ShowFrame frame;
  bool operator==(const Takeover&) const = default;
};

/// An audit record of leases that the sink has already granted.
struct TakeoverList {
  std::vector<Takeover> takeovers;
  bool operator==(const TakeoverList&) const = default;
};

/// The content of a log entry.
using Operation = std::variant<TermStart, Readmit, StampedRequest, RefusedRequest, Reschedule,
                               Outcome, TakeoverList, HostAssignment>;

[[nodiscard]] inline bool is_timed(const Request& request) {
  return !std::holds_alternative<ServiceChange>(request.command) &&
         !std::holds_alternative<ShowPart>(request.command) &&
         !std::holds_alternative<RigChange>(request.command);
}

/// True for the operations that determine frames.
[[nodiscard]] inline bool is_timed(const Operation& operation) {
  if (const auto* stamped = std::get_if<StampedRequest>(&operation))
    return is_timed(stamped->request);
  return std::holds_alternative<Reschedule>(operation);
}

}  // namespace cuelock
