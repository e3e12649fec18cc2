#include "media/extent_io.h"

#include <fcntl.h>

#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {

std::string_view ExtentBuffer::read_extent(const std::filesystem::path& path,
                                           const Extent& extent) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) return {};
  bypass_page_cache(file);
  // O_DIRECT needs an aligned length, also at the end of the file.
  const ssize_t byte_count =
      ::pread(file.get(), storage_->bytes.data(), extent.count_chunks() * kChunkBytes,
              static_cast<off_t>(extent.get_offset()));
  if (byte_count < 0) return {};
  return {storage_->bytes.data(), std::min<std::size_t>(byte_count, extent.size)};
}

void bypass_page_cache(const FileDescriptor& file) {
  ::fcntl(file.get(), F_SETFL, O_DIRECT);
}

FileDescriptor create_media_file(const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  return open_file(path, O_WRONLY | O_CREAT);
}

void flush_extent(const FileDescriptor& file, const Extent& extent) {
  const auto offset = static_cast<off_t>(extent.get_offset());
  const auto size = static_cast<off_t>(extent.size);
  check_system_call(::sync_file_range(file.get(), offset, size, SYNC_FILE_RANGE_WRITE_AND_WAIT),
                    "sync_file_range");
  ::posix_fadvise(file.get(), offset, size, POSIX_FADV_DONTNEED);
}

}  // namespace cuelock
