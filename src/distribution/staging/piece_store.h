#pragma once

#include <condition_variable>
#include <mutex>

#include "staging/push_record.h"

namespace cuelock {

/// The pieces of one version that a media directory can supply, also while they are arriving.
/// Thread-safe.
class PieceStore {
 public:
  /// No piece is available at first.
  explicit PieceStore(PushRecord record);

  [[nodiscard]] const PushRecord& get_record() const { return record_; }
  [[nodiscard]] MediaVersion get_version() const { return version_; }

  /// Makes `path` the file of `asset`, with all its pieces or none.
  void set_file(AssetId asset, const std::filesystem::path& path, bool is_complete);
  /// Makes every piece available, from its file in `version_directory`.
  void set_complete(const std::filesystem::path& version_directory);
  void add_piece(AssetId asset, std::size_t piece_index);

  /// Returns false after `timeout`. The piece list of a file is stored before `set_file`.
  [[nodiscard]] bool wait_for_file(AssetId asset, Duration timeout) const;
  /// Returns false after `timeout`, or for an index past the end of the file.
  [[nodiscard]] bool wait_for_piece(AssetId asset, std::size_t piece_index, Duration timeout) const;
  /// Throws std::system_error.
  [[nodiscard]] FileDescriptor open_asset(AssetId asset) const;

 private:
  struct File {
    std::filesystem::path path;
    std::vector<bool> has_piece;
  };

  const PushRecord record_;
  const MediaVersion version_;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::vector<File> files_;
};

}  // namespace cuelock
