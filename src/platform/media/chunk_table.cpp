#include "media/chunk_table.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <future>

#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr std::string_view kHeader = "cuelock-chunks-2";

std::uint64_t get_digest_offset(std::uint64_t table_index) {
  return kHeader.size() + (table_index * sizeof(Digest));
}

std::size_t count_segments(const ChunkLayout& layout) {
  return (layout.count_chunks() + kDigestsPerSegment - 1) / kDigestsPerSegment;
}

std::span<char> view_as_buffer(std::span<Digest> digests) {
  return {reinterpret_cast<char*>(digests.data()), digests.size_bytes()};
}

std::string_view view_as_string(std::span<const Digest> digests) {
  return {reinterpret_cast<const char*>(digests.data()), digests.size_bytes()};
}

Digest hash_segment(const FileDescriptor& file, const ChunkLayout& layout, std::size_t segment,
                    ChunkTable::ReadFunction read_bytes) {
  const std::uint64_t first = segment * kDigestsPerSegment;
  std::string bytes(std::min(kDigestsPerSegment, layout.count_chunks() - first) * sizeof(Digest),
                    '\0');
  bytes.resize(read_bytes(file, get_digest_offset(first), bytes));
  return compute_digest(bytes);
}

Digest hash_chunk(std::string_view bytes, std::size_t index) {
  return compute_digest(bytes.substr(std::min(index * kChunkBytes, bytes.size()), kChunkBytes));
}

}  // namespace

Result<ChunkTable> ChunkTable::open_table(const Manifest& manifest,
                                          const std::filesystem::path& path) {
  try {
    ChunkTable table(manifest, path);
    const std::string hash = format_digest(compute_digest(view_as_string(table.segment_digests_)));
    if (hash == manifest.chunk_table_hash) return table;
    return make_error("{} has the hash {}, but the manifest's chunk_table_hash is {}",
                      path.string(), hash, manifest.chunk_table_hash);
  } catch (const std::system_error& error) {
    return make_error("cannot read {}: {}", path.string(), error.code().message());
  }
}

ChunkTable::ChunkTable(const Manifest& manifest, const std::filesystem::path& path)
    : layout_(manifest),
      path_(path),
      file_(open_file(path, O_RDONLY)),
      segment_digests_(count_segments(layout_)),
      verified_segments_(segment_digests_.size()) {
  read_at(file_, get_digest_offset(layout_.count_chunks()), view_as_buffer(segment_digests_));
}

bool ChunkTable::verify_segment(std::size_t segment, ReadFunction read_bytes) const {
  if (verified_segments_[segment]) return true;
  if (hash_segment(file_, layout_, segment, read_bytes) != segment_digests_[segment]) return false;
  verified_segments_[segment] = true;
  return true;
}

bool ChunkTable::read_digests(ChunkId first, std::span<Digest> digests,
                              ReadFunction read_bytes) const {
  const std::uint64_t index = layout_.get_table_index(first);
  try {
    for (std::size_t segment = index / kDigestsPerSegment;
         segment * kDigestsPerSegment < index + digests.size(); ++segment) {
      if (!verify_segment(segment, read_bytes)) return false;
    }
    return read_bytes(file_, get_digest_offset(index), view_as_buffer(digests)) ==
           digests.size_bytes();
  } catch (const std::system_error&) {
    return false;
  }
}

ChunkMask ChunkTable::find_damage(const Extent& extent, std::string_view bytes,
                                  ReadFunction read_bytes) const {
  std::array<Digest, kChunksPerExtent> storage{};
  const auto expected = std::span(storage).first(extent.count_chunks());
  const bool is_comparable = !bytes.empty() && read_digests(extent.first, expected, read_bytes);
  ChunkMask damage;
  for (std::size_t index = 0; index < expected.size(); ++index) {
    damage[index] = !is_comparable || hash_chunk(bytes, index) != expected[index];
  }
  return damage;
}

std::string ChunkTable::describe_damage(ChunkId chunk) const {
  std::array<Digest, 1> digests{};
  if (read_digests(chunk, digests)) return "the content does not match the manifest";
  return fmt::format("the digest in {} is damaged", path_.string());
}

bool ChunkTable::is_unlinked() const {
  struct stat status{};
  return ::fstat(file_.get(), &status) == 0 && status.st_nlink == 0;
}

std::vector<Digest> hash_chunks(std::string_view bytes) {
  std::vector<Digest> digests;
  while (digests.size() * kChunkBytes < bytes.size()) {
    digests.push_back(hash_chunk(bytes, digests.size()));
  }
  return digests;
}

ChunkTableWriter::ChunkTableWriter(const Manifest& manifest, const std::filesystem::path& path)
    : layout_(manifest), file_(open_file(path, O_RDWR | O_CREAT | O_TRUNC)) {
  write_at(file_, 0, kHeader);
}

void ChunkTableWriter::write_digests(ChunkId first, std::span<const Digest> digests) const {
  write_at(file_, get_digest_offset(layout_.get_table_index(first)), view_as_string(digests));
}

std::string ChunkTableWriter::finish_table() const {
  std::vector<Digest> digests;
  while (digests.size() < count_segments(layout_)) {
    digests.push_back(hash_segment(file_, layout_, digests.size(), read_at));
  }
  write_at(file_, get_digest_offset(layout_.count_chunks()), view_as_string(digests));
  check_system_call(::fdatasync(file_.get()), "fdatasync");
  return format_digest(compute_digest(view_as_string(digests)));
}

std::string write_chunk_table(const Manifest& manifest, const std::filesystem::path& path,
                              std::size_t thread_count, const ExtentSource& read_extent) {
  const ChunkLayout layout(manifest);
  const ChunkTableWriter writer(manifest, path);
  std::atomic<std::size_t> next_index = 0;
  const auto hash_extents = [&] {
    ExtentBuffer buffer;
    for (std::size_t index = next_index++; index < layout.count_extents(); index = next_index++) {
      const Extent extent = layout.get_extent(index);
      writer.write_digests(extent.first, hash_chunks(read_extent(extent, buffer)));
    }
  };
  std::vector<std::future<void>> workers(thread_count);
  for (auto& worker : workers) worker = std::async(std::launch::async, hash_extents);
  for (auto& worker : workers) worker.get();
  return writer.finish_table();
}

}  // namespace cuelock
