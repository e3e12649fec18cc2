#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <span>
#include <vector>

#include "api/alarms.h"
#include "api/http_response.h"
#include "api/name_index.h"
#include "client/node_locator.h"
#include "client/status_poller.h"
#include "config/cluster_config.h"
#include "model/message.h"
#include "model/reply.h"
#include "model/request.h"
#include "model/status.h"

namespace cuelock {

inline constexpr Duration kDefaultRetryDuration = 3s;
/// After this long without a voter's status, the next voter is asked as well.
inline constexpr Duration kDefaultHedgeDelay = 20ms;

[[nodiscard]] inline bool is_acknowledged(const Result<Reply>& reply) {
  return reply && reply->status == ReplyStatus::kAcknowledged;
}

/// Whether every retry would get the same reply, or would undo the command that superseded it.
[[nodiscard]] inline bool is_decided(const Reply& reply) {
  if (reply.status == ReplyStatus::kRefused)
    return is_final(reply.reason) || reply.reason == RefusalReason::kSuperseded;
  return reply.status == ReplyStatus::kAcknowledged || !reply.failed_surfaces.empty();
}

/// A blocking client of a running cluster. Threads may share it.
class ClusterClient {
 public:
  /// `config` must outlive the client.
  explicit ClusterClient(const ClusterConfig& config, Duration hedge_delay = kDefaultHedgeDelay);

  /// Tries the voters in turn, healthy ones first, with the same request_id, until the outcome is
  /// decided. Once every voter has been tried and `retry_duration` has elapsed, it returns
  /// `unconfirmed` if any attempt may have run, and otherwise the last refusal. An error means that
  /// nothing ran: no voter was reachable, or the server rejected the request or the token. A voter
  /// counts max_delay_frames from its own receipt, so that limit also ends the retries. The default
  /// limit does so only for a request that fires a cue, and counts from the first attempt.
  [[nodiscard]] Result<Reply> submit_request(const Request& request,
                                             Duration retry_duration = kDefaultRetryDuration) const;
  /// The same for independent cues, sent as one array. Only undecided cues are retried.
  /// `prior_delay` is the time that the caller has already waited for the cluster.
  [[nodiscard]] std::vector<Result<Reply>> submit_cues(
      std::span<const Request> cues, Duration retry_duration = kDefaultRetryDuration,
      Duration prior_delay = {}) const;

  /// Asks a sink itself, so it needs no voter, and then the voters that reach one. Only a
  /// mute is sent more than once.
  [[nodiscard]] Result<Reply> send_sink_command(SinkVerb verb, NodeId player = {}) const;

  /// Loads the text of a show file, with the retries of submit_request.
  [[nodiscard]] Result<Reply> load_show(std::string_view text,
                                        Duration retry_duration = kDefaultRetryDuration) const;
  /// The loaded show as a show file, from the leader if there is one and it has the manifests.
  [[nodiscard]] Result<std::string> export_show() const;
  /// The body of GET /v1/layers.
  [[nodiscard]] Result<boost::json::value> fetch_layers() const;
  /// Adds the surface groups of the loaded show to `names`.
  [[nodiscard]] Result<> add_surface_groups(NameIndex& names) const;

  /// Permits a forced election on `voter`.
  [[nodiscard]] Result<> force_recovery(NodeId voter) const;

  /// Sets the level of `layer` on all surfaces, with one attempt.
  [[nodiscard]] Result<> move_fader(NodeId voter, std::size_t layer, double level,
                                    const std::stop_token& stop) const;

  /// From any sink that answers, preferably one that presents. Each answers for the whole rig.
  [[nodiscard]] Result<NodeStatus> fetch_sink_status() const {
    return fetch_sink_status(config_.rig.list_sinks());
  }
  [[nodiscard]] Result<NodeStatus> fetch_sink_status(std::span<const NodeId> sinks) const;
  /// `node` is a voter or a sink.
  [[nodiscard]] Result<NodeStatus> fetch_status(NodeId node) const;
  /// The Prometheus text of a voter or the sink.
  [[nodiscard]] Result<std::string> fetch_metrics(NodeId node) const;
  /// From an admitted voter that knows a leader, preferably a healthy one that hears the sink.
  /// Otherwise from a recovering voter without one, whose alarm explains forced recovery, or from
  /// the first node that answers.
  [[nodiscard]] Result<NodeStatus> fetch_status() const;
  /// From the leader of the latest term of a majority, so it reflects every acknowledged request.
  [[nodiscard]] Result<NodeStatus> wait_for_leader(Duration timeout) const;

  /// Polls fetch_status until `condition`, for example &ClusterStatus::redundant, is true.
  [[nodiscard]] Result<NodeStatus> wait_until(
      const std::function<bool(const ClusterStatus&)>& condition, Duration timeout) const;

 private:
  struct Submission;

  [[nodiscard]] Result<HttpResponse> call_node(NodeId node, std::string_view path,
                                               std::optional<std::string> body = {},
                                               const std::stop_token& stop = {}) const;
  [[nodiscard]] StatusResponse request_status(NodeId node, const std::stop_token& stop = {}) const;
  [[nodiscard]] StatusPoller make_poller() const;
  /// Adds `nodes` to a poller one by one, until one's status `is_sufficient`. If none is, it waits
  /// for every node's result, or only for a reachable node.
  [[nodiscard]] StatusResponses poll_nodes(std::span<const NodeId> nodes,
                                           bool (*is_sufficient)(const StatusResponse&),
                                           bool waits_for_all) const;
  [[nodiscard]] Result<HttpResponse> get_from_voter(std::string_view path) const;
  /// A successful response of a follower that has every entry of the leader's log.
  [[nodiscard]] std::optional<HttpResponse> get_from_follower(std::string_view path) const;
  /// The kernel accepts connections for a stalled voter. Without this probe a request would wait
  /// for its whole timeout, and could still run whenever that voter resumes.
  [[nodiscard]] Result<NodeId> select_voter(std::span<const NodeId> voters) const;
  /// A sink that answers, or else a voter, preferably one that hears a sink.
  [[nodiscard]] Result<NodeId> select_sink_route() const;
  /// Sends the requests with these indexes to a voter.
  using Sender = std::function<Result<HttpResponse>(NodeId, std::span<const std::size_t>,
                                                    const std::stop_token&)>;
  [[nodiscard]] std::vector<Result<Reply>> submit_until_decided(std::vector<Submission> submissions,
                                                                Duration retry_duration,
                                                                const Sender& send_requests) const;
  void submit_to_voter(NodeId voter, std::span<const std::size_t> indexes,
                       const Sender& send_requests, std::vector<Submission>& submissions) const;
  /// Whether another voter reports `voter` as unhealthy before `deadline` and before `stop`.
  [[nodiscard]] bool wait_until_unhealthy(NodeId voter, LocalTime deadline,
                                          const std::stop_token& stop) const;

  const ClusterConfig& config_;
  Duration hedge_delay_;
  NameIndex names_;
  mutable NodeLocator locator_{config_};
};

}  // namespace cuelock
