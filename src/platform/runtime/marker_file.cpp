#include "runtime/marker_file.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/invariant.h"
#include "base/time.h"
#include "storage/log_format.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr std::uint64_t kMarkerFormatVersion = 3;
constexpr std::size_t kVersion1SlotLength = 3;
constexpr std::uint64_t kNoSlot = 2;
/// The kernel may release the lock of a killed process some time after it has been reaped.
constexpr int kLockRetryCount = 100;
constexpr Duration kLockRetryInterval = 5ms;

std::optional<std::chrono::system_clock::time_point> read_change_time(
    const std::filesystem::path& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return std::nullopt;
  return std::chrono::system_clock::time_point(std::chrono::seconds(status.st_ctim.tv_sec) +
                                               Duration(status.st_ctim.tv_nsec));
}

}  // namespace

/// A write fills the inactive slot and then switches `active_slot` with one store, so a kill at any
/// instruction leaves either the old or the new marker.
struct MarkerFile::Content {
  std::atomic<std::uint64_t> version;
  std::atomic<std::uint64_t> active_slot;
  std::array<Marker, 2> slots;

  struct MemberSlot {
    std::uint64_t byte_count;
    std::array<char, kMaxMemberMarkerBytes> bytes;
  };
  std::atomic<std::uint64_t> active_member_slot;
  std::array<MemberSlot, 2> member_slots;
};

MarkerFile::MarkerFile(const std::filesystem::path& path)
    : mapping_(path, sizeof(Content)), content_(static_cast<Content*>(mapping_.get_address())) {
  const auto try_lock = [&] { return ::flock(mapping_.get_descriptor(), LOCK_EX | LOCK_NB); };
  for (int count = 0; count < kLockRetryCount && try_lock() != 0; ++count)
    std::this_thread::sleep_for(kLockRetryInterval);
  check_system_call(try_lock(), "another process runs this node and has locked " + path.string());

  // A new file has version 0. Losing the marker of an unknown version is as safe as a reboot.
  if (content_->version != kMarkerFormatVersion) content_->active_member_slot = kNoSlot;
  // Version 2 lacks only the member slots.
  if (content_->version == 2) content_->version = kMarkerFormatVersion;
  if (content_->version != kMarkerFormatVersion) {
    // Both slots of version 1 lie within slot 0, so slot 1 is free for the migrated marker.
    const std::uint64_t slot = content_->version == 1 ? content_->active_slot.load() : kNoSlot;
    if (slot < kNoSlot) {
      std::copy_n(&content_->slots[0][slot * kVersion1SlotLength], kVersion1SlotLength,
                  (content_->slots[1] = {}).begin());
    }
    content_->version = 0;
    content_->active_slot = slot < kNoSlot ? 1 : kNoSlot;
    content_->version = kMarkerFormatVersion;
  }
}

std::optional<Marker> MarkerFile::read_marker() {
  const std::uint64_t slot = content_->active_slot;
  if (slot >= kNoSlot) return std::nullopt;
  return content_->slots[slot];
}

void MarkerFile::write_marker(const std::optional<Marker>& marker) {
  const std::uint64_t inactive_slot = content_->active_slot == 0 ? 1 : 0;
  if (marker) content_->slots[inactive_slot] = *marker;
  if (!marker) content_->active_member_slot = kNoSlot;
  content_->active_slot = marker ? inactive_slot : kNoSlot;
}

std::string MarkerFile::read_member_marker() {
  const std::uint64_t slot = content_->active_member_slot;
  if (slot >= kNoSlot) return {};
  const auto& [byte_count, bytes] = content_->member_slots[slot];
  return {bytes.data(), std::min<std::size_t>(byte_count, bytes.size())};
}

void MarkerFile::write_member_marker(std::string_view bytes) {
  CUELOCK_INVARIANT(bytes.size() <= kMaxMemberMarkerBytes);
  const std::uint64_t inactive_slot = content_->active_member_slot == 0 ? 1 : 0;
  auto& slot = content_->member_slots[inactive_slot];
  slot.byte_count = bytes.size();
  std::ranges::copy(bytes, slot.bytes.begin());
  content_->active_member_slot = inactive_slot;
}

std::filesystem::path get_player_marker_path(const ClusterConfig& config,
                                             const NodeConfig& player) {
  return config.get_marker_path(fmt::format("{}-{}-{}", config.get_process_name(player.id),
                                            player.host, player.cluster_port));
}

bool has_changed_since_log_write(const std::filesystem::path& path,
                                 const std::filesystem::path& data_directory) {
  const auto time = read_change_time(path);
  if (!time || *time > std::chrono::system_clock::now()) return false;
  try {
    return std::ranges::all_of(
        std::filesystem::directory_iterator(data_directory / kLogDirectoryName),
        [&](const auto& entry) {
          return std::chrono::file_clock::to_sys(entry.last_write_time()) < *time;
        });
  } catch (const std::filesystem::filesystem_error&) {
    return false;
  }
}

void migrate_marker(const std::filesystem::path& old_directory, const std::filesystem::path& path) {
  const auto old_path = old_directory / path.filename();
  if (old_path == path || !std::filesystem::exists(old_path)) return;
  // A node runs only after this removal, so an old file is never older than the one at `path`.
  MarkerFile old_file(old_path);
  MarkerFile new_file(path);
  new_file.write_marker(old_file.read_marker());
  new_file.write_member_marker(old_file.read_member_marker());
  std::filesystem::remove(old_path);
}

}  // namespace cuelock
