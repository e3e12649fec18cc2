#pragma once

#include <filesystem>
#include <optional>

#include "config/cluster_config.h"
#include "model/disk.h"
#include "system/shared_mapping.h"

namespace cuelock {

/// A Marker in a memory-mapped file on tmpfs. A write is a few stores and no system call.
class MarkerFile final : public MarkerStore {
 public:
  /// Creates a missing file and locks it. Throws std::system_error if that fails, in particular
  /// while another process runs the same node.
  explicit MarkerFile(const std::filesystem::path& path);

  [[nodiscard]] std::optional<Marker> read_marker() override;
  void write_marker(const std::optional<Marker>& marker) override;
  /// See Disk::read_member_marker.
  [[nodiscard]] std::string read_member_marker();
  void write_member_marker(std::string_view bytes);

 private:
  struct Content;

  SharedMapping mapping_;
  Content* content_;
};

/// It includes the address, because two processes of one machine may run in the slot of `player`.
[[nodiscard]] std::filesystem::path get_player_marker_path(const ClusterConfig& config,
                                                           const NodeConfig& player);

/// True if the file at `path` has changed since the last write of the cue log in `data_directory`.
/// False if that is unknown, as after an error or a step back of the wall clock.
[[nodiscard]] bool has_changed_since_log_write(const std::filesystem::path& path,
                                               const std::filesystem::path& data_directory);

/// Moves a marker of the same file name from `old_directory` to `path`. Throws like MarkerFile.
void migrate_marker(const std::filesystem::path& old_directory, const std::filesystem::path& path);

}  // namespace cuelock
