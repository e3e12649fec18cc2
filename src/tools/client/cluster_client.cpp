#include "client/cluster_client.h"

#include <boost/json/serialize.hpp>
#include <condition_variable>
#include <ranges>
#include <thread>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/reply_json.h"
#include "api/request_json.h"
#include "api/staged_media.h"
#include "api/status_json.h"
#include "api/surface_json.h"
#include "client/http_client.h"
#include "config/endpoint_resolver.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kGetTimeout = 500ms;
/// A voter answers every request within 2 s.
constexpr Duration kPostTimeout = 2500ms;
/// Exceeds the timeouts of the system's resolver.
constexpr Duration kSinkLookupTimeout = 60s;
/// For loading or exporting the largest show.
constexpr Duration kShowTimeout = 60s;
constexpr Duration kManifestReadTimeout = 3s;
constexpr Duration kRetryInterval = 20ms;
/// After this long without a leader, the show is read from any voter.
constexpr Duration kShowLeaderTimeout = 1s;
/// Even with a max_delay_frames of 0, a request may pass over voters that refuse it at once.
constexpr Duration kMinSendWindow = 100ms;
/// After this long without a reply, the other voters are asked about the voter's health.
constexpr Duration kHealthCheckDelay = 200ms;

/// The body of a successful response, or else the server's message as an error.
Result<boost::json::value> parse_successful_response(const HttpResponse& response) {
  auto json = parse_json(response.body);
  if (!json || response.status / 100 == 2) return json;
  return make_error("HTTP {}: {}", response.status, ObjectReader(*json).read_string("message"));
}

bool is_token_rejected(const Result<HttpResponse>& response) {
  constexpr unsigned kUnauthorized = 401;
  constexpr unsigned kForbidden = 403;
  return response && (response->status == kUnauthorized || response->status == kForbidden);
}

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

bool is_complete(const StatusResponse& response) {
  return rank_status(response) == StatusRank::kComplete;
}

bool is_presenting(const StatusResponse& response) {
  return response.status && response.status->presenting;
}

/// The responding sink itself has a picture, whatever the other sinks do.
bool is_working_sink(const StatusResponse& response) {
  const auto& status = response.status;
  return status &&
         (status->sinks.empty() ? status->presenting : status->is_presenting(status->node));
}

/// The first of the highest rank. `responses` must not be empty.
const StatusResponses::value_type& select_best_response(const StatusResponses& responses) {
  return *std::ranges::max_element(responses, {},
                                   [](const auto& entry) { return rank_status(entry.second); });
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

bool plays_staged_asset(const Request& request, const Rig& rig) {
  const auto has_staged_asset = [&](const auto& owner) {
    return std::ranges::any_of(owner.actions, [&](const Action& action) {
      return action.asset.value >= rig.assets.size();
    });
  };
  if (const auto* cue = std::get_if<Cue>(&request.command)) return has_staged_asset(*cue);
  const auto* command = std::get_if<TransportCommand>(&request.command);
  return command != nullptr && std::ranges::any_of(command->operations, has_staged_asset);
}

bool fires_cue(const Request& request) {
  return std::holds_alternative<Cue>(request.command) ||
         (!has_verb(request, is_panic) && has_verb(request, [](TransportVerb verb) {
           using enum TransportVerb;
           return verb == kGo || verb == kStart || verb == kGoto || verb == kBack ||
                  verb == kActions;
         }));
}

}  // namespace

std::vector<Alarm> NodeStatus::read_alarms() const {
  std::vector<Alarm> alarms;
  for (const auto& element : ObjectReader(json).read_array("alarms")) {
    ObjectReader alarm(element);
    alarms.push_back({alarm.read_string("code"), std::string(alarm.read_string("message"))});
  }
  return alarms;
}

/// What the attempts so far have established about one request.
struct ClusterClient::Submission {
  /// No retry starts later.
  LocalTime send_deadline = kDistantFuture;
  /// No attempt starts later. The first one leaves time for a probe on a slow link.
  LocalTime first_send_deadline = kDistantFuture;
  /// If set, `send_deadline` is this long after the start of the first attempt.
  std::optional<Duration> retry_window;
  bool was_sent = false;
  Result<Reply> result = make_error("no voter was ready in time");
  bool decided = false;
  /// `result` is a voter's rejection of the token, which another voter may accept.
  bool has_token_error = false;

