#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "model/node.h"
#include "sim/environment/scheduler.h"

namespace cuelock::sim {

enum class Direction : std::uint8_t { kSent, kReceived };

/// By direction and message type.
using DatagramCounts = std::map<std::pair<Direction, std::string_view>, std::int64_t>;

/// The datagrams of one message.
struct Transmission {
  std::string_view message_type;
  std::int64_t datagram_count = 1;
};

/// One FIFO queue per node, which spends `packet_cost` on each datagram that it sends or receives.
class HostQueues {
 public:
  /// A queue drops a message that would wait longer.
  static constexpr Duration kMaxWait = 100ms;

  HostQueues(const Scheduler& scheduler, const Rig& rig)
      : scheduler_(scheduler),
        rig_(rig),
        idle_times_(rig.get_node_count()),
        counts_(rig.get_node_count()) {}

  /// With a `packet_cost` of 0, messages bypass the queues and are not counted.
  void set_packet_cost(Duration packet_cost) { packet_cost_ = packet_cost; }
  [[nodiscard]] Duration get_packet_cost() const { return packet_cost_; }

  void set_bundling(bool uses_bundles) { uses_bundles_ = uses_bundles; }
  [[nodiscard]] bool uses_bundles() const { return uses_bundles_ && packet_cost_ > Duration(); }

  /// Encodes `message`, once for consecutive calls of a multicast.
  [[nodiscard]] Transmission measure_message(const std::shared_ptr<const Message>& message);
  /// The messages of one step in the order in which the daemon sends them. The first message of a
  /// bundle has all of its datagrams.
  [[nodiscard]] std::vector<std::pair<OutgoingMessage, Transmission>> plan_bundles(
      std::vector<OutgoingMessage> messages);
  /// Returns when `node` starts on the first datagram, or nothing if its queue is full.
  [[nodiscard]] std::optional<GlobalTime> enqueue_datagrams(NodeId node, Direction direction,
                                                            const Transmission& transmission);

  /// Includes the datagrams that a full queue dropped.
  [[nodiscard]] const DatagramCounts& get_counts(NodeId node) const {
    return counts_[rig_.get_node_index(node)];
  }
  void reset_counts() { counts_.assign(counts_.size(), {}); }

 private:
  const Scheduler& scheduler_;
  const Rig& rig_;
  Duration packet_cost_{};
  bool uses_bundles_ = false;
  std::vector<GlobalTime> idle_times_;
  std::vector<DatagramCounts> counts_;
  std::shared_ptr<const Message> measured_message_;
  Transmission measured_transmission_;
};

}  // namespace cuelock::sim
