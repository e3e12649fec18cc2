#include "staging/version_builder.h"

#include <fcntl.h>

#include <future>
#include <set>

#include "config/media_versions.h"
#include "parsing/unicode.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

/// One thread hashes slower than a fast disk reads. They take consecutive pieces, so a disk that
/// seeks slowly still reads sequentially.
constexpr std::size_t kHashThreadCount = 4;

/// -1 for a name without a revision suffix.
std::int64_t get_revision(const std::string& name) {
  const std::size_t stem_size = remove_revision_suffix(name).size();
  return stem_size == name.size() ? -1 : std::stoll(name.substr(stem_size + 2));
}

struct HashedFile {
  PieceList pieces;
  std::vector<Digest> chunk_digests;
};

HashedFile hash_file(const std::filesystem::path& path, std::uint64_t size,
                     const std::function<void(std::size_t byte_count)>& count_bytes) {
  const auto descriptor = open_file(path, O_RDONLY);
  HashedFile file{PieceList(count_pieces(size)),
                  std::vector<Digest>((size + kChunkBytes - 1) / kChunkBytes)};
  std::atomic<std::size_t> next_index = 0;
  const auto hash_pieces = [&] {
    std::string bytes;
    for (std::size_t index = next_index++; index < file.pieces.size(); index = next_index++) {
      bytes.resize(std::min(kPieceBytes, size - (index * kPieceBytes)));
      if (read_at(descriptor, index * kPieceBytes, bytes) != bytes.size())
        throw std::runtime_error(fmt::format("{} has fewer than {} bytes", path.string(), size));
      const std::vector<Digest> digests = hash_chunks(bytes);
      file.pieces[index] = {compute_sha256(bytes), compute_fingerprint(digests)};
      std::ranges::copy(digests, &file.chunk_digests[index * kChunksPerPiece]);
      count_bytes(bytes.size());
    }
  };
  std::vector<std::future<void>> workers(std::min(kHashThreadCount, file.pieces.size()));
  for (auto& worker : workers) worker = std::async(std::launch::async, hash_pieces);
  for (auto& worker : workers) worker.get();
  if (std::filesystem::file_size(path) != size)
    throw std::runtime_error(fmt::format("{} no longer has {} bytes", path.string(), size));
  return file;
}

Digest read_fingerprint(const ChunkReader& reader, AssetId asset) {
  return compute_fingerprint(read_chunk_digests(reader, asset));
}

bool have_equal_timing(const MediaAsset& left, const MediaAsset& right) {
  return left.source_frame_count == right.source_frame_count &&
         left.source_frame_rate == right.source_frame_rate;
}

}  // namespace

VersionBuilder::VersionBuilder(const ClusterConfig& config, NodeId endpoint,
                               MediaVersion base_version)
    : config_(config),
      endpoint_(endpoint),
      base_(unwrap_result(open_media_version(config, endpoint, base_version))) {
  reserve_indexes(base_->get_manifest());
  replace_assets(base_);
}

void VersionBuilder::replace_assets(const std::shared_ptr<const ChunkReader>& reader) {
  contents_.clear();
  const auto& assets = reader->get_manifest().assets;
  for (AssetId asset; asset.value < assets.size(); ++asset) {
    if (assets[asset.value].size > 0)
      contents_[assets[asset.value].name] = make_content(reader, asset);
  }
}

VersionBuilder::Content VersionBuilder::make_content(
    const std::shared_ptr<const ChunkReader>& reader, AssetId asset) {
  return {reader->get_manifest().assets[asset.value], reader->get_path(asset), reader, asset};
}

void VersionBuilder::reserve_indexes(const Manifest& manifest) {
  std::vector<std::string> names;
  for (const Asset& asset : manifest.assets) names.push_back(asset.name);
  if (std::ranges::mismatch(names_, names).in1 == names_.end()) names_ = std::move(names);
}

std::string VersionBuilder::resolve_name(const std::string& name) const {
  std::string stem(remove_revision_suffix(name));
  if (contents_.contains(name)) return name;
  if (contents_.contains(stem)) return stem;
  // `media stage` keeps the suffix in the asset's name, and cues use that name.
  std::string latest = stem;
  for (auto entry = contents_.lower_bound(stem + "_"); entry != contents_.end(); ++entry) {
    const std::string& candidate = entry->first;
    if (!candidate.starts_with(stem + "_")) break;
    if (remove_revision_suffix(candidate) == stem && get_revision(candidate) > get_revision(latest))
      latest = candidate;
  }
  return latest;
}

std::vector<SkippedFile> VersionBuilder::add_files(const SourceFiles& files,
                                                   const std::filesystem::path& source_directory) {
  std::map<std::string, std::multimap<std::int64_t, const SourceFile*, std::greater<>>> revisions;
  for (const auto& [name, file] : files)
    revisions[resolve_name(name)].emplace(get_revision(name), &file);
  const auto get_file_name = [&](const SourceFile& file) {
    return file.path.lexically_relative(source_directory).string();
  };
  std::vector<SkippedFile> superseded;
  for (const auto& [name, candidates] : revisions) {
    const SourceFile& latest = *candidates.begin()->second;
    for (const auto& [revision, file] : candidates) {
      if (file != &latest)
        superseded.push_back({get_file_name(*file), get_file_name(latest) + " supersedes it"});
    }
    Content& content = contents_[name] = {latest.asset, latest.path};
    content.asset.name = name;
  }
  return superseded;
}

Result<> VersionBuilder::remove_asset(const std::string& name) {
  const std::string normalized = normalize_unicode(name);
  contents_.erase(normalized);
  // The base of a repeated command may be the version of its first attempt.
  if (std::ranges::find(names_, normalized) != names_.end()) return {};
  return make_error("version {} has no asset {:?}; see `cuelock media list`",
                    format_media_version(base_->get_version()), name);
}

