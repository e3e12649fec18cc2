#include <fmt/format.h>

#include <boost/json/value_from.hpp>

#include "cli/activation_commands.h"
#include "cli/commands.h"
#include "cli/media_arguments.h"
#include "cli/progress_bar.h"
#include "cli/push_command.h"
#include "client/cluster_client.h"
#include "client/version_prefix.h"
#include "config/client_config.h"
#include "config/media_versions.h"
#include "staging/check_media.h"
#include "system/background_priority.h"

namespace cuelock {
namespace {

struct MediaArguments {
  std::filesystem::path cluster_directory;
  StageOptions stage_options;
  std::optional<std::string> version_prefix;
  bool json = false;
};

Result<ExitStatus> run_media_stage(const MediaArguments& arguments) {
  const auto local = load_local_players(arguments.cluster_directory);
  if (!local) return tl::unexpected(local.error());
  StageOptions options = arguments.stage_options;
  options.active_version = fetch_active_version(arguments.cluster_directory);
  enter_background("cuelock", BackgroundPriority::kLow);
  const auto result =
      stage_media(local->config, local->players, options, ProgressBar().make_handler());
  if (!result) return tl::unexpected(result.error());
  const auto& [manifest, totals, removed_assets, skipped_files] = *result;
  const std::string version = format_media_version(manifest.compute_version());
  const auto asset_count = std::ranges::count_if(manifest.assets, &MediaAsset::size);
  if (arguments.json) {
    const boost::json::object object{{"version", version},
                                     {"asset_count", asset_count},
                                     {"player_count", local->players.size()},
                                     {"total_bytes", manifest.count_bytes()},
                                     {"copied_bytes", totals.copied_bytes},
                                     {"reused_bytes", totals.reused_bytes},
                                     {"present_bytes", totals.present_bytes},
                                     {"removed_assets", boost::json::value_from(removed_assets)},
                                     {"skipped_files", encode_skipped_files(skipped_files)}};
    print_json(object);
    return ExitStatus::kSuccess;
  }
  print_skipped_files(skipped_files);
  fmt::print("Staged version {} (assets: {}, local players: {}).\n", version, asset_count,
             local->players.size());
  fmt::print("Bytes: {} copied, {} reused from the previous version, {} already present.\n",
             totals.copied_bytes, totals.reused_bytes, totals.present_bytes);
  if (!removed_assets.empty()) fmt::print("Removed assets: {}\n", fmt::join(removed_assets, ", "));
  fmt::print("Activate it with: cuelock media activate {}\n", version);
  return ExitStatus::kSuccess;
}

void print_damage(const ClusterConfig& config, const DamagedFile& file) {
  std::vector<std::string> ranges;
  for (const auto& [first, last] : file.ranges) {
    ranges.push_back(first == last ? std::to_string(first) : fmt::format("{}-{}", first, last));
  }
  fmt::print("{}: {}, chunks {} ({} in total): {}\n", config.get_node(file.player).name,
             file.path.string(), fmt::join(ranges, ", "), file.chunk_count, file.cause);
}

Result<ExitStatus> run_media_verify(const MediaArguments& arguments) {
  const auto local = load_local_players(arguments.cluster_directory);
  if (!local) return tl::unexpected(local.error());
  std::vector<MediaVersion> versions = list_media_versions(local->config);
  if (arguments.version_prefix) {
    const auto version = resolve_version_prefix(*arguments.version_prefix, versions);
    if (!version) return tl::unexpected(version.error());
    versions.assign(1, *version);
  }
  enter_background("cuelock", BackgroundPriority::kLow);
  ExitStatus status = ExitStatus::kSuccess;
  for (const MediaVersion version : versions) {
    const auto damage =
        check_media(local->config, local->players, version, ProgressBar().make_handler());
    if (!damage) return tl::unexpected(damage.error());
    for (const DamagedFile& file : *damage) print_damage(local->config, file);
    fmt::print("Version {} is {} (local players: {}).\n", format_media_version(version),
               damage->empty() ? "intact" : "damaged", local->players.size());
    if (!damage->empty()) status = ExitStatus::kFailure;
  }
  return status;
}

Result<ExitStatus> run_media_list(const MediaArguments& arguments) {
  const auto config = load_client_config(arguments.cluster_directory);
  if (!config) return tl::unexpected(config.error());
  const auto versions = list_media_versions(*config);
  const auto version = arguments.version_prefix
                           ? resolve_version_prefix(*arguments.version_prefix, versions)
                           : versions.back();
  if (!version) return tl::unexpected(version.error());
  const auto manifest = read_version_manifest(*config, *version);
  if (!manifest) return tl::unexpected(manifest.error());
  fmt::print("Version {}\n{:>10}  ASSET\n", format_media_version(*version), "FRAMES");
  for (const Asset& asset : manifest->list_assets()) {
    if (asset.frame_count > 0) fmt::print("{:10}  {:?}\n", asset.frame_count, asset.name);
  }
  return ExitStatus::kSuccess;
}

}  // namespace

void add_media_command(CLI::App& program) {
  auto arguments = std::make_shared<MediaArguments>();
  CLI::App& media =
      *program.add_subcommand("media", "Manage media versions")->require_subcommand(1);
  add_push_command(media);

  CLI::App& stage =
      add_command(media, "stage", "Install a whole version on this machine, without a cluster",
                  [arguments] { return run_media_stage(*arguments); });
  stage
      .add_option("DIR", arguments->stage_options.source_directory,
                  "All media files of the version")
      ->type_name("")
      ->required();
  add_table_option(stage, arguments->stage_options.table_path);
  add_cluster_option(stage, arguments->cluster_directory);
  add_json_flag(stage, arguments->json);
  stage.footer(
      "ffprobe measures the files that the table does not list. Run the command again to resume\n"
      "after an interruption. On a running cluster, `media push` reaches every host.");

  CLI::App& verify =
      add_command(media, "verify", "Read and hash the media files of this machine's players",
                  [arguments] { return run_media_verify(*arguments); });
  add_version_argument(verify, arguments->version_prefix, "every version");
  add_cluster_option(verify, arguments->cluster_directory);

  CLI::App& list = add_command(media, "list", "List the assets of a version",
                               [arguments] { return run_media_list(*arguments); });
  add_version_argument(list, arguments->version_prefix, "the newest staged on this machine");
  add_cluster_option(list, arguments->cluster_directory);

  add_activation_commands(media);
}

}  // namespace cuelock
