#include "config/tls_files.h"

#include "parsing/table_reader.h"

namespace cuelock {

TlsFiles read_tls_files(const TableReader& table, const std::filesystem::path& directory) {
  table.reject_unknown_keys({"certificate", "key", "authority"});
  const auto certificate = table.get_string("certificate");
  return {directory / certificate, directory / table.get_string("key"),
          directory / table.get_string("authority", certificate)};
}

}  // namespace cuelock
