#pragma once

// The timecode songs of full_show: their cue list, and the generator that plays them.

#include <thread>

#include "benchmark/harness/benchmark_options.h"

namespace cuelock {

/// Equidistant songs of equal length.
struct SongPlan {
  explicit SongPlan(const BenchmarkOptions& options);

  [[nodiscard]] std::int64_t count_cues() const { return song_count * std::ssize(trigger_frames); }
  /// From the start of the first song to the end of the last.
  [[nodiscard]] Duration get_duration() const { return ((song_count - 1) * interval) + length; }

  std::int64_t song_count;
  Duration interval;
  Duration length;
  /// One element per cue of a song, in timecode frames from its start; ascending.
  std::vector<std::int64_t> trigger_frames;
};

/// Gives a cluster that has never run the sample show with the songs, and the timecode readers.
void install_songs(const ClusterConfig& config, const BenchmarkOptions& options);
/// Adds an Art-Net reader for each voter to a cluster.toml that write_cluster_file has written.
void append_timecode_readers(const ClusterConfig& config);

/// Sends the songs' Art-Net timecode to every voter, from `start` until the plan ends or the thread
/// is stopped.
[[nodiscard]] std::jthread start_timecode_generator(const ClusterConfig& config,
                                                    const SongPlan& plan, LocalTime start);

}  // namespace cuelock
