#pragma once

#include <filesystem>

namespace cuelock {

/// A new directory with a unique name. The destructor removes it with its content.
class TemporaryDirectory {
 public:
  explicit TemporaryDirectory(
      const std::filesystem::path& parent = std::filesystem::temp_directory_path());
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// The destructor then leaves the directory in place.
  void release_ownership() { path_.clear(); }

 private:
  std::filesystem::path path_;
};

}  // namespace cuelock
