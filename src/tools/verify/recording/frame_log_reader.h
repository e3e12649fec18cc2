#pragma once

#include <deque>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "runtime/frame_log_directory.h"
#include "storage/frame_log_format.h"

namespace cuelock {

/// One message for each damaged part of a file whose other parts were read.
using DamageList = std::vector<std::string>;

struct FrameLogBlock {
  RecordedTick recorded;
  bool is_first_of_run = false;
};

/// Reads the frame logs of one sink in order: those of its former hosts, then its own.
class FrameLogReader {
 public:
  /// It skips the parts that say nothing about the ticks from `first_tick` on. `damage` must
  /// outlive the reader.
  FrameLogReader(const std::filesystem::path& data_directory, DamageList& damage,
                 ShowFrame first_tick = {});
  FrameLogReader(const FrameLogReader&) = delete;
  FrameLogReader& operator=(const FrameLogReader&) = delete;

  /// Nothing after the last one. Ticks in damaged bytes count as dropped.
  [[nodiscard]] Result<std::optional<FrameLogBlock>> read_block();
  [[nodiscard]] bool has_skipped_parts() const { return skipped_part_count_ > 0; }

 private:
  struct Part {
    std::filesystem::path path;
    bool is_first_of_run = false;
    /// Rotation removed the parts before it.
    bool follows_rotation = false;
    /// The part before it, if that is missing and rotation did not remove it.
    std::optional<std::filesystem::path> missing_path;
    /// The first tick of a later host. A replaced sink may have run on without its displays.
    ShowFrame end_tick;
  };

  [[nodiscard]] Result<> open_next_part();

  DamageList& damage_;
  std::deque<Part> unread_parts_;
  std::size_t skipped_part_count_ = 0;
  Part part_;
  std::ifstream input_;
  std::optional<FrameLogDecoder> decoder_;
  bool run_has_tick_ = false;
  bool is_after_damage_ = false;
  ShowFrame last_tick_;
};

}  // namespace cuelock
