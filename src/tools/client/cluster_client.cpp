#include "client/cluster_client.h"

#include <boost/json/serialize.hpp>
#include <thread>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/reply_json.h"
#include "api/surface_json.h"
#include "client/client_responses.h"
#include "client/http_client.h"
#include "config/endpoint_resolver.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// A voter answers every request within 2 s.
constexpr Duration kPostTimeout = 2500ms;
/// Exceeds the timeouts of the system's resolver.
constexpr Duration kSinkLookupTimeout = 60s;
/// For loading or exporting the largest show.
constexpr Duration kShowTimeout = 60s;
constexpr Duration kManifestReadTimeout = 3s;
/// After this long without a leader, the show is read from any voter.
constexpr Duration kShowLeaderTimeout = 1s;
}  // namespace

Result<boost::json::value> parse_successful_response(const HttpResponse& response) {
  auto json = parse_json(response.body);
  if (!json || response.status / 100 == 2) return json;
  return make_error("HTTP {}: {}", response.status, ObjectReader(*json).read_string("message"));
}

ClusterClient::ClusterClient(const ClusterConfig& config, Duration hedge_delay)
    : config_(config), hedge_delay_(hedge_delay), names_(config.rig) {}

Result<std::string> ClusterClient::export_show() const {
  constexpr unsigned kServiceUnavailable = 503;
  const auto path = get_route(Endpoint::kShowFile).path;
  auto response = get_from_voter(path);
  // The voter may still be reading a manifest that the show needs.
  const auto deadline = read_monotonic_clock() + kManifestReadTimeout;
  while (response && response->status == kServiceUnavailable && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(kRetryInterval);
    response = get_from_voter(path);
  }
  if (response && response->status == kServiceUnavailable) {
    if (auto other = get_from_follower(path)) response = *std::move(other);
  }
  if (!response) return tl::unexpected(response.error());
  if (response->status / 100 == 2) return std::move(response->body);
  return tl::unexpected(parse_successful_response(*response).error());
}

Result<boost::json::value> ClusterClient::fetch_layers() const {
  return get_from_voter(get_route(Endpoint::kLayers).path).and_then(parse_successful_response);
}

Result<> ClusterClient::add_surface_groups(NameIndex& names) const {
  const auto show =
      get_from_voter(get_route(Endpoint::kShow).path).and_then(parse_successful_response);
  if (!show) return tl::unexpected(show.error());
  ObjectReader reader(*show);
  const auto groups = reader.read_objects<SurfaceGroup>("surface_groups", [&](const auto& json) {
    ObjectReader group(json);
    return group.make_result(SurfaceGroup{std::string(group.read_string("name")),
                                          read_surfaces(group, "surfaces", names)});
  });
  return reader.make_result(groups).map(
      [&](const auto& valid) { names.set_surface_groups(valid); });
}

Result<HttpResponse> ClusterClient::get_from_voter(std::string_view path) const {
  auto status = wait_for_leader(kShowLeaderTimeout);
  if (!status) status = fetch_status();
  return status.and_then([&](const NodeStatus& source) { return call_node(source.node, path); });
}

std::optional<HttpResponse> ClusterClient::get_from_follower(std::string_view path) const {
  const auto leader = wait_for_leader(kShowLeaderTimeout);
  if (!leader) return std::nullopt;
  // The second round finds the voters that were lagging, or reading a manifest, during the first.
  for (const Duration delay : {Duration(), kGetTimeout}) {
    std::this_thread::sleep_for(delay);
    for (const NodeId voter : config_.rig.list_nodes(Role::kVoter)) {
      if (voter == leader->node || !leader->healthy_voters[voter.value]) continue;
      const auto status = fetch_status(voter);
      if (!status || status->term != leader->term || status->last_index < leader->last_index)
        continue;
      if (auto response = call_node(voter, path); response && response->status / 100 == 2)
        return *std::move(response);
    }
  }
  return std::nullopt;
}

Result<NodeId> ClusterClient::select_sink_route() const {
  auto nodes = config_.rig.list_sinks();
  std::ranges::copy(config_.rig.list_nodes(Role::kVoter), std::back_inserter(nodes));
  const auto reaches_sink = [](const StatusResponse& response) {
    const auto& status = response.status;
    if (!status || status->recovery_state) return is_presenting(response);
    // A sink of a pair that does not present may be cut off from the one that does.
    return status->sinks.empty() || is_working_sink(response);
  };
  const StatusResponses responses = poll_nodes(nodes, reaches_sink, /*waits_for_all=*/true);
  for (const NodeId node : nodes) {
    if (responses.contains(node) && reaches_sink(responses.at(node))) return node;
  }
  const auto& [node, response] = select_best_response(responses);
  if (!response.is_reachable) return tl::unexpected(responses.at(nodes.front()).status.error());
  return node;
}

