#pragma once

#include <map>

#include "staging/pieces.h"

namespace cuelock {

inline constexpr std::size_t kMaxPushRecordBytes = 64U << 20U;

/// The cluster's active and previously active versions.
struct ActivationState {
  MediaVersion active_version;
  MediaVersion previous_version;

  bool operator==(const ActivationState&) const = default;
};

/// Everything that a host must know to fetch a version; docs/internals/media-transfer.md has the
/// format.
struct PushRecord {
  /// Orders the pushes of a cluster. A majority of the voters grants each number once.
  std::uint64_t sequence = 0;
  /// At the time of the push. While it is unchanged, the version is waiting for its activation.
  /// Zeros for the rollback of an asset, which never waits.
  ActivationState activation;
  /// The version whose other assets it keeps.
  MediaVersion base_version;
  Manifest manifest;
  /// Indexed by AssetId. Zeros for a removed asset.
  std::vector<ContentId> files;
};

[[nodiscard]] std::string encode_push_record(const PushRecord& record);
[[nodiscard]] Result<PushRecord> decode_push_record(std::string_view bytes);

/// The versions of the records in the cluster directory, by sequence number.
[[nodiscard]] std::map<std::uint64_t, MediaVersion> list_push_records(const ClusterConfig& config);
/// The latest record of `version`.
[[nodiscard]] Result<PushRecord> read_push_record(const ClusterConfig& config,
                                                  MediaVersion version);
/// Replaces earlier records of the same version. Throws std::system_error.
void write_push_record(const ClusterConfig& config, const PushRecord& record);

/// The highest sequence number that `endpoint` has granted or has a record of, or 0.
[[nodiscard]] std::uint64_t read_highest_sequence(const ClusterConfig& config, NodeId endpoint);
/// Throws std::system_error.
void write_granted_sequence(const ClusterConfig& config, NodeId endpoint, std::uint64_t sequence);

}  // namespace cuelock
