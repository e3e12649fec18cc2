#include "system/shared_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {

SharedMapping::SharedMapping(const std::filesystem::path& path, std::size_t byte_count)
    : file_(open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, kPrivateFileMode)),
      byte_count_(byte_count) {
  // The directory is world-writable, so another user could have created the file.
  struct stat status{};
  check_system_call(::fstat(file_.get(), &status), "fstat");
  if (status.st_uid != ::geteuid()) {
    throw std::system_error(EPERM, std::generic_category(), "another user owns " + path.string());
  }
  // Unlike ftruncate, this reports a full tmpfs now and not as SIGBUS.
  const std::string operation = "cannot allocate " + path.string();
  check_system_call(::fallocate(file_.get(), 0, 0, static_cast<off_t>(byte_count)), operation);
  address_ = ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                    file_.get(), 0);
  check_system_call(address_ == MAP_FAILED ? -1 : 0, "mmap");
}

SharedMapping::~SharedMapping() {
  ::munmap(address_, byte_count_);
}

}  // namespace cuelock
