#pragma once

// collection.toml, which `cuelock collect` adds to its result.

#include <filesystem>
#include <optional>

#include "base/result.h"
#include "base/time.h"
#include "base/types.h"

namespace cuelock {

/// `start_frame` is the sink's frame before the copy began. Throws std::system_error.
void write_collection_file(const std::filesystem::path& directory, ShowFrame start_frame);
/// Returns the start frame, or nothing if the file is missing.
[[nodiscard]] Result<std::optional<ShowFrame>> read_collection_file(
    const std::filesystem::path& directory);

}  // namespace cuelock
