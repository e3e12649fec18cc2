#include "sim/simulation.h"

#include <set>

#include "sim/checkers/duplicate_checks.h"
#include "sim/checkers/history_checker.h"
#include "sim/checkers/queued_go_check.h"
#include "sim/checkers/request_order_check.h"
#include "sim/checkers/resolution_checker.h"
#include "sim/checkers/settled_frame_check.h"
#include "verify/checks/log_checks.h"

namespace cuelock::sim {
namespace {

constexpr std::size_t kMaxConcurrentRequestCount = 200;
/// Exceeds the longest pause or message delay.
constexpr Duration kHealingTimeout = 2min;

}  // namespace

Coverage& Coverage::operator+=(const Coverage& other) {
  tick_count += other.tick_count;
  message_count += other.message_count;
  request_count += other.request_count;
  acknowledgement_count += other.acknowledgement_count;
  trigger_count += other.trigger_count;
  for (const auto& [name, count] : other.verb_counts) verb_counts[name] += count;
  for (const auto& [name, count] : other.fault_counts) fault_counts[name] += count;
  for (const auto& [name, count] : other.event_counts) event_counts[name] += count;
  return *this;
}

Rig make_rig(std::size_t voter_count, std::size_t surface_count, std::size_t sink_count) {
  Rig rig{.voter_count = voter_count,
          .assets = {{"asset-0", 600}, {"asset-1", 250}, {"asset-2", 20}, {"asset-3", 1}}};
  for (std::size_t index = 0; index < surface_count; ++index) {
    rig.surfaces.push_back({fmt::format("surface-{}", index)});
  }
  if (sink_count > 1) add_sink_pairs(rig, sink_count);
  return rig;
}

void add_sink_pairs(Rig& rig, std::size_t sink_count) {
  rig.sink_count = sink_count;
  while (rig.surfaces.size() < rig.get_pair_count())
    rig.surfaces.push_back({fmt::format("surface-{}", rig.surfaces.size())});
  for (std::size_t index = 0; index < rig.surfaces.size(); ++index)
    rig.surfaces[index].pair = index % rig.get_pair_count();
  for (const auto node : rig.list_nodes()) {
    std::size_t index = rig.is_sink(node) ? rig.get_sink_index(node) : node.value;
    if (rig.is_player(node)) index = rig.get_surface(node).value + rig.get_slot(node);
    rig.racks.push_back(index % kRackCount);
  }
}

Simulation::Simulation(Rig rig, std::uint64_t seed) : cluster_(std::move(rig), seed) {
  cluster_.add_observer(*this);
}

// TimingChecker judges every reply here, because no fault is recent.
void Simulation::heal_and_check_progress() {
  const auto& rig = cluster_.get_rig();
  cluster_.clear_faults();
  const auto deadline = cluster_.get_time() + kHealingTimeout;
  while (cluster_.get_fault_end() + kRecoveryTimeout > cluster_.get_time()) {
    if (cluster_.get_time() > deadline)
      throw Violation("a process still exits or lacks a route {} s after healing",
                      kHealingTimeout / 1s);
    cluster_.advance_time(1ms);
    cluster_.start_processes();  // A paused voter exits after a failed write only when it resumes.
  }
  timing_checker_.check_readiness();

  std::vector<Request> retries;
  std::set<std::string_view> request_ids;
  for (const auto& attempt : cluster_.get_attempts()) {
    if (request_ids.insert(attempt.request.request_id).second) retries.push_back(attempt.request);
  }
  complete_requests(retries);

  std::vector<Request> service_changes;
  for (const auto surface : rig.get_all_surfaces().to_vector()) {
    service_changes.push_back({.request_id = fmt::format("final-service-{}", surface.value),
                               .command = ServiceChange{surface, true}});
  }
  complete_requests(service_changes);

  std::vector<Request> cues;
  for (const auto voter : cluster_.get_voters()) {
    cues.push_back({.request_id = fmt::format("final-cue-{}", voter.value),
                    .command = Cue{{{.surfaces = rig.get_all_surfaces(), .layer = voter.value}}}});
  }
  complete_requests(cues);
  cluster_.advance_time((rig.lead_frames + 2) * rig.frame_rate.get_period());
  check_request_order(cluster_);
  check_show_control();
}

void Simulation::check_show_control() {
  const ReleasedLog log(cluster_);
  const auto& interpreter = log.interpreter;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    if (logged.refused) continue;
    for (const auto& operation : logged.get_operations())
      ++coverage_.verb_counts[get_verb_name(operation.verb)];
  }
  check_settled_frames(verify::select_authoritative_log(log.evidence.logs), interpreter);
  ResolutionChecker resolutions(cluster_.get_rig(), interpreter);
  resolutions.check_log();
  for (const auto voter : cluster_.get_voters()) {
    const auto status = cluster_.get_host(voter).get_status();
    resolutions.check_status(status.show.value());
    FaderChecker::check_status(interpreter, status);
  }
  check_duplicate_gos(interpreter, resolutions.get_shows(), cluster_.get_rig());
  press_checker_.check_log(interpreter, resolutions.get_shows());
  check_queued_gos(interpreter, cluster_.get_rig().frame_rate);
  fader_checker_.check_log(interpreter);
  coverage_.trigger_count = timecode_checker_.check_log(interpreter, resolutions.get_shows());
}

void Simulation::complete_requests(const std::vector<Request>& requests) {
  const auto& voters = cluster_.get_voters();
  for (std::size_t index = 0; index < requests.size();) {
    std::vector<const Attempt*> attempts;
    for (; index < requests.size() && attempts.size() < kMaxConcurrentRequestCount; ++index) {
      attempts.push_back(&cluster_.submit_request(voters[index % voters.size()], requests[index]));
    }
    for (const auto* attempt : attempts) {
      while (!attempt->reply) cluster_.advance_time(1ms);
    }
  }
}

void Simulation::observe_fault(std::string_view kind, std::string_view /*details*/) {
  ++coverage_.fault_counts[kind];
}

void Simulation::observe_event(NodeId /*node*/, std::string_view name) {
  ++coverage_.event_counts[name];
}

void Simulation::observe_message(NodeId /*sender*/, NodeId /*destination*/,
                                 const Message& /*message*/,
                                 std::optional<GlobalTime> /*arrival*/) {
  ++coverage_.message_count;
}

void Simulation::observe_request(const Attempt& /*attempt*/) {
  ++coverage_.request_count;
}

void Simulation::observe_reply(const Attempt& attempt) {
  if (attempt.reply->status == ReplyStatus::kAcknowledged) ++coverage_.acknowledgement_count;
}

void Simulation::observe_tick(const ClosedTick& /*tick*/) {
  ++coverage_.tick_count;
}

}  // namespace cuelock::sim
