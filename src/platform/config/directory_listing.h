#pragma once

#include <filesystem>
#include <vector>

namespace cuelock {

/// The entries of `directory` up to the first error. The increment of a range-based loop over a
/// directory_iterator would throw it.
[[nodiscard]] inline std::vector<std::filesystem::path> list_readable_entries(
    const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       !error && entry != std::filesystem::end(entry); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

}  // namespace cuelock
