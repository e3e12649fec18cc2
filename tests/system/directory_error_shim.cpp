// Fails each listing of the directory FAILING_DIRECTORY after its first entry, and reports that.

#include <dirent.h>
#include <dlfcn.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

namespace {

bool is_failing(DIR* directory) {
  struct stat expected{};
  struct stat actual{};
  return ::stat(std::getenv("FAILING_DIRECTORY"), &expected) == 0 &&
         ::fstat(::dirfd(directory), &actual) == 0 && actual.st_dev == expected.st_dev &&
         actual.st_ino == expected.st_ino;
}

template <typename Entry>
Entry* read_entry(const char* function_name, DIR* directory) {
  thread_local bool has_listed_entry = false;
  const bool fails = is_failing(directory);
  if (fails && has_listed_entry) {
    has_listed_entry = false;
    std::fputs("injected EIO\n", stderr);
    errno = EIO;
    return nullptr;
  }
  Entry* entry = reinterpret_cast<Entry* (*)(DIR*)>(::dlsym(RTLD_NEXT, function_name))(directory);
  if (fails) has_listed_entry = entry != nullptr && entry->d_name[0] != '.';
  return entry;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): those of libc are reserved.
extern "C" dirent* readdir(DIR* directory) {
  return read_entry<dirent>("readdir", directory);
}

extern "C" dirent64* readdir64(DIR* directory) {
  return read_entry<dirent64>("readdir64", directory);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
