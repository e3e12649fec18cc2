#include "staging/file_installer.h"

#include <fcntl.h>

#include <algorithm>

#include "system/system_call.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;

/// Staging leaves this much space to the logs of a running show.
constexpr std::uint64_t kReservedBytes = 256U << 20U;

fs::path get_partial_path(const fs::path& path) {
  return path.string() + ".partial";
}

std::uint64_t count_bytes(const Extent& extent, ChunkMask mask) {
  std::uint64_t total = 0;
  for (const Extent& run : extent.list_runs(mask)) total += run.size;
  return total;
}

}  // namespace

void require_free_space(const fs::path& directory, std::uint64_t byte_count) {
  const std::uint64_t required = byte_count + kReservedBytes;
  if (const auto available = fs::space(directory).available; available < required) {
    throw std::runtime_error(fmt::format("{} needs {} free bytes, but its disk has {}",
                                         directory.string(), required, available));
  }
}

void replace_with_link(const fs::path& existing_path, const fs::path& path) {
  if (std::error_code ignored; fs::equivalent(existing_path, path, ignored)) return;
  fs::create_directories(path.parent_path());
  fs::remove(get_partial_path(path));
  fs::create_hard_link(existing_path, get_partial_path(path));
  fs::rename(get_partial_path(path), path);
}

void FileInstaller::install_file(AssetId asset, const fs::path& source_path) {
  const fs::path path = target_.get_path(asset);
  const std::uint64_t size = target_.get_manifest().assets[asset.value].size;
  if (is_intact(path, asset)) {
    totals_.present_bytes += size;
    return;
  }
  if (is_unchanged(asset) && is_intact(previous_->get_path(asset), asset)) {
    replace_with_link(previous_->get_path(asset), path);
    totals_.reused_bytes += size;
    return;
  }
  const fs::path partial_path = get_partial_path(path);
  // An interrupted `replace_with_link` leaves a link to a file that may be in use.
  if (fs::exists(partial_path) && fs::hard_link_count(partial_path) > 1) fs::remove(partial_path);
  const auto file = create_media_file(partial_path);
  require_free_space(path.parent_path(), size - std::min(size, fs::file_size(partial_path)));
  for (const Extent& extent : target_.get_layout().list_extents(asset)) {
    before_extent_(extent);
    fill_extent(partial_path, extent, source_path);
  }
  check_system_call(::fdatasync(file.get()), "fdatasync");
  fs::rename(partial_path, path);
}

void FileInstaller::fill_extent(const fs::path& path, const Extent& extent,
                                const fs::path& source_path) {
  ChunkMask missing = find_damage(path, extent);
  totals_.present_bytes += count_bytes(extent, ~missing);
  const auto file = open_file(path, O_WRONLY);
  if (const ChunkMask reusable = missing & find_unchanged_chunks(extent); reusable.any()) {
    const FileDescriptor previous_file(
        ::open(previous_->get_path(extent.first.asset).c_str(), O_RDONLY | O_CLOEXEC));
    for (const Extent& run : extent.list_runs(reusable)) {
      auto input_offset = static_cast<off_t>(run.get_offset());
      off_t output_offset = input_offset;
      // A failed copy, like a damaged previous file, leaves chunks for the source to supply.
      ::copy_file_range(previous_file.get(), &input_offset, file.get(), &output_offset, run.size,
                        0);
    }
    missing = find_damage(path, extent);
    totals_.reused_bytes += count_bytes(extent, reusable & ~missing);
  }
  for (const Extent& run : extent.list_runs(missing)) {
    write_at(file, run.get_offset(), buffer_.read_extent(source_path, run));
    totals_.copied_bytes += run.size;
  }
  flush_extent(file, extent);
  if (missing.any() && find_damage(path, extent).any()) {
    throw std::runtime_error(fmt::format(
        "the copy of {} is wrong near byte {}; the file changed during staging or a disk is faulty",
        source_path.string(), extent.get_offset()));
  }
}

ChunkMask FileInstaller::find_unchanged_chunks(const Extent& extent) const {
  ChunkMask unchanged;
  if (previous_ == nullptr || !previous_->get_layout().contains(extent.first)) return unchanged;
  const Extent common = previous_->get_layout().make_extent(extent.first, extent.count_chunks());
  std::vector<Digest> old_digests(common.count_chunks());
  std::vector<Digest> new_digests(common.count_chunks());
  if (previous_->get_table().read_digests(extent.first, old_digests) &&
      target_.get_table().read_digests(extent.first, new_digests)) {
    for (std::size_t index = 0; index < old_digests.size(); ++index) {
      unchanged[index] = old_digests[index] == new_digests[index];
    }
  }
  return unchanged;
}

bool FileInstaller::is_unchanged(AssetId asset) const {
  const auto is_extent_unchanged = [&](const Extent& extent) {
    return find_unchanged_chunks(extent) == extent.get_all_chunks();
  };
  return std::ranges::all_of(target_.get_layout().list_extents(asset), is_extent_unchanged) &&
         previous_->get_manifest().assets[asset.value].size ==
             target_.get_manifest().assets[asset.value].size;
}

ChunkMask FileInstaller::find_damage(const fs::path& path, const Extent& extent) {
  return target_.get_table().find_damage(extent, buffer_.read_extent(path, extent));
}

bool FileInstaller::is_intact(const fs::path& path, AssetId asset) {
  return std::ranges::all_of(target_.get_layout().list_extents(asset), [&](const Extent& extent) {
    before_extent_(extent);
    return find_damage(path, extent).none();
  });
}

}  // namespace cuelock
