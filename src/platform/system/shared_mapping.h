#pragma once

#include <filesystem>

#include "system/file_descriptor.h"

namespace cuelock {

/// A memory-mapped file that the processes of one user share. A new file is filled with zeros.
class SharedMapping {
 public:
  /// Creates a missing file. Throws std::system_error, in particular if another user owns it.
  SharedMapping(const std::filesystem::path& path, std::size_t byte_count);
  SharedMapping(const SharedMapping&) = delete;
  SharedMapping& operator=(const SharedMapping&) = delete;
  ~SharedMapping();

  [[nodiscard]] void* get_address() const { return address_; }
  [[nodiscard]] int get_descriptor() const { return file_.get(); }

 private:
  FileDescriptor file_;
  std::size_t byte_count_;
  void* address_ = nullptr;
};

}  // namespace cuelock
