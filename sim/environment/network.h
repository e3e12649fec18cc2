#pragma once

#include <boost/container/static_vector.hpp>
#include <functional>
#include <vector>

#include "model/message.h"
#include "sim/environment/host_queues.h"
#include "sim/environment/random.h"
#include "sim/environment/scheduler.h"

namespace cuelock::sim {

using NodeList = std::vector<NodeId>;
using MessagePredicate = std::function<bool(const Message&)>;

/// The elements of `nodes` that are not in `excluded`.
[[nodiscard]] NodeList exclude_nodes(NodeList nodes, const NodeList& excluded);

/// What happens to the messages on a directed link.
struct LinkFault {
  std::int64_t loss_percent = 0;
  std::int64_t duplicate_percent = 0;
  /// This share of the messages, and every duplicate, is delayed by up to `max_delay`.
  std::int64_t delay_percent = 0;
  Duration max_delay = 1ms;
  /// Added to every message.
  Duration fixed_delay{};
  /// Messages queue until the fault ends.
  bool clogged = false;
  /// If set, the fault affects only the messages that match.
  MessagePredicate filter;
};

/// Three blank ticks in a row need 12 lost records or requests; at this rate the odds are 1 in 3e9.
inline constexpr std::int64_t kTolerableLossPercent = 10;

inline const LinkFault kLinkDown{.loss_percent = 100};

/// An environment that is slower than the timing checks assume.
struct NetworkProfile {
  /// One way, between two hosts' queues. An exponential jitter is added.
  Duration delay;
  Duration mean_jitter;
  /// See HostQueues.
  Duration packet_cost;
  Duration sync_duration;
  /// Otherwise a burst takes more datagrams than the daemon would send.
  bool uses_bundles = false;
};

/// As measured between separate virtual machines.
inline constexpr NetworkProfile kSlowNetwork{800us, 200us, 20us, 800us};

/// Decides whether and when each message arrives. Faults may overlap, and end by themselves.
class Network {
 public:
  using ArrivalTimes = boost::container::static_vector<GlobalTime, 2>;

  Network(const Scheduler& scheduler, Random& random, const Rig& rig);

  /// Applies `fault` to every link from one of `sources` to one of `destinations`.
  void add_fault(const NodeList& sources, const NodeList& destinations, const LinkFault& fault,
                 Duration duration = kForever);
  void add_two_way_fault(const NodeList& left, const NodeList& right, const LinkFault& fault,
                         Duration duration = kForever);
  /// Replaces the latency and the packet cost until `clear_faults`.
  void set_profile(const NetworkProfile& profile);
  /// Messages that are already delayed keep their arrival times.
  void clear_faults();

  [[nodiscard]] HostQueues& get_queues() { return queues_; }
  /// Passes a message through the queue of its source or its destination. Returns when the source
  /// has sent the first datagram or the destination has received the last, unless it is dropped.
  [[nodiscard]] std::optional<GlobalTime> pass_queue(NodeId source, NodeId destination,
                                                     Direction direction,
                                                     const Transmission& transmission);

  /// No element if the message is lost, and two if it is duplicated.
  [[nodiscard]] ArrivalTimes route_message(NodeId source, NodeId destination,
                                           const Message& message, GlobalTime departure,
                                           bool is_sender_paused = false);

  /// True if the link has dropped every message from `start` until now.
  [[nodiscard]] bool is_down_since(NodeId source, NodeId destination, GlobalTime start) const;
  /// The end of the last fault between two nodes. It may be in the future.
  [[nodiscard]] GlobalTime get_fault_end(NodeId left, NodeId right) const;
  /// When a message between two nodes was last really dropped or, if delayed, arrived. It ignores
  /// drops on a link that loses at most kTolerableLossPercent.
  [[nodiscard]] GlobalTime get_disruption_end(NodeId left, NodeId right) const;
  /// The end of the last fault on any link.
  [[nodiscard]] GlobalTime get_fault_end() const { return fault_end_; }

 private:
  struct ActiveFault {
    LinkFault fault;
    GlobalTime start;
    GlobalTime end;
  };

  struct Link {
    std::vector<ActiveFault> faults;
    GlobalTime fault_end;
    GlobalTime disruption_end;
    /// A link without a fault delivers in FIFO order.
    GlobalTime last_arrival;
  };

  [[nodiscard]] std::size_t get_link_index(NodeId source, NodeId destination) const {
    return (rig_.get_node_index(source) * rig_.get_node_count()) + rig_.get_node_index(destination);
  }

  const Scheduler& scheduler_;
  const Rig& rig_;
  Random& random_;
  Duration max_latency_;
  std::optional<NetworkProfile> profile_;
  HostQueues queues_;
  std::vector<Link> links_;
  GlobalTime fault_end_;
};

}  // namespace cuelock::sim
