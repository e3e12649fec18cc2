#include "sim/environment/host.h"
#include "sim/checkers/stored_snapshot_check.h"

#include <array>
#include <span>

#include "model/broadcast_id.h"
#include "player/player.h"
#include "sink/sink.h"
#include "voter/voter.h"

namespace cuelock::sim {
namespace {

constexpr std::int64_t kMillion = 1'000'000;
constexpr Duration kMaxClockOffset = 100h;
constexpr Duration kMinWakeLatency = 5us;
constexpr Duration kMaxWakeLatency = 300us;
/// Models the socket buffer: a paused process loses the datagrams beyond this count.
constexpr std::size_t kMaxQueuedMessageCount = 2048;
constexpr std::size_t kReceiveBatchSize = 8;

}  // namespace

LocalTime HostClock::to_local_time(GlobalTime time) const {
  const auto elapsed = time.time_since_epoch();
  return LocalTime(offset + elapsed + (elapsed * drift_ppm / kMillion));
}

GlobalTime HostClock::to_global_time(LocalTime time) const {
  const auto elapsed = std::clamp(time.time_since_epoch() - offset, Duration(), kForever);
  return GlobalTime(elapsed - (elapsed * drift_ppm / (kMillion + drift_ppm)) + 2ns);
}

Host::Host(Scheduler& scheduler, Random& random, const Rig& rig, NodeId id)
    : scheduler_(scheduler),
      random_(random),
      rig_(rig),
      id_(id),
      clock_{random.draw_duration(0s, kMaxClockOffset),
             random.draw_integer(-kMaxDriftPpm, kMaxDriftPpm)},
      disk_(scheduler, random, rig.get_role(id) == Role::kVoter ? make_initial_log_file() : "",
            [this] { request_poll(scheduler_.get_time()); }),
      media_(scheduler, random, rig, [this] { request_poll(scheduler_.get_time()); }) {}

void Host::start_process() {
  if (is_running()) return;
  const auto now = scheduler_.get_time();
  const auto incarnation = make_incarnation(get_generation(), random_.draw_word());
  process_ =
      std::make_unique<Process>(NodeContext{rig_, id_, incarnation, clock_.to_local_time(now)});
  stored_hosts_.merge_assignment(assignment_);
  process_->context.hosts = stored_hosts_;
  pause_end_ = now;
  has_power_ = true;
  discard_arrived_messages();
  // Only these rely on the authentication, which binds a datagram to the receiver's incarnation.
  std::erase_if(messages_, [](const auto& queued) {
    return std::holds_alternative<SinkCommand>(*queued.message);
  });
  create_node();
  request_poll(now);
}

void Host::create_node() {
  auto& context = process_->context;
  const auto has_loaded_snapshot = [&] {
    return std::ranges::count(context.events, "stored_snapshot_loaded") > 0;
  };
  switch (rig_.get_role(id_)) {
    case Role::kVoter: {
      auto voter = std::make_unique<Voter>(context, disk_);
      if (has_loaded_snapshot()) {
        check_restored_node(context, disk_.read_log(), voter->get_log(), voter->get_snapshots());
        check_restored_voter(rig_, voter->get_log(), voter->get_state_machine());
      }
      process_->voter = voter.get();
      process_->node = std::move(voter);
      break;
    }
    case Role::kSink: {
      auto sink = std::make_unique<Sink>(context, disk_, static_cast<TickRecorder&>(*this));
      if (const auto& feed = sink->get_feed(); has_loaded_snapshot())
        check_restored_node(context, disk_.read_log(), feed.get_log(), feed.get_snapshots());
      process_->sink = sink.get();
      process_->node = std::move(sink);
      break;
    }
    case Role::kPlayer:
      process_->node = std::make_unique<Player>(
          context, media_, media_, random_.draw_integer(0, 3) * rig_.get_render_window() / 6,
          &disk_);
      break;
  }
}

void Host::kill_process() {
  if (!is_running()) return;
  stored_hosts_ = get_hosts();
  process_.reset();
  poll_time_ = kNever;
  disk_.handle_process_exit();
  media_.clear_cache();
}

void Host::pause_process(Duration duration) {
  if (pause_end_ <= scheduler_.get_time()) pause_start_ = scheduler_.get_time();
  pause_end_ = std::max(pause_end_, scheduler_.get_time() + duration);
  poll_time_ = std::max(poll_time_, pause_end_);
}

void Host::cut_power() {
  kill_process();
  has_power_ = false;
  forget_assignments();
  disk_.handle_power_loss();
  clock_.offset = random_.draw_duration(0s, kMaxClockOffset);
  // The hardware clock counts whole seconds.
  step_wall_clock((clock_.offset % 1s) - 500ms);
}

void Host::enqueue_message(GlobalTime arrival, NodeId sender, Incarnation sender_incarnation,
                           std::shared_ptr<const Message> message, Delivery delivery) {
  if (!is_running()) discard_arrived_messages();
  if (messages_.size() >= kMaxQueuedMessageCount &&
      messages_[kMaxQueuedMessageCount - 1].arrival <= scheduler_.get_time()) {
    return;
  }
  messages_.insert(std::ranges::upper_bound(messages_, arrival, {}, &QueuedMessage::arrival),
                   {arrival, sender, sender_incarnation, std::move(message), delivery});
  if (delivery != Delivery::kDeferred) request_poll(arrival);
}

Arrival Host::get_stream_arrival(LocalTime arrival) const {
  if (!has_stream_input() || arrival >= clock_.to_local_time(pause_end_)) return {arrival};
  const auto latest = clock_.to_local_time(process_->inputs.back().first);
  return {latest, latest - std::min(arrival, clock_.to_local_time(pause_start_))};
}

void Host::enqueue_request(AttemptId attempt, Request request, Arrival backlog) {
  enqueue_input([this, attempt, backlog, queued = std::move(request)](LocalTime arrival) {
    auto interval = backlog;
    interval.latest = arrival;
    if (has_verb(queued, is_panic) && !queued.request_id.starts_with(kSharedOscIdPrefix))
      interval = get_stream_arrival(arrival);
    process_->voter->submit_request(attempt, EncodedRequest(queued), interval);
  });
}

void Host::enqueue_sink_command(AttemptId attempt, SinkCommand command) {
  enqueue_input([=, this](LocalTime arrival) {
    if (process_->sink != nullptr)
      return process_->sink->submit_command(attempt, command.verb, command.player, {arrival});
    process_->voter->submit_sink_command(attempt, command.verb, command.player,
                                         get_stream_arrival(arrival));
  });
}

void Host::enqueue_voter_input(const std::function<void(Voter&, LocalTime)>& submit) {
  enqueue_input([=, this](LocalTime arrival) { submit(*process_->voter, arrival); });
}

void Host::enqueue_timecode(const TimecodeReading& reading) {
  enqueue_input(
      [=, this](LocalTime arrival) { process_->voter->submit_timecode(reading, arrival); });
}

void Host::enqueue_unreachable(NodeId node) {
  enqueue_input([=, this](LocalTime /*arrival*/) { process_->node->observe_unreachable(node); });
}

void Host::enqueue_proposal(const HostAssignment& assignment) {
  enqueue_input(
      [=, this](LocalTime /*arrival*/) { process_->voter->propose_assignment(assignment); });
}

void Host::enqueue_assignment(const HostAssignment& assignment) {
  enqueue_input(
      [=, this](LocalTime /*arrival*/) { process_->context.hosts.merge_assignment(assignment); });
}

void Host::become_spare(const HostAssignment& assignment) {
  assignment_ = assignment;
  disk_.replace_content({});
}

void Host::enqueue_input(Input input) {
  if (!is_running()) return;
  process_->inputs.emplace_back(scheduler_.get_time(), std::move(input));
  request_poll(scheduler_.get_time());
}

void Host::force_recovery() {
  process_->context.now = clock_.to_local_time(scheduler_.get_time());
  process_->voter->force_recovery();
  request_poll(scheduler_.get_time());
}

void Host::request_poll(GlobalTime time) {
  if (!is_running()) return;
  poll_time_ =
      std::min(poll_time_, std::max({time, scheduler_.get_time(), pause_end_}) + wake_latency_);
}

void Host::deliver_inputs() {
  auto& [context, node, voter, sink, inputs] = *process_;
  // The daemon reads its two sockets in alternating batches, so each is FIFO only by itself.
  const auto urgent = std::ranges::stable_partition(
      messages_.begin(), find_first_in_flight(),
      [](const auto& queued) { return queued.delivery == Delivery::kDeferred; });
  std::array sockets{std::span(messages_.begin(), urgent.begin()), std::span(urgent)};
  while (!sockets[0].empty() || !sockets[1].empty()) {
    for (auto& socket : sockets) {
      const auto batch = socket.first(std::min(socket.size(), kReceiveBatchSize));
      for (auto& [arrival, sender, incarnation, message, delivery] : batch) {
        if (context.hosts.is_replaced(sender, incarnation)) continue;
        node->receive_message({sender, incarnation, clock_.to_local_time(arrival), delivery},
                              *message);
        output_.deliveries.push_back({sender, incarnation, std::move(message), delivery});
      }
      socket = socket.subspan(batch.size());
    }
  }
  discard_arrived_messages();
  for (const auto& [arrival, deliver_input] : inputs) deliver_input(clock_.to_local_time(arrival));
  inputs.clear();
}

std::vector<Host::QueuedMessage>::iterator Host::find_first_in_flight() {
  return std::ranges::upper_bound(messages_, scheduler_.get_time(), {}, &QueuedMessage::arrival);
}

void Host::discard_arrived_messages() {
  messages_.erase(messages_.begin(), find_first_in_flight());
}

const PollOutput& Host::poll_process() {
  auto& [context, node, voter, sink, inputs] = *process_;
  output_.deliveries.clear();
  output_.ticks.clear();
  output_.events.clear();
  output_.messages.clear();

  context.now = clock_.to_local_time(scheduler_.get_time());
  context.wall_time = WallTime(scheduler_.get_time().time_since_epoch() + wall_clock_offset_);
  deliver_inputs();
  context.wake_time = kDistantFuture;
  node->poll();
  if (sink != nullptr) output_.replies = sink->take_replies();
  output_.assertions = std::exchange(assertions_, {});
  output_.events.swap(context.events);
  output_.messages.swap(context.outbox);
  if (voter != nullptr) output_.replies = voter->take_replies();

  poll_time_ = kNever;
  wake_latency_ = random_.draw_duration(kMinWakeLatency, kMaxWakeLatency);
  request_poll(clock_.to_global_time(context.wake_time));
  const auto urgent = std::ranges::find_if(
      messages_, [](const auto& queued) { return queued.delivery != Delivery::kDeferred; });
  if (urgent != messages_.end()) request_poll(urgent->arrival);
  return output_;
}

bool Host::has_failed() const {
  if (process_->sink != nullptr) return process_->sink->needs_restart();
  return process_->voter != nullptr && process_->voter->has_failed();
}

ClusterStatus Host::get_status() const {
  return process_->voter != nullptr ? process_->voter->get_status() : process_->sink->get_status();
}

}  // namespace cuelock::sim
