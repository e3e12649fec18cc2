#include "api/show_alarms.h"
#include "config/cluster_file.h"
#include "daemon/http_options.h"
#include "daemon/media_name_loader.h"
#include "daemon/roles.h"
#include "daemon/sync_monitor.h"
#include "dmx/dmx_inputs.h"
#include "msc/msc_inputs.h"
#include "osc/osc_server.h"
#include "runtime/file_disk.h"
#include "runtime/scheduling.h"
#include "timecode/timecode_readers.h"
#include "voter/voter.h"

namespace cuelock {
namespace {

void submit_input(ControlInput& input, Voter& voter) {
  for (const auto& [id, verb, player, arrival] : input.sink_commands)
    voter.submit_sink_command(id, verb, player, arrival);
  auto level = input.levels.begin();
  const auto submit_levels_before = [&](AttemptId id) {
    for (; level != input.levels.end() && level->previous_attempt < id; ++level)
      voter.submit_level(level->action, level->arrival, level->group);
  };
  for (auto& [id, request, arrival] : input.attempts) {
    submit_levels_before(id);
    voter.submit_request(id, std::move(request), arrival);
  }
  submit_levels_before(AttemptId(UINT64_MAX));
  for (const auto id : input.level_attempts) voter.confirm_levels(id);
  for (const auto id : input.show_attempts) voter.confirm_show(id);
  for (auto& [reading, frame_start] : input.timecodes)
    voter.submit_timecode(std::move(reading), frame_start);
  if (input.recovery_requested) voter.force_recovery();
}

ClusterStatus get_voter_status(const Voter& voter, const ControlConfig& control) {
  auto status = voter.get_status();
  if (auto& show = status.show)
    show->input_mismatches = find_input_mismatches(*show->show, control);
  return status;
}

void serve_maintenance(MaintenanceServer& maintenance, Voter& voter) {
  if (const auto assignment = maintenance.take_proposal()) voter.propose_assignment(*assignment);
  maintenance.set_clock_error(voter.get_clock_error());
}

/// Tells the hub when the log changes the names that requests may use.
class NameReporter {
 public:
  void report_changes(const Voter& voter, ControlHub& hub, MediaNameLoader& name_loader) {
    if (const auto show = voter.get_show(); show != show_)
      hub.deliver_show(show_ = show, voter.get_show_load_time());
    const auto& switches = voter.get_media_switches();
    const std::pair last(switches.rbegin()->first, switches.rbegin()->second.version);
    if (std::exchange(last_media_switch_, last) == last) return;
    name_loader.set_active_version(last.second);
    for (const auto& [index, media] : switches) hub.deliver_media_version(media.version);
    hub.deliver_active_media(switches.rbegin()->second);
  }

 private:
  std::shared_ptr<const Show> show_;
  std::pair<LogIndex, MediaVersion> last_media_switch_;
};

}  // namespace

void run_voter(const ClusterConfig& config, const NodeConfig& node, EventLoop& loop) {
  const auto cores = list_allowed_cores();
  if (const auto core = find_disk_core(config)) set_thread_cores(std::array{*core});
  FileDisk disk(node.data_directory, node.marker_path, loop.make_waker());
  disk.set_cluster_id(config.cluster_id);
  set_thread_cores(cores);
  // Moving the voter to another host and back rewrites the cluster file while it is stopped here.
  if (has_changed_since_log_write(config.directory / kClusterFileName, node.data_directory))
    VoterStore::distrust_marker(disk);
  // Reading or fetching a long log must not starve the players of this host.
  set_thread_priority(Priority::kNormal);
  Voter voter(loop.get_context(), disk);
  set_thread_priority(Priority::kVoter);

  const auto name_loader = std::make_shared<MediaNameLoader>(config);
  ControlHub hub(config.rig, node.id,
                 {.on_input = loop.make_waker(),
                  .read_staged_media = [name_loader] { return name_loader->load_names(); }});
  const HttpServer http(hub, make_http_options(config, node));
  AdapterContext adapters(hub, config.control, node.list_hosts());
  OscServer osc(adapters, node.osc_port);
  open_msc_inputs(adapters);
  const TimecodeReaders timecode_readers(adapters);
  open_dmx_inputs(adapters);
  const ControlThread control_thread(hub);

  SyncMonitor sync_monitor(config.get_budget_path(), disk);
  NameReporter name_reporter;
  auto priority = Priority::kVoter;
  loop.run_steps(voter, [&] {
    auto input = hub.take_input();
    submit_input(input, voter);
    serve_maintenance(loop.get_maintenance(), voter);
    sync_monitor.observe_disk();
    voter.poll();
    if (auto* tracer = loop.get_tracer(); tracer != nullptr && voter.get_raft().is_leader())
      tracer->observe_leader(voter.get_last_index(), voter.get_raft().get_commit_index());
    sync_monitor.observe_disk();
    if (voter.has_failed()) throw std::runtime_error(disk.get_failure_message());
    name_reporter.report_changes(voter, hub, *name_loader);
    if (const auto now = loop.get_context().now; const auto show_time = voter.get_show_time(now))
      adapters.set_clock_offset(show_time->time_since_epoch() - now.time_since_epoch());
    adapters.set_leader(voter.get_raft().is_leader());
    const auto next_priority = voter.is_recovering() ? Priority::kNormal : Priority::kVoter;
    if (std::exchange(priority, next_priority) != next_priority) set_thread_priority(priority);
    hub.deliver_replies(voter.take_replies());
    if (!input.status_requested) return;
    const auto index = input.last_decision_index;
    hub.deliver_status(
        loop.add_traffic_status(get_voter_status(voter, config.control)),
        index ? voter.list_decisions(*index, kMaxDecisionsPerUpdate) : std::vector<Decision>(),
        input.forecast_requested ? voter.prepare_forecast() : nullptr);
  });
}

}  // namespace cuelock
