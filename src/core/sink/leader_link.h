#pragma once

#include <array>

#include "model/node.h"

namespace cuelock {

/// The sink's side of the exchange with the leader. It keeps the promise to ignore lower rounds,
/// and reports through every voter that has recently delivered a request.
class LeaderLink {
 public:
  explicit LeaderLink(NodeContext& context);

  void receive_request(NodeId sender, const ReleaseRequest& request);
  /// Sends `report` if it has changed or a request is unanswered.
  void send_report(ReleaseReport report);

  /// The latest request of the highest round.
  [[nodiscard]] const ReleaseRequest& get_request() const { return request_; }
  [[nodiscard]] bool is_leader_reachable() const;

 private:
  [[nodiscard]] bool can_postpone(ReleaseReport report);

  NodeContext& context_;
  ReleaseRequest request_;
  LocalTime request_time_ = kDistantPast;
  std::array<LocalTime, kMaxVoterCount> delivery_times_;
  ReleaseReport sent_report_;
  LocalTime report_time_ = kDistantPast;
  bool report_due_ = false;
};

}  // namespace cuelock
