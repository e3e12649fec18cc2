#pragma once

#include <cstddef>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/shared_bytes.h"

namespace cuelock {

/// What a voter or the sink has derived from a prefix of its log. It is only a cache.
struct StoredSnapshot {
  /// Encoded by the WriteAheadLog, and by the node.
  std::string log_bytes;
  std::string state_bytes;
  /// The pages to which the two refer.
  std::vector<std::size_t> page_numbers;
};

/// Immutable pages that the host moves out of memory in the background. They are derived from the
/// log. Only those of the last snapshot outlive the process.
class PageStore {
 public:
  using PageNumber = std::size_t;
  /// It may run on another thread, so it must own what it reads.
  using SnapshotEncoder = std::function<StoredSnapshot()>;

  virtual ~PageStore() = default;

  /// The size from which a page is worth storing.
  [[nodiscard]] virtual std::size_t get_page_bytes() const = 0;
  /// Never blocks or fails: a page that cannot be written stays in memory.
  [[nodiscard]] virtual PageNumber store_page(std::string bytes) = 0;
  /// Returns whether `read_page` would return at once, and otherwise starts loading the page.
  virtual bool prefetch_page(PageNumber number) = 0;
  /// May wait for the disk. Throws std::runtime_error if the disk has lost the page.
  [[nodiscard]] virtual SharedBytes read_page(PageNumber number) = 0;

  /// The last snapshot, if this build wrote it and it and its pages are intact. They can then be
  /// read. May wait for the disk, and must precede `store_page`.
  [[nodiscard]] virtual std::optional<StoredSnapshot> load_snapshot() = 0;
  /// Frees the space of the loaded snapshot and its pages. Must precede `store_page`.
  virtual void discard_snapshot() = 0;
  /// Replaces the snapshot in the background. A failure keeps the previous one.
  virtual void start_snapshot_write(SnapshotEncoder encode) = 0;
  [[nodiscard]] virtual bool is_writing_snapshot() const = 0;
};

}  // namespace cuelock
