#pragma once

#include "transfer/push_protocol.h"

namespace cuelock {

/// The right to allocate the next asset indexes, as in the two phases of Paxos: a majority of the
/// voters grants a sequence number and reports the latest record, and later stores the new record
/// unless it has granted a higher number since. Methods throw std::runtime_error.
class PushReservation {
 public:
  /// `config.hosts` must be current.
  PushReservation(const ClusterConfig& config, const StreamOpener& open_stream);

  [[nodiscard]] std::uint64_t get_sequence() const { return sequence_; }
  /// Unset before the cluster's first push.
  [[nodiscard]] const std::optional<PushRecord>& get_latest_record() const {
    return latest_record_;
  }
  /// Fails if another push has begun since the constructor.
  void commit_record(const PushRecord& record);
  /// The same, after the transfer: a push that began during it may have found no host with this
  /// version, and left out its changes. Any majority of the voters may answer.
  void check_is_latest();

 private:
  void select_all_voters();
  /// Calls `exchange` for each of `voters_` in parallel, and drops those for which it throws.
  /// Fails unless a majority remains.
  void ask_voters(const std::function<void(SecureStream&)>& exchange);

  const ClusterConfig& config_;
  const StreamOpener& open_stream_;
  /// The endpoints of the voters that have agreed so far.
  std::vector<NodeId> voters_;
  std::uint64_t sequence_ = 0;
  std::optional<PushRecord> latest_record_;
};

}  // namespace cuelock
