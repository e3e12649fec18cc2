// Writes the logs of a tour without faults into a cluster directory from `cuelock init --sinks 1`,
// to measure `cuelock report`: write_tour DIRECTORY NIGHT_COUNT.

#include <fstream>
#include <future>

#include "runtime/frame_log_directory.h"
#include "storage/frame_log_format.h"
#include "storage/log_format.h"
#include "storage/memory_segments.h"
#include "system/files.h"
#include "verify/recording/media_digests.h"
#include "verify/reference/reference_timeline.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr std::int64_t kNightFrameCount = 648'000;
constexpr std::int64_t kNightCueCount = 2500;
constexpr std::int64_t kCueIntervalFrames = kNightFrameCount / (kNightCueCount + 2);
constexpr std::int64_t kPartBytes = std::int64_t{64} << 20U;

struct Tour {
  Log log;
  /// By the tick from which it applies.
  std::map<ShowFrame, LogIndex> releases;

  void append_request(Request request, ShowFrame frame, std::shared_ptr<Resolution> resolution) {
    StampedRequest stamped{std::move(request), frame - 3, frame, frame};
    stamped.resolution = std::move(resolution);
    log.append_entry(encode_entry(Term(1), stamped));
    releases[frame - 2] = log.get_last_index();
    log.append_entry(encode_entry(Term(1), Outcome{log.get_last_index()}));
  }
};

Tour make_tour(const Rig& rig, std::int64_t night_count) {
  Tour tour{.releases = {{ShowFrame(), LogIndex()}}};
  for (std::int64_t night = 0; night < night_count; ++night) {
    ShowFrame frame((night * kNightFrameCount) + kCueIntervalFrames);
    const auto verb = TransportVerb::kStartPerformance;
    tour.append_request({fmt::format("start-{}", night), "foh", TransportCommand{{{.verb = verb}}}},
                        frame, std::make_shared<Resolution>(Resolution{{{.verb = verb}}}));
    for (std::size_t cue = 0; cue < kNightCueCount; ++cue) {
      // Surfaces with equal content would compress far better than those of a real show.
      const Action play{.surfaces = {SurfaceId(cue % rig.surfaces.size())},
                        .asset = AssetId(cue % rig.assets.size()),
                        .loop = true};
      frame = frame + kCueIntervalFrames;
      tour.append_request({fmt::format("cue-{}-{}", night, cue), "foh", Cue{{play}}}, frame, {});
    }
  }
  return tour;
}

/// One run of the sink, which starts muted like every restarted rig.
void write_night(const ClusterConfig& config, const Tour& tour, std::int64_t night) {
  const Rig& rig = config.rig;
  verify::MediaDigests digests(config);
  const VerifierInput input{
      rig, {}, [&](MediaPosition media) { return digests.get_digest(media); }};
  VerificationReport report;
  verify::LogInterpreter interpreter(tour.log, report);
  interpreter.release_entries(tour.log.get_last_index());
  verify::ReferenceTimeline timeline(input, interpreter);
  const auto& directory = config.get_node(rig.get_first_sink()).data_directory;
  std::filesystem::create_directories(directory / kFramesDirectoryName);
  FrameLogId id{night + 1};
  std::ofstream output;
  FrameLogContext context;
  for (std::int64_t index = 0; index < kNightFrameCount; ++index) {
    if (!output.is_open() || output.tellp() >= kPartBytes) {
      output = std::ofstream(get_frame_log_path(directory, id));
      output << make_frame_log_header();
      ++id.part_number;
      context = {};
    }
    const ShowFrame frame((night * kNightFrameCount) + index);
    const auto& expected = timeline.compute_frame(frame);
    ClosedTick tick{
        frame,
        LocalTime(rig.frame_rate.get_frame_start(frame).time_since_epoch() + (night * 21h)),
        {},
        std::prev(tour.releases.upper_bound(frame))->second};
    tick.muted = night > 0 && index < kCueIntervalFrames / 2;
    for (const NodeId player : rig.list_nodes(Role::kPlayer)) {
      const auto slot = rig.get_slot(player);
      tick.records.push_back({player,
                              Incarnation(player.value),
                              {frame, Epoch(slot + 1), expected.cue_sequence, expected.history_hash,
                               expected.content_hashes[rig.get_surface(player).value]},
                              slot == 0 ? Verdict::kPresented : Verdict::kStandby});
    }
    std::string block;
    encode_tick({tick}, context, block);
    output << block;
  }
}

void write_tour(const ClusterConfig& config, std::int64_t night_count) {
  const Tour tour = make_tour(config.rig, night_count);
  const std::string initial_bytes = make_initial_log_file();
  StoredLog stored = load_log(MemorySegments(initial_bytes)).value();
  const LogRecord record{stored.hard_state, tour.log.copy_slice({}, tour.log.get_last_index())};
  const std::string bytes = initial_bytes + encode_log_blocks(record, stored.tail);
  for (const NodeId node : config.rig.list_voters_and_sinks()) {
    const auto path = get_segment_path(config.get_node(node).data_directory, 0);
    std::filesystem::create_directories(path.parent_path());
    write_file(path, bytes);
  }
  std::vector<std::future<void>> writers;
  for (std::int64_t night = 0; night < night_count; ++night)
    writers.push_back(
        std::async(std::launch::async, write_night, std::cref(config), std::cref(tour), night));
  for (auto& writer : writers) writer.get();
}

}  // namespace
}  // namespace cuelock

int main(int /*count*/, char** values) {
  cuelock::write_tour(cuelock::load_cluster_config(values[1]).value(), std::stoi(values[2]));
}
