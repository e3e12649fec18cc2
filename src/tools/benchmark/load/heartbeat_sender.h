#pragma once

#include "config/cluster_config.h"
#include "daemon/messenger.h"

namespace cuelock {

/// Sends heartbeats to the sink with the identity and the address of a player that is not running.
class HeartbeatSender final : private Node {
 public:
  /// 100 times a player's normal traffic.
  static constexpr std::int64_t kMessagesPerSecond = 6000;

  /// `config` must outlive the sender.
  HeartbeatSender(const ClusterConfig& config, NodeId player);

  /// Blocks, and sends equidistant messages: a PlayerReport and a MediaReport in turn. The
  /// `verified_bytes` of a MediaReport is the message count, so the sink's status proves reception.
  void send_until(LocalTime deadline);
  [[nodiscard]] std::int64_t get_message_count() const { return message_count_; }

 private:
  void receive_message(const Origin& /*origin*/, const Message& /*message*/) override {}
  /// Adds one heartbeat to the outbox.
  void poll() override;

  NodeContext context_;
  Messenger messenger_;
  std::int64_t message_count_ = 0;
};

}  // namespace cuelock
