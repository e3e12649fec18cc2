#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "sim/environment/displays.h"
#include "sim/environment/host.h"
#include "sim/environment/network.h"
#include "sim/environment/observer.h"

namespace cuelock::sim {

inline constexpr std::size_t kRackCount = 3;

/// The hosts of a rig on a simulated network. Its behaviour is a function of the rig, the seed and
/// the calls made to it.
class Cluster {
 public:
  /// Every process is stopped at first.
  Cluster(Rig rig, std::uint64_t seed);
  Cluster(const Cluster&) = delete;
  Cluster& operator=(const Cluster&) = delete;
  ~Cluster() = default;

  void add_observer(Observer& observer) { observers_.push_back(&observer); }
  /// Runs every poll and task that is due in the next `duration`.
  void advance_time(Duration duration);

  /// An attempt gets no reply if `voter` is stopped, or is killed before it answers. The voter
  /// assumes that the request may have arrived up to `uncertainty` earlier, as in a stalled stream.
  const Attempt& submit_request(NodeId voter, Request request, Duration uncertainty = {},
                                bool has_later_input = false);
  const SinkAttempt& submit_sink_command(NodeId voter, SinkCommand command);
  /// Over HTTP a move has a reply, and over OSC or MSC none.
  const LevelAttempt& submit_level(NodeId voter, const Action& action, bool has_reply = false);
  /// Does nothing if the process is running.
  void start_process(NodeId node);
  /// Starts every stopped process, except on duplicate hosts.
  void start_processes();
  /// A second machine with the identity of `player`, added on first use. Both get its messages.
  Host& get_duplicate_host(NodeId player);
  /// Asks the leader, if there is one, to move `node` to a new host. That host starts once a
  /// process knows that the assignment is committed; the old one then counts as a duplicate host.
  void propose_replacement(NodeId node);
  void drop_announcements(Duration duration) { announcement_loss_end_ = get_time() + duration; }
  /// Otherwise a sink that discards its release and restarts itself is a violation.
  void permit_lost_release() { is_lost_release_permitted_ = true; }
  /// It counts as a fault of every link and disk, so the timing checks wait for `clear_faults`.
  void apply_profile(const NetworkProfile& profile);
  /// Ends the link and disk faults, stops the duplicate hosts and starts every other process.
  void clear_faults();
  /// Tells the observers about an injected fault.
  void report_fault(std::string_view kind, std::string_view details);
  void report_timecode(const TimecodeFrame& frame);

  [[nodiscard]] const Rig& get_rig() const { return rig_; }
  [[nodiscard]] const NodeList& get_nodes() const { return nodes_; }
  [[nodiscard]] const NodeList& get_voters() const { return voters_; }
  [[nodiscard]] const NodeList& get_sinks() const { return sinks_; }
  /// The latest host of `node`. While observers see the effects of a replaced voter, it is that
  /// one.
  [[nodiscard]] Host& get_host(NodeId node) const {
    return polled_voter_ != nullptr && polled_voter_->get_id() == node
               ? *polled_voter_
               : *hosts_[rig_.get_node_index(node)];
  }
  /// The latest host of `node`, and then the others.
  [[nodiscard]] std::vector<Host*> list_hosts(NodeId node) const;
  [[nodiscard]] Network& get_network() { return network_; }
  [[nodiscard]] Scheduler& get_scheduler() { return scheduler_; }
  [[nodiscard]] Random& get_random() { return random_; }
  [[nodiscard]] GlobalTime get_time() const { return scheduler_.get_time(); }
  [[nodiscard]] const std::deque<Attempt>& get_attempts() const { return attempts_; }

  /// Voters and sinks are in the racks of the rig, and the two players of a surface in different
  /// ones.
  [[nodiscard]] std::size_t get_rack(NodeId node) const;
  [[nodiscard]] NodeList list_rack_nodes(std::size_t rack) const;
  /// The latest round that a running sink has adopted. A single sink has both roles in it.
  [[nodiscard]] SinkRound get_sink_round() const;
  /// The running voter that leads the highest term, if any.
  [[nodiscard]] std::optional<NodeId> find_leader() const;
  /// The sink's clock at `time`, extrapolated from the last closed tick.
  [[nodiscard]] ShowTime get_show_time(GlobalTime time) const;
  [[nodiscard]] ShowFrame get_show_frame(GlobalTime time) const;
  /// The end of the last fault of any kind. In the future while one is active.
  [[nodiscard]] GlobalTime get_fault_end() const;

 private:
  void poll_host(Host& host);
  void record_tick(NodeId sink, ClosedTick tick);
  void show_tick(const DisplayedTick& displayed);
  void send_message(Host& sender, const OutgoingMessage& outgoing,
                    std::optional<Transmission> transmission = {});
  /// The first datagram reaches the destination's queue at `arrival`.
  void deliver_message(const Host& sender, const OutgoingMessage& outgoing, GlobalTime arrival,
                       const std::optional<Transmission>& transmission);
  /// Models the ICMP error for a probe that arrives at a closed port.
  void return_probe(NodeId source, const OutgoingMessage& probe);
  void deliver_reply(const AttemptReply& answer, bool addressed_old_sink);
  void announce_assignments();
  void send_assignment(const Host& sender, const HostAssignment& assignment);
  void start_spare(const HostAssignment& assignment);
  /// Suspends the timing checks that depend on `node`, without affecting a message.
  void mark_links_faulty(NodeId node);

  Rig rig_;
  NodeList nodes_;
  NodeList voters_;
  NodeList sinks_;
  Random random_;
  Scheduler scheduler_;
  Network network_;
  Displays displays_{scheduler_, rig_, [this](const auto& displayed) { show_tick(displayed); }};
  /// In the order of `nodes_`, followed by the duplicate hosts.
  std::vector<std::unique_ptr<Host>> hosts_;
  Host* polled_voter_ = nullptr;
  bool is_announcing_ = false;
  bool is_lost_release_permitted_ = false;
  GlobalTime announcement_loss_end_;
  std::vector<Observer*> observers_;
  std::deque<Attempt> attempts_;  ///< Indexed by AttemptId.
  std::deque<SinkAttempt> sink_attempts_;
  std::deque<LevelAttempt> level_attempts_;
  /// Show time minus global time at the last closed tick.
  Duration show_time_offset_{};
};

}  // namespace cuelock::sim
