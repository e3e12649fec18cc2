#include "verify/recording/frame_log_reader.h"

#include <ranges>

#include "runtime/frame_log_search.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

std::optional<ShowFrame> find_first_tick(const std::vector<std::filesystem::path>& paths) {
  for (const auto& path : paths) {
    std::ifstream input(path, std::ios::binary);
    FrameLogDecoder decoder(input);
    for (auto block = decoder.read_tick(); !block || *block; block = decoder.read_tick()) {
      if (block && !block->value().assertion) return block->value().tick.tick;
    }
  }
  return std::nullopt;
}

}  // namespace

FrameLogReader::FrameLogReader(const std::filesystem::path& data_directory, DamageList& damage,
                               ShowFrame first_tick)
    : damage_(damage) {
  const auto directories = list_recording_directories(data_directory);
  ShowFrame end_tick(INT64_MAX);
  for (const auto& directory : std::views::reverse(directories)) {
    const auto paths = list_frame_logs(directory);
    std::vector<Part> parts;
    std::optional<FrameLogId> previous = read_last_rotated_part(directory);
    for (const auto& path : paths) {
      const FrameLogId id = parse_frame_log_path(path).value();
      const bool follows_rotation = parts.empty() && previous;
      Part& part = parts.emplace_back(Part{.path = path,
                                           .is_first_of_run = id.part_number == 0,
                                           .follows_rotation = follows_rotation,
                                           .end_tick = end_tick});
      if (const FrameLogId expected{id.run_number, id.part_number - 1};
          id.part_number != 0 && previous != expected)
        part.missing_path = get_frame_log_path(directory, expected);
      previous = id;
    }
    unread_parts_.insert(unread_parts_.begin(), parts.begin(), parts.end());
    if (directory != directories.front())
      end_tick = std::min(end_tick, find_first_tick(paths).value_or(end_tick));
  }
  std::vector<std::filesystem::path> all_paths;
  std::ranges::transform(unread_parts_, std::back_inserter(all_paths), &Part::path);
  skipped_part_count_ = count_earlier_frame_logs(all_paths, first_tick);
  unread_parts_.erase(unread_parts_.begin(),
                      unread_parts_.begin() + static_cast<std::ptrdiff_t>(skipped_part_count_));
}

Result<std::optional<FrameLogBlock>> FrameLogReader::read_block() {
  while (decoder_ || !unread_parts_.empty()) {
    if (!decoder_) {
      if (const auto result = open_next_part(); !result) return tl::unexpected(result.error());
    }
    auto result = decoder_.value().read_tick();
    if (!result) {
      damage_.push_back(fmt::format("{}: {}", part_.path.string(), result.error().message));
      is_after_damage_ = true;
      continue;
    }
    std::optional<RecordedTick>& recorded = *result;
    if (!recorded) {
      decoder_.reset();
    } else if (recorded->assertion) {
      return FrameLogBlock{std::move(*recorded)};
    } else if (const ShowFrame tick = recorded->tick.tick; tick < part_.end_tick) {
      if (std::exchange(is_after_damage_, false) && run_has_tick_)
        recorded->dropped_count = std::max<std::int64_t>(tick - last_tick_ - 1, 0);
      last_tick_ = tick;
      return FrameLogBlock{std::move(*recorded), !std::exchange(run_has_tick_, true)};
    }
  }
  return std::nullopt;
}

Result<> FrameLogReader::open_next_part() {
  part_ = std::move(unread_parts_.front());
  unread_parts_.pop_front();
  // The gap between a former host's ticks and a rotated log is not an outage.
  if (part_.follows_rotation || part_.missing_path) {
    is_after_damage_ = true;
  } else if (part_.is_first_of_run) {
    run_has_tick_ = is_after_damage_ = false;
  }
  if (const auto& path = part_.missing_path)
    damage_.push_back(fmt::format("{} is missing, and rotation did not remove it", path->string()));
  input_ = std::ifstream(part_.path, std::ios::binary);
  if (!input_) return make_error("cannot read {}: {}", part_.path.string(), describe_errno());
  decoder_.emplace(input_);
  return {};
}

}  // namespace cuelock
