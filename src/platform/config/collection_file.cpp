#include "config/collection_file.h"

#include "parsing/table_reader.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kCollectionFileName = "collection.toml";
constexpr std::int64_t kCollectionFileVersion = 1;

}  // namespace

void write_collection_file(const std::filesystem::path& directory, ShowFrame start_frame) {
  write_file(
      directory / kCollectionFileName,
      fmt::format("version = {}\nstart_frame = {}\n", kCollectionFileVersion, start_frame.value));
}

Result<std::optional<ShowFrame>> read_collection_file(const std::filesystem::path& directory) {
  const auto path = directory / kCollectionFileName;
  std::optional<ShowFrame> start_frame;
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return start_frame;
  const auto read_root = [&](const TableReader& root) {
    start_frame = ShowFrame(root.get_integer("start_frame", {0, INT64_MAX}));
  };
  return read_toml_file(path, kCollectionFileVersion, read_root).map([&] { return start_frame; });
}

}  // namespace cuelock
