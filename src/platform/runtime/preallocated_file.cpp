#include "runtime/preallocated_file.h"

#include <fcntl.h>

#include <algorithm>

#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// A write that arrives during an extension waits for one step.
constexpr std::size_t kExtensionStepBytes = 64 * kDiskBlockBytes;

}  // namespace

void PreallocatedFile::write_blocks(std::uint64_t offset, std::string_view blocks) {
  ensure_open();
  write_and_sync(offset, blocks);
  last_write_end_ = offset + blocks.size();
}

void PreallocatedFile::extend_reserve(std::uint64_t target_bytes) {
  ensure_open();
  if (get_reserve_bytes() >= target_bytes) return;
  write_and_sync(size_, std::string(kExtensionStepBytes, '\0'));
}

void PreallocatedFile::ensure_open() {
  if (file_.is_open()) return;
  std::filesystem::create_directories(path_.parent_path());
  auto file = open_file(path_, O_WRONLY | O_CREAT);
  // A killed process may have left an unsynced record, which must not be lost after a later one.
  check_system_call(::fdatasync(file.get()), "fdatasync");
  sync_parent_directory(path_);
  // The log directory and the data directory may be new too.
  sync_parent_directory(path_.parent_path());
  sync_parent_directory(path_.parent_path().parent_path());
  // Durability comes from fdatasync, so it does not matter if the file system rejects this flag.
  ::fcntl(file.get(), F_SETFL, O_DIRECT);
  const std::uint64_t size = check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek");
  size_ = (size + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
  file_ = std::move(file);
}

void PreallocatedFile::write_and_sync(std::uint64_t offset, std::string_view blocks) {
  buffer_.resize(blocks.size() / kDiskBlockBytes);
  char* const aligned = reinterpret_cast<char*>(buffer_.data());
  std::ranges::copy(blocks, aligned);
  write_at(file_, offset, {aligned, blocks.size()});
  check_system_call(::fdatasync(file_.get()), "fdatasync");
  size_ = std::max(size_, offset + blocks.size());
}

}  // namespace cuelock
