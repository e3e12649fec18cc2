#include "cli/push_command.h"

#include <fmt/format.h>

#include <boost/json/value_from.hpp>

#include "cli/activation_commands.h"
#include "cli/media_arguments.h"
#include "cli/progress_bar.h"
#include "client/cluster_client.h"
#include "config/endpoints.h"
#include "maintenance/maintenance_client.h"
#include "parsing/unicode.h"
#include "system/background_priority.h"
#include "system/clock.h"
#include "system/descriptor_limit.h"
#include "transfer/media_push.h"

namespace cuelock {
namespace {

struct PushArguments {
  SubmissionArguments submission;
  PushRequest request;
  std::filesystem::path table_path;
  std::int64_t megabytes_per_second = RateLimiter::kUnlimitedRate / kMegabyte;
  bool activates = false;
};

std::size_t count_hosts(const PushResult& result, PushState state) {
  return std::ranges::count(result.hosts, state, &PushHost::state);
}

boost::json::object encode_push_result(const ClusterConfig& config, const PushResult& result,
                                       const std::vector<SkippedFile>& skipped_files,
                                       std::chrono::duration<double> duration) {
  boost::json::array hosts;
  for (const PushHost& host : result.hosts) {
    hosts.push_back({{"name", get_endpoint(config, host.endpoint).name},
                     {"state", get_push_state_name(host.state)},
                     {"fetched_bytes", host.progress.fetched_bytes},
                     {"error", host.error}});
  }
  return {{"version", format_media_version(result.version)},
          {"base_version", format_media_version(result.base_version)},
          {"added_assets", boost::json::value_from(result.changes.added)},
          {"replaced_assets", boost::json::value_from(result.changes.replaced)},
          {"removed_assets", boost::json::value_from(result.changes.removed)},
          {"skipped_files", encode_skipped_files(skipped_files)},
          {"duration_ms", std::llround(1000 * duration.count())},
          {"hosts", std::move(hosts)}};
}

void print_push_result(const PushResult& result, std::chrono::duration<double> duration) {
  for (const auto& [label, names] : {std::pair{"Added", &result.changes.added},
                                     {"Replaced", &result.changes.replaced},
                                     {"Removed", &result.changes.removed}}) {
    if (!names->empty()) fmt::print("{}: {}\n", label, fmt::join(*names, ", "));
  }
  const std::string version = format_media_version(result.version);
  if (result.version == result.base_version) {
    fmt::print("Version {} already has these files.\n", version);
  } else {
    fmt::print("Version {} keeps the other assets of {}.\n", version,
               format_media_version(result.base_version));
  }
  if (result.hosts.empty()) return;
  fmt::print("{} of {} hosts have it, after {:.1f} s.\n", count_hosts(result, PushState::kComplete),
             result.hosts.size(), duration.count());
}

void print_host_errors(const ClusterConfig& config, const PushResult& result) {
  for (const PushHost& host : result.hosts) {
    const std::string& name = get_endpoint(config, host.endpoint).name;
    if (host.state == PushState::kFailed) {
      print_error(fmt::format("{} has failed, and keeps retrying: {}", name, host.error));
    } else if (host.state == PushState::kUnreachable) {
      print_error(fmt::format("warning: {} is unreachable, and will catch up when it returns: {}",
                              name, host.error));
    }
  }
}

Result<ExitStatus> finish_push(const PushArguments& arguments, const ClusterConfig& config,
                               const PushResult& result, boost::json::object json) {
  SubmissionArguments submission = arguments.submission;
  if (count_hosts(result, PushState::kFailed) > 0) {
    if (submission.json) print_json(json);
    return report_failure(fmt::format("{}remove the cause, and run the command again",
                                      arguments.activates ? "nothing was activated; " : ""));
  }
  wait_for_staging_reports(config, result.version);
  if (arguments.activates) {
    submission.extra_output = std::move(json);
    return submit_media_switch(submission, result.version);
  }
  if (submission.json) {
    print_json(json);
  } else {
    fmt::print("Activate it with: cuelock media activate {}\n",
               format_media_version(result.version));
  }
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_push(const PushArguments& arguments) {
  const LocalTime start_time = read_monotonic_clock();
  const auto config = load_current_config(arguments.submission.directory);
  if (!config) return tl::unexpected(config.error());
  enter_background("cuelock", BackgroundPriority::kLow);
  raise_descriptor_limit();
  PushRequest request = arguments.request;
  request.bytes_per_second = arguments.megabytes_per_second * kMegabyte;
  std::vector<SkippedFile> skipped_files;
  if (!request.source_directory.empty()) {
    auto source = scan_source_directory(request.source_directory, arguments.table_path,
                                        config->rig.frame_rate);
    if (!source) return tl::unexpected(source.error());
    request.files = std::move(source->files);
    skipped_files = std::move(source->skipped_files);
  }
  // Any other voter may have missed the last activation.
  const auto status = ClusterClient(*config).wait_for_leader(kDefaultRetryDuration);
  if (!status)
    return report_failure("the active media version is unknown: " + status.error().message);
  request.activation = {status->media_version, status->previous_media_version};

  const StreamOpener open_stream = [&](NodeId endpoint, const StopSignal& stop) {
    return MaintenanceClient(*config, endpoint).open_media_stream(stop);
  };
  const auto result = push_media(*config, select_local_player(*config), request, open_stream,
                                 ProgressBar().make_handler());
  if (!result) return tl::unexpected(result.error());
  const Duration duration = read_monotonic_clock() - start_time;
  std::ranges::copy(result->superseded_files, std::back_inserter(skipped_files));
  if (!arguments.submission.json) {
    print_skipped_files(skipped_files);
    print_push_result(*result, duration);
  }
  print_host_errors(*config, *result);
  return finish_push(arguments, *config, *result,
                     encode_push_result(*config, *result, skipped_files, duration));
}

}  // namespace

void print_skipped_files(const std::vector<SkippedFile>& files) {
  for (const auto& [file, reason] : files) fmt::print("Skipped {}, because {}.\n", file, reason);
}

boost::json::array encode_skipped_files(const std::vector<SkippedFile>& files) {
  boost::json::array array;
  for (const auto& [file, reason] : files) {
    array.push_back({{"file", remove_invalid_utf8(file)}, {"reason", remove_invalid_utf8(reason)}});
  }
  return array;
}

Result<ExitStatus> run_asset_rollback(const SubmissionArguments& submission,
                                      const std::vector<std::string>& assets) {
  // A repeated rollback would undo the first one before the id is compared.
  if (submission.fields.contains("request_id"))
    return make_error("--asset cannot be combined with --request-id");
  return run_push(
      {.submission = submission, .request = {.restored_assets = assets}, .activates = true});
}

Result<ExitStatus> run_media_restore(const std::filesystem::path& directory,
                                     std::shared_ptr<const ChunkReader> media) {
  return run_push({.submission = {.directory = directory, .fields = {{"force", true}}},
                   .request = {.replacement = std::move(media)},
                   .activates = true});
}

void add_push_command(CLI::App& media) {
  auto arguments = std::make_shared<PushArguments>();
  CLI::App& push = add_command(media, "push", "Add or replace clips on every host",
                               [arguments] { return run_push(*arguments); });
  // add_option would treat an empty argument, such as an unset shell variable, as missing.
  push.add_option_function<std::string>(
          "SOURCE_DIRECTORY",
          [arguments](const std::string& text) { arguments->request.source_directory = text; },
          "The new and changed clips (default: none)")
      ->check([](const std::string& text) { return text.empty() ? "the value is empty" : ""; })
      ->type_name("");
  push.add_flag("--activate", arguments->activates, "Activate the version once the hosts have it");
  add_force_flag(push, arguments->submission.fields);
  push.add_option("--remove", arguments->request.removed_assets, "Remove an asset; repeatable")
      ->allow_extra_args(false)
      ->type_name("ASSET");
  add_table_option(push, arguments->table_path);
  push.add_option("--mb-per-second", arguments->megabytes_per_second,
                  "Limit the rate of each host (default: that of its link and disk)")
      ->check(CLI::Range(std::int64_t{1}, RateLimiter::kUnlimitedRate / kMegabyte));
  add_submission_options(push, arguments->submission);
  push.footer(
      "All other assets stay. song_v003.mov becomes the asset song, and replaces song_v002.mov.\n"
      "Run the command again to resume after an interruption.");
}

}  // namespace cuelock
