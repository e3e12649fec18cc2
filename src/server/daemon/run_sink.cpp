#include <spdlog/spdlog.h>

#include "daemon/http_options.h"
#include "daemon/roles.h"
#include "runtime/file_disk.h"
#include "runtime/frame_log_writer.h"
#include "runtime/scheduling.h"
#include "sink/sink.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// For one segment of the cue log.
constexpr Duration kLogReadTimeout = 1s;
/// A sink that no other node has served by then returns to its own log, once that is readable.
/// That interrupts a picture from a player's projection, so it then waits until the voters need it.
constexpr Duration kLogFetchTimeout = 2s;

/// Converts `presented_at` from the sink's local time to the frame log's CLOCK_MONOTONIC.
class SlewedTimeRecorder final : public TickRecorder {
 public:
  explicit SlewedTimeRecorder(TickRecorder& target) : target_(target) {}

  void record_tick(ClosedTick tick) override {
    // Ticks that close in one poll share one conversion, whose error could otherwise reorder them.
    if (std::exchange(local_time_, tick.presented_at) != tick.presented_at)
      slewed_time_ = to_slewed_time(local_time_);
    tick.presented_at = slewed_time_;
    target_.record_tick(std::move(tick));
  }
  void record_assertion(const EpochAssertion& assertion) override {
    target_.record_assertion(assertion);
  }
  [[nodiscard]] bool is_failing() const override { return target_.is_failing(); }

 private:
  TickRecorder& target_;
  LocalTime local_time_ = kDistantPast;
  LocalTime slewed_time_;
};

/// This runs between two ticks, and one blank frame can have thousands of cues.
void log_misses(const std::vector<CueMiss>& misses, const Rig& rig) {
  constexpr std::size_t kMaxLineCount = 32;
  for (std::size_t index = 0; index < std::min(misses.size(), kMaxLineCount); ++index)
    spdlog::warn("event=cue_missed {}", describe_miss(misses[index], rig));
  if (misses.size() > kMaxLineCount)
    spdlog::warn("event=cue_missed {} more cues; run `cuelock verify`",
                 misses.size() - kMaxLineCount);
}

}  // namespace

void run_sink(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop,
              bool& needs_stored_log) {
  FileDisk disk(node.data_directory, node.marker_path, loop.make_waker());
  disk.set_cluster_id(config.cluster_id);
  // With its marker, the sink can fetch the log from the other nodes.
  if (!std::exchange(needs_stored_log, false) && disk.read_marker())
    disk.set_read_timeout(kLogReadTimeout);
  const auto start_time = read_monotonic_clock();
  // The start takes over a tick of CPU time, during which this host's players feed the partner.
  if (config.rig.has_sink_pairs()) set_thread_priority(Priority::kNormal);
  FrameLogWriter frame_log(node.data_directory, config.frame_log_budget_bytes);
  SlewedTimeRecorder recorder(frame_log);
  Sink sink(loop.get_context(), disk, recorder);
  set_thread_priority(Priority::kSink);

  ControlHub hub(config.rig, node.id, {.on_input = loop.make_waker()});
  const HttpServer http(hub, make_http_options(config, node));
  const ControlThread control_thread(hub);

  loop.run_steps(sink, [&] {
    const auto input = hub.take_input();
    for (const auto& [id, verb, player, arrival] : input.sink_commands)
      sink.submit_command(id, verb, player, arrival);
    sink.poll();
    loop.get_maintenance().set_clock_error(sink.get_clock_error());
    if (disk.has_read_timed_out()) {
      if (sink.is_presenting() && sink.can_supply_release()) {
        disk.replace_unread_log();
      } else if ((!sink.is_presenting() || sink.has_unserved_voters()) &&
                 loop.get_context().now - start_time > kLogFetchTimeout) {
        needs_stored_log = disk.has_overdue_read_ended();
      }
    }
    if (sink.needs_restart() || needs_stored_log) loop.end_incarnation();
    log_misses(sink.take_new_misses(), config.rig);
    hub.deliver_replies(sink.take_replies());
    if (input.status_requested) hub.deliver_status(loop.add_traffic_status(sink.get_status()));
  });
  if (disk.has_read_timed_out()) return;
  // With its whole log, a restarted sink can serve players while no voter runs.
  // The timeout includes one retry of a write that failed while the disk was full.
  constexpr Duration kFlushTimeout = 1500ms;
  LocalTime& now = loop.get_context().now;
  const auto deadline = read_monotonic_clock() + kFlushTimeout;
  for (; sink.store_released() && now < deadline; now = read_monotonic_clock())
    std::this_thread::sleep_for(1ms);
}

}  // namespace cuelock
