#include "runtime/frame_log_directory.h"

#include <fcntl.h>

#include <charconv>
#include <map>

#include "model/host_table.h"
#include "system/files.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordPrefix = "version = 1\nlast_removed = ";
constexpr std::size_t kMaxRecordBytes = 128;

std::map<FrameLogId, fs::path> list_parts(const fs::path& data_directory) {
  std::map<FrameLogId, fs::path> parts;
  const auto directory = data_directory / kFramesDirectoryName;
  if (!fs::exists(directory)) return parts;
  for (const fs::path& path : fs::directory_iterator(directory)) {
    if (const auto id = parse_frame_log_path(path)) parts[*id] = path;
  }
  return parts;
}

}  // namespace

fs::path get_frame_log_path(const fs::path& data_directory, FrameLogId id) {
  return data_directory / kFramesDirectoryName /
         (id.part_number == 0 ? fmt::format("{:08}.frames", id.run_number)
                              : fmt::format("{:08}_{:08}.frames", id.run_number, id.part_number));
}

std::optional<FrameLogId> parse_frame_log_path(const fs::path& path) {
  const std::string name = path.filename();
  const char* const end = std::to_address(name.end());
  FrameLogId id;
  const char* const separator = std::from_chars(name.data(), end, id.run_number).ptr;
  if (separator != end) std::from_chars(separator + 1, end, id.part_number);
  return get_frame_log_path({}, id).filename() == name ? std::optional(id) : std::nullopt;
}

fs::path get_rotation_record_path(const fs::path& data_directory) {
  return data_directory / kFramesDirectoryName / "rotated";
}

std::string format_rotation_record(const fs::path& last_removed_path) {
  return fmt::format("{}{}\n", kRecordPrefix, last_removed_path.filename().string());
}

std::optional<FrameLogId> read_last_rotated_part(const fs::path& data_directory) {
  const auto path = get_rotation_record_path(data_directory);
  if (!fs::exists(path)) return std::nullopt;
  std::string text(kMaxRecordBytes, '\0');
  text.resize(read_at(open_file(path, O_RDONLY), 0, text));
  if (!text.starts_with(kRecordPrefix) || !text.ends_with('\n')) return std::nullopt;
  text.pop_back();
  return parse_frame_log_path(text.substr(kRecordPrefix.size()));
}

std::vector<fs::path> list_frame_logs(const fs::path& data_directory) {
  const auto last_rotated = read_last_rotated_part(data_directory);
  std::vector<fs::path> paths;
  for (const auto& [id, path] : list_parts(data_directory)) {
    if (id > last_rotated) paths.push_back(path);
  }
  return paths;
}

fs::path get_former_host_directory(const fs::path& data_directory, std::int64_t generation) {
  return data_directory / fmt::format("former-{}", generation);
}

std::vector<fs::path> list_recording_directories(const fs::path& data_directory) {
  std::vector<fs::path> directories;
  for (std::int64_t generation = 0; generation < kMaxHostGeneration; ++generation) {
    if (auto path = get_former_host_directory(data_directory, generation); fs::exists(path))
      directories.push_back(std::move(path));
  }
  directories.push_back(data_directory);
  return directories;
}

void rotate_frame_logs(const fs::path& data_directory, std::uint64_t max_bytes) {
  const auto parts = list_parts(data_directory);
  std::uint64_t total_bytes = 0;
  for (const auto& [id, path] : parts) total_bytes += fs::file_size(path);
  for (const auto& [id, path] : parts) {
    if (total_bytes <= max_bytes) return;
    total_bytes -= fs::file_size(path);
    const std::string record = format_rotation_record(path);
    try {
      write_file(get_rotation_record_path(data_directory), record);
    } catch (const std::system_error& error) {
      // The record comes first so that no part looks lost, but only the removal makes space for it.
      if (error.code() != std::errc::no_space_on_device) throw;
      fs::remove(path);
      write_file(get_rotation_record_path(data_directory), record);
    }
    fs::remove(path);
  }
}

}  // namespace cuelock
