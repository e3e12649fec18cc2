#pragma once

#include <filesystem>

namespace cuelock {

class TableReader;

/// The PEM files of the table [tls] in cluster.toml.
struct TlsFiles {
  std::filesystem::path certificate;
  std::filesystem::path key;
  /// The certificates that a client trusts.
  std::filesystem::path authority;
};

/// Paths in `table` are relative to `directory`.
[[nodiscard]] TlsFiles read_tls_files(const TableReader& table,
                                      const std::filesystem::path& directory);

}  // namespace cuelock
