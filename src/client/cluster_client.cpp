#include "client/cluster_client.h"

#include <boost/json/serialize.hpp>
#include <thread>

#include "client/http_client.h"
#include "control/alarms.h"
#include "control/http_api.h"
#include "control/json_reader.h"
#include "control/reply_json.h"
#include "control/request_json.h"
#include "control/staged_media.h"
#include "control/status_json.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr Duration kGetTimeout = 500ms;
/// A voter answers every request within 2 s.
constexpr Duration kPostTimeout = 2500ms;
constexpr Duration kRetryInterval = 20ms;

/// The body of a successful response, or else the server's message as an error.
Result<boost::json::value> parse_successful_response(const HttpResponse& response) {
  auto json = parse_json(response.body);
  if (!json || response.status / 100 == 2) return json;
  return make_error("HTTP {}: {}", response.status, ObjectReader(*json).read_string("message"));
}

std::string describe_problems(const Result<NodeStatus>& latest, const Rig& rig) {
  if (!latest) return " " + latest.error().message;
  std::string text;
  for (const auto& alarm : list_alarms(latest->status, latest->node, rig)) {
    text += " " + alarm.message;
  }
  return text.empty() ? " the cluster reports no alarm" : text;
}

}  // namespace

/// What the attempts so far have established about one request.
struct ClusterClient::Submission {
  const Request& request;
  Result<Reply> result = make_error("no voter was tried");
  bool decided = false;

  void record_attempt(Result<Reply> attempt) {
    const bool may_have_run = result && result->status == ReplyStatus::kUnconfirmed;
    if (!attempt) {
      decided = !may_have_run;
    } else if (attempt->status == ReplyStatus::kRefused) {
      decided = is_final(attempt->reason);
    } else {
      decided = attempt->status == ReplyStatus::kAcknowledged || !attempt->failed_surfaces.empty();
    }
    // A refusal that is not final says nothing about an earlier attempt.
    if (decided || !may_have_run) result = std::move(attempt);
  }
};

ClusterClient::ClusterClient(const ClusterConfig& config)
    : config_(config), names_(load_name_index(config)) {}

Result<Reply> ClusterClient::submit_request(const Request& request, Duration retry_duration) const {
  return submit_cues({&request, 1}, retry_duration).front();
}

std::vector<Result<Reply>> ClusterClient::submit_cues(std::span<const Request> cues,
                                                      Duration retry_duration) const {
  std::vector<Submission> submissions;
  std::vector<Submission*> undecided;
  submissions.reserve(cues.size());
  undecided.reserve(cues.size());
  for (const auto& cue : cues) undecided.push_back(&submissions.emplace_back(Submission{cue}));

  const auto deadline = read_monotonic_clock() + retry_duration;
  const auto voter_count = config_.rig.voter_count;
  for (std::size_t attempt_index = 0; !undecided.empty(); ++attempt_index) {
    if (attempt_index >= voter_count) {
      if (read_monotonic_clock() >= deadline) break;
      std::this_thread::sleep_for(kRetryInterval);
    }
    submit_to_voter(NodeId(attempt_index % voter_count), undecided);
    std::erase_if(undecided, std::mem_fn(&Submission::decided));
  }
  std::vector<Result<Reply>> results;
  std::ranges::transform(submissions, std::back_inserter(results), &Submission::result);
  return results;
}

void ClusterClient::submit_to_voter(NodeId voter, std::span<Submission* const> submissions) const {
  // The kernel accepts connections for a stalled voter. Without this probe the request would wait
  // for the whole POST timeout, and could still run whenever that voter resumes.
  if (const auto probe = call_node(voter, kStatusPath); !probe) {
    for (auto* submission : submissions) {
      if (submission->result) continue;
      submission->result = make_error("no voter is reachable; {}", probe.error().message);
    }
    return;
  }
  boost::json::array bodies;
  for (const auto* submission : submissions) {
    bodies.emplace_back(encode_request(submission->request, names_.get_rig()));
  }
  const auto json = call_node(voter, get_request_path(submissions.front()->request),
                              bodies.size() == 1 ? serialize(bodies.front()) : serialize(bodies))
                        .and_then([](const auto& response) { return parse_json(response.body); });
  for (std::size_t index = 0; index < submissions.size(); ++index) {
    if (!json) {
      submissions[index]->record_attempt(Reply{.status = ReplyStatus::kUnconfirmed});
    } else {
      const auto& reply = json->is_array() ? json->at(index) : *json;
      submissions[index]->record_attempt(decode_reply(reply, names_));
      // Another voter may have the manifest.
      if (ObjectReader(reply).read_string("reason") == kManifestMissingCode) {
        submissions[index]->decided = false;
      }
    }
  }
}

Result<> ClusterClient::force_recovery(NodeId voter) const {
  const auto json = call_node(voter, kRecoverPath, "").and_then(parse_successful_response);
  if (!json) return tl::unexpected(json.error());
  return {};
}

Result<ClusterStatus> ClusterClient::get_node_status(NodeId node) const {
  return call_node(node, kStatusPath)
      .and_then(parse_successful_response)
      .and_then([&](const auto& json) { return decode_status(json, names_); });
}

Result<NodeStatus> ClusterClient::get_status() const {
  std::optional<NodeStatus> fallback;
  std::string errors;
  for (NodeId node; node <= config_.rig.get_sink(); ++node) {
    const auto status = get_node_status(node);
    if (!status) {
      errors += fmt::format("\n  {}: {}", config_.rig.get_node_name(node), status.error().message);
    } else if (status->leader && status->standing == Standing::kAdmitted) {
      return NodeStatus{node, *status};
    } else if (!fallback ||
               (!status->leader && status->standing && status->standing != Standing::kAdmitted)) {
      fallback = {node, *status};
    }
  }
  if (fallback) return *fallback;
  return make_error("no node returned its status; is the cluster running?{}", errors);
}

Result<NodeStatus> ClusterClient::wait_until(
    const std::function<bool(const ClusterStatus&)>& condition, Duration timeout) const {
  const auto deadline = read_monotonic_clock() + timeout;
  auto latest = get_status();
  for (; !latest || !condition(latest->status); latest = get_status()) {
    if (read_monotonic_clock() >= deadline) {
      return make_error("timed out after {} ms:{}", timeout / 1ms,
                        describe_problems(latest, config_.rig));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
  return latest;
}

Result<HttpResponse> ClusterClient::call_node(NodeId node, std::string_view path,
                                              std::optional<std::string> body) const {
  const auto& server = config_.get_node(node);
  const auto timeout = body ? kPostTimeout : kGetTimeout;
  return send_http_request(
      {server.host, server.http_port, path, config_.operator_token, std::move(body), timeout});
}

}  // namespace cuelock
