#pragma once

#include <map>

#include "media/manifest.h"

namespace cuelock {

struct SourceFile {
  std::filesystem::path path;
  MediaAsset asset;
};

/// Keyed by the asset name, which is the relative path without its extension.
using SourceFiles = std::map<std::string, SourceFile>;

struct SkippedFile {
  /// Relative to the source directory.
  std::string file;
  std::string reason;
};

struct SourceDirectory {
  SourceFiles files;
  std::vector<SkippedFile> skipped_files;
};

/// Describes the media files under `directory` for a show at `frame_rate`. An empty `table_path`
/// denotes assets.csv in `directory`, if it exists. Throws std::system_error.
[[nodiscard]] Result<SourceDirectory> scan_source_directory(const std::filesystem::path& directory,
                                                            std::filesystem::path table_path,
                                                            FrameRate frame_rate);

}  // namespace cuelock
