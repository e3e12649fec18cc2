#include "sim/environment/cluster.h"

#include "base/invariant.h"
#include "voter/voter.h"
#include "wire/message_codec.h"

namespace cuelock::sim {
namespace {

/// Above the id of every request.
constexpr AttemptId kFirstSinkAttempt{UINT32_MAX};
constexpr AttemptId kFirstLevelAttempt{2ULL * UINT32_MAX};

}  // namespace

Cluster::Cluster(Rig rig, std::uint64_t seed)
    : rig_(std::move(rig)),
      voters_(rig_.list_nodes(Role::kVoter)),
      sinks_(rig_.list_sinks()),
      random_(seed),
      network_(scheduler_, random_, rig_) {
  for (const NodeId node : rig_.list_nodes()) {
    nodes_.push_back(node);
    hosts_.push_back(std::make_unique<Host>(scheduler_, random_, rig_, node));
  }
}

void Cluster::advance_time(Duration duration) {
  const auto end = get_time() + duration;
  while (true) {
    // Polls far outnumber tasks and are rescheduled by every message, so a scan beats a heap.
    auto next_time = scheduler_.get_next_task_time();
    Host* next_host = nullptr;
    for (const auto& host : hosts_) {
      const auto poll_time = host->get_poll_time();
      next_host = poll_time < next_time ? host.get() : next_host;
      next_time = std::min(next_time, poll_time);
    }
    scheduler_.set_time(std::min(next_time, end));
    if (next_time > end) return;
    if (next_host != nullptr) {
      poll_host(*next_host);
    } else {
      scheduler_.run_next_task();
    }
  }
}

void Cluster::poll_host(Host& host) {
  const bool addresses_old_sink =
      std::ranges::any_of(sinks_, [&](NodeId sink) { return !host.has_route_to(get_host(sink)); });
  const auto& [deliveries, assertions, ticks, events, messages, replies] = host.poll_process();
  for (const auto& delivered : deliveries) {
    for (auto* observer : observers_) observer->observe_delivery(host.get_id(), delivered);
  }
  if (rig_.get_role(host.get_id()) == Role::kVoter) polled_voter_ = &host;
  if (auto& disk = host.get_disk(); disk.take_member_marker_change()) {
    if (const auto marker = decode_member_marker(disk.read_member_marker())) {
      for (auto* observer : observers_) observer->observe_member_marker(host.get_id(), *marker);
    }
  }
  // The displays are connected to the new sink, so an old one affects only the network.
  const bool is_old_sink = rig_.is_sink(host.get_id()) && &host != &get_host(host.get_id());
  if (!is_old_sink) {
    for (const auto& assertion : assertions) {
      displays_.add_assertion(host.get_id(), assertion);
      for (auto* observer : observers_) observer->observe_assertion(host.get_id(), assertion);
    }
    for (const auto& tick : ticks) record_tick(host.get_id(), tick);
    for (const auto name : events) {
      for (auto* observer : observers_) observer->observe_event(host.get_id(), name);
    }
  }
  if (auto& queues = network_.get_queues(); queues.uses_bundles()) {
    for (const auto& [outgoing, transmission] : queues.plan_bundles(messages)) {
      if (host.is_running()) send_message(host, outgoing, transmission);
    }
  } else {
    for (const auto& outgoing : messages) {
      if (host.is_running()) send_message(host, outgoing);
    }
  }
  for (const auto& answer : replies) {
    if (host.is_running()) deliver_reply(answer, addresses_old_sink);
  }
  polled_voter_ = nullptr;
  if (!host.is_running() || (!host.has_failed() && !host.is_replaced())) return;
  // A replaced process announces its assignment before it exits. No other may know it yet.
  const auto assignment = host.get_hosts().get_assignment(host.get_id());
  const bool restarts = rig_.is_sink(host.get_id()) && !is_old_sink && !host.is_replaced();
  if (restarts && !is_lost_release_permitted_)
    throw Violation("the sink discarded its release although no committed entry was lost");
  host.kill_process();
  // The daemon starts the sink's next incarnation in the same process.
  if (restarts) start_process(host.get_id());
  if (assignment.generation > get_host(host.get_id()).get_generation()) start_spare(assignment);
}

void Cluster::record_tick(NodeId sink, ClosedTick tick) {
  // The verifier compares it with the times of the attempts.
  tick.presented_at = LocalTime(get_time().time_since_epoch());
  const auto show_time = rig_.frame_rate.get_frame_start(tick.tick) + tick.lateness;
  if (displays_.has_current_epoch(sink, tick))
    show_time_offset_ = show_time.time_since_epoch() - get_time().time_since_epoch();
  for (auto* observer : observers_) observer->observe_sink_tick(sink, tick);
  if (rig_.has_sink_pairs()) return displays_.add_tick(sink, tick);
  for (auto* observer : observers_) observer->observe_tick(tick);
}

void Cluster::show_tick(const DisplayedTick& displayed) {
  for (auto* observer : observers_) observer->observe_displayed_tick(displayed);
  for (auto* observer : observers_) observer->observe_tick(displayed.tick);
}

void Cluster::deliver_reply(const AttemptReply& answer, bool addressed_old_sink) {
  const auto store_reply = [&](std::optional<Reply>& reply) {
    if (std::exchange(reply, answer.reply))
      throw Violation("attempt {} was answered twice", answer.attempt.value);
  };
  if (answer.attempt >= kFirstLevelAttempt) {
    level_attempts_.at(answer.attempt - kFirstLevelAttempt).is_accepted =
        answer.reply.status == ReplyStatus::kAcknowledged;
    return;
  }
  if (answer.attempt >= kFirstSinkAttempt) {
    auto& attempt = sink_attempts_.at(answer.attempt - kFirstSinkAttempt);
    store_reply(attempt.reply);
    attempt.addressed_old_sink = addressed_old_sink;
    for (auto* observer : observers_) observer->observe_sink_attempt(attempt);
    return;
  }
  auto& attempt = attempts_.at(answer.attempt.value);
  store_reply(attempt.reply);
  attempt.replied_at = get_time();
  for (auto* observer : observers_) observer->observe_reply(attempt);
}

void Cluster::return_probe(NodeId source, const OutgoingMessage& probe) {
  const auto& host = get_host(probe.destination);
  if (host.is_running() || !host.has_power()) return;
  for (const auto arrival :
       network_.route_message(host.get_id(), source, *probe.message, get_time())) {
    scheduler_.schedule_task(arrival - get_time(), [this, source, &host] {
      get_host(source).enqueue_unreachable(host.get_id());
    });
  }
}

void Cluster::send_message(Host& sender, const OutgoingMessage& outgoing,
                           std::optional<Transmission> transmission) {
  const auto& [destination, message, delivery] = outgoing;
  const auto source = sender.get_id();
  CUELOCK_INVARIANT(destination != source && rig_.has_node(destination));
  auto& queues = network_.get_queues();
  std::optional departure = get_time();
  if (queues.get_packet_cost() > Duration()) {
    if (!transmission) transmission = queues.measure_message(message);
    departure = network_.pass_queue(source, destination, Direction::kSent, *transmission);
  }
  Network::ArrivalTimes arrivals;
  if (departure) {
    const auto pause = std::max(sender.get_pause_end() - get_time(), Duration());
    arrivals = network_.route_message(source, destination, *message, *departure + pause,
                                      pause > Duration());
  }
  for (const auto arrival : arrivals) deliver_message(sender, outgoing, arrival, transmission);
  const auto arrival = arrivals.empty() ? std::nullopt : std::optional(arrivals.front());
  for (auto* observer : observers_) {
    observer->observe_message(source, destination, *message, arrival);
  }
}

void Cluster::deliver_message(const Host& sender, const OutgoingMessage& outgoing,
                              GlobalTime arrival, const std::optional<Transmission>& transmission) {
  const auto source = sender.get_id();
  if (outgoing.delivery == Delivery::kProbe) {
    scheduler_.schedule_task(arrival - get_time(),
                             [this, source, outgoing] { return_probe(source, outgoing); });
  }
  const auto deliver_to = [&, incarnation = sender.get_incarnation()](Host& host) {
    if (host.get_id() != outgoing.destination || !sender.has_route_to(host)) return;
    if (!transmission)
      return host.enqueue_message(arrival, source, incarnation, outgoing.message,
                                  outgoing.delivery);
    scheduler_.schedule_task(arrival - get_time(), [=, this, &host] {
      if (const auto end =
              network_.pass_queue(source, host.get_id(), Direction::kReceived, *transmission))
        host.enqueue_message(*end, source, incarnation, outgoing.message, outgoing.delivery);
    });
  };
  deliver_to(get_host(outgoing.destination));
  for (const auto& duplicate : std::span(hosts_).subspan(nodes_.size())) deliver_to(*duplicate);
}

const Attempt& Cluster::submit_request(NodeId voter, Request request, Duration uncertainty,
                                       bool has_later_input) {
  CUELOCK_INVARIANT(validate_request(request, merge_media_versions(rig_)).has_value());
  const AttemptId id(attempts_.size());
  const auto& attempt = attempts_.emplace_back(Attempt{id, voter, request, get_time()});
  get_host(voter).enqueue_request(id, std::move(request),
                                  {.uncertainty = uncertainty, .has_later_input = has_later_input});
  for (auto* observer : observers_) observer->observe_request(attempt);
  return attempt;
}

const SinkAttempt& Cluster::submit_sink_command(NodeId voter, SinkCommand command) {
  get_host(voter).enqueue_sink_command(kFirstSinkAttempt + sink_attempts_.size(), command);
  const auto& attempt = sink_attempts_.emplace_back(SinkAttempt{voter, command, get_time()});
  for (auto* observer : observers_) observer->observe_sink_attempt(attempt);
  return attempt;
}

const LevelAttempt& Cluster::submit_level(NodeId voter, const Action& action, bool has_reply) {
  const AttemptId id = kFirstLevelAttempt + level_attempts_.size();
  get_host(voter).enqueue_voter_input([=](Voter& process, LocalTime arrival) {
    process.submit_level(action, arrival);
    if (has_reply) process.confirm_levels(id);
  });
  const auto& attempt = level_attempts_.emplace_back(LevelAttempt{voter, action});
  for (auto* observer : observers_) observer->observe_level(attempt);
  return attempt;
}

void Cluster::start_process(NodeId node) {
  auto& host = get_host(node);
  if (rig_.is_sink(node) && !host.is_running()) {
    displays_.begin_sink_run(node);
    const bool has_marker = host.get_disk().has_current_marker();
    for (auto* observer : observers_) observer->observe_sink_start(node, has_marker);
  }
  host.start_process();
}

void Cluster::start_processes() {
  for (const auto node : nodes_) start_process(node);
}

Host& Cluster::get_duplicate_host(NodeId player) {
  for (const auto& duplicate : std::span(hosts_).subspan(nodes_.size())) {
    if (duplicate->get_id() == player) return *duplicate;
  }
  return *hosts_.emplace_back(std::make_unique<Host>(scheduler_, random_, rig_, player));
}

void Cluster::apply_profile(const NetworkProfile& profile) {
  network_.set_profile(profile);
  network_.add_fault(nodes_, nodes_, {.filter = [](const Message& /*message*/) { return false; }});
  for (const auto& host : hosts_)
    host->get_disk().delay_syncs(profile.sync_duration, profile.sync_duration);
}

void Cluster::clear_faults() {
  network_.clear_faults();
  drop_announcements(0s);
  for (const auto& duplicate : std::span(hosts_).subspan(nodes_.size())) duplicate->kill_process();
  for (const auto& host : hosts_) {
    if (host->get_disk().has_read_failed()) host->kill_process();
    host->get_disk().clear_faults();
  }
  start_processes();
}

void Cluster::report_fault(std::string_view kind, std::string_view details) {
  for (auto* observer : observers_) observer->observe_fault(kind, details);
}

void Cluster::report_timecode(const TimecodeFrame& frame) {
  for (auto* observer : observers_) observer->observe_timecode(frame);
}

std::size_t Cluster::get_rack(NodeId node) const {
  return rig_.get_rack(node);
}

NodeList Cluster::list_rack_nodes(std::size_t rack) const {
  auto nodes = nodes_;
  std::erase_if(nodes, [&](NodeId node) { return get_rack(node) != rack; });
  return nodes;
}

SinkRound Cluster::get_sink_round() const {
  SinkRound round{.arbiter = sinks_.front(), .witness = sinks_.front()};
  for (const auto sink : sinks_) {
    const auto& host = get_host(sink);
    if (host.is_running() && host.get_sink_round().position > round.position)
      round = host.get_sink_round();
  }
  return round;
}

std::optional<NodeId> Cluster::find_leader() const {
  std::optional<NodeId> leader;
  Term highest_term;
  for (const auto voter : voters_) {
    if (!get_host(voter).is_running()) continue;
    const auto status = get_host(voter).get_status();
    if (status.leader != voter || status.term < highest_term) continue;
    leader = voter;
    highest_term = status.term;
  }
  return leader;
}

ShowTime Cluster::get_show_time(GlobalTime time) const {
  return ShowTime(time.time_since_epoch() + show_time_offset_);
}

ShowFrame Cluster::get_show_frame(GlobalTime time) const {
  return rig_.frame_rate.get_frame_at(get_show_time(time));
}

GlobalTime Cluster::get_fault_end() const {
  auto end = network_.get_fault_end();
  for (const auto node : nodes_) {
    auto& host = get_host(node);
    end = std::max({end, host.get_process_fault_end(), host.get_disk().get_fault_end(),
                    host.get_media().get_fault_end()});
  }
  return end;
}

}  // namespace cuelock::sim
