#include "runtime/marker_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>

#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr std::uint64_t kFormatVersion = 1;
constexpr std::uint64_t kNoSlot = 2;

}  // namespace

/// A write fills the inactive slot and then switches `active_slot` with one store, so a kill at any
/// instruction leaves either the old or the new marker.
struct MarkerFile::Content {
  std::atomic<std::uint64_t> version;
  std::atomic<std::uint64_t> active_slot;
  std::array<Marker, 2> slots;
};

MarkerFile::MarkerFile(const std::filesystem::path& path)
    : file_(open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, kPrivateFileMode)) {
  // The directory is world-writable, so another user could have created the file.
  struct stat status{};
  check_system_call(::fstat(file_.get(), &status), "fstat");
  if (status.st_uid != ::geteuid()) {
    throw std::system_error(EPERM, std::generic_category(), "another user owns " + path.string());
  }
  check_system_call(::flock(file_.get(), LOCK_EX | LOCK_NB),
                    "another process runs this node and has locked " + path.string());
  // Unlike ftruncate, this reports a full tmpfs now and not as SIGBUS.
  check_system_call(::fallocate(file_.get(), 0, 0, sizeof(Content)),
                    "cannot allocate " + path.string());
  void* const mapping =
      ::mmap(nullptr, sizeof(Content), PROT_READ | PROT_WRITE, MAP_SHARED, file_.get(), 0);
  check_system_call(mapping == MAP_FAILED ? -1 : 0, "mmap");
  content_ = static_cast<Content*>(mapping);

  // A new file has version 0. Losing the marker of an unknown version is as safe as a reboot.
  if (content_->version != kFormatVersion) {
    content_->active_slot = kNoSlot;
    content_->version = kFormatVersion;
  }
}

MarkerFile::~MarkerFile() {
  ::munmap(content_, sizeof(Content));
}

std::optional<Marker> MarkerFile::read_marker() const {
  const std::uint64_t slot = content_->active_slot;
  if (slot >= kNoSlot) return std::nullopt;
  return content_->slots[slot];
}

void MarkerFile::write_marker(const std::optional<Marker>& marker) {
  const std::uint64_t inactive_slot = content_->active_slot == 0 ? 1 : 0;
  if (marker) content_->slots[inactive_slot] = *marker;
  content_->active_slot = marker ? inactive_slot : kNoSlot;
}

}  // namespace cuelock
