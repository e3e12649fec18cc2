#pragma once

#include <deque>

#include "media/host_budget.h"
#include "staging/piece_store.h"

namespace cuelock {

inline constexpr std::size_t kMaxBatchPieceCount = 64;

/// Up to kMaxBatchPieceCount pieces of one file: `first_piece` plus the index of each set bit.
struct PieceBatch {
  AssetId asset;
  std::size_t first_piece = 0;
  std::bitset<kMaxBatchPieceCount> mask;
};

/// Supplies what no local file has. Its methods throw std::runtime_error if nothing can.
class PieceSource {
 public:
  /// Returns false if `bytes` do not have the expected SHA-256 digest.
  using ListHandler = std::function<bool(std::string_view bytes)>;
  using PieceHandler = std::function<bool(std::size_t piece_index, std::string_view bytes)>;

  virtual ~PieceSource() = default;
  /// Both return when the handler has accepted everything.
  virtual void fetch_piece_list(AssetId asset, const ListHandler& accept_list) = 0;
  virtual void fetch_pieces(PieceBatch batch, const PieceHandler& accept_piece) = 0;
};

struct InstallProgress {
  /// The size of the files that the media directory lacked, and the part that it still lacks.
  std::uint64_t required_bytes = 0;
  std::uint64_t remaining_bytes = 0;
  /// From the PieceSource.
  std::uint64_t fetched_bytes = 0;
  /// Increases with every report, also while no bytes are added.
  std::uint64_t step_count = 0;
};

/// Excludes other installers and `media stage` from the cluster directory, for as long as it is
/// open. The result is closed if one of them has the lock. Throws std::system_error.
[[nodiscard]] FileDescriptor try_lock_media(const ClusterConfig& config);

/// Whether `media_directory` has installed the pushed `version` at any time.
[[nodiscard]] bool was_version_installed(const std::filesystem::path& media_directory,
                                         MediaVersion version);
/// The same, if the version has not been deleted since.
[[nodiscard]] bool is_version_installed(const ClusterConfig& config,
                                        const std::filesystem::path& media_directory,
                                        MediaVersion version);
/// Stores the record and the manifest, which is all that a voter needs. Throws std::system_error.
void install_manifest(const ClusterConfig& config, const PushRecord& record);

/// Builds a pushed version in the media directory of one endpoint. A file that a local version has
/// becomes a hard link. Any other grows in a partial file, which is named by its content, so that
/// any later attempt resumes it. Methods throw std::runtime_error.
class VersionInstaller {
 public:
  struct Options {
    RateLimiter limiter;
    const StopSignal& stop;
    /// Called after each small step. It may throw to end the installation.
    std::function<void(const InstallProgress&)> report_progress;
    /// Local files that should have the content of their assets.
    std::map<AssetId, std::filesystem::path> source_paths;
  };

  /// `lock` is from `try_lock_media`. Checks the free space, and changes no version.
  VersionInstaller(const ClusterConfig& config, NodeId endpoint, FileDescriptor lock,
                   PieceStore& store, Options options);

  void install_version(PieceSource& source);

 private:
  /// A local file that has all or part of an asset's content.
  struct LocalFile {
    std::filesystem::path path;
    bool is_identical = false;
    /// Empty if its chunk digests are unknown, so that every piece must be read.
    std::vector<Digest> chunk_digests;
  };
  /// A partial file that is being filled.
  struct OpenFile {
    AssetId asset;
    PieceList pieces;
    std::shared_ptr<const FileDescriptor> descriptor;
  };

  void find_copies_of_version();
  void find_files_of_version(MediaVersion version);
  void check_free_space();
  PieceList get_piece_list(AssetId asset, PieceSource& source);
  void fill_file(AssetId asset, PieceSource& source);
  /// Keeps or copies the piece if the partial file or `local_file` has it.
  bool reuse_piece(const OpenFile& file, std::size_t piece_index, const FileDescriptor& local_file);
  /// Returns false, and does nothing, unless `bytes` have the fingerprint of the piece.
  bool add_piece(const OpenFile& file, std::size_t piece_index, std::string_view bytes,
                 bool needs_write);
  void commit_version();
  [[nodiscard]] bool is_resolved(AssetId asset) const {
    return manifest_.assets[asset.value].size == 0 || local_files_[asset.value].is_identical;
  }
  [[nodiscard]] std::filesystem::path get_partial_path(AssetId asset) const;
  void report_progress();

  const ClusterConfig& config_;
  const NodeId endpoint_;
  FileDescriptor lock_;
  PieceStore& store_;
  const Options options_;
  const PushRecord& record_ = store_.get_record();
  const Manifest& manifest_ = record_.manifest;
  const std::filesystem::path& media_directory_;
  const std::filesystem::path manifest_directory_;
  const std::filesystem::path partial_directory_;
  /// Indexed by AssetId.
  std::vector<LocalFile> local_files_;
  /// Unset if the cluster directory already has the chunk table.
  std::optional<ChunkTableWriter> table_writer_;
  /// The latest writes stay in the page cache, from which the next host of a push reads them.
  std::deque<std::pair<std::shared_ptr<const FileDescriptor>, Extent>> cached_writes_;
  std::string buffer_;
  InstallProgress progress_;
};

}  // namespace cuelock
