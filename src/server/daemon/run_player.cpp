#include "config/media_versions.h"
#include "daemon/roles.h"
#include "media/simulated_renderer.h"
#include "player/player.h"
#include "runtime/marker_file.h"
#include "runtime/scheduling.h"
#include "system/clock.h"
#include "transfer/media_supervisor.h"

namespace cuelock {
namespace {

/// Accounts for decoding separately, so that the rest of a player's CPU time can be reported.
class MeasuredRenderer final : public Renderer {
 public:
  MeasuredRenderer(Duration decode_time, Duration& cpu_time)
      : renderer_(decode_time), cpu_time_(cpu_time) {}

  void render_frame(std::span<const std::string_view> layers) override {
    const auto start = read_thread_cpu_time();
    renderer_.render_frame(layers);
    cpu_time_ += read_thread_cpu_time() - start;
  }

 private:
  SimulatedRenderer renderer_;
  Duration& cpu_time_;
};

/// Players that share a machine render in turn. If they all started together, they would occupy
/// every core for several milliseconds of each tick, and every cue would wait for that.
Duration get_render_offset(const ClusterConfig& config, NodeId id) {
  constexpr Duration kTickOverhead = 200us;
  if (!config.split_player_cores) return {};
  const auto& rig = config.rig;
  const auto player_count = static_cast<std::int64_t>(rig.surfaces.size() * kSlotCount);
  const auto rank = static_cast<std::int64_t>((rig.get_slot(id) * rig.surfaces.size()) +
                                              rig.get_surface(id).value);
  // This interval keeps half of the cores free.
  const auto interval =
      2 * ((1us * config.decode_us) + kTickOverhead) / std::thread::hardware_concurrency();
  return rank * std::min<Duration>(interval, rig.get_render_window() / 2 / player_count);
}

}  // namespace

Result<> run_player(const ClusterConfig& config, NodeId id, const EndpointResolver& resolver,
                    EventLoop& loop, Duration& decode_cpu_time) {
  // Calibration must not delay the running players of this host, which have the same priority.
  set_thread_priority(Priority::kNormal);
  MeasuredRenderer renderer(std::chrono::microseconds(config.decode_us), decode_cpu_time);
  auto reader = open_media_version(config, id, config.rig.media_version);
  if (!reader) return tl::unexpected(reader.error());
  MediaLibrary library(*std::move(reader));
  const HostBudget budget(config.get_budget_path());
  set_thread_priority(Priority::kPlayer);
  MediaSupervisor supervisor(config, id, make_peer_network(config, id, resolver), budget, library,
                             loop.make_waker());
  MediaCache media(library, supervisor.make_cache_callbacks(), config.get_node(id).media_directory);

  MarkerFile marker(get_player_marker_path(config, config.get_node(id)));
  Player player(loop.get_context(), media, renderer, get_render_offset(config, id), &marker);
  loop.run_steps(player, [&] {
    if (auto* tracer = loop.get_tracer()) tracer->observe_player(player.get_release_index());
    media.begin_poll(loop.get_context().now);
    player.poll();
    loop.get_maintenance().set_clock_error(player.get_clock_error());
  });
  return {};
}

}  // namespace cuelock
