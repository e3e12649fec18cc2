#include "sim/scenario.h"

#include <cstdlib>
#include <iostream>

namespace cuelock::sim {

void Scenario::create_cluster(Rig rig, std::uint64_t seed) {
  cluster_ = &simulation_.emplace(std::move(rig), seed).get_cluster();
  cluster_->add_observer(*this);
  cluster_->add_observer(ticks_);
  if (std::getenv("CUELOCK_TRACE") != nullptr) tracer_.emplace(*cluster_, std::cout);
  nodes_ = cluster_->get_nodes();
  voters_ = cluster_->get_voters();
  players_ = cluster_->get_rig().list_nodes(Role::kPlayer);
  sinks_ = cluster_->get_sinks();
  sink_ = sinks_.front();
}

void Scenario::start_cluster(Rig rig, const std::optional<NetworkProfile>& profile,
                             std::uint64_t seed) {
  create_cluster(std::move(rig), seed);
  if (profile) cluster_->apply_profile(*profile);
  cluster_->start_processes();
  advance_time(kRecoveryTimeout);
  blank_count_ = 0;
  verdict_counts_.clear();
}

void Scenario::TearDown() {
  if (!simulation_ || HasFailure()) return;
  simulation_->heal_and_check_progress();
  ticks_.check_history(*cluster_);
}

void Scenario::observe_tick(const ClosedTick& tick) {
  last_tick_ = tick.tick;
  max_lateness_ = std::max(max_lateness_, tick.lateness);
  muted_ = tick.muted;
  blank_count_ += std::ssize(cluster_->get_rig().surfaces);
  for (const auto& classified : tick.records) {
    ++verdict_counts_[classified.verdict];
    if (classified.verdict != Verdict::kPresented) continue;
    --blank_count_;
    presented_record_ = classified.record;
  }
}

void Scenario::advance_until(const std::function<bool()>& condition, Duration timeout) {
  for (auto elapsed = 0us; !condition(); elapsed += 100us) {
    if (elapsed >= timeout) throw Violation("the condition is false after {} ms", timeout / 1ms);
    advance_time(100us);
  }
}

Request Scenario::make_request(Command command) {
  return {fmt::format("request-{}", ++request_count_), "console", std::move(command)};
}

Request Scenario::make_cue(std::optional<SurfaceSet> surfaces) {
  return make_request(
      Cue{{{.surfaces = surfaces.value_or(cluster_->get_rig().get_all_surfaces()), .loop = true}}});
}

Request Scenario::make_scheduled_cue(std::int64_t delay_frames) {
  auto request = make_cue();
  request.delay_frames = delay_frames;
  return request;
}

Reply Scenario::send_request(Request request, std::optional<NodeId> voter) {
  return wait_for_reply(
      cluster_->submit_request(voter ? *voter : get_leader(), std::move(request)));
}

Reply Scenario::wait_for_reply(const Attempt& attempt) {
  advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
  return *attempt.reply;
}

void Scenario::kill_nodes(const NodeList& nodes) {
  for (const auto node : nodes) cluster_->get_host(node).kill_process();
}

void Scenario::cut_power(const NodeList& nodes) {
  for (const auto node : nodes) cluster_->get_host(node).cut_power();
}

void Scenario::start_nodes(const NodeList& nodes) {
  for (const auto node : nodes) cluster_->start_process(node);
}

void Scenario::cut_links(const NodeList& left, const NodeList& right, Duration duration) {
  cluster_->get_network().add_two_way_fault(left, right, kLinkDown, duration);
}

void Scenario::isolate_nodes(const NodeList& nodes, Duration duration) {
  cut_links(nodes, exclude_nodes(nodes_, nodes), duration);
}

void Scenario::drop_messages(const NodeList& sources, const NodeList& destinations,
                             MessagePredicate filter, Duration duration) {
  cluster_->get_network().add_fault(sources, destinations,
                                    {.loss_percent = 100, .filter = std::move(filter)}, duration);
}

NodeList Scenario::list_players(SurfaceId surface) const {
  return {cluster_->get_rig().get_player(surface, 0), cluster_->get_rig().get_player(surface, 1)};
}

ClusterStatus Scenario::get_status(NodeId node) const {
  return cluster_->get_host(node).get_status();
}

SurfaceStatus Scenario::get_surface_status(SurfaceId surface) const {
  return get_status(sink_).surfaces.at(surface.value);
}

NodeId Scenario::get_on_air_player(SurfaceId surface) const {
  return get_surface_status(surface).on_air.value();
}

SimulatedDisk& Scenario::get_disk(NodeId node) const {
  return cluster_->get_host(node).get_disk();
}

std::int64_t Scenario::get_generation() const {
  return get_status(get_leader()).term.value >> kGenerationShift;
}

}  // namespace cuelock::sim
