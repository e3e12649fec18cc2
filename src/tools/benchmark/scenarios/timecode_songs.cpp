#include "benchmark/scenarios/timecode_songs.h"

#include <algorithm>

#include "benchmark/harness/cluster_setup.h"
#include "benchmark/load/workload.h"
#include "runtime/scheduling.h"
#include "showfile/show_file.h"
#include "storage/log_format.h"
#include "system/address.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr auto kSourceName = "band";
constexpr std::uint16_t kArtNetPort = 6454;
constexpr TimecodeRate kRate = TimecodeRate::k25;
constexpr Duration kFramePeriod = 40ms;

constexpr Duration kSongInterval = 9min;
constexpr Duration kMinSongInterval = 8s;
constexpr Duration kMaxSongLength = 4min;
constexpr std::int64_t kMinSongCount = 2;
/// The distance between the first timecodes of consecutive songs.
constexpr Duration kTimecodeSpacing = 10min;
/// No cue is this close to either end of a song.
constexpr Duration kRollMargin = 1s;
constexpr Duration kSongCueInterval = 2s;

std::int64_t get_first_frame(std::int64_t song_index) {
  return (song_index + 1) * kTimecodeSpacing / kFramePeriod;
}

std::string encode_artnet_timecode(Timecode timecode) {
  // The id, the opcode 0x9700, protocol version 14, a filler and stream 0.
  using std::string_literals::operator""s;
  auto packet = "Art-Net\0\x00\x97\x00\x0e\x00\x00"s;
  const auto [hours, minutes, seconds, frames] = timecode.get_label();
  for (const int field : {frames, seconds, minutes, hours, static_cast<int>(timecode.rate)}) {
    packet.push_back(static_cast<char>(field));
  }
  return packet;
}

}  // namespace

SongPlan::SongPlan(const BenchmarkOptions& options)
    : song_count(std::max(options.get_duration() / kSongInterval, kMinSongCount)),
      interval(std::max(options.get_duration() / song_count, kMinSongInterval) / kFramePeriod *
               kFramePeriod),
      length(std::min(interval / 2, kMaxSongLength)) {
  for (auto time = kRollMargin; time <= length - kRollMargin; time += kSongCueInterval) {
    trigger_frames.push_back(time / kFramePeriod);
  }
  const auto burst_size = static_cast<std::int64_t>(options.burst_size);
  for (std::int64_t index = 0; index < burst_size; ++index) {
    trigger_frames.push_back(((length / 2) + (Duration(1s) * index / burst_size)) / kFramePeriod);
  }
  std::ranges::sort(trigger_frames);
}

void install_songs(const ClusterConfig& config, const BenchmarkOptions& options) {
  const SongPlan plan(options);
  Workload workload(config.rig, options.seed + 1);
  CueList list{.name = "songs", .timecode_source = kSourceName, .timecode_rate = kRate};
  for (std::int64_t song_index = 0; song_index < plan.song_count; ++song_index) {
    for (const auto frame : plan.trigger_frames) {
      list.cues.push_back({.number = std::to_string(list.cues.size() + 1),
                           .actions = std::get<Cue>(workload.generate_cue().command).actions,
                           .timecode_frame = get_first_frame(song_index) + frame});
    }
  }
  auto show = make_sample_show(config.rig);
  show.lists.push_back(std::move(list));
  unwrap_result(validate_show(show, config.rig));
  const auto log_bytes = make_initial_log_file(show);
  for (const auto voter : config.rig.list_nodes(Role::kVoter)) {
    write_file(get_segment_path(config.get_node(voter).data_directory, 0), log_bytes);
  }
  append_timecode_readers(config);
}

void append_timecode_readers(const ClusterConfig& config) {
  std::string text;
  for (const auto voter : config.rig.list_nodes(Role::kVoter)) {
    text +=
        fmt::format("\n[[control.timecode]]\nsource = {:?}\nvoter = {:?}\nprotocol = \"artnet\"\n",
                    std::string_view(kSourceName), config.get_node(voter).name);
  }
  append_to_cluster_file(config, text);
}

std::jthread start_timecode_generator(const ClusterConfig& config, const SongPlan& plan,
                                      LocalTime start) {
  std::vector<sockaddr_in> addresses;
  for (const auto voter : config.rig.list_nodes(Role::kVoter)) {
    addresses.push_back(unwrap_result(resolve_address(config.get_node(voter).host, kArtNetPort)));
  }
  FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_DGRAM, 0), "socket"));
  return std::jthread([=, socket = std::move(socket)](const std::stop_token& stop_token) {
    set_thread_priority(Priority::kLoadGenerator);
    for (Duration time{}; time < plan.get_duration() && !stop_token.stop_requested();
         time += kFramePeriod) {
      std::this_thread::sleep_for(start + time - read_slewed_clock());
      // After a host stall, frames are lost rather than late: a real generator would not stall.
      const bool is_stale = read_slewed_clock() > start + time + kFramePeriod;
      if (is_stale || time % plan.interval >= plan.length) continue;
      const auto packet = encode_artnet_timecode(
          {kRate, get_first_frame(time / plan.interval) + (time % plan.interval / kFramePeriod)});
      for (const auto& address : addresses) {
        ::sendto(socket.get(), packet.data(), packet.size(), 0,
                 reinterpret_cast<const sockaddr*>(&address), sizeof(address));
      }
    }
  });
}

}  // namespace cuelock
