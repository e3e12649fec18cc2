#pragma once

#include "staging/push_record.h"
#include "staging/stage_media.h"

namespace cuelock {

/// The names of the assets in which a version differs from its base.
struct AssetChanges {
  std::vector<std::string> added;
  std::vector<std::string> replaced;
  std::vector<std::string> removed;
};

struct BuiltVersion {
  /// Its sequence number and activation state are not set.
  PushRecord record;
  std::map<AssetId, std::filesystem::path> source_paths;
  AssetChanges changes;
};

/// Derives a version from a base that `endpoint` has installed. It allocates the asset indexes, and
/// stores only piece lists. Methods throw std::runtime_error.
class VersionBuilder {
 public:
  VersionBuilder(const ClusterConfig& config, NodeId endpoint, MediaVersion base_version);

  /// Keeps the indexes that `manifest` has beyond those known so far, unless it contradicts them.
  void reserve_indexes(const Manifest& manifest);
  /// Adds or replaces an asset for each file. Returns the files that a later revision supersedes.
  std::vector<SkippedFile> add_files(const SourceFiles& files,
                                     const std::filesystem::path& source_directory);
  /// Replaces all assets with those of `reader`, which may belong to another cluster.
  void replace_assets(const std::shared_ptr<const ChunkReader>& reader);
  [[nodiscard]] Result<> remove_asset(const std::string& name);
  /// Takes the asset from the first of `versions` in which it has other content.
  [[nodiscard]] Result<> restore_asset(const std::string& name,
                                       std::span<const MediaVersion> versions);

  /// Hashes the added files, and those of the base that no push has covered yet.
  [[nodiscard]] BuiltVersion build_version(const MediaProgressHandler& report_progress) const;

 private:
  /// The asset of an installed version if `reader` is set, and otherwise a source file.
  struct Content {
    MediaAsset asset;
    std::filesystem::path path;
    std::shared_ptr<const ChunkReader> reader;
    AssetId reader_asset;
  };

  [[nodiscard]] static Content make_content(const std::shared_ptr<const ChunkReader>& reader,
                                            AssetId asset);
  /// The name of the asset that a file or an argument with `name` denotes.
  [[nodiscard]] std::string resolve_name(const std::string& name) const;
  [[nodiscard]] Manifest make_manifest() const;
  /// The ids of the files in the latest push records, by fingerprint.
  [[nodiscard]] std::map<Digest, ContentId> read_known_files() const;
  [[nodiscard]] AssetChanges compare_with_base(const PushRecord& record) const;

  const ClusterConfig& config_;
  const NodeId endpoint_;
  const std::shared_ptr<const ChunkReader> base_;
  /// Indexed by AssetId.
  std::vector<std::string> names_;
  std::map<std::string, Content> contents_;
};

}  // namespace cuelock
