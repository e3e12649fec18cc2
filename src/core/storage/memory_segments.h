#pragma once

#include <map>
#include <string_view>

#include "model/disk.h"

namespace cuelock {

/// Segment files in memory, for the simulator and tests.
struct MemorySegments final : SegmentReader {
  std::map<SegmentNumber, std::string> files;

  MemorySegments() = default;
  /// An empty `first_segment` creates no file.
  explicit MemorySegments(std::string first_segment) {
    if (!first_segment.empty()) files[0] = std::move(first_segment);
  }

  [[nodiscard]] Result<std::optional<Segment>> read_next_segment(
      SegmentNumber minimum) const override {
    const auto file = files.lower_bound(minimum);
    if (file == files.end()) return std::nullopt;
    return Segment{file->first, file->second};
  }

  void write_bytes(LogAddress address, std::string_view bytes) {
    auto& file = files[address.segment];
    if (file.size() < address.offset) file.resize(address.offset);
    file.replace(address.offset, bytes.size(), bytes);
  }

  void apply_write(const LogWrite& write) {
    write_bytes(write.address, write.blocks);
    if (write.orphans_later_segments) {
      files.erase(files.upper_bound(write.address.segment), files.end());
    }
  }
};

}  // namespace cuelock
