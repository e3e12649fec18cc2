#pragma once

#include <deque>
#include <mutex>

#include "media/chunk_reader.h"
#include "system/notifier.h"

namespace cuelock {

/// The state that a player's frame thread shares with its media supervisor: the open versions, the
/// selected version and the status. The frame thread never waits for it.
class MediaLibrary {
 public:
  explicit MediaLibrary(std::unique_ptr<ChunkReader> initial_reader);

  /// Null if `version` is not open; 0 denotes the initial version. For any thread.
  [[nodiscard]] ChunkReader* find_reader(MediaVersion version) const;

  // For the frame thread.

  void select_version(MediaVersion version);
  /// Asks the supervisor to open `version`.
  void request_version(MediaVersion version);
  /// Returns the previous result while the supervisor is publishing.
  [[nodiscard]] MediaStatus get_status();

  // For the supervisor.

  /// Notified when the selected or the requested version changes.
  [[nodiscard]] Notifier& get_notifier() { return notifier_; }
  [[nodiscard]] MediaVersion get_selected_version() const { return selected_version_; }
  /// False until the first `select_version`. The initial version is then only a default.
  [[nodiscard]] bool has_selection() const { return has_selection_; }
  [[nodiscard]] MediaVersion get_requested_version() const { return requested_version_; }
  /// Takes precedence over an earlier reader of the same version.
  void add_reader(std::unique_ptr<ChunkReader> reader);
  void publish_status(const MediaStatus& status);

 private:
  static constexpr std::size_t kBucketCount = 256;

  struct Entry {
    std::unique_ptr<ChunkReader> reader;
    const Entry* next_in_bucket;
  };

  /// A hash table whose entries are never changed or removed, so lookups need no lock.
  std::array<std::atomic<const Entry*>, kBucketCount> buckets_{};
  std::deque<Entry> entries_;
  const MediaVersion initial_version_;
  std::atomic<MediaVersion> selected_version_;
  std::atomic<bool> has_selection_ = false;
  std::atomic<MediaVersion> requested_version_;
  Notifier notifier_;

  std::mutex status_mutex_;
  MediaStatus published_status_;
  MediaStatus received_status_;
};

}  // namespace cuelock