Result<Reply> ClusterClient::send_sink_command(SinkVerb verb, NodeId player) const {
  using enum Endpoint;
  /// Indexed by SinkVerb.
  constexpr std::array kEndpoints{kMute, kRestore, kTakeover, kDrain, kDrain};
  const Route& route = get_route(kEndpoints.at(static_cast<std::size_t>(verb)));
  boost::json::object body;
  // A sink without a partner learns new names only at its next restart.
  if (route.reads_json()) body["player"] = config_.rig.get_original_node_name(player);
  if (route.endpoint == kDrain) body["drained"] = verb == SinkVerb::kDrain;
  const auto read_reply = [&](const HttpResponse& response) {
    return parse_json(response.body).and_then([&](const auto& json) {
      return decode_reply(json, names_);
    });
  };
  const auto send_command = [&](NodeId node) {
    return call_node(node, route.path, serialize(body)).and_then(read_reply);
  };
  if (verb != SinkVerb::kMute) {
    // A node dates a command by its arrival, so a second copy could undo a later command.
    return select_sink_route().and_then([&](NodeId node) -> Result<Reply> {
      const auto response = call_node(node, route.path, serialize(body));
      if (!response) return Reply{.status = ReplyStatus::kUnconfirmed};
      return read_reply(*response);
    });
  }
  auto reply = config_.rig.has_sink_pairs() ? select_sink_route().and_then(send_command)
                                            : send_command(config_.rig.get_first_sink());
  if (reply && (!config_.rig.has_sink_pairs() || reply->status != ReplyStatus::kUnconfirmed))
    return reply;
  for (auto voters = config_.rig.list_nodes(Role::kVoter); !voters.empty();) {
    const StatusResponses responses = poll_nodes(voters, is_presenting, /*waits_for_all=*/true);
    const auto connected = std::ranges::find_if(
        responses, [](const auto& entry) { return is_presenting(entry.second); });
    if (connected == responses.end()) {
      // One voter suffices to keep the command until the sink returns.
      for (const auto& [voter, response] : responses) {
        if (!reply && response.status) reply = send_command(voter);
      }
      break;
    }
    std::erase(voters, connected->first);
    if (auto attempt = send_command(connected->first); attempt || !reply)
      reply = std::move(attempt);
    if (reply && reply->status != ReplyStatus::kUnconfirmed) break;
  }
  return reply;
}

Result<> ClusterClient::force_recovery(NodeId voter) const {
  const auto json =
      call_node(voter, get_route(Endpoint::kRecover).path, "").and_then(parse_successful_response);
  if (!json) return tl::unexpected(json.error());
  return {};
}

Result<> ClusterClient::move_fader(NodeId voter, std::size_t layer, double level,
                                   const std::stop_token& stop) const {
  const auto body = fmt::format(R"({{"surfaces":"all","layer":{},"level":{}}})", layer, level);
  return call_node(voter, get_route(Endpoint::kLevels).path, body, stop)
      .and_then(parse_successful_response)
      .map([](const auto& /*reply*/) {});
}

Result<std::string> ClusterClient::fetch_metrics(NodeId node) const {
  return call_node(node, kMetricsPath).and_then([](HttpResponse response) -> Result<std::string> {
    if (response.status != 200)
      return make_error("{} has status {}", kMetricsPath, response.status);
    return std::move(response.body);
  });
}

Result<HttpResponse> ClusterClient::call_node(NodeId node, std::string_view path,
                                              std::optional<std::string> body,
                                              const std::stop_token& stop) const {
  const auto& server = locator_.locate_node(node);
  // The sink answers at once, and a mute must soon try the voters instead.
  const auto timeout = body && !config_.rig.is_sink(node) ? kPostTimeout : kGetTimeout;
  // Another voter can replace one whose name is slow, but the sink may be the only node left.
  const auto lookup_timeout = config_.rig.is_sink(node) ? kSinkLookupTimeout : timeout;
  HttpCall call{server.list_hosts(),
                resolve_rig_host(config_, server, server.http_port, lookup_timeout, stop),
                path,
                config_.operator_token,
                std::move(body),
                timeout};
  if (path.starts_with(get_route(Endpoint::kShow).path)) call.timeout = kShowTimeout;
  if (config_.tls) call.tls_authority = config_.tls->authority;
  call.stop = stop;
  auto response = send_http_request(call);
  if (response || stop.stop_requested()) return response;
  locator_.refresh_location(node);
  const auto& successor = locator_.locate_node(node);
  // A POST to a voter may have run, which a refusal by the successor would hide from the caller.
  const bool is_repeatable = !call.body || config_.rig.is_sink(node);
  if (successor.id == server.id || !is_repeatable) return response;
  call.hosts = successor.list_hosts();
  call.addresses = resolve_rig_host(config_, successor, successor.http_port, lookup_timeout, stop);
  return send_http_request(call);
}

}  // namespace cuelock
