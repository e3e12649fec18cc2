#include "storage/snapshot_format.h"

#include <cstring>

#include "base/hash.h"
#include "wire/state_codec.h"

namespace cuelock {
namespace {

constexpr std::array<char, 4> kSnapshotMagic{'C', 'U', 'E', 'S'};
constexpr std::uint32_t kSnapshotFormatVersion = 1;

/// An encoded SnapshotFile follows.
struct SnapshotHeader {
  /// Covers the rest of the file.
  std::uint64_t hash = 0;
  std::array<char, 4> magic = kSnapshotMagic;
  std::uint32_t format_version = kSnapshotFormatVersion;
};

}  // namespace

std::string encode_snapshot_file(const SnapshotFile& file) {
  SnapshotHeader header;
  auto bytes = encode_state(file).insert(0, reinterpret_cast<const char*>(&header), sizeof header);
  header.hash = hash_bytes(std::string_view(bytes).substr(sizeof header.hash));
  std::memcpy(bytes.data(), &header, sizeof header);
  return bytes;
}

Result<SnapshotFile> decode_snapshot_file(std::string_view bytes, std::string_view owner) {
  SnapshotHeader header;
  if (bytes.copy(reinterpret_cast<char*>(&header), sizeof header) < sizeof header ||
      header.magic != kSnapshotMagic || header.hash != hash_bytes(bytes.substr(sizeof header.hash)))
    return make_error("wrong checksum");
  if (header.format_version != kSnapshotFormatVersion) {
    return make_error("it has format version {}; this program reads version {}",
                      header.format_version, kSnapshotFormatVersion);
  }
  SnapshotFile file;
  if (!decode_state(bytes.substr(sizeof header), file) ||
      file.page_ranges.size() != file.snapshot.page_numbers.size())
    return make_error("malformed content");
  if (file.owner != owner) return make_error("another cluster or build wrote it");
  return file;
}

}  // namespace cuelock
