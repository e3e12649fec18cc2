#include "maintenance/log_transfer.h"

#include <fcntl.h>

#include "maintenance/messages.h"
#include "runtime/frame_log_directory.h"
#include "runtime/segment_directory.h"
#include "storage/log_format.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// A larger read would fill the device's queue and delay the node's syncs.
constexpr std::size_t kTransferChunkBytes = 32 * kDiskBlockBytes;

bool is_preallocated_space(std::string_view chunk) {
  return chunk.size() == kTransferChunkBytes &&
         chunk.find_first_not_of('\0', chunk.size() - kDiskBlockBytes) == std::string_view::npos;
}

struct LogSender {
  SecureStream& stream;
  const fs::path& data_directory;
  const RateLimiter& limiter;
  const StopSignal& stop;

  /// Returns false if it stopped in preallocated space. Records that the node writes after that
  /// point would make the copy look damaged.
  bool send_file(const fs::path& path) const {
    const auto file = open_file(path, O_RDONLY);
    ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);  // Disables readahead.
    stream.send_message(path.lexically_relative(data_directory).string());
    std::string chunk(kTransferChunkBytes, '\0');
    bool is_at_log_end = false;
    for (std::uint64_t offset = 0; chunk.size() == kTransferChunkBytes && !is_at_log_end;
         offset += chunk.size()) {
      if (!limiter.acquire_bytes(chunk.size(), stop)) {
        throw std::system_error(ECANCELED, std::generic_category(), "the node is stopping");
      }
      chunk.resize(read_at(file, offset, chunk));
      if (!chunk.empty()) stream.send_message(chunk);
      is_at_log_end = path.extension() == ".log" && is_preallocated_space(chunk);
    }
    stream.send_message({});
    return !is_at_log_end;
  }
};

bool is_log_path(const fs::path& path) {
  return (path.parent_path() == kLogDirectoryName || path.parent_path() == kFramesDirectoryName) &&
         path.has_filename() && !path.filename().string().starts_with('.');
}

}  // namespace

void send_logs(SecureStream& stream, const fs::path& data_directory, const RateLimiter& limiter,
               const StopSignal& stop) {
  const LogSender sender{stream, data_directory, limiter, stop};
  for (const fs::path& path : list_frame_logs(data_directory)) {
    if (fs::exists(path)) sender.send_file(path);
  }
  // After the frame logs, so that it accounts for those that were removed meanwhile.
  if (const auto path = get_rotation_record_path(data_directory); fs::exists(path)) {
    sender.send_file(path);
  }
  const SegmentDirectory segments(data_directory);
  for (const SegmentNumber number : segments.list_segments(0)) {
    if (!sender.send_file(segments.get_path(number))) break;
  }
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
