#pragma once

// The rules that choose a request's frame or refuse it, as pure functions.

#include "model/media_table.h"
#include "sequencer/schedule_forecast.h"
#include "timeline/snapshot_builder.h"

namespace cuelock {

/// What the leader knows when it stamps.
struct StampInputs {
  const Rig& rig;
  const VoterStateMachine& state_machine;
  ShowTime now;
  SurfaceSet dark_surfaces;
  const MediaTable& media_table;
  const SnapshotBuilder& snapshots;
  /// The start of the last outage of a voter, or 0.
  ShowFrame voter_failure_frame;
  /// The start of each recent period in which the cluster refused requests.
  std::vector<ShowFrame> outage_frames;
  SinkLoad sink_load;
  /// See ReleasePacer.
  Duration release_budget{};
  /// A cache for one batch of requests.
  mutable ScheduleForecast forecast{state_machine};
};

/// Returns a StampedRequest or a RefusedRequest, whose reason is not kConsoleNotFollowed if
/// `may_take_over` is set.
[[nodiscard]] Operation stamp_request(Request request, const ForwardedRequests& source,
                                      const StampInputs& inputs, bool may_take_over = false);

/// The result of ConsoleFilter that `stamp_request` would use, or the refusal that precedes it.
[[nodiscard]] std::optional<ConsoleFilter::Rejection> find_console_rejection(
    Request request, const ForwardedRequests& source, const StampInputs& inputs);

/// Anchors address no surface and may be deferred without limit, so they are never refused.
[[nodiscard]] StampedRequest stamp_anchors(std::vector<ResolvedOperation> anchors,
                                           ShowFrame received_frame, const StampInputs& inputs);

/// The least time from a stamp to the cutoff of its frame.
[[nodiscard]] Duration get_cutoff_budget(const Rig& rig, const SinkLoad& load,
                                         Duration release_budget);

/// Gives the requests above `release_index` another frame. `miss_count` is the number of
/// consecutive missed cutoffs.
[[nodiscard]] Reschedule make_reschedule(LogIndex release_index, int miss_count,
                                         const StampInputs& inputs);

}  // namespace cuelock
