#include "daemon/http_options.h"
#include "daemon/roles.h"
#include "runtime/file_disk.h"
#include "runtime/frame_log_writer.h"
#include "sink/sink.h"
#include "system/clock.h"

namespace cuelock {

void run_sink(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop) {
  FileDisk disk(node.data_directory, node.marker_path, loop.make_waker());
  FrameLogWriter frame_log(node.data_directory, config.frame_log_budget_bytes);
  Sink sink(loop.get_context(), disk, frame_log);
  // The sink's clock defines the show time.
  loop.get_maintenance().set_clock_error(Duration());

  ControlHub hub(config.rig, node.id, {.on_input = loop.make_waker()});
  const HttpServer http(hub, make_http_options(config, node));
  const ControlThread control_thread(hub);

  loop.run_steps(sink, [&] {
    const auto input = hub.take_input();
    std::vector<AttemptReply> replies;
    for (const auto& [id, verb, player, arrival] : input.sink_commands) {
      replies.push_back(
          {id, make_command_reply(verb, sink.execute_command(verb, player, arrival))});
    }
    sink.poll();
    hub.deliver_replies(std::move(replies));
    if (input.status_requested) hub.deliver_status(sink.get_status());
  });
  // With its whole log, a restarted sink can serve players while no voter runs.
  constexpr Duration kFlushTimeout = 500ms;
  const auto deadline = read_monotonic_clock() + kFlushTimeout;
  while (sink.store_released() && read_monotonic_clock() < deadline)
    std::this_thread::sleep_for(1ms);
}

}  // namespace cuelock
