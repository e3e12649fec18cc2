#include <algorithm>

#include "benchmark/harness/cluster_setup.h"
#include "benchmark/harness/phase_comparison.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// A pass times out after kMinPassTimeout plus its duration at kMinPassRate bytes per second.
constexpr Duration kMinPassTimeout = 120s;
constexpr std::int64_t kMinPassRate = 10 * kMegabyte;
constexpr Duration kProgressInterval = 20s;
constexpr std::int64_t kKillPercent = 10;
constexpr std::size_t kManifestBurstCount = 12;

/// The steps of the scenarios in which one standby verifies its media.
class MediaRecovery {
 public:
  explicit MediaRecovery(Benchmark& benchmark)
      : benchmark_(benchmark),
        config_(benchmark.get_config()),
        total_bytes_(static_cast<std::int64_t>(config_.manifest.count_bytes())),
        pass_timeout_(kMinPassTimeout + (total_bytes_ / kMinPassRate * 1s)),
        standby_(benchmark.draw_standby()),
        primary_(config_.rig.get_partner(standby_)),
        damaged_asset_(config_.manifest.assets.back()),
        comparison_(benchmark, kDefaultControlBurstCount),
        figures_{make_figure("media_bytes", total_bytes_)} {}

  void measure_unthrottled_pass();
  void measure_default_pass();
  void kill_primary_during_pass();
  void measure_refill();
  [[nodiscard]] BenchmarkResult finish_show() { return comparison_.finish_show(figures_); }

 private:
  struct PassResult {
    std::chrono::duration<double> duration{};
    std::int64_t repaired_chunk_count = 0;
  };

  /// Restarts the standby and waits until it has verified every byte.
  PassResult run_pass(const std::function<void()>& before_start = {});
  /// Flips a byte in the last frame of the last asset, which a pass reads last.
  void damage_asset() const {
    flip_byte(get_path(standby_, damaged_asset_), damaged_asset_.size - 1);
  }
  void present_damaged_frame();
  void expect_repaired(const Asset& asset);
  /// Also prints them, because the remaining steps take minutes.
  void add_figures(const std::vector<Figure>& figures);
  [[nodiscard]] std::filesystem::path get_path(NodeId player, const Asset& asset) const {
    return get_asset_path(config_.get_node(player).media_directory, asset);
  }

  Benchmark& benchmark_;
  SupervisedCluster& cluster_ = benchmark_.get_cluster();
  const ClusterConfig& config_;
  const std::int64_t total_bytes_;
  const Duration pass_timeout_;
  const NodeId standby_;
  const NodeId primary_;
  const MediaAsset& damaged_asset_;
  PhaseComparison comparison_;
  std::vector<Figure> figures_;
};

void MediaRecovery::measure_unthrottled_pass() {
  const auto direct_rate =
      measure_direct_read_rate(config_.manifest, config_.get_node(standby_).media_directory);
  select_verifying_player(config_, standby_, 0);
  PassResult pass;
  comparison_.run_uncompared([&] { pass = run_pass(); });
  const auto rate = static_cast<double>(total_bytes_) / pass.duration.count();
  add_figures({make_decimal_figure("direct_mb_per_s", direct_rate / kMegabyte, 0),
               make_decimal_figure("unthrottled_mb_per_s", rate / kMegabyte, 0),
               make_decimal_figure("unthrottled_ratio", rate / direct_rate, 2)});
}

void MediaRecovery::measure_default_pass() {
  replace_with_copy(get_path(primary_, damaged_asset_), get_path(standby_, damaged_asset_));
  select_verifying_player(config_, standby_);
  benchmark_.reconnect_consoles();
  PassResult pass;
  comparison_.run_between_controls([&] { pass = run_pass([this] { damage_asset(); }); });
  expect_repaired(damaged_asset_);
  add_figures({make_decimal_figure("default_pass_s", pass.duration.count(), 1),
               make_figure("repaired_chunks", pass.repaired_chunk_count)});
}

void MediaRecovery::kill_primary_during_pass() {
  const auto surface = config_.rig.get_surface(standby_);
  std::int64_t verified_bytes = 0;
  Epoch previous_epoch;
  comparison_.run_uncompared([&] {
    comparison_.restart_players({standby_}, [this] { damage_asset(); });
    // Until the new process reports, the sink has the completed pass of the previous one.
    comparison_.wait_until("a report of a partial pass (is --media-bytes too small?)",
                           pass_timeout_, [&] {
                             verified_bytes = cluster_.fetch_media_status(standby_).verified_bytes;
                             return verified_bytes >= total_bytes_ * kKillPercent / 100 &&
                                    verified_bytes < total_bytes_;
                           });
    previous_epoch = cluster_.fetch_sink_status().surfaces.at(surface.value).epoch;
    cluster_.kill_player(primary_);
  });
  present_damaged_frame();
  benchmark_.get_evidence().expect_takeover("a takeover by the verifying standby", standby_,
                                            previous_epoch,
                                            cluster_.fetch_sink_status().show_frame.value());
  cluster_.start_node(primary_);
  expect_repaired(damaged_asset_);
  add_figures({make_figure("kill_verified_pct", 100 * verified_bytes / total_bytes_)});
}

