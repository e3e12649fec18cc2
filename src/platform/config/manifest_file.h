#pragma once

#include <filesystem>

#include "base/result.h"
#include "media/manifest.h"

namespace cuelock {

inline constexpr std::string_view kManifestFileName = "manifest.toml";

/// An error starts with `source_name`.
[[nodiscard]] Result<Manifest> parse_manifest(std::string_view text, std::string_view source_name);
[[nodiscard]] std::string format_manifest(const Manifest& manifest);

/// Reads `directory`/manifest.toml, but not the chunk table.
[[nodiscard]] Result<Manifest> read_manifest_file(const std::filesystem::path& directory);
/// Throws std::system_error.
void write_manifest_file(const std::filesystem::path& directory, const Manifest& manifest);

}  // namespace cuelock
