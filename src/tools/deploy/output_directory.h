#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"

namespace cuelock {

/// Lets `write_content` fill a private temporary directory, and then renames that to `directory`,
/// which must be missing or empty. A failure, also a std::system_error, leaves it unchanged.
[[nodiscard]] Result<> create_output_directory(
    const std::filesystem::path& directory,
    const std::function<Result<>(const std::filesystem::path&)>& write_content);

/// Copies the manifest of the initial media version. Throws std::system_error.
void copy_manifest(const std::filesystem::path& source_directory,
                   const std::filesystem::path& target_directory);

}  // namespace cuelock
