#include "config/collection_file.h"

#include "parsing/table_reader.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kCollectionFileName = "collection.toml";
constexpr std::int64_t kCollectionFileVersion = 1;

}  // namespace

void write_collection_file(const std::filesystem::path& directory, const Collection& collection) {
  std::string text = fmt::format("version = {}\n", kCollectionFileVersion);
  if (collection.start_frame)
    text += fmt::format("start_frame = {}\n", collection.start_frame->value);
  if (collection.performance) text += fmt::format("performance = {}\n", *collection.performance);
  write_file(directory / kCollectionFileName, text);
}

Result<Collection> read_collection_file(const std::filesystem::path& directory) {
  const auto path = directory / kCollectionFileName;
  Collection collection;
  if (std::error_code ignored; !std::filesystem::exists(path, ignored)) return collection;
  const auto read_root = [&](const TableReader& root) {
    if (root.contains("start_frame"))
      collection.start_frame = ShowFrame(root.get_integer("start_frame", {0, INT64_MAX}));
    if (root.contains("performance"))
      collection.performance = root.get_integer("performance", {1, INT64_MAX});
  };
  return read_toml_file(path, kCollectionFileVersion, read_root).map([&] { return collection; });
}

}  // namespace cuelock
