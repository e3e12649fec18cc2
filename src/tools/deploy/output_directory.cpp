#include "deploy/output_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "config/manifest_file.h"
#include "media/chunk_table.h"
#include "system/files.h"
#include "system/temporary_directory.h"

namespace cuelock {

namespace fs = std::filesystem;

Result<> create_output_directory(const fs::path& directory,
                                 const std::function<Result<>(const fs::path&)>& write_content) {
  try {
    fs::path target = fs::weakly_canonical(fs::absolute(directory));
    if (!target.has_filename()) target = target.parent_path();
    if (fs::exists(target) && !(fs::is_directory(target) && fs::is_empty(target))) {
      return make_error("{} exists and is not an empty directory", directory.string());
    }
    if (struct statx status{}; ::statx(AT_FDCWD, target.c_str(), 0, 0, &status) == 0 &&
                               (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) {
      return make_error("{} is a mount point; name a new directory in it", directory.string());
    }
    fs::create_directories(target.parent_path());
    TemporaryDirectory temporary(target.parent_path());
    return write_content(temporary.get_path()).map([&] {
      fs::rename(temporary.get_path(), target);
      temporary.release_ownership();
      sync_parent_directory(target);
    });
  } catch (const std::system_error& error) {
    return make_error("cannot create {}: {}", directory.string(), error.what());
  }
}

void copy_manifest(const fs::path& source_directory, const fs::path& target_directory) {
  for (const std::string_view name : {kManifestFileName, kChunkTableFileName}) {
    fs::copy_file(source_directory / name, target_directory / name);
  }
}

}  // namespace cuelock
