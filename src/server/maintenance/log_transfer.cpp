#include "maintenance/log_transfer.h"

#include <fcntl.h>
#include <unistd.h>

#include "maintenance/messages.h"
#include "runtime/frame_log_directory.h"
#include "runtime/frame_log_search.h"
#include "runtime/segment_directory.h"
#include "storage/log_format.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// A larger read would fill the device's queue and delay the node's syncs.
constexpr std::size_t kTransferChunkBytes = 32 * kDiskBlockBytes;

FileDescriptor open_without_readahead(const fs::path& path) {
  auto file = open_file(path, O_RDONLY);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  return file;
}

struct LogSender {
  SecureStream& stream;
  const fs::path& data_directory;
  const RateLimiter& limiter;
  const StopSignal& stop;

  [[nodiscard]] std::string read_chunk(const FileDescriptor& file, std::uint64_t offset,
                                       std::uint64_t end_offset) const {
    std::string chunk(std::min(kTransferChunkBytes, end_offset - offset), '\0');
    if (!limiter.acquire_bytes(chunk.size(), stop)) {
      throw std::system_error(ECANCELED, std::generic_category(), "the node is stopping");
    }
    chunk.resize(read_at(file, offset, chunk));
    return chunk;
  }

  /// The end of the last block that is not all zeros, or 0. A record may contain any number of
  /// zeros, so only a search from the end finds the start of the preallocated space.
  [[nodiscard]] std::uint64_t find_data_end(const FileDescriptor& file) const {
    for (std::uint64_t end_offset = check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek");
         end_offset > 0;) {
      const auto offset = (end_offset - 1) / kTransferChunkBytes * kTransferChunkBytes;
      const auto index = read_chunk(file, offset, end_offset).find_last_not_of('\0');
      if (index != std::string::npos)
        return offset + (index / kDiskBlockBytes + 1) * kDiskBlockBytes;
      end_offset = offset;
    }
    return 0;
  }

  void send_file(const fs::path& path, const FileDescriptor& file,
                 std::uint64_t end_offset = UINT64_MAX) const {
    stream.send_message(path.lexically_relative(data_directory).string());
    for (std::uint64_t offset = 0; offset < end_offset; offset += kTransferChunkBytes) {
      const std::string chunk = read_chunk(file, offset, end_offset);
      if (!chunk.empty()) stream.send_message(chunk);
      if (chunk.size() < kTransferChunkBytes) break;
    }
    stream.send_message({});
  }

  void send_file(const fs::path& path) const { send_file(path, open_without_readahead(path)); }

  void send_frame_logs(ShowFrame first_tick = {}) const {
    const auto paths = list_frame_logs(data_directory);
    const auto skipped_count = count_earlier_frame_logs(paths, first_tick);
    for (const fs::path& path : std::span(paths).subspan(skipped_count)) {
      if (fs::exists(path)) send_file(path);
    }
    // After the frame logs, so that it accounts for those that were removed meanwhile.
    const auto record_path = get_rotation_record_path(data_directory);
    if (skipped_count > 0 && fs::exists(paths[skipped_count])) {
      stream.send_message(record_path.lexically_relative(data_directory).string());
      stream.send_message(format_rotation_record(paths[skipped_count - 1]));
      stream.send_message({});
    } else if (fs::exists(record_path)) {
      send_file(record_path);
    }
  }

  /// Finds the end of the log first. The node only appends, so everything before it is final,
  /// whereas a later record after a stretch that was read as zeros would look like damage.
  void send_segments() const {
    const SegmentDirectory segments(data_directory);
    for (auto numbers = segments.list_segments(0); !numbers.empty();) {
      const fs::path last_path = segments.get_path(numbers.extract(*numbers.rbegin()).value());
      const auto last_file = open_without_readahead(last_path);
      const std::uint64_t data_end = find_data_end(last_file);
      if (data_end == 0) continue;
      for (const SegmentNumber number : numbers) send_file(segments.get_path(number));
      // The last bytes of a record can be zeros.
      return send_file(last_path, last_file, data_end + kDiskBlockBytes);
    }
  }
};

bool is_log_path(const fs::path& path) {
  return (path.parent_path() == kLogDirectoryName || path.parent_path() == kFramesDirectoryName) &&
         path.has_filename() && !path.filename().string().starts_with('.');
}

}  // namespace

void send_logs(SecureStream& stream, const fs::path& data_directory, ShowFrame first_tick,
               const RateLimiter& limiter, const StopSignal& stop) {
  const LogSender sender{stream, data_directory, limiter, stop};
  sender.send_frame_logs(first_tick);
  sender.send_segments();
  stream.send_message({});
}

void send_frame_logs(SecureStream& stream, const fs::path& data_directory,
                     const RateLimiter& limiter, const StopSignal& stop) {
  LogSender{stream, data_directory, limiter, stop}.send_frame_logs();
  stream.send_message({});
}

std::uint64_t receive_logs(SecureStream& stream, const fs::path& data_directory) {
  const auto receive_message = [&] { return stream.receive_message(kMaxMaintenanceReplyBytes); };
  std::uint64_t total_bytes = 0;
  for (fs::path path = receive_message(); !path.empty(); path = receive_message()) {
    if (!is_log_path(path)) {
      throw std::system_error(EBADMSG, std::generic_category(),
                              fmt::format("{:?} is not the path of a log", path.string()));
    }
    fs::create_directories(data_directory / path.parent_path());
    const auto file = open_file(data_directory / path, O_WRONLY | O_CREAT | O_EXCL);
    std::uint64_t offset = 0;
    for (auto chunk = receive_message(); !chunk.empty(); chunk = receive_message()) {
      write_at(file, offset, chunk);
      offset += chunk.size();
    }
    check_system_call(::fdatasync(file.get()), "fdatasync");
    total_bytes += offset;
  }
  return total_bytes;
}

}  // namespace cuelock