  void begin_attempt() {
    if (!std::exchange(was_sent, true) && retry_window)
      send_deadline = read_monotonic_clock() + *retry_window;
  }

  void record_attempt(Result<Reply> attempt) {
    const bool may_have_run = result && result->status == ReplyStatus::kUnconfirmed;
    decided = attempt ? is_decided(*attempt) : !may_have_run;
    // A refusal that is not final says nothing about an earlier attempt.
    if (decided || !may_have_run) result = std::move(attempt);
    has_token_error = false;
  }

  void record_token_error(Error error) {
    if (result) return;
    result = tl::unexpected(std::move(error));
    has_token_error = true;
  }

  void check_send_deadline() {
    if (read_monotonic_clock() < (was_sent ? send_deadline : first_send_deadline)) return;
    decided = true;
    if (!result) result = make_error("max_delay_frames has passed; {}", result.error().message);
  }
};

ClusterClient::ClusterClient(const ClusterConfig& config, Duration hedge_delay)
    : config_(config), hedge_delay_(hedge_delay), names_(config.rig) {}

Result<Reply> ClusterClient::submit_request(const Request& request, Duration retry_duration) const {
  return submit_cues({&request, 1}, retry_duration).front();
}

std::vector<Result<Reply>> ClusterClient::submit_cues(std::span<const Request> cues,
                                                      Duration retry_duration,
                                                      Duration prior_delay) const {
  // Reading many manifests takes seconds, and a panic must not wait for that.
  std::optional<NameIndex> staged_names;
  if (std::ranges::any_of(cues,
                          [&](const Request& cue) { return plays_staged_asset(cue, config_.rig); }))
    staged_names = load_name_index(config_);
  const Rig& rig = staged_names ? staged_names->get_rig() : config_.rig;
  const LocalTime start_time = read_monotonic_clock() - prior_delay;
  std::vector<Submission> submissions;
  for (const Request& cue : cues) {
    Submission& submission = submissions.emplace_back();
    if (cue.at_frame) continue;
    const Duration max_delay = cue.max_delay_frames * config_.rig.frame_rate.get_period();
    if (cue.max_delay_frames == kDefaultMaxDelayFrames) {
      // A late panic, stop or activation is better than none.
      if (fires_cue(cue)) submission.retry_window = max_delay;
      continue;
    }
    submission.send_deadline = start_time + std::max(kMinSendWindow, max_delay);
    submission.first_send_deadline = start_time + std::max(kGetTimeout, max_delay);
  }
  return submit_until_decided(
      std::move(submissions), retry_duration, [&](NodeId voter, auto indexes, const auto& stop) {
        boost::json::array bodies;
        for (const auto index : indexes) bodies.emplace_back(encode_request(cues[index], rig));
        return call_node(voter, get_request_path(cues.front()),
                         bodies.size() == 1 ? serialize(bodies.front()) : serialize(bodies), stop);
      });
}

Result<Reply> ClusterClient::load_show(std::string_view text, Duration retry_duration) const {
  const auto send_show = [&](NodeId voter, auto /*indexes*/, const auto& stop) {
    return call_node(voter, get_route(Endpoint::kLoadShow).path, std::string(text), stop);
  };
  return submit_until_decided({Submission()}, retry_duration, send_show).front();
}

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

std::vector<Result<Reply>> ClusterClient::submit_until_decided(std::vector<Submission> submissions,
                                                               Duration retry_duration,
                                                               const Sender& send_requests) const {
  std::vector<std::size_t> undecided(submissions.size());
  std::iota(undecided.begin(), undecided.end(), 0);

  const auto deadline = read_monotonic_clock() + retry_duration;
  const auto remove_decided = [&] {
    std::erase_if(undecided, [&](std::size_t index) { return submissions[index].decided; });
  };
  auto untried_voters = config_.rig.list_nodes(Role::kVoter);
  while (!undecided.empty()) {
    if (untried_voters.empty()) {
      if (read_monotonic_clock() >= deadline || submissions[undecided[0]].has_token_error) break;
      std::this_thread::sleep_for(kRetryInterval);
      untried_voters = config_.rig.list_nodes(Role::kVoter);
    }
    const auto voter = select_voter(untried_voters);
    for (const auto index : undecided) {
      Submission& submission = submissions[index];
      if (!voter && !submission.result && !submission.has_token_error)
        submission.result = make_error("no voter is reachable; {}", voter.error().message);
      submission.check_send_deadline();
    }
    remove_decided();
    std::erase_if(untried_voters, [&](NodeId untried) { return !voter || untried == *voter; });
    if (voter && !undecided.empty()) submit_to_voter(*voter, undecided, send_requests, submissions);
    remove_decided();
  }
  std::vector<Result<Reply>> results;
  std::ranges::transform(submissions, std::back_inserter(results), &Submission::result);
  return results;
}

