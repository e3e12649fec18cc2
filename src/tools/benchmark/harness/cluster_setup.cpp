#include "benchmark/harness/cluster_setup.h"

#include <fcntl.h>
#include <unistd.h>

#include <future>

#include "config/cluster_file.h"
#include "config/manifest_file.h"
#include "media/extent_io.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kReadBytes = 4U << 20U;
/// 4 GiB for the 16 sample assets.
constexpr std::uint64_t kMaxDirectBytesPerFile = 256U << 20U;

struct alignas(kDiskBlockBytes) ReadBuffer {
  std::array<char, kReadBytes> bytes;
};

/// Returns the number of bytes read.
std::uint64_t read_file_start(const fs::path& path) {
  const auto file = open_file(path, O_RDONLY);
  bypass_page_cache(file);
  const auto buffer = std::make_unique_for_overwrite<ReadBuffer>();
  const auto limit = std::min<std::uint64_t>(fs::file_size(path), kMaxDirectBytesPerFile);
  std::uint64_t byte_count = 0;
  for (std::uint64_t offset = 0; offset < limit; offset += kReadBytes) {
    byte_count += read_at(file, offset, buffer->bytes);
  }
  return byte_count;
}

}  // namespace

void select_verifying_player(ClusterConfig config, std::optional<NodeId> player,
                             std::int64_t verify_rate) {
  config.verify_rate = verify_rate;
  for (const auto id : config.rig.list_nodes(Role::kPlayer)) {
    config.nodes[id.value].verify_media = id == player;
  }
  write_cluster_file(config);
}

void append_to_cluster_file(const ClusterConfig& config, const std::string& text) {
  const auto path = config.directory / kClusterFileName;
  write_file(path, unwrap_result(read_file(path)) + text);
}

void write_sparse_media(const ClusterConfig& config, std::uint64_t total_bytes) {
  // The files of the other players are hard links to these.
  const auto& directory = config.get_node(config.rig.get_player(SurfaceId(), 0)).media_directory;
  auto manifest = config.manifest;
  const auto divisor = manifest.assets.size() * kMediaFrameBytes;
  const auto frame_count = static_cast<std::int64_t>((total_bytes + divisor - 1) / divisor);
  for (auto& asset : manifest.assets) {
    asset.frame_count = asset.source_frame_count = std::max(asset.frame_count, frame_count);
    asset.size = asset.frame_count * kMediaFrameBytes;
    fs::resize_file(get_asset_path(directory, asset), 0);
    fs::resize_file(get_asset_path(directory, asset), asset.size);
  }
  const std::string zeros(kExtentBytes, '\0');
  manifest.chunk_table_hash = write_chunk_table(
      manifest, config.get_chunk_table_path(), std::max(std::thread::hardware_concurrency(), 1U),
      [&](const Extent& extent, ExtentBuffer& /*buffer*/) {
        return std::string_view(zeros).substr(0, extent.size);
      });
  write_manifest_file(config.directory, manifest);
}

void remove_media(const ClusterConfig& config) {
  std::error_code ignored;
  for (const auto& node : config.nodes) {
    if (node.role == Role::kPlayer) fs::remove_all(node.media_directory, ignored);
  }
  fs::remove(config.get_chunk_table_path(), ignored);
}

double measure_direct_read_rate(const Manifest& manifest, const fs::path& media_directory) {
  const auto start = read_slewed_clock();
  std::vector<std::future<std::uint64_t>> readers;
  readers.reserve(manifest.assets.size());
  for (const auto& asset : manifest.assets) {
    readers.push_back(
        std::async(std::launch::async, read_file_start, get_asset_path(media_directory, asset)));
  }
  std::uint64_t byte_count = 0;
  for (auto& reader : readers) byte_count += reader.get();
  const std::chrono::duration<double> elapsed_time = read_slewed_clock() - start;
  return static_cast<double>(byte_count) / elapsed_time.count();
}

void replace_with_copy(const fs::path& source, const fs::path& target) {
  fs::remove(target);
  fs::copy_file(source, target);
  check_system_call(::fsync(open_file(target, O_RDWR).get()), "fsync");
}

void flip_byte(const fs::path& path, std::uint64_t offset) {
  const auto file = open_file(path, O_RDWR);
  char byte = 0;
  read_at(file, offset, {&byte, 1});
  byte = static_cast<char>(~static_cast<unsigned char>(byte));
  write_at(file, offset, {&byte, 1});
  check_system_call(::fdatasync(file.get()), "fdatasync");
}

bool have_equal_content(const fs::path& first_path, const fs::path& second_path) {
  const auto size = fs::file_size(first_path);
  if (size != fs::file_size(second_path)) return false;
  const auto first_file = open_file(first_path, O_RDONLY);
  const auto second_file = open_file(second_path, O_RDONLY);
  std::string first_bytes(kReadBytes, '\0');
  std::string second_bytes(kReadBytes, '\0');
  for (std::uint64_t offset = 0; offset < size; offset += kReadBytes) {
    read_at(first_file, offset, first_bytes);
    read_at(second_file, offset, second_bytes);
    if (first_bytes != second_bytes) return false;
  }
  return true;
}

}  // namespace cuelock