void MediaRecovery::present_damaged_frame() {
  Action play{.type = ActionType::kPlay,
              .layer = kLayerCount - 1,
              .asset = AssetId(config_.manifest.assets.size() - 1),
              .loop = true,
              .position_frames = damaged_asset_.frame_count - 1};
  play.surfaces.insert(config_.rig.get_surface(standby_));
  const Action fade{.type = ActionType::kFade,
                    .surfaces = play.surfaces,
                    .layer = play.layer,
                    .opacity = kFullOpacity};
  const auto frame = benchmark_.submit_cue(benchmark_.get_workload().make_cue({play, fade}));
  comparison_.wait_until("the tick of the damaged frame", kMinPassTimeout,
                         [&] { return cluster_.fetch_sink_status().show_frame > frame; });
}

void MediaRecovery::measure_refill() {
  select_verifying_player(config_, standby_);
  const auto remove_assets = [this] {
    for (const auto& asset : config_.manifest.assets) {
      std::filesystem::remove(get_path(standby_, asset));
    }
  };
  PassResult pass;
  comparison_.run_between_controls([&] { pass = run_pass(remove_assets); });
  for (const auto& asset : config_.manifest.assets) expect_repaired(asset);
  add_figures({make_decimal_figure("refill_s", pass.duration.count(), 1),
               make_figure("repaired_chunks", pass.repaired_chunk_count)});
}

MediaRecovery::PassResult MediaRecovery::run_pass(const std::function<void()>& before_start) {
  // The player logs the end of the pass at once, whereas its status is up to a second old.
  const auto log_path = cluster_.get_log_path(standby_);
  const auto expected_text = fmt::format("is verified: verified_bytes={} ", total_bytes_);
  std::size_t log_offset = 0;
  const auto start = comparison_.restart_players({standby_}, [&] {
    log_offset = std::filesystem::file_size(log_path);
    if (before_start) before_start();
  });
  std::string log;
  auto progress_time = start + kProgressInterval;
  const auto end = comparison_.wait_until("the end of the verification pass", pass_timeout_, [&] {
    if (read_slewed_clock() > progress_time) {
      progress_time += kProgressInterval;
      benchmark_.get_progress().print_event(fmt::format(
          "Verified {} of {} MB", cluster_.fetch_media_status(standby_).verified_bytes / kMegabyte,
          total_bytes_ / kMegabyte));
    }
    log = unwrap_result(read_file(log_path));
    return log.find(expected_text, log_offset) != std::string::npos && log.ends_with('\n');
  });
  return {end - start, unwrap_result(parse_last_field(log, "repaired_chunks="))};
}

void MediaRecovery::expect_repaired(const Asset& asset) {
  if (have_equal_content(get_path(primary_, asset), get_path(standby_, asset))) return;
  benchmark_.get_evidence().report_missing(
      fmt::format("the repair of {}", get_path(standby_, asset).string()));
}

void MediaRecovery::add_figures(const std::vector<Figure>& figures) {
  benchmark_.get_progress().print_event("Measured" + format_figures(figures));
  figures_.insert(figures_.end(), figures.begin(), figures.end());
}

}  // namespace

BenchmarkResult run_media_recovery(Benchmark& benchmark) {
  MediaRecovery recovery(benchmark);
  recovery.measure_unthrottled_pass();
  recovery.measure_default_pass();
  recovery.kill_primary_during_pass();
  auto result = recovery.finish_show();
  add_takeover_figures(result);
  return result;
}

BenchmarkResult run_media_refill(Benchmark& benchmark) {
  MediaRecovery recovery(benchmark);
  recovery.measure_refill();
  return recovery.finish_show();
}

BenchmarkResult run_large_manifest(Benchmark& benchmark) {
  const auto& config = benchmark.get_config();
  const auto standby = benchmark.draw_standby();
  select_verifying_player(config, standby);
  PhaseComparison comparison(benchmark, kManifestBurstCount);
  comparison.run_after_control([&] {
    comparison.restart_players({standby});
    comparison.wait_for_standbys();
  });
  return comparison.finish_show(
      {make_figure("media_bytes", static_cast<std::int64_t>(config.manifest.count_bytes()))});
}

}  // namespace cuelock
