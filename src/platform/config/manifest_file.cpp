#include "config/manifest_file.h"

#include <iomanip>
#include <set>
#include <sstream>
#include <utility>

#include "model/request.h"
#include "parsing/table_reader.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr std::int64_t kManifestFileVersion = 2;
/// The repair protocol sends an AssetId in 4 bytes.
constexpr std::size_t kMaxAssetIdCount = UINT32_MAX;

MediaAsset read_asset(const TableReader& table) {
  table.reject_unknown_keys(
      {"name", "frame_count", "size", "source_frame_count", "source_frame_rate"});
  MediaAsset asset{
      {table.get_string("name"), table.get_integer("frame_count", {0, kMaxFrameCount})}};
  if (const auto result = validate_asset_name(asset.name); !result) {
    table.reject_key("name", result.error().message);
  }
  if (asset.frame_count == 0) return asset;
  asset.size = table.get_integer("size", {1, kMaxMediaBytes});
  asset.source_frame_count = table.get_integer("source_frame_count", {1, kMaxFrameCount});
  asset.source_frame_rate = table.parse_text("source_frame_rate", parse_frame_rate);
  return asset;
}

std::vector<MediaAsset> read_assets(const TableReader& root) {
  std::vector<MediaAsset> assets;
  std::set<std::string> names;
  for (const TableReader& table : root.get_tables("assets", kMaxAssetIdCount)) {
    assets.push_back(read_asset(table));
    if (!names.insert(assets.back().name).second) table.reject_key("name", "is a duplicate");
  }
  return assets;
}

std::string format_asset(const MediaAsset& asset) {
  std::ostringstream text;
  text << "\n[[assets]]\nname = " << std::quoted(asset.name)
       << "\nframe_count = " << asset.frame_count << "\n";
  if (asset.frame_count > 0) {
    text << fmt::format("size = {}\nsource_frame_count = {}\nsource_frame_rate = \"{}\"\n",
                        asset.size, asset.source_frame_count,
                        format_frame_rate(asset.source_frame_rate));
  }
  return text.str();
}

}  // namespace

Result<Manifest> parse_manifest(std::string_view text, std::string_view source_name) {
  Manifest manifest;
  const auto read_root = [&](const TableReader& root) {
    root.reject_unknown_keys(
        {"version", "media_version", "chunk_table_hash", "frame_rate", "assets"});
    manifest = {read_assets(root), root.get_string("chunk_table_hash"),
                root.parse_text("frame_rate", parse_frame_rate)};
    if (root.get_string("media_version") != format_media_version(manifest.compute_version())) {
      root.reject_key("media_version", "does not match this file, which was edited or is corrupt");
    }
  };
  return read_toml_text(text, source_name, kManifestFileVersion, read_root).map([&] {
    return std::move(manifest);
  });
}

std::string format_manifest(const Manifest& manifest) {
  std::string text = fmt::format(
      "# Generated with the media. Do not edit.\n"
      "version = {}\nmedia_version = \"{}\"\nchunk_table_hash = \"{}\"\nframe_rate = \"{}\"\n",
      kManifestFileVersion, format_media_version(manifest.compute_version()),
      manifest.chunk_table_hash, format_frame_rate(manifest.frame_rate));
  for (const MediaAsset& asset : manifest.assets) text += format_asset(asset);
  return text;
}

Result<Manifest> read_manifest_file(const std::filesystem::path& directory) {
  // Removed assets must not count toward the size limit of read_toml_file.
  const auto path = directory / kManifestFileName;
  return read_file(path).and_then(
      [&](const std::string& text) { return parse_manifest(text, path.string()); });
}

void write_manifest_file(const std::filesystem::path& directory, const Manifest& manifest) {
  write_file(directory / kManifestFileName, format_manifest(manifest));
}

}  // namespace cuelock