Result<> VersionBuilder::restore_asset(const std::string& name,
                                       std::span<const MediaVersion> versions) {
  const std::string resolved = resolve_name(normalize_unicode(name));
  const auto current = contents_.find(resolved);
  for (const MediaVersion version : versions) {
    const std::shared_ptr<const ChunkReader> reader =
        open_media_version(config_, endpoint_, version).value_or(nullptr);
    if (!reader || reader->get_manifest().frame_rate != config_.rig.frame_rate) continue;
    const auto& assets = reader->get_manifest().assets;
    const auto match = std::ranges::find(assets, resolved, &MediaAsset::name);
    if (match == assets.end() || match->size == 0) continue;
    const AssetId asset(match - assets.begin());
    if (current != contents_.end() && have_equal_timing(*match, current->second.asset) &&
        read_fingerprint(*reader, asset) == read_fingerprint(*base_, current->second.reader_asset))
      continue;
    contents_[resolved] = make_content(reader, asset);
    return {};
  }
  return make_error("no earlier version on this machine has another file for the asset {:?}", name);
}

Manifest VersionBuilder::make_manifest() const {
  Manifest manifest{.frame_rate = config_.rig.frame_rate};
  auto remaining = contents_;
  for (const std::string& name : names_) {
    const auto entry = remaining.extract(name);
    manifest.assets.push_back(entry ? entry.mapped().asset : MediaAsset{{name}});
  }
  for (const auto& [name, content] : remaining) manifest.assets.push_back(content.asset);
  if (contents_.empty() || contents_.size() > kMaxAssetCount ||
      manifest.count_bytes() > kMaxMediaBytes) {
    throw std::runtime_error(fmt::format(
        "the version has {} files and {} bytes; the limits are 1 to {} files and {} bytes",
        contents_.size(), manifest.count_bytes(), kMaxAssetCount, kMaxMediaBytes));
  }
  return manifest;
}

std::map<Digest, ContentId> VersionBuilder::read_known_files() const {
  std::set<MediaVersion> versions;
  for (const auto& [name, content] : contents_) {
    if (content.reader) versions.insert(content.reader->get_version());
  }
  if (const auto records = list_push_records(config_); !records.empty())
    versions.insert(records.rbegin()->second);
  std::map<Digest, ContentId> files;
  for (const MediaVersion version : versions) {
    if (const auto record = read_push_record(config_, version)) {
      for (const ContentId& file : record->files) files[file.fingerprint] = file;
    }
  }
  return files;
}

BuiltVersion VersionBuilder::build_version(const MediaProgressHandler& report_progress) const {
  BuiltVersion built{{.base_version = base_->get_version(), .manifest = make_manifest()}};
  Manifest& manifest = built.record.manifest;
  auto& files = built.record.files;
  files.resize(manifest.assets.size());
  // Only its hash is needed. The file is unlinked at once, so an interruption leaves nothing.
  const ChunkTableWriter table(
      manifest, TemporaryDirectory(config_.directory).get_path() / kChunkTableFileName);
  const auto known_files = read_known_files();
  std::map<AssetId, const Content*> unhashed;
  std::uint64_t total_bytes = 0;
  for (AssetId asset; asset.value < files.size(); ++asset) {
    if (manifest.assets[asset.value].size == 0) continue;
    const Content& content = contents_.at(manifest.assets[asset.value].name);
    built.source_paths[asset] = content.path;
    if (content.reader) {
      const auto digests = read_chunk_digests(*content.reader, content.reader_asset);
      const auto known = known_files.find(compute_fingerprint(digests));
      if (known != known_files.end() && read_piece_list(config_, known->second)) {
        files[asset.value] = known->second;
        table.write_digests({asset}, digests);
        continue;
      }
    }
    unhashed[asset] = &content;
    total_bytes += content.asset.size;
  }

  std::mutex progress_mutex;
  double hashed_bytes = 0;
  const auto count_bytes = [&](std::size_t byte_count) {
    const std::scoped_lock lock(progress_mutex);
    hashed_bytes += static_cast<double>(byte_count);
    report_progress("Hashing", hashed_bytes / static_cast<double>(total_bytes));
  };
  for (const auto& [asset, content] : unhashed) {
    const auto [pieces, digests] = hash_file(content->path, content->asset.size, count_bytes);
    if (content->reader && digests != read_chunk_digests(*content->reader, content->reader_asset)) {
      throw std::runtime_error(fmt::format("{} is damaged; include the asset's file in the push",
                                           content->path.string()));
    }
    files[asset.value] = {write_piece_list(config_, pieces), compute_fingerprint(digests)};
    table.write_digests({asset}, digests);
  }
  manifest.chunk_table_hash = table.finish_table();
  built.changes = compare_with_base(built.record);
  return built;
}

AssetChanges VersionBuilder::compare_with_base(const PushRecord& record) const {
  AssetChanges changes;
  const auto& base_assets = base_->get_manifest().assets;
  for (AssetId id; id.value < record.files.size(); ++id) {
    const MediaAsset& asset = record.manifest.assets[id.value];
    if (id.value >= base_assets.size() || base_assets[id.value].size == 0) {
      if (asset.size > 0) changes.added.push_back(asset.name);
    } else if (asset.size == 0) {
      changes.removed.push_back(asset.name);
    } else if (contents_.at(asset.name).reader != base_ &&
               (!have_equal_timing(asset, base_assets[id.value]) ||
                read_fingerprint(*base_, id) != record.files[id.value].fingerprint)) {
      changes.replaced.push_back(asset.name);
    }
  }
  return changes;
}

}  // namespace cuelock
