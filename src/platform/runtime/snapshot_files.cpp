#include "runtime/snapshot_files.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "base/hash.h"
#include "storage/log_format.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

/// Another build may lay out or derive the state differently.
std::string identify_build() {
  struct stat status{};
  check_system_call(::stat("/proc/self/exe", &status), "cannot identify the program file");
  return fmt::format("{} {}.{} ", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

/// After a replay the whole file is dirty. A sync of the cue log then waits for at most one step.
void sync_in_steps(const FileDescriptor& file) {
  constexpr off_t kStepBytes = 1U << 20U;
  const auto file_bytes = check_system_call(::lseek(file.get(), 0, SEEK_END), "lseek");
  for (off_t offset = 0; offset < file_bytes; offset += kStepBytes) {
    // The hashes of the pages detect a failed write.
    ::sync_file_range(file.get(), offset, kStepBytes,
                      SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  }
  check_system_call(::fdatasync(file.get()), "fdatasync");
}

}  // namespace

SnapshotFiles::SnapshotFiles(std::filesystem::path data_directory)
    : snapshot_path_(data_directory / "snapshot"),
      spill_path_(std::move(data_directory /= "spill")),
      owner_(identify_build()) {}

FileDescriptor SnapshotFiles::open_spill_file(int extra_flags) const {
  return open_file(spill_path_, O_RDWR | O_NOFOLLOW | extra_flags, kPrivateFileMode);
}

void SnapshotFiles::read_page(const FileDescriptor& spill_file, const PageRange& range,
                              std::string& bytes) const {
  std::string cause = "wrong checksum";
  try {
    bytes.resize(range.byte_count);
    bytes.resize(read_at(spill_file, range.offset, bytes));
    if (hash_bytes(bytes) == range.hash) return;
  } catch (const std::system_error& error) {
    cause = error.code().message();
  }
  throw std::runtime_error(
      fmt::format("cannot read offset {} of {}: {}", range.offset, spill_path_.string(), cause));
}

std::optional<SnapshotFiles::LoadedSnapshot> SnapshotFiles::read_snapshot(
    const std::function<void()>& report_progress) const {
  try {
    if (!std::filesystem::exists(snapshot_path_)) return std::nullopt;
    auto content = read_file(snapshot_path_).and_then([&](const std::string& bytes) {
      return decode_snapshot_file(bytes, owner_);
    });
    if (!content) throw std::runtime_error(content.error().message);
    LoadedSnapshot loaded{*std::move(content)};
    if (!loaded.content.page_ranges.empty()) loaded.spill_file = open_spill_file();
    // In file order, the kernel reads ahead.
    auto ranges = loaded.content.page_ranges;
    std::ranges::sort(ranges, {}, &PageRange::offset);
    std::string page;
    std::uint64_t unreported_bytes = 0;
    for (const auto& range : ranges) {
      read_page(loaded.spill_file, range, page);
      if ((unreported_bytes += range.byte_count) < kDefaultSegmentBytes) continue;
      unreported_bytes = 0;
      report_progress();
    }
    return loaded;
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring {} and replaying the cue log: {}", snapshot_path_.string(),
                 error.what());
    return std::nullopt;
  }
}

std::optional<SnapshotFiles::LoadedSnapshot> SnapshotFiles::load_snapshot(
    std::optional<Duration> timeout) const {
  if (!timeout) return read_snapshot([] {});
  const auto has_progress = std::make_shared<std::atomic<bool>>();
  // The thread may never end, so it refers to no member.
  std::packaged_task task(
      [files = *this, has_progress] { return files.read_snapshot([&] { *has_progress = true; }); });
  auto result = task.get_future();
  std::thread(std::move(task)).detach();
  while (result.wait_for(*timeout) != std::future_status::ready) {
    if (has_progress->exchange(false)) continue;
    spdlog::warn("ignoring {}: reading up to {} bytes took more than {} ms",
                 snapshot_path_.string(), kDefaultSegmentBytes, *timeout / 1ms);
    return std::nullopt;
  }
  return result.get();
}

void SnapshotFiles::write_snapshot(SnapshotFile content) const {
  content.owner = owner_;
  try {
    if (!content.page_ranges.empty()) sync_in_steps(open_spill_file());
    remove_temporary_files();
    write_file(snapshot_path_, encode_snapshot_file(content), kPrivateFileMode);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot replace {}: {}", snapshot_path_.string(), error.what());
  }
}

void SnapshotFiles::remove_temporary_files() const {
  for (const auto& entry : std::filesystem::directory_iterator(snapshot_path_.parent_path())) {
    if (entry.path().extension() == ".tmp" && entry.path().stem().stem() == snapshot_path_.stem())
      std::filesystem::remove(entry.path());
  }
}

void SnapshotFiles::remove_files() const {
  // If one remains, its hashes keep it from being used with other content.
  std::error_code ignored;
  std::filesystem::remove(snapshot_path_, ignored);
  std::filesystem::remove(spill_path_, ignored);
}

}  // namespace cuelock
