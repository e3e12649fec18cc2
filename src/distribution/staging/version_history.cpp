#include "staging/version_history.h"

#include "model/media.h"
#include "parsing/table_reader.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kHistoryFileName = "history.toml";
constexpr std::int64_t kHistoryFileVersion = 1;

}  // namespace

Result<VersionHistory> read_version_history(const std::filesystem::path& versions_directory) {
  const auto path = versions_directory / kHistoryFileName;
  VersionHistory history;
  if (!std::filesystem::exists(path)) return history;
  const auto read_root = [&](const TableReader& root) {
    for (const TableReader& table : root.get_optional_tables("staged", INT32_MAX)) {
      const auto version = parse_media_version(table.get_string("media_version"));
      if (!version) table.reject_key("media_version", "must be 16 hexadecimal digits");
      history[*version] = {
          table.get_string("chunk_table_hash"),
          static_cast<std::size_t>(table.get_integer("asset_id_count", {0, INT32_MAX}))};
    }
  };
  return read_toml_file(path, kHistoryFileVersion, read_root).map([&] { return history; });
}

void write_version_history(const std::filesystem::path& versions_directory,
                           const VersionHistory& history) {
  std::string text = fmt::format("version = {}\n", kHistoryFileVersion);
  for (const auto& [version, summary] : history) {
    text += fmt::format(
        "\n[[staged]]\nmedia_version = {:?}\nchunk_table_hash = {:?}\nasset_id_count = {}\n",
        format_media_version(version), summary.chunk_table_hash, summary.asset_id_count);
  }
  write_file(versions_directory / kHistoryFileName, text);
}

}  // namespace cuelock
