#pragma once

// collection.toml, which `cuelock collect` adds to its result.

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "base/types.h"

namespace cuelock {

struct Collection {
  /// The sink's frame before the copy began. Unset if no sink was presenting.
  std::optional<ShowFrame> start_frame;
  /// If set, the copy has the frame logs of only this performance.
  std::optional<std::int64_t> performance;
};

/// Throws std::system_error.
void write_collection_file(const std::filesystem::path& directory, const Collection& collection);
/// Every field is unset if the file is missing.
[[nodiscard]] Result<Collection> read_collection_file(const std::filesystem::path& directory);

}  // namespace cuelock
