#include "system/temporary_directory.h"

#include <cstdlib>

#include "system/system_call.h"

namespace cuelock {

TemporaryDirectory::TemporaryDirectory(const std::filesystem::path& parent) {
  const std::string operation = "cannot create a directory in " + parent.string();
  std::string name = parent / "cuelock-XXXXXX";
  check_system_call(::mkdtemp(name.data()) == nullptr ? -1 : 0, operation);
  path_ = name;
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace cuelock
