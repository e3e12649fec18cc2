#include "runtime/segment_directory.h"

#include <fcntl.h>

#include <charconv>
#include <thread>

#include "base/time.h"
#include "storage/log_format.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {

namespace fs = std::filesystem;

namespace {

constexpr std::size_t kReadStepBytes = 128U << 10U;
constexpr Duration kReadStepDelay = 2ms;

/// Direct writes leave a segment out of the page cache. Reading it in one request would fill the
/// device's queue and delay a sync by tens of milliseconds.
std::string read_file_throttled(const fs::path& path) {
  const auto file = open_file(path, O_RDONLY);
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);  // Disables readahead.
  std::string bytes(fs::file_size(path), '\0');
  for (std::size_t offset = 0; offset < bytes.size(); offset += kReadStepBytes) {
    read_at(file, offset,
            std::span(bytes).subspan(offset, std::min(kReadStepBytes, bytes.size() - offset)));
    std::this_thread::sleep_for(kReadStepDelay);
  }
  return bytes;
}

}  // namespace

fs::path SegmentDirectory::get_path(SegmentNumber number) const {
  return get_segment_path(data_directory_, number);
}

std::set<SegmentNumber> SegmentDirectory::list_segments(SegmentNumber minimum) const {
  std::set<SegmentNumber> numbers;
  if (!fs::exists(data_directory_ / kLogDirectoryName)) return numbers;
  for (const auto& entry : fs::directory_iterator(data_directory_ / kLogDirectoryName)) {
    const std::string name = entry.path().filename();
    SegmentNumber number = 0;
    std::from_chars(name.data(), std::to_address(name.end()), number);
    if (number >= minimum && entry.path() == get_path(number)) numbers.insert(number);
  }
  return numbers;
}

Result<std::optional<Segment>> SegmentDirectory::read_next_segment(SegmentNumber minimum) const {
  auto number = minimum;
  try {
    if (!fs::exists(get_path(number))) {
      const auto numbers = list_segments(minimum);
      if (numbers.empty()) return std::nullopt;
      number = *numbers.begin();
    }
  } catch (const fs::filesystem_error& error) {
    return make_error("cannot read {}: {}", error.path1().string(), error.code().message());
  }
  auto bytes = read_file(get_path(number));
  if (!bytes) return tl::unexpected(bytes.error());
  return Segment{number, std::move(*bytes)};
}

void SegmentDirectory::sync_segment(SegmentNumber number) const {
  check_system_call(::fdatasync(open_file(get_path(number), O_RDONLY).get()), "fdatasync");
}

void SegmentDirectory::compact_segment_file(SegmentNumber number) const {
  const auto path = get_path(number);
  std::string first_block(kDiskBlockBytes, '\0');
  read_at(open_file(path, O_RDONLY), 0, first_block);
  if (is_compacted_segment(first_block)) return;
  if (const auto compacted = compact_segment(read_file_throttled(path)))
    write_file(path, *compacted);
}

void SegmentDirectory::orphan_segments_from(SegmentNumber first) const {
  for (const auto number : list_segments(first)) {
    fs::rename(get_path(number), get_path(number).replace_extension(".orphaned"));
  }
  sync_parent_directory(get_path(first));
}

void SegmentDirectory::remove_temporary_files() const {
  for (const auto& entry : fs::directory_iterator(data_directory_ / kLogDirectoryName)) {
    if (entry.path().extension() == ".tmp") fs::remove(entry.path());
  }
}

}  // namespace cuelock
