#include "runtime/frame_log_search.h"

#include <fstream>
#include <ranges>
#include <sstream>

#include "runtime/frame_log_directory.h"
#include "storage/frame_log_format.h"

namespace cuelock {
namespace {

/// Exceeds the key block of the largest rig.
constexpr std::size_t kFirstBlockBytes = 32768;

/// The first tick that satisfies `condition`, unless damage precedes it.
std::optional<ClosedTick> search_ticks(std::istream& input, const auto& condition) {
  FrameLogDecoder decoder(input);
  for (auto block = decoder.read_tick(); block && *block; block = decoder.read_tick()) {
    if (RecordedTick& recorded = block->value(); !recorded.assertion && condition(recorded.tick))
      return std::move(recorded.tick);
  }
  return std::nullopt;
}

std::optional<ClosedTick> read_first_tick(const std::filesystem::path& path) {
  std::string bytes(kFirstBlockBytes, '\0');
  bytes.resize(
      std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes)).gcount());
  std::istringstream input(std::move(bytes));
  return search_ticks(input, [](const ClosedTick& /*tick*/) { return true; });
}

bool is_unmuted_before(const std::filesystem::path& path, ShowFrame end_tick) {
  std::ifstream input(path, std::ios::binary);
  const auto found = search_ticks(
      input, [&](const ClosedTick& tick) { return !tick.muted || tick.tick >= end_tick; });
  return found && found->tick < end_tick;
}

}  // namespace

std::size_t count_earlier_frame_logs(std::span<const std::filesystem::path> paths,
                                     ShowFrame first_tick) {
  struct Candidate {
    std::size_t index;
    ShowFrame first_tick;
    bool starts_muted;
  };
  std::vector<Candidate> candidates;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    const auto tick = read_first_tick(paths[index]);
    if (!tick) continue;
    if (tick->tick >= first_tick) break;
    // The reader must see a clock that went back.
    if (!candidates.empty() && tick->tick <= candidates.back().first_tick) break;
    candidates.push_back({index, tick->tick, tick->muted});
  }
  for (const auto& [index, tick, starts_muted] : std::views::reverse(candidates)) {
    // Every restart of the rig begins muted. A later part of a run is not worth a search.
    const bool starts_run = parse_frame_log_path(paths[index]).value().part_number == 0;
    if (!starts_muted || (starts_run && is_unmuted_before(paths[index], first_tick))) return index;
  }
  return 0;
}

}  // namespace cuelock
