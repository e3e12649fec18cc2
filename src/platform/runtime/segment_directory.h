#pragma once

#include <filesystem>
#include <set>

#include "model/disk.h"

namespace cuelock {

/// The segment files of one data directory. Every operation blocks, and those that change files
/// throw std::system_error.
class SegmentDirectory final : public SegmentReader {
 public:
  explicit SegmentDirectory(std::filesystem::path data_directory)
      : data_directory_(std::move(data_directory)) {}

  [[nodiscard]] std::filesystem::path get_path(SegmentNumber number) const;
  [[nodiscard]] std::set<SegmentNumber> list_segments(SegmentNumber minimum) const;
  /// A missing directory has no segments.
  [[nodiscard]] Result<std::optional<Segment>> read_next_segment(
      SegmentNumber minimum) const override;

  void sync_segment(SegmentNumber number) const;
  /// Atomically replaces a segment with the result of `compact_segment`, if there is one.
  void compact_segment_file(SegmentNumber number) const;
  /// Durably renames every segment after `last_kept`, so that readers ignore it.
  void orphan_segments_from(SegmentNumber first) const;
  /// Removes the output of interrupted compactions.
  void remove_temporary_files() const;

 private:
  std::filesystem::path data_directory_;
};

}  // namespace cuelock
