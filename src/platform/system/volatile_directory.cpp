#include "system/volatile_directory.h"

#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

namespace cuelock {

std::optional<std::filesystem::path> find_volatile_directory() {
  // At a user's last logout, systemd-logind removes /run/user/UID and the user's files in /dev/shm.
  // Only system users are exempt; see RemoveIPC in logind.conf(5).
  constexpr uid_t kMaxSystemUserId = 999;
  if (::geteuid() <= kMaxSystemUserId) return kSharedMemoryDirectory;
  for (const char* directory : {"/run/lock", "/tmp"}) {
    struct statfs status{};
    if (::statfs(directory, &status) == 0 && status.f_type == TMPFS_MAGIC &&
        ::access(directory, W_OK) == 0)
      return directory;
  }
  return std::nullopt;
}

const std::filesystem::path& get_volatile_directory() {
  static const auto kDirectory = find_volatile_directory().value_or(kSharedMemoryDirectory);
  return kDirectory;
}

}  // namespace cuelock
