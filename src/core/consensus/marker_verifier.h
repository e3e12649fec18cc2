#pragma once

#include "consensus/voter_store.h"

namespace cuelock {

/// Decides whether a distrusted marker is current, if no leader can readmit its voter.
///
/// A voter that ran on another host counted there only after a majority without it had stored its
/// Readmit entry. So the marker is current if the other members of any majority lack such an entry.
class MarkerVerifier {
 public:
  MarkerVerifier(NodeContext& context, VoterStore& store) : context_(context), store_(store) {}

  /// May read a long suffix of the log, so it must not delay a leader or its followers.
  void answer_query(const Origin& origin, const ReadmissionQuery& query);
  void receive_report(NodeId sender, const ReadmissionReport& report);
  /// `has_sink_release` is true if the sink is reachable and the log has its release.
  void poll(bool has_sink_release);

  /// True if the other members of a majority know of no readmission.
  [[nodiscard]] bool has_witness_majority() const { return completes_majority(witnesses_); }

 private:
  [[nodiscard]] bool completes_majority(VoterSet others) const;

  NodeContext& context_;
  VoterStore& store_;
  VoterSet witnesses_;
  VoterSet admitted_witnesses_;
  LocalTime first_query_time_ = kDistantFuture;
  LocalTime next_query_time_ = kDistantPast;
};

}  // namespace cuelock
