#pragma once

#include <filesystem>
#include <optional>
#include <random>

#include "config/initialize_cluster.h"

namespace cuelock {

struct BenchmarkOptions;

/// The cluster of a recovery scenario. Its players start without a verification pass, and its media
/// is deleted even if the cluster directory is kept.
struct RecoverySetup {
  /// 0 selects the smallest sample media, whatever BenchmarkOptions::media_bytes is.
  std::uint64_t default_media_bytes = 0;
  bool sparse_media = false;
  /// If set, it changes the files of the cluster before any node starts.
  void (*prepare_cluster)(const ClusterConfig&, const BenchmarkOptions&) = nullptr;
};

struct BenchmarkOptions {
  InitOptions cluster;
  /// If set, the directory of a rig that is already running, which replaces `cluster`.
  std::filesystem::path rig_directory;
  std::size_t console_count = 6;
  /// Overrides each scenario's number of bursts or trials.
  std::optional<std::size_t> burst_count;
  std::size_t burst_size = 200;
  std::size_t history_cue_count = 8000;
  std::size_t show_cue_count = 30'000;
  /// Override the defaults of each scenario. The rate is in cues per second.
  std::optional<std::int64_t> duration_seconds;
  std::optional<std::int64_t> cue_rate;
  std::optional<RecoverySetup> recovery;
  /// Overrides RecoverySetup::default_media_bytes.
  std::optional<std::uint64_t> media_bytes;
  std::uint64_t seed = std::random_device()();
  /// Runs each node in a time namespace with its own offset of the monotonic clock.
  bool clock_offsets = false;
  /// Makes the nodes trace, for the phase table.
  bool traces_nodes = false;
  /// Defective ticks outside host stalls fail the run.
  bool strict = false;
  /// The cluster directory, or the copy of a running rig's logs. If empty, it is a temporary
  /// directory that is kept only on failure.
  std::filesystem::path keep_directory;
  /// If set, the media is in a new directory below this one, which is kept with the cluster.
  std::filesystem::path media_parent;

  [[nodiscard]] bool uses_running_rig() const { return !rig_directory.empty(); }
  [[nodiscard]] Duration get_duration() const { return duration_seconds.value() * 1s; }
};

}  // namespace cuelock
