#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "media/manifest.h"

namespace cuelock {

/// Writes a file of incompressible bytes for each asset, and the chunk table. The bytes depend only
/// on the asset's index and the offset. Throws std::system_error.
[[nodiscard]] Manifest write_sample_media(const std::vector<Asset>& assets, FrameRate frame_rate,
                                          const std::filesystem::path& chunk_table_path,
                                          const std::filesystem::path& media_directory,
                                          const std::function<bool()>& is_interrupted = {});

}  // namespace cuelock
