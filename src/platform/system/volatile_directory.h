#pragma once

#include <filesystem>
#include <optional>
#include <string_view>

namespace cuelock {

inline constexpr std::string_view kSharedMemoryDirectory = "/dev/shm";

/// A memory-backed directory in which this user's files last until the next reboot, if there is
/// one.
[[nodiscard]] std::optional<std::filesystem::path> find_volatile_directory();

/// That directory, or else kSharedMemoryDirectory, where they last until the user's last logout.
[[nodiscard]] const std::filesystem::path& get_volatile_directory();

}  // namespace cuelock
