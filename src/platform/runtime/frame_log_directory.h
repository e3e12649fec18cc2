#pragma once

// The sink's frame logs. A run of the sink is a sequence of parts, each a file that can be read by
// itself. Rotation records a part before it removes it, so a reader can tell rotation from loss.

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace cuelock {

inline constexpr std::string_view kFramesDirectoryName = "frames";

struct FrameLogId {
  /// From 1.
  std::int64_t run_number = 0;
  /// From 0.
  std::int64_t part_number = 0;

  auto operator<=>(const FrameLogId&) const = default;
};

[[nodiscard]] std::filesystem::path get_frame_log_path(const std::filesystem::path& data_directory,
                                                       FrameLogId id);
/// Unset unless `path` has the file name of a frame log.
[[nodiscard]] std::optional<FrameLogId> parse_frame_log_path(const std::filesystem::path& path);
[[nodiscard]] std::filesystem::path get_rotation_record_path(
    const std::filesystem::path& data_directory);

/// The content of that file.
[[nodiscard]] std::string format_rotation_record(const std::filesystem::path& last_removed_path);

/// The last part that rotation has removed. Unset if there is none, or if the record is damaged.
/// Throws std::system_error if it is unreadable.
[[nodiscard]] std::optional<FrameLogId> read_last_rotated_part(
    const std::filesystem::path& data_directory);
/// The parts after that one, oldest first.
[[nodiscard]] std::vector<std::filesystem::path> list_frame_logs(
    const std::filesystem::path& data_directory);

/// Where a copy of a sink's data directory has the `frames` of an earlier host generation.
[[nodiscard]] std::filesystem::path get_former_host_directory(
    const std::filesystem::path& data_directory, std::int64_t generation);
/// Those directories, oldest first, and then `data_directory`.
[[nodiscard]] std::vector<std::filesystem::path> list_recording_directories(
    const std::filesystem::path& data_directory);

/// Removes the oldest parts until the rest has at most `max_bytes`. Throws std::system_error.
void rotate_frame_logs(const std::filesystem::path& data_directory, std::uint64_t max_bytes);

}  // namespace cuelock
