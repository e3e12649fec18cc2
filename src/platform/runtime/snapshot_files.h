#pragma once

#include <filesystem>
#include <functional>

#include "base/time.h"
#include "storage/snapshot_format.h"
#include "system/file_descriptor.h"

namespace cuelock {

/// The files `snapshot` and `spill` of one data directory. Every operation blocks.
class SnapshotFiles {
 public:
  struct LoadedSnapshot {
    SnapshotFile content;
    /// Open if `content` has a page.
    FileDescriptor spill_file;
  };

  explicit SnapshotFiles(std::filesystem::path data_directory);

  void set_cluster_id(std::string_view cluster_id) { owner_ += cluster_id; }

  /// Verifies the snapshot and each of its pages, and logs why it ignores one that exists. Gives up
  /// if as many bytes as a segment of the cue log has take longer than `timeout`.
  [[nodiscard]] std::optional<LoadedSnapshot> load_snapshot(std::optional<Duration> timeout) const;
  /// Syncs the pages, then replaces the snapshot atomically. Logs a failure.
  void write_snapshot(SnapshotFile content) const;
  void remove_files() const;

  /// These two throw std::runtime_error.
  [[nodiscard]] FileDescriptor open_spill_file(int extra_flags = 0) const;
  void read_page(const FileDescriptor& spill_file, const PageRange& range,
                 std::string& bytes) const;

 private:
  [[nodiscard]] std::optional<LoadedSnapshot> read_snapshot(
      const std::function<void()>& report_progress) const;
  void remove_temporary_files() const;

  std::filesystem::path snapshot_path_;
  std::filesystem::path spill_path_;
  std::string owner_;
};

}  // namespace cuelock
