#include "benchmark/harness/run_benchmark.h"

#include <cstdlib>

#include "benchmark/harness/cluster_setup.h"
#include "benchmark/interruption.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

/// /tmp is often memory-backed, which would make every sync free.
std::filesystem::path get_temporary_parent() {
  return std::getenv("TMPDIR") != nullptr ? std::filesystem::temp_directory_path() : "/var/tmp";
}

/// Deletes the media of a cluster on destruction.
class MediaGuard {
 public:
  explicit MediaGuard(ClusterConfig config) : config_(std::move(config)) {}
  MediaGuard(const MediaGuard&) = delete;
  MediaGuard& operator=(const MediaGuard&) = delete;
  ~MediaGuard() { remove_media(config_); }

 private:
  ClusterConfig config_;
};

Result<ClusterConfig> create_cluster(const std::filesystem::path& directory,
                                     const BenchmarkOptions& options,
                                     const std::optional<TemporaryDirectory>& media_directory,
                                     std::optional<MediaGuard>& media_guard) {
  auto init_options = options.cluster;
  if (media_directory) init_options.media_link_target = absolute(media_directory->get_path());
  if (!options.recovery) return initialize_cluster(directory, init_options);
  const auto [default_bytes, sparse, prepare_cluster] = *options.recovery;
  const auto media_bytes = default_bytes == 0 ? 0 : options.media_bytes.value_or(default_bytes);
  init_options.media_bytes = sparse ? 0 : media_bytes;
  auto config = initialize_cluster(directory, init_options);
  if (!config) return config;
  media_guard.emplace(*config);
  if (sparse) write_sparse_media(*config, media_bytes);
  select_verifying_player(*config, std::nullopt);
  if (prepare_cluster != nullptr) prepare_cluster(*config, options);
  return load_cluster_config(config->directory);
}

/// Throws std::runtime_error if the rig is in use.
Result<ClusterConfig> open_running_rig(const std::filesystem::path& directory) {
  return load_rig_config(directory).and_then([](const ClusterConfig& config) {
    unwrap_result(check_rig_is_idle(config));
    return select_active_media(config);
  });
}

}  // namespace

Result<BenchmarkResult> run_benchmark(const BenchmarkOptions& options,
                                      const TerminationSignal& termination,
                                      ProgressDisplay& progress, const BenchmarkScript& script) {
  std::optional<TemporaryDirectory> temporary_directory;
  const auto directory = options.keep_directory.empty()
                             ? temporary_directory.emplace(get_temporary_parent()).get_path()
                             : options.keep_directory;
  std::optional<TemporaryDirectory> media_directory;
  if (!options.media_parent.empty()) media_directory.emplace(options.media_parent);
  const auto keep_directory = [&] {
    // The logs of a running rig may not have been collected yet.
    if (!exists(directory) || std::filesystem::is_empty(directory)) return;
    // `cuelock verify` reads the media.
    if (media_directory && !options.recovery) media_directory->release_ownership();
    if (temporary_directory) temporary_directory->release_ownership();
    progress.print_event(fmt::format("The cluster directory is kept: {}", directory.string()));
  };
  progress.reset_timer();
  std::optional<MediaGuard> media_guard;
  const auto config = options.uses_running_rig()
                          ? open_running_rig(options.rig_directory)
                          : create_cluster(directory, options, media_directory, media_guard);
  if (!config) return tl::unexpected(config.error());
  const auto& rig = config->rig;
  progress.print_event(
      fmt::format("{} {} voters, {} players for {} surfaces and {} at {} fps{}; seed {}",
                  options.uses_running_rig() ? "Playing random clips on" : "Starting",
                  rig.voter_count, rig.surfaces.size() * kSlotCount, rig.surfaces.size(),
                  rig.has_sink_pairs() ? fmt::format("{} sinks", rig.sink_count) : "a sink",
                  format_frame_rate(rig.frame_rate),
                  options.clock_offsets ? ", with clock offsets" : "", options.seed));
  try {
    auto run_options = options;
    run_options.keep_directory = directory;
    Benchmark benchmark(*config, std::move(run_options), termination, progress);
    benchmark.start_show();
    auto result = script(benchmark);
    if (!result.has_passed() || !temporary_directory) keep_directory();
    return result;
  } catch (const BenchmarkInterrupted&) {
    if (!temporary_directory) keep_directory();
    throw;
  } catch (const std::exception&) {
    keep_directory();
    throw;
  }
}

}  // namespace cuelock
