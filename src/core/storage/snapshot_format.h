#pragma once

// The snapshot file of a voter or the sink; docs/reference/formats.md has the layout.

#include "base/result.h"
#include "model/page_store.h"

namespace cuelock {

/// Locates and protects one page of the spill file.
struct PageRange {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t hash = 0;
};

struct SnapshotFile {
  /// Identifies the cluster and the build.
  std::string owner;
  StoredSnapshot snapshot;
  /// Parallel to StoredSnapshot::page_numbers.
  std::vector<PageRange> page_ranges;
};

[[nodiscard]] std::string encode_snapshot_file(const SnapshotFile& file);
/// Fails on damage, on another format version and on another owner.
[[nodiscard]] Result<SnapshotFile> decode_snapshot_file(std::string_view bytes,
                                                        std::string_view owner);

}  // namespace cuelock
