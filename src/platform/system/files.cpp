#include "system/files.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "system/system_call.h"

namespace cuelock {
namespace {

/// With small pages, the page faults take longer than reading a cached file.
std::string allocate_buffer(std::size_t byte_count) {
  constexpr std::size_t kHugePageBytes = 2U << 20U;
  std::string bytes;
  bytes.reserve(byte_count);
  void* start = bytes.data();
  if (auto space = byte_count; std::align(kHugePageBytes, kHugePageBytes, start, space) != nullptr)
    ::madvise(start, space / kHugePageBytes * kHugePageBytes, MADV_HUGEPAGE);
  bytes.resize(byte_count);
  return bytes;
}

}  // namespace

FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  const std::string operation = "cannot open " + path.string();
  return FileDescriptor(
      check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), operation));
}

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  try {
    const auto size = std::filesystem::file_size(path);
    if (size > max_bytes) {
      return make_error("{} has {} bytes; the limit is {}", path.string(), size, max_bytes);
    }
    auto bytes = allocate_buffer(size);
    bytes.resize(read_at(open_file(path, O_RDONLY), 0, bytes));
    return bytes;
  } catch (const std::system_error& error) {
    return make_error("cannot read {}: {}", path.string(), error.code().message());
  }
}

void write_file(const std::filesystem::path& path, std::string_view bytes, mode_t mode) {
  const std::string temporary_path = fmt::format("{}.{}.tmp", path.string(), ::gettid());
  try {
    const auto file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, mode);
    write_at(file, 0, bytes);
    check_system_call(::fdatasync(file.get()), "fdatasync");
    std::filesystem::rename(temporary_path, path);
    sync_parent_directory(path);
  } catch (const std::system_error& error) {
    ::unlink(temporary_path.c_str());
    throw std::system_error(error.code(), "cannot write " + path.string());
  }
}

std::size_t read_at(const FileDescriptor& file, std::uint64_t offset, std::span<char> buffer) {
  std::size_t total = 0;
  while (total < buffer.size()) {
    const auto remainder = buffer.subspan(total);
    const auto byte_count = check_system_call(
        ::pread(file.get(), remainder.data(), remainder.size(), static_cast<off_t>(offset + total)),
        "read");
    if (byte_count == 0) break;
    total += byte_count;
  }
  return total;
}

void write_at(const FileDescriptor& file, std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const auto byte_count = check_system_call(
        ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)), "write");
    bytes.remove_prefix(byte_count);
    offset += byte_count;
  }
}

void sync_parent_directory(const std::filesystem::path& path) {
  const auto directory =
      open_file(std::filesystem::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY);
  check_system_call(::fsync(directory.get()), "fsync");
}

bool is_accessible_to_others(const std::filesystem::path& path) {
  using std::filesystem::perms;
  return (status(path).permissions() & (perms::group_all | perms::others_all)) != perms::none;
}

}  // namespace cuelock
