#include "staging/source_directory.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <numeric>

#include "model/request.h"
#include "parsing/unicode.h"
#include "staging/source_timing.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDefaultTableName = "assets.csv";

/// Hidden files, tables, and what file managers and spreadsheet programs leave behind.
bool is_ignored(const fs::path& path) {
  static const std::set<std::string> kNames{
      "thumbs.db", "desktop.ini", "__macosx", "icon\r", "$recycle.bin", "system volume information",
      "lost+found"};
  const std::string name = boost::to_lower_copy(path.filename().string());
  return name.starts_with('.') || name.starts_with("~$") || name.ends_with(".csv") ||
         kNames.contains(name);
}

std::string get_extension(const std::string& file) {
  return boost::to_lower_copy(fs::path(file).extension().string());
}

/// ffprobe finds video in some of these: it renders text, and audio files have cover images.
bool is_audio_or_document(const std::string& file) {
  static const std::set<std::string> kExtensions{
      ".aac", ".aif", ".aiff", ".flac", ".m4a", ".mp3", ".wav", ".wma",  ".doc", ".docx",
      ".log", ".md",  ".nfo",  ".pdf",  ".rtf", ".txt", ".xls", ".xlsx", ".xml", ".zip"};
  return kExtensions.contains(get_extension(file));
}

/// Such a file is meant to play, so a failure to measure it is an error.
bool has_clip_extension(const std::string& file) {
  static const std::set<std::string> kExtensions{
      ".avi", ".bmp", ".dpx",  ".exr",  ".gif",  ".jpeg", ".jpg", ".m2ts", ".m4v",
      ".mkv", ".mov", ".mp4",  ".mpeg", ".mpg",  ".mts",  ".mxf", ".ogv",  ".png",
      ".tga", ".tif", ".tiff", ".ts",   ".webm", ".webp", ".wmv"};
  return kExtensions.contains(get_extension(file));
}

/// Relative paths in byte order, which is the same on every host.
Result<std::set<std::string>> list_files(const fs::path& directory, const fs::path& table_path) {
  std::set<std::string> files;
  for (fs::recursive_directory_iterator entry(directory); entry != fs::end(entry); ++entry) {
    const fs::path& path = entry->path();
    if (std::error_code ignored; is_ignored(path) || fs::equivalent(path, table_path, ignored)) {
      entry.disable_recursion_pending();
    } else if (entry->is_regular_file()) {
      files.insert(path.lexically_relative(directory));
    } else if (entry->is_symlink() || !entry->is_directory()) {
      return make_error("{} must be a file, a link to a file or a directory", path.string());
    }
    if (files.size() > kMaxAssetCount) {
      return make_error("{} has more than {} files", directory.string(), kMaxAssetCount);
    }
  }
  if (files.empty()) return make_error("{} has no media files", directory.string());
  return files;
}

Result<MediaAsset> describe_file(const fs::path& directory, const std::string& file,
                                 const Result<SourceTiming>& timing, FrameRate show_rate) {
  const std::string name = fs::path(normalize_unicode(file)).replace_extension();
  if (const auto result = validate_asset_name(name); !result) {
    return make_error("the asset name {}", result.error().message);
  }
  const std::uint64_t size = fs::file_size(directory / file);
  if (size == 0) return make_error("the file is empty");
  if (!timing) {
    return make_error(
        "ffprobe cannot measure it ({}); replace the file, remove it or list it in {}",
        timing.error().message, kDefaultTableName);
  }
  // In lowest terms, so that the spelling of a rate does not change the version.
  const auto [numerator, denominator] = timing->frame_rate;
  const std::int64_t factor = std::gcd(numerator, denominator);
  const auto dividend = __int128_t{timing->frame_count} * denominator * show_rate.numerator;
  const auto divisor = __int128_t{numerator} * show_rate.denominator;
  const auto frame_count = static_cast<std::int64_t>((dividend + divisor - 1) / divisor);
  if (frame_count > kMaxFrameCount) {
    return make_error("it lasts {} show frames; the limit is {}", frame_count, kMaxFrameCount);
  }
  return MediaAsset{
      {name, frame_count}, size, timing->frame_count, {numerator / factor, denominator / factor}};
}

}  // namespace

Result<SourceDirectory> scan_source_directory(const fs::path& directory, fs::path table_path,
                                              FrameRate frame_rate) {
  if (!fs::is_directory(directory)) return make_error("{} is not a directory", directory.string());
  if (table_path.empty() && fs::exists(directory / kDefaultTableName)) {
    table_path = directory / kDefaultTableName;
  }
  const auto files = list_files(directory, table_path);
  if (!files) return tl::unexpected(files.error());
  std::set<std::string> keys;
  for (const std::string& file : *files) keys.insert(normalize_unicode(file));
  const auto table = table_path.empty() ? TimingTable() : read_timing_table(table_path, keys);
  if (!table) return tl::unexpected(table.error());

  SourceDirectory scan;
  for (const std::string& file : *files) {
    const fs::path path = directory / file;
    const auto row = table->find(normalize_unicode(file));
    if (row == table->end() && is_audio_or_document(file)) {
      scan.skipped_files.push_back({file, "it is not a video or an image"});
      continue;
    }
    const auto timing = row == table->end() ? probe_timing(path) : row->second;
    if (!timing && !has_clip_extension(file)) {
      scan.skipped_files.push_back({file, "ffprobe cannot measure it: " + timing.error().message});
      continue;
    }
    const auto asset = describe_file(directory, file, timing, frame_rate);
    if (!asset) return make_error("{}: {}", path.string(), asset.error().message);
    if (const auto [entry, inserted] = scan.files.emplace(asset->name, SourceFile{path, *asset});
        !inserted) {
      return make_error("{} and {} both have the asset name \"{}\"; rename one",
                        entry->second.path.string(), path.string(), asset->name);
    }
  }
  if (scan.files.empty()) {
    const auto& [file, reason] = scan.skipped_files.front();
    return make_error("{} has no media files; {} is skipped, because {}", directory.string(), file,
                      reason);
  }
  return scan;
}

}  // namespace cuelock
