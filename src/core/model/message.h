#pragma once

// Every message may be lost, duplicated, delayed or reordered. Most carry state, not events, so
// that repeating the latest one repairs any loss. Where an old state must not replace a newer one,
// the message has a `sequence`, which its sender increments.

#include <string>
#include <variant>
#include <vector>

#include "model/clock_messages.h"
#include "model/consensus_messages.h"
#include "model/feed_messages.h"
#include "model/gateway_messages.h"
#include "model/member_messages.h"
#include "model/output_messages.h"
#include "model/playback_state.h"
#include "model/release_messages.h"

namespace cuelock {

// Monitoring: to the voters and the sinks. The daemon sends and consumes these.

/// From a voter or a sink.
struct LinkReport {
  /// The sender, and the nodes whose reports it has received recently.
  std::vector<NodeId> heard_nodes;
};

/// What one node does not receive on one of two networks.
struct NetworkReport {
  std::size_t network = 0;
  /// Their datagrams arrive only on the other network.
  std::vector<NodeId> silent_peers;
  /// The datagrams of another peer do arrive.
  bool hears_other_peers = false;
};

/// Consecutive messages to one node. The host compresses and expands them; see
/// wire/message_bundle.h.
struct MessageBundle {
  std::vector<std::size_t> sizes;
  std::string compressed_bytes;
};

using Message =
    std::variant<VoteRequest, VoteReply, AppendRequest, AppendReply, Handover, ForwardedRequests,
                 ReleaseRequest, ReleaseReport, SinkStatus, FeedUpdate, FetchRequest, PlayerReport,
                 FenceUpdate, RecordRequest, ClockProbe, ClockReply, Snapshot, MediaReport,
                 TimecodeReport, OutputReport, SinkCommand, SinkCommandReply, RegisterUpdate,
                 RetryQuery, RetryReport, LevelCopy, LevelCopyReply, ReadmissionQuery,
                 ReadmissionReport, MemberUpdate, SinkProbe, SinkObservation, NetworkReport,
                 LinkReport, MessageBundle, RelayedMessage>;

}  // namespace cuelock
