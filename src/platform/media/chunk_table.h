#pragma once

// The chunk table is a hash tree of two levels: a digest per chunk, and a digest per segment of
// chunk digests. The manifest holds the root. For 1 TB of media the first level has 1 GB and stays
// on disk; the second has 1 MB and is read at start.

#include <atomic>
#include <functional>

#include "media/extent_io.h"
#include "system/files.h"

namespace cuelock {

inline constexpr std::string_view kChunkTableFileName = "manifest.chunks";
inline constexpr std::size_t kDigestsPerSegment = 1024;

/// Thread-safe and free of locks.
class ChunkTable {
 public:
  using ReadFunction = decltype(&read_at);

  /// Fails if the file is not the table of `manifest`.
  [[nodiscard]] static Result<ChunkTable> open_table(const Manifest& manifest,
                                                     const std::filesystem::path& path);

  [[nodiscard]] const ChunkLayout& get_layout() const { return layout_; }
  /// Fills `digests` from `first` on, and returns false if that part of the table is damaged. A
  /// segment is verified on its first use; later damage can only make a chunk fail to match.
  [[nodiscard]] bool read_digests(ChunkId first, std::span<Digest> digests,
                                  ReadFunction read_bytes = read_at) const;
  /// The chunks of `extent` that `bytes` lacks, or that cannot be shown to be correct.
  [[nodiscard]] ChunkMask find_damage(const Extent& extent, std::string_view bytes,
                                      ReadFunction read_bytes = read_at) const;
  /// Why `find_damage` reported `chunk`.
  [[nodiscard]] std::string describe_damage(ChunkId chunk) const;
  /// Whether the file was deleted or replaced after it was opened.
  [[nodiscard]] bool is_unlinked() const;

 private:
  ChunkTable(const Manifest& manifest, const std::filesystem::path& path);

  [[nodiscard]] bool verify_segment(std::size_t segment, ReadFunction read_bytes) const;

  ChunkLayout layout_;
  std::filesystem::path path_;
  FileDescriptor file_;
  std::vector<Digest> segment_digests_;
  mutable std::vector<std::atomic<bool>> verified_segments_;
};

/// The digest of each chunk of `bytes`.
[[nodiscard]] std::vector<Digest> hash_chunks(std::string_view bytes);

/// Writes the table of a manifest in any order. Thread-safe. Throws std::system_error.
class ChunkTableWriter {
 public:
  ChunkTableWriter(const Manifest& manifest, const std::filesystem::path& path);

  void write_digests(ChunkId first, std::span<const Digest> digests) const;
  /// Adds the segment digests, syncs the file and returns its `chunk_table_hash`.
  [[nodiscard]] std::string finish_table() const;

 private:
  ChunkLayout layout_;
  FileDescriptor file_;
};

/// Returns the content of an extent, for which it may use the buffer.
using ExtentSource = std::function<std::string_view(const Extent&, ExtentBuffer&)>;

/// Writes the table of `manifest` and returns its `chunk_table_hash`. `thread_count` threads call
/// `read_extent`, once for each extent. Throws std::system_error and what `read_extent` throws.
[[nodiscard]] std::string write_chunk_table(const Manifest& manifest,
                                            const std::filesystem::path& path,
                                            std::size_t thread_count,
                                            const ExtentSource& read_extent);

}  // namespace cuelock
