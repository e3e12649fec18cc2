#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "model/arrival.h"
#include "model/node.h"
#include "sim/environment/observer.h"
#include "sim/environment/simulated_disk.h"
#include "sim/environment/simulated_media.h"

namespace cuelock {
class Sink;
class Voter;
}  // namespace cuelock

namespace cuelock::sim {

inline constexpr std::int64_t kMaxDriftPpm = 200;

/// A monotonic clock with an arbitrary origin and a constant rate error.
struct HostClock {
  Duration offset{};
  std::int64_t drift_ppm = 0;

  [[nodiscard]] LocalTime to_local_time(GlobalTime time) const;
  /// A time, within a few nanoseconds of the first, at which the clock reads at least `time`.
  [[nodiscard]] GlobalTime to_global_time(LocalTime time) const;
};

/// The effects of one poll.
struct PollOutput {
  std::vector<DeliveredMessage> deliveries;
  std::vector<EpochAssertion> assertions;
  std::vector<ClosedTick> ticks;
  std::vector<std::string_view> events;
  std::vector<OutgoingMessage> messages;
  std::vector<AttemptReply> replies;
};

/// One machine: a clock, devices, and at most one process, which runs a real Voter, Sink or Player.
/// It is the simulated counterpart of the daemon.
class Host final : private TickRecorder {
 public:
  Host(Scheduler& scheduler, Random& random, const Rig& rig, NodeId id);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;
  ~Host() override = default;

  /// Each of these does nothing if the process is already in that state.
  void start_process();
  void kill_process();
  /// Inputs queue, and messages that the process has not sent yet leave when it resumes.
  void pause_process(Duration duration);
  /// Kills the process, loses the marker and the unsynced writes, and changes the clock's origin.
  void cut_power();
  void step_wall_clock(Duration step) { wall_clock_offset_ += step; }

  /// A message reaches the process that runs at `arrival`, even if it was sent to an earlier one.
  void enqueue_message(GlobalTime arrival, NodeId sender, Incarnation sender_incarnation,
                       std::shared_ptr<const Message> message, Delivery delivery);
  /// Such a host gets panics and sink commands through a stream, as over TCP: those that arrive
  /// during a pause have the time of the last input.
  [[nodiscard]] bool has_stream_input() const { return id_.value % 2 == 1; }
  /// The host sets `backlog.latest`.
  void enqueue_request(AttemptId attempt, Request request, Arrival backlog);
  void enqueue_sink_command(AttemptId attempt, SinkCommand command);
  /// `submit` gets the input's arrival time.
  void enqueue_voter_input(const std::function<void(Voter&, LocalTime)>& submit);
  void enqueue_timecode(const TimecodeReading& reading);
  void enqueue_unreachable(NodeId node);
  void enqueue_proposal(const HostAssignment& assignment);
  /// An announcement of a committed assignment.
  void enqueue_assignment(const HostAssignment& assignment);
  /// Gives a new host an empty disk and its generation.
  void become_spare(const HostAssignment& assignment);
  /// Loses the stored copy of the HostTable, as a power loss also does.
  void forget_assignments() { stored_hosts_ = {}; }
  /// Like `cuelock recover`. Requires a running voter.
  void force_recovery();

  /// When `poll_process` is due; kNever without a process.
  [[nodiscard]] GlobalTime get_poll_time() const { return poll_time_; }
  /// Delivers the inputs that have arrived and polls the node. The result is valid until the next
  /// call, even if the process is killed.
  const PollOutput& poll_process();

  [[nodiscard]] NodeId get_id() const { return id_; }
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] std::int64_t get_drift_ppm() const { return clock_.drift_ppm; }
  [[nodiscard]] bool has_power() const { return has_power_; }
  [[nodiscard]] std::int64_t get_generation() const { return assignment_.generation; }
  /// These require a running process, and `get_status` a voter or a sink.
  [[nodiscard]] Incarnation get_incarnation() const { return process_->context.incarnation; }
  [[nodiscard]] ClusterStatus get_status() const;
  [[nodiscard]] bool has_failed() const;
  [[nodiscard]] const SinkRound& get_sink_round() const { return process_->context.sink_round; }
  [[nodiscard]] const HostTable& get_hosts() const { return process_->context.hosts; }
  [[nodiscard]] const Voter& get_voter() const { return *process_->voter; }
  [[nodiscard]] bool is_replaced() const { return get_hosts().is_replaced(id_, get_incarnation()); }
  /// Whether this process sends the messages for the node of `peer` to that host.
  [[nodiscard]] bool has_route_to(const Host& peer) const {
    return get_hosts().get_assignment(peer.id_).generation == peer.get_generation();
  }

  [[nodiscard]] GlobalTime get_pause_end() const { return pause_end_; }
  /// Since when the process has run without a pause. In the future if it is stopped or paused.
  [[nodiscard]] GlobalTime get_process_fault_end() const {
    return is_running() ? pause_end_ : kNever;
  }
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] SimulatedMedia& get_media() { return media_; }

 private:
  struct QueuedMessage {
    GlobalTime arrival;
    NodeId sender;
    Incarnation sender_incarnation;
    std::shared_ptr<const Message> message;
    Delivery delivery;
  };

  /// Gets the time of its arrival.
  using Input = std::function<void(LocalTime)>;

  struct Process {
    NodeContext context;
    std::unique_ptr<Node> node;
    /// Aliases of `node`, by role.
    Voter* voter = nullptr;
    Sink* sink = nullptr;
    /// Every input but the messages.
    std::vector<std::pair<GlobalTime, Input>> inputs;
  };

  void record_tick(ClosedTick tick) override { output_.ticks.push_back(std::move(tick)); }
  void record_assertion(const EpochAssertion& assertion) override {
    assertions_.push_back(assertion);
  }
  [[nodiscard]] bool is_failing() const override { return disk_.is_failing(); }

  void create_node();
  void enqueue_input(Input input);
  [[nodiscard]] Arrival get_stream_arrival(LocalTime arrival) const;
  void deliver_inputs();
  [[nodiscard]] std::vector<QueuedMessage>::iterator find_first_in_flight();
  void discard_arrived_messages();
  void request_poll(GlobalTime time);

  Scheduler& scheduler_;
  Random& random_;
  const Rig& rig_;
  NodeId id_;
  HostAssignment assignment_;
  HostTable stored_hosts_;
  GlobalTime poll_time_ = kNever;
  GlobalTime pause_start_;
  GlobalTime pause_end_;
  bool has_power_ = false;
  /// The delay between the next input or deadline and the poll that it causes.
  Duration wake_latency_{};
  HostClock clock_;
  /// From the global time. It is arbitrary, and outlasts a power loss.
  Duration wall_clock_offset_ = clock_.offset;
  SimulatedDisk disk_;
  SimulatedMedia media_;
  std::vector<QueuedMessage> messages_;  ///< In order of arrival, including those in flight.
  PollOutput output_;
  /// A sink may assert its epoch while it is constructed.
  std::vector<EpochAssertion> assertions_;
  std::unique_ptr<Process> process_;
};

}  // namespace cuelock::sim
