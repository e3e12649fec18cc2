#include "cli/activation_commands.h"

#include <boost/json/serialize.hpp>

#include "api/media_json.h"
#include "api/request_json.h"
#include "api/staged_media.h"
#include "cli/media_arguments.h"
#include "cli/push_command.h"
#include "client/cluster_client.h"
#include "client/cue_file.h"
#include "client/text_format.h"
#include "client/version_prefix.h"
#include "config/client_config.h"
#include "config/media_versions.h"

namespace cuelock {
namespace {

/// Exceeds the time from the end of staging until a voter has the players' reports of it.
constexpr Duration kStagingReportTimeout = 3s;

struct ActivationArguments {
  SubmissionArguments submission;
  std::optional<std::string> version_prefix;
  std::vector<std::string> assets;
};

Result<ExitStatus> run_activate(const ActivationArguments& arguments) {
  const auto config = load_client_config(arguments.submission.directory);
  if (!config) return tl::unexpected(config.error());
  const auto versions = list_media_versions(*config);
  if (!arguments.version_prefix && versions.size() == 1) {
    return make_error("no version is staged on this machine; run `cuelock media push DIR`");
  }
  const auto version = arguments.version_prefix
                           ? resolve_version_prefix(*arguments.version_prefix, versions)
                           : versions.back();
  if (!version) return tl::unexpected(version.error());
  if (const auto manifest = read_version_manifest(*config, *version);
      manifest && manifest->frame_rate != config->rig.frame_rate) {
    return make_error("version {} was staged for frame_rate {}, not {}; stage its files again",
                      format_media_version(*version), format_frame_rate(manifest->frame_rate),
                      format_frame_rate(config->rig.frame_rate));
  }

  // After a timeout the request is still sent, so that the refusal names the players.
  wait_for_staging_reports(*config, *version);
  return submit_media_switch(arguments.submission, *version);
}

/// A retry of a rollback that has run must name the version that is now active. Otherwise this
/// submits the rollback, and the caller's equal request gets its answer.
bool has_rollback_run(const ClusterConfig& config, boost::json::object fields,
                      MediaVersion previous_version) {
  if (!fields.contains("request_id")) return false;
  fields["media_version"] = format_media_version(previous_version);
  const auto reply =
      decode_request(fields, load_name_index(config)).and_then([&](const Request& request) {
        return ClusterClient(config).submit_request(request);
      });
  return reply && reply->reason == RefusalReason::kRequestIdReused;
}

Result<ExitStatus> run_rollback(const SubmissionArguments& arguments) {
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  // Any other voter may have missed the last activation.
  const auto status = ClusterClient(*config).wait_for_leader(kDefaultRetryDuration);
  if (!status) {
    return report_failure("the previous media version is unknown: " + status.error().message);
  }
  if (status->previous_media_version == MediaVersion()) {
    return report_failure("no other media version has been active");
  }
  const bool is_retry = has_rollback_run(*config, arguments.fields, status->previous_media_version);
  return submit_media_switch(arguments,
                             is_retry ? status->media_version : status->previous_media_version);
}

Result<ExitStatus> run_media_status(const SubmissionArguments& arguments) {
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto status = ClusterClient(*config).fetch_status();
  if (!status) return report_failure(status.error().message);
  fmt::print("{}", arguments.json ? serialize(encode_media_fields(*status, config->rig)) + "\n"
                                  : format_media_status(*status, config->rig));
  return ExitStatus::kSuccess;
}

}  // namespace

Result<ExitStatus> submit_media_switch(SubmissionArguments arguments, MediaVersion version) {
  arguments.fields["media_version"] = format_media_version(version);
  // web/decision_log.js recognizes this prefix.
  arguments.fields.emplace("request_id", "media-" + generate_request_id());
  if (!arguments.json) fmt::print("Activating version {}.\n", format_media_version(version));
  return submit_fields(arguments);
}

void wait_for_staging_reports(const ClusterConfig& config, MediaVersion version) {
  const auto has_version = [&](const PlayerMedia& media) {
    return std::ranges::count(media.status.staged_versions, version) != 0;
  };
  std::ignore = ClusterClient(config).wait_until(
      [&](const ClusterStatus& status) {
        return !status.players.empty() && std::ranges::all_of(status.players, has_version);
      },
      kStagingReportTimeout);
}

std::optional<MediaVersion> fetch_active_version(const std::filesystem::path& directory) {
  const auto config = load_client_config(directory);
  if (!config || config->operator_token.empty()) return std::nullopt;
  const auto status = ClusterClient(*config).fetch_status();
  return status ? std::optional(status->media_version) : std::nullopt;
}

void add_activation_commands(CLI::App& media) {
  auto arguments = std::make_shared<ActivationArguments>();
  CLI::App& activate =
      add_command(media, "activate", "Switch every surface to a staged version on one frame",
                  [arguments] { return run_activate(*arguments); });
  add_version_argument(activate, arguments->version_prefix, "the newest staged on this machine");
  add_submission_options(activate, arguments->submission);

  CLI::App& rollback =
      add_command(media, "rollback", "Activate the previously active version", [arguments] {
        return arguments->assets.empty()
                   ? run_rollback(arguments->submission)
                   : run_asset_rollback(arguments->submission, arguments->assets);
      });
  rollback
      .add_option("--asset", arguments->assets,
                  "Return only this asset to its previous file; repeatable")
      ->type_name("ASSET");
  add_submission_options(rollback, arguments->submission);
  for (CLI::App* command : {&activate, &rollback})
    add_force_flag(*command, arguments->submission.fields);

  CLI::App& status =
      add_command(media, "status", "Show each player's versions and verification progress",
                  [arguments] { return run_media_status(arguments->submission); });
  add_cluster_option(status, arguments->submission.directory);
  add_json_flag(status, arguments->submission.json);
}

}  // namespace cuelock
