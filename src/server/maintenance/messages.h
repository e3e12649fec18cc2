#pragma once

// The maintenance protocol: a client connects, the server sends an empty message to prove its key,
// and the client sends one request.

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "model/host_table.h"

namespace cuelock {

inline constexpr std::size_t kMaxMaintenanceRequestBytes = 1024;
inline constexpr std::size_t kMaxMaintenanceReplyBytes = 1U << 20U;

/// The reply is an EndpointState, except where stated.
enum class MaintenanceVerb : std::uint8_t {
  kGetState,
  kInspect,  ///< The reply is a HostInspection.
  kAssign,   ///< Only the leader acts on it. The result appears in later states.
  kRestart,
  kCollect,  ///< See log_transfer.h.
  /// The same with only the frame logs, if any, that the endpoint wrote for `assignment`.
  kCollectFrames,
  kInspectTls,  ///< The reply is a TlsInspection.
  /// The reply is a boolean: whether this connection has got the endpoint's restart lock. It keeps
  /// the lock until it closes, or sends no empty message for kRestartLockTimeout.
  kLockRestarts,
  /// The endpoint answers each of kClockReadingCount empty messages with its CLOCK_MONOTONIC, an
  /// integer of nanoseconds.
  kReadClock,
  kMeasureLoad,  ///< For a sink. The reply is a LoadedLinks.
  /// The reply is a boolean: whether no other client is tracing. The node then traces while the
  /// client sends empty messages. It answers any other with the trace in parts, and an empty one.
  kTrace,
  kPushMedia,  ///< See transfer/push_protocol.h.
  kShutDown,
  kReadLog,        ///< See recent_log.h.
  kGetLayout,      ///< The reply is a LayoutState.
  kInstallLayout,  ///< The client then sends a layout. The reply is a LayoutState.
  /// kCollect without the frame logs that precede a tick, which the client then sends as an
  /// integer.
  kCollectFrom,
};

inline constexpr int kClockReadingCount = 32;

/// Exceeds the longest restart of one process.
inline constexpr Duration kRestartLockTimeout = 2min;

struct MaintenanceRequest {
  MaintenanceVerb verb = MaintenanceVerb::kGetState;
  /// The intended receiver. Any other closes the connection.
  std::string endpoint;
  HostAssignment assignment;
};

struct EndpointState {
  /// Unset while the endpoint is idle.
  std::optional<NodeId> node;
  Incarnation incarnation;
  std::vector<HostAssignment> assignments;
  /// These two are unset before 0.2.0.
  std::optional<std::string> program_version;
  /// The spares in the cluster.toml with which the process started.
  std::optional<std::vector<std::string>> spare_names;
};

struct LinkMeasurement {
  std::string peer;
  std::int64_t sent_count = 0;
  std::int64_t lost_count = 0;
  std::int64_t min_round_trip_us = 0;
  std::size_t network = 0;
};

/// The links between a sink and its players, while they carry the packets of the heaviest show.
struct LoadedLinks {
  /// These omit the players that answered no probe.
  std::int64_t sent_count = 0;
  std::int64_t lost_count = 0;
  /// The sink sends to this many players at once, and counts from the start of that.
  std::int64_t fan_out = 0;
  std::int64_t median_round_trip_us = 0;
};

struct HostInspection {
  /// The other fields are not decoded unless this is the receiver's version.
  std::string program_version;
  std::uint64_t settings_hash = 0;
  /// Set on voters and spares.
  std::optional<std::uint64_t> control_hash;
  /// Unset on a player, which uses no token.
  std::optional<std::uint64_t> token_hash;
  bool has_real_time_priority = false;
  std::int64_t receive_buffer_bytes = 0;
  std::int64_t send_buffer_bytes = 0;
  /// Unset in a network namespace, which hides the limit.
  std::optional<std::int64_t> max_neighbour_count;
  /// Unset on an idle endpoint, and on a node that lacks the show time.
  std::optional<std::int64_t> clock_error_us;
  std::vector<LinkMeasurement> links;
  /// Empty if the data directory is writable. The disk is not measured for a player.
  std::string disk_error;
  std::optional<std::int64_t> median_sync_us;
  std::int64_t free_disk_bytes = 0;
  /// The versions whose files are all present or, without a media directory, whose manifest is.
  std::vector<std::string> media_versions;
  /// Empty if the media directory is writable.
  std::string media_error;
  std::vector<std::string> exposed_secrets;
  bool loses_markers_at_logout = false;
  /// One for each MSC or timecode input that cannot receive.
  std::vector<std::string> input_errors;
  std::vector<std::string> foreign_directories;
};

/// What a voter or a sink that started on this endpoint now would serve.
struct TlsInspection {
  /// Empty if it could use its certificate and key.
  std::string error;
  std::string certificate_chain;  ///< PEM
};

/// See config/rig_layout.h.
struct LayoutState {
  /// Empty unless the endpoint cannot read or write its cluster.toml.
  std::string error;
  /// The layout that the process would start with.
  std::string installed_layout;
  /// The results of `hash_node_table` and `hash_surface_view` for the running process.
  std::uint64_t table_hash = 0;
  std::uint64_t view_hash = 0;
};

/// The fields of a HostInspection differ between versions of the program.
[[nodiscard]] Result<HostInspection> decode_inspection(std::string_view text);

/// JSON, for the request, the replies and HostAssignment.
template <typename Value>
[[nodiscard]] std::string encode_maintenance_message(const Value& value);
template <typename Value>
[[nodiscard]] Result<Value> decode_maintenance_message(std::string_view text);

}  // namespace cuelock
