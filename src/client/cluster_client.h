#pragma once

#include <functional>
#include <span>
#include <vector>

#include "config/cluster_config.h"
#include "control/http_response.h"
#include "control/name_index.h"
#include "model/reply.h"
#include "model/request.h"
#include "model/status.h"

namespace cuelock {

inline constexpr Duration kDefaultRetryDuration = 3s;

struct NodeStatus {
  NodeId node;
  ClusterStatus status;
};

/// A blocking client of a running cluster. It has no mutable state, so threads may share it.
class ClusterClient {
 public:
  /// `config` must outlive the client.
  explicit ClusterClient(const ClusterConfig& config);

  /// Tries the voters in turn, with the same request_id, until the outcome is decided. Once every
  /// voter has been tried and `retry_duration` has elapsed, it returns `unconfirmed` if any
  /// attempt may have run, and otherwise the last refusal. An error means that nothing ran: no
  /// voter was reachable, or the server rejected the request or the token.
  [[nodiscard]] Result<Reply> submit_request(const Request& request,
                                             Duration retry_duration = kDefaultRetryDuration) const;
  /// The same for independent cues, sent as one array. Only undecided cues are retried.
  [[nodiscard]] std::vector<Result<Reply>> submit_cues(
      std::span<const Request> cues, Duration retry_duration = kDefaultRetryDuration) const;

  /// Permits a forced election on `voter`.
  [[nodiscard]] Result<> force_recovery(NodeId voter) const;

  /// `node` is a voter or the sink.
  [[nodiscard]] Result<ClusterStatus> get_node_status(NodeId node) const;
  /// From the first admitted voter that knows a leader. Otherwise from a recovering voter without
  /// one, whose alarm explains forced recovery, or from the first node that answers.
  [[nodiscard]] Result<NodeStatus> get_status() const;

  /// Polls get_status until `condition`, for example &ClusterStatus::redundant, is true.
  [[nodiscard]] Result<NodeStatus> wait_until(
      const std::function<bool(const ClusterStatus&)>& condition, Duration timeout) const;

 private:
  struct Submission;

  [[nodiscard]] Result<HttpResponse> call_node(NodeId node, std::string_view path,
                                               std::optional<std::string> body = {}) const;
  void submit_to_voter(NodeId voter, std::span<Submission* const> submissions) const;

  const ClusterConfig& config_;
  NameIndex names_;
};

}  // namespace cuelock
