#pragma once

#include <mutex>

#include "media/chunk_reader.h"
#include "system/notifier.h"

namespace cuelock {

/// The state that a player's frame thread shares with its media supervisor: the open versions, the
/// selected version and the status. The frame thread never waits for it.
class MediaLibrary {
 public:
  /// Versions stay open until the process ends, which makes lookups free of locks.
  static constexpr std::size_t kMaxVersionCount = 256;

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
  [[nodiscard]] MediaVersion get_requested_version() const { return requested_version_; }
  [[nodiscard]] Result<> add_reader(std::unique_ptr<ChunkReader> reader);
  void publish_status(const MediaStatus& status);

 private:
  std::array<std::unique_ptr<ChunkReader>, kMaxVersionCount> readers_;
  std::atomic<std::size_t> reader_count_ = 1;
  std::atomic<MediaVersion> selected_version_;
  std::atomic<MediaVersion> requested_version_;
  Notifier notifier_;

  std::mutex status_mutex_;
  MediaStatus published_status_;
  MediaStatus received_status_;
};

}  // namespace cuelock
