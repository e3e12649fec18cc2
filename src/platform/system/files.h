#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"
#include "system/file_descriptor.h"

namespace cuelock {

inline constexpr mode_t kPublicFileMode = 0644;
inline constexpr mode_t kPrivateFileMode = 0600;
inline constexpr std::size_t kMaxFileBytes = std::size_t{16} << 30U;

/// open(2) with O_CLOEXEC. Throws std::system_error with the path.
[[nodiscard]] FileDescriptor open_file(const std::filesystem::path& path, int flags,
                                       mode_t mode = kPublicFileMode);

/// The whole content of a regular file. The error names the path and the cause.
[[nodiscard]] Result<std::string> read_file(const std::filesystem::path& path,
                                            std::size_t max_bytes = kMaxFileBytes);

/// Creates or replaces a file, atomically and durably. Throws std::system_error.
void write_file(const std::filesystem::path& path, std::string_view bytes,
                mode_t mode = kPublicFileMode);

/// Returns the number of bytes read, which is less than `buffer.size()` only at the end of the
/// file. Throws std::system_error.
std::size_t read_at(const FileDescriptor& file, std::uint64_t offset, std::span<char> buffer);
/// Writes all of `bytes`. Throws std::system_error.
void write_at(const FileDescriptor& file, std::uint64_t offset, std::string_view bytes);

/// Makes the directory entry of `path` durable. Throws std::system_error.
void sync_parent_directory(const std::filesystem::path& path);

/// Whether any user but the owner has a permission on `path`.
[[nodiscard]] bool is_accessible_to_others(const std::filesystem::path& path);

}  // namespace cuelock