Result<NodeId> ClusterClient::select_voter(std::span<const NodeId> voters) const {
  const StatusResponses responses = poll_nodes(voters, is_complete, /*waits_for_all=*/false);
  const auto& [voter, response] = select_best_response(responses);
  if (!response.is_reachable) return tl::unexpected(response.status.error());
  return voter;
}

void ClusterClient::submit_to_voter(NodeId voter, std::span<const std::size_t> indexes,
                                    const Sender& send_requests,
                                    std::vector<Submission>& submissions) const {
  LocalTime retry_deadline = kDistantFuture;
  for (const auto index : indexes) {
    submissions[index].begin_attempt();
    retry_deadline = std::min(retry_deadline, submissions[index].send_deadline);
  }
  // A voter that was just cut off replies after 2 s, which may be too late for a retry.
  std::stop_source cancellation;
  std::jthread health_monitor;
  if (retry_deadline != kDistantFuture) {
    health_monitor = std::jthread([&](const std::stop_token& stop) {
      if (wait_until_unhealthy(voter, retry_deadline - kMinSendWindow, stop))
        cancellation.request_stop();
    });
  }
  const auto response = send_requests(voter, indexes, cancellation.get_token());
  if (is_token_rejected(response)) {
    const Error error{fmt::format("{}: {}", config_.rig.get_node_name(voter),
                                  parse_successful_response(*response).error().message)};
    for (const auto index : indexes) submissions[index].record_token_error(error);
    return;
  }
  const auto json = response.and_then([](const auto& valid) { return parse_json(valid.body); });
  for (std::size_t reply_index = 0; reply_index < indexes.size(); ++reply_index) {
    auto& submission = submissions[indexes[reply_index]];
    if (!json) {
      submission.record_attempt(Reply{.status = ReplyStatus::kUnconfirmed});
      continue;
    }
    const auto& reply = json->is_array() ? json->at(reply_index) : *json;
    submission.record_attempt(decode_reply(reply, names_).map_error([&](const Error& error) {
      return Error{fmt::format("{}: {}", config_.rig.get_node_name(voter), error.message)};
    }));
    // Another voter may have the manifest.
    if (ObjectReader(reply).read_string("reason") == kManifestMissingCode)
      submission.decided = false;
  }
}

bool ClusterClient::wait_until_unhealthy(NodeId voter, LocalTime deadline,
                                         const std::stop_token& stop) const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, kHealthCheckDelay, [] { return false; });
  const auto is_waiting = [&] {
    return !stop.stop_requested() && read_monotonic_clock() < deadline;
  };
  if (!is_waiting()) return false;
  StatusPoller poller = make_poller();
  for (const NodeId other : config_.rig.list_nodes(Role::kVoter)) {
    if (other != voter) poller.add_node(other);
  }
  const auto has_report = [&](const StatusResponses& responses) {
    return std::ranges::any_of(responses | std::views::values, [&](const StatusResponse& response) {
      return is_complete(response) && !response.status->healthy_voters[voter.value];
    });
  };
  while (is_waiting()) {
    if (has_report(poller.wait_until(has_report, kRetryInterval))) return is_waiting();
  }
  return false;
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

StatusResponse ClusterClient::request_status(NodeId node, const std::stop_token& stop) const {
  const auto response = call_node(node, kStatusPath, {}, stop);
  auto json = response.and_then(parse_successful_response);
  if (!json) return {tl::unexpected(json.error()), response.has_value()};
  return {decode_status(*json, names_).map([&](const ClusterStatus& status) {
            return NodeStatus{status, node, std::move(*json)};
          }),
          true};
}

Result<std::string> ClusterClient::fetch_metrics(NodeId node) const {
  return call_node(node, kMetricsPath).and_then([](HttpResponse response) -> Result<std::string> {
    if (response.status != 200)
      return make_error("{} has status {}", kMetricsPath, response.status);
    return std::move(response.body);
  });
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
