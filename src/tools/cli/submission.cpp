#include "cli/submission.h"

#include <future>

#include "api/reply_json.h"
#include "api/request_json.h"
#include "api/show_alarms.h"
#include "api/staged_media.h"
#include "client/cue_file.h"
#include "client/text_format.h"
#include "config/client_config.h"
#include "showfile/show_names.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// A voter does the same, but there may be none that answers.
Result<Reply> submit_or_mute(const ClusterClient& client, const Request& panic) {
  constexpr Duration kPanicTimeout = 100ms;
  const auto reply =
      std::async(std::launch::async, [&] { return client.submit_request(panic); }).share();
  if (reply.wait_for(kPanicTimeout) != std::future_status::ready || !is_acknowledged(reply.get())) {
    print_error(fmt::format(
        "the panic was not acknowledged within {} ms, {}", kPanicTimeout / 1ms,
        is_acknowledged(client.send_sink_command(SinkVerb::kMute))
            ? "so the outputs are muted; run `cuelock restore` once a panic is acknowledged"
            : "and the sink did not confirm a mute"));
  }
  return reply.get();
}

/// Reports the state that keeps a request from having its intended effect. It runs after the
/// replies are printed, so that its queries delay no cue.
void print_warnings(const ClusterClient& client, const Request& request, const Reply& reply) {
  const bool acknowledged = reply.status == ReplyStatus::kAcknowledged;
  if ((acknowledged && std::holds_alternative<MediaSwitch>(request.command)) ||
      (reply.reason == RefusalReason::kUnknownAsset && !reply.cue_number.empty())) {
    print_show_warnings(client);
  } else if (acknowledged &&
             (std::holds_alternative<Cue>(request.command) || !reply.cue_number.empty())) {
    if (const auto status = client.fetch_sink_status(); status && status->mute != MuteState::kOff) {
      print_error("warning: the outputs are muted; `cuelock restore` ends that");
    }
  }
}

/// The reply's frames count from the attempt that ran, so they hide the time of the earlier ones.
void print_delay_warning(const Request& request, const Result<Reply>& reply, Duration elapsed) {
  constexpr Duration kMinReportedDelay = 1s;
  if (elapsed < kMinReportedDelay || request.at_frame || !is_acknowledged(reply) ||
      reply->assigned_frame == ShowFrame()) {
    return;
  }
  print_error(fmt::format("warning: {} was acknowledged after {} ms, and may have run that late",
                          request.request_id, elapsed / 1ms));
}

/// Replaces the spellings of a show file in `action` with the exact names that a voter requires.
void resolve_spellings(boost::json::object& action, const NameIndex& names) {
  const Rig& rig = names.get_rig();
  const ShowNames show_names(rig);
  if (auto* const name = action.if_contains("asset")) {
    const auto asset = show_names.find_asset(std::string(name->as_string()));
    if (asset) *name = rig.assets[asset->value].name;
  }
  boost::json::array exact_names;
  for (const auto& element : action.at("surfaces").as_array()) {
    const std::string name(element.as_string());
    const auto surfaces = show_names.find_surfaces({name});
    if (!surfaces || names.find_surfaces(name)) {
      exact_names.push_back(element);
      continue;
    }
    for (const SurfaceId id : surfaces->to_vector())
      exact_names.emplace_back(rig.surfaces[id.value].name);
  }
  action["surfaces"] = std::move(exact_names);
}

/// Whether the request may name an asset or a version. Reading many manifests takes seconds.
bool needs_manifests(const boost::json::object& fields) {
  if (const auto* actions = fields.if_contains("actions"))
    return actions->as_array().front().as_object().contains("asset");
  return !fields.contains("operations") && !fields.contains("target_request_id") &&
         !fields.contains("in_service");
}

}  // namespace

void print_show_warnings(const ClusterClient& client) {
  const auto status = client.fetch_status();
  if (!status) return;
  for (const Alarm& alarm : status->read_alarms()) {
    if (std::ranges::count(kShowWarningCodes, alarm.code) > 0)
      print_error("warning: " + alarm.message);
  }
}

void add_submission_options(CLI::App& command, SubmissionArguments& arguments) {
  add_cluster_option(command, arguments.directory);
  add_json_flag(command, arguments.json);
  add_field_option<std::string>(command, "--request-id", arguments.fields, "request_id",
                                "Repeat an id to retry without running twice (default: random)");
  add_field_option<std::string>(command, "--console", arguments.fields, "console",
                                "Name of the sender, for the cue log");
}

void add_timing_options(CLI::App& command, SubmissionArguments& arguments) {
  auto& fields = arguments.fields;
  add_field_option<std::int64_t>(command, "--at-frame", fields, "at_frame",
                                 "Run at this show frame");
  add_field_option<std::int64_t>(command, "--delay-frames", fields, "delay_frames",
                                 "Run this many frames after the cue is received");
  add_field_option<std::int64_t>(command, "--max-delay-frames", fields, "max_delay_frames",
                                 "Refuse rather than defer by more than this (default: 60)");
}

Result<ExitStatus> submit_requests(const SubmissionArguments& arguments,
                                   const RequestSource& make_requests) {
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const ClusterClient client(*config);
  Duration group_delay{};
  auto local_names =
      needs_manifests(arguments.fields) ? load_name_index(*config) : NameIndex(config->rig);
  const auto requests = make_requests(std::move(local_names), [&](NameIndex& names) {
    const LocalTime load_time = read_monotonic_clock();
    auto result = client.add_surface_groups(names);
    group_delay = read_monotonic_clock() - load_time;
    return result;
  });
  if (!requests) return tl::unexpected(requests.error());

  const LocalTime start_time = read_monotonic_clock() - group_delay;
  const auto replies = has_verb(requests->front(), is_panic)
                           ? std::vector{submit_or_mute(client, requests->front())}
                           : client.submit_cues(*requests, kDefaultRetryDuration, group_delay);
  if (replies.size() == 1)
    print_delay_warning(requests->front(), replies.front(), read_monotonic_clock() - start_time);
  auto exit_status = ExitStatus::kSuccess;
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto& request_id = (*requests)[index].request_id;
    const auto& reply = replies[index];
    if (!is_acknowledged(reply)) exit_status = ExitStatus::kFailure;
    if (!reply) {
      print_error(fmt::format("{} did not run: {}", request_id, reply.error().message));
    } else if (arguments.json) {
      auto output = encode_reply(request_id, *reply, config->rig);
      output.insert(arguments.extra_output.begin(), arguments.extra_output.end());
      print_json(output);
    } else {
      fmt::print("{}: {}\n", request_id, format_reply(*reply, config->rig));
    }
  }
  std::ignore = std::fflush(stdout);
  if (replies.front()) print_warnings(client, requests->front(), *replies.front());
  return exit_status;
}

Result<ExitStatus> submit_fields(const SubmissionArguments& arguments) {
  return submit_requests(arguments, [&](NameIndex names, const GroupLoader& add_surface_groups) {
    auto fields = arguments.fields;
    fields.emplace("request_id", generate_request_id());
    auto request = decode_request(fields, names);
    if (!request && add_surface_groups(names)) {
      if (auto* const actions = fields.if_contains("actions")) {
        resolve_spellings(actions->as_array().front().as_object(), names);
      }
      request = decode_request(fields, names);
    }
    return request.map([](const Request& valid) { return std::vector{valid}; });
  });
}

}  // namespace cuelock
