#pragma once

// Steps that replacement, the rolling restart and the drill share.

#include "client/cluster_client.h"

namespace cuelock {

/// Receives one line for each finished step of a long operation.
using ProgressHandler = std::function<void(const std::string&)>;

/// Returns false if `condition` is still false after `timeout`.
[[nodiscard]] bool poll_until(const std::function<bool()>& condition, Duration timeout);

/// Waits until a player is on air or the standby, a voter is healthy, or a sink presents. What an
/// earlier process of `node` has sent does not count.
[[nodiscard]] Result<> wait_until_in_service(const ClusterClient& client, const Rig& rig,
                                             NodeId node);

/// After this call, a status includes every failure that preceded it.
void wait_for_failure_detection(Duration elapsed = {});

/// Waits until the healthy voters other than `node` are a majority, and returns that status. The
/// timeout covers an election.
[[nodiscard]] Result<NodeStatus> wait_for_majority_without(const ClusterClient& client,
                                                           const Rig& rig, NodeId node);

/// Waits briefly until the sink reports both players of `surface`.
[[nodiscard]] Result<SurfaceStatus> wait_for_standby(const ClusterClient& client, const Rig& rig,
                                                     SurfaceId surface);

/// Waits briefly until the sink reports the partner of `player` on air or as the standby.
[[nodiscard]] Result<SurfaceStatus> wait_for_partner(const ClusterClient& client, const Rig& rig,
                                                     NodeId player);

/// Waits until a voter with a leader reports that the partner of `sink` presents every surface that
/// `sink` does. The timeout covers an election.
[[nodiscard]] Result<> wait_for_partner_sink(const ClusterClient& client, const Rig& rig,
                                             NodeId sink);

/// Requests a takeover, and waits until the sink presents `player`. Fails if `surface`, its
/// current status, has `player` drained, because a takeover would end the drain.
[[nodiscard]] Result<> put_on_air(const ClusterClient& client, const Rig& rig,
                                  const SurfaceStatus& surface, NodeId player);

/// Fails unless `endpoint` has TLS files that this directory's commands accept `time_ahead` from
/// now. Requires `config.tls`.
[[nodiscard]] Result<> check_tls_files(const ClusterConfig& config, NodeId endpoint,
                                       Duration time_ahead = {});

/// Fails if `endpoint` answers with another major or minor version than this command has. Only
/// releases that share both are known to have one protocol.
[[nodiscard]] Result<> check_release(const ClusterConfig& config, NodeId endpoint);

/// A node whose spare was removed runs on its own host. Fails if `config` has a new spare of that
/// name, because each process that starts with it would look for the node there.
[[nodiscard]] Result<> check_moved_nodes(const ClusterConfig& config);

}  // namespace cuelock
