// The part of ClusterClient that polls the nodes and selects among their statuses.

#include <ranges>
#include <thread>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/status_json.h"
#include "client/client_responses.h"
#include "client/cluster_client.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// Higher for a node that knows more about the cluster.
enum class StatusRank : std::uint8_t {
  kUnreachable,
  kInvalid,
  kOther,
  kRecovering,
  kWithLeader,
  kHealthy,
  kComplete
};

StatusRank rank_status(const StatusResponse& response) {
  const auto& status = response.status;
  if (!status) return response.is_reachable ? StatusRank::kInvalid : StatusRank::kUnreachable;
  if (status->recovery_state != RecoveryState::kAdmitted)
    return status->recovery_state && !status->leader ? StatusRank::kRecovering : StatusRank::kOther;
  if (!status->leader) return StatusRank::kOther;
  if (!status->healthy_voters[status->node.value]) return StatusRank::kWithLeader;
  return status->presenting ? StatusRank::kComplete : StatusRank::kHealthy;
}

const StatusResponse& select_sink_response(const StatusResponses& responses) {
  const auto sinks = responses | std::views::values;
  const auto working = std::ranges::find_if(sinks, is_working_sink);
  return working != sinks.end() ? *working : select_best_response(responses).second;
}

/// The leader's own status, if no voter of a majority has a later term.
const NodeStatus* find_leader_status(const StatusResponses& responses, std::size_t voter_count) {
  const NodeStatus* leader = nullptr;
  Term latest_term;
  std::size_t admitted_count = 0;
  for (const auto& [voter, response] : responses) {
    const auto& status = response.status;
    if (!status || status->recovery_state != RecoveryState::kAdmitted) continue;
    ++admitted_count;
    latest_term = std::max(latest_term, status->term);
    if (status->leader == voter && status->term == latest_term) leader = &*status;
  }
  const bool is_confirmed =
      admitted_count > voter_count / 2 && leader != nullptr && leader->term == latest_term;
  return is_confirmed ? leader : nullptr;
}

std::string describe_problems(const Result<NodeStatus>& latest) {
  if (!latest) return " " + latest.error().message;
  std::string text;
  for (const auto& alarm : latest->read_alarms()) text += " " + alarm.message;
  return text.empty() ? " the cluster reports no alarm" : text;
}

}  // namespace

bool is_complete(const StatusResponse& response) {
  return rank_status(response) == StatusRank::kComplete;
}

bool is_presenting(const StatusResponse& response) {
  return response.status && response.status->presenting;
}

bool is_working_sink(const StatusResponse& response) {
  const auto& status = response.status;
  return status &&
         (status->sinks.empty() ? status->presenting : status->is_presenting(status->node));
}

const StatusResponses::value_type& select_best_response(const StatusResponses& responses) {
  return *std::ranges::max_element(responses, {},
                                   [](const auto& entry) { return rank_status(entry.second); });
}

std::vector<Alarm> NodeStatus::read_alarms() const {
  std::vector<Alarm> alarms;
  for (const auto& element : ObjectReader(json).read_array("alarms")) {
    ObjectReader alarm(element);
    alarms.push_back({alarm.read_string("code"), std::string(alarm.read_string("message"))});
  }
  return alarms;
}

StatusResponse ClusterClient::request_status(NodeId node, const std::stop_token& stop) const {
  const auto response = call_node(node, kStatusPath, {}, stop);
  auto json = response.and_then(parse_successful_response);
  if (!json) return {tl::unexpected(json.error()), response.has_value()};
  return {decode_status(*json, names_).map([&](const ClusterStatus& status) {
            return NodeStatus{status, node, std::move(*json)};
          }),
          true};
}

StatusPoller ClusterClient::make_poller() const {
  return StatusPoller(std::bind_front(&ClusterClient::request_status, this));
}

StatusResponses ClusterClient::poll_nodes(std::span<const NodeId> nodes,
                                          bool (*is_sufficient)(const StatusResponse&),
                                          bool waits_for_all) const {
  const auto has_sufficient = [&](const StatusResponses& responses) {
    return std::ranges::any_of(responses | std::views::values, is_sufficient);
  };
  StatusPoller poller = make_poller();
  for (const NodeId node : nodes) {
    poller.add_node(node);
    auto responses = poller.wait_until(
        [&](const auto& latest) { return latest.contains(node) || has_sufficient(latest); },
        hedge_delay_);
    if (has_sufficient(responses)) return responses;
  }
  return poller.wait_until([&](const StatusResponses& responses) {
    return responses.size() == nodes.size() || has_sufficient(responses) ||
           (!waits_for_all &&
            std::ranges::any_of(responses | std::views::values, &StatusResponse::is_reachable));
  });
}

Result<NodeStatus> ClusterClient::fetch_status(NodeId node) const {
  return request_status(node).status;
}

Result<NodeStatus> ClusterClient::fetch_sink_status(std::span<const NodeId> sinks) const {
  if (sinks.size() == 1) return fetch_status(sinks.front());
  return select_sink_response(poll_nodes(sinks, is_working_sink, /*waits_for_all=*/true)).status;
}

Result<NodeStatus> ClusterClient::fetch_status() const {
  StatusResponses responses =
      poll_nodes(config_.rig.list_nodes(Role::kVoter), is_complete, /*waits_for_all=*/true);
  if (!select_best_response(responses).second.status) {
    StatusResponses sinks =
        poll_nodes(config_.rig.list_sinks(), is_working_sink, /*waits_for_all=*/true);
    if (const auto& status = select_sink_response(sinks).status) return status;
    responses.merge(sinks);
  }
  if (const auto& status = select_best_response(responses).second.status) return status;
  std::string errors;
  for (const auto& [node, response] : responses) {
    errors +=
        fmt::format("\n  {}: {}", config_.rig.get_node_name(node), response.status.error().message);
  }
  return make_error("no node returned its status; is the cluster running?{}", errors);
}

Result<NodeStatus> ClusterClient::wait_for_leader(Duration timeout) const {
  const auto deadline = read_monotonic_clock() + timeout;
  const std::size_t voter_count = config_.rig.voter_count;
  StatusPoller poller = make_poller();
  for (const auto voter : config_.rig.list_nodes(Role::kVoter)) poller.add_node(voter);
  // Every voter has a new result at least once per call timeout, which evaluates the deadline.
  const StatusResponses responses = poller.wait_until([&](const StatusResponses& latest) {
    return find_leader_status(latest, voter_count) != nullptr ||
           (latest.size() == voter_count && read_monotonic_clock() >= deadline);
  });
  if (const NodeStatus* status = find_leader_status(responses, voter_count)) return *status;
  return make_error("no leader is confirmed by a majority of the voters; see `cuelock status`");
}

Result<NodeStatus> ClusterClient::wait_until(
    const std::function<bool(const ClusterStatus&)>& condition, Duration timeout) const {
  const auto deadline = read_monotonic_clock() + timeout;
  auto latest = fetch_status();
  for (; !latest || !condition(*latest); latest = fetch_status()) {
    if (read_monotonic_clock() >= deadline) {
      return make_error("timed out after {} ms:{}", timeout / 1ms, describe_problems(latest));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return latest;
}

}  // namespace cuelock
