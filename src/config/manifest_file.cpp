#include "config/manifest_file.h"

#include <set>
#include <utility>

#include "config/table_reader.h"
#include "model/request.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::string_view kFileName = "manifest.toml";
constexpr std::int64_t kFormatVersion = 1;

std::vector<Asset> read_assets(const TableReader& root) {
  std::vector<Asset> assets;
  std::set<std::string> names;
  for (const TableReader& table : root.get_tables("assets", kMaxAssetCount)) {
    table.reject_unknown_keys({"name", "frame_count", "size"});
    Asset asset{table.get_name("name"), table.get_integer("frame_count", {1, kMaxFrameCount})};
    if (!names.insert(asset.name).second) table.reject_key("name", "is a duplicate");
    if (std::cmp_not_equal(table.get_integer("size", {0, INT64_MAX}), get_asset_bytes(asset))) {
      table.reject_key("size", fmt::format("must be {} times frame_count", kMediaFrameBytes));
    }
    assets.push_back(std::move(asset));
  }
  return assets;
}

}  // namespace

Result<Manifest> read_manifest_file(const std::filesystem::path& directory) {
  Manifest manifest;
  const auto read_root = [&](const TableReader& root) {
    root.reject_unknown_keys({"version", "media_version", "chunk_table_hash", "assets"});
    manifest.assets = read_assets(root);
    manifest.chunk_table_hash = root.get_string("chunk_table_hash");
    if (root.get_string("media_version") != manifest.compute_version()) {
      root.reject_key("media_version", "does not match this file, which was edited or is corrupt");
    }
  };
  return read_toml_file(directory / kFileName, kFormatVersion, read_root).map([&] {
    return std::move(manifest);
  });
}

void write_manifest_file(const std::filesystem::path& directory, const Manifest& manifest) {
  std::string text = fmt::format(
      "# Generated with the media. Do not edit.\n"
      "version = {}\nmedia_version = \"{}\"\nchunk_table_hash = \"{}\"\n",
      kFormatVersion, manifest.compute_version(), manifest.chunk_table_hash);
  for (const Asset& asset : manifest.assets) {
    text += fmt::format("\n[[assets]]\nname = \"{}\"\nframe_count = {}\nsize = {}\n", asset.name,
                        asset.frame_count, get_asset_bytes(asset));
  }
  write_file(directory / kFileName, text);
}

}  // namespace cuelock
