// The part of ClusterClient that sends a request until its outcome is decided.

#include <boost/json/serialize.hpp>
#include <condition_variable>
#include <ranges>
#include <thread>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/reply_json.h"
#include "api/request_json.h"
#include "api/staged_media.h"
#include "client/client_responses.h"
#include "client/cluster_client.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// Even with a max_delay_frames of 0, a request may pass over voters that refuse it at once.
constexpr Duration kMinSendWindow = 100ms;
/// After this long without a reply, the other voters are asked about the voter's health.
constexpr Duration kHealthCheckDelay = 200ms;

bool is_token_rejected(const Result<HttpResponse>& response) {
  constexpr unsigned kUnauthorized = 401;
  constexpr unsigned kForbidden = 403;
  return response && (response->status == kUnauthorized || response->status == kForbidden);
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

}  // namespace cuelock
