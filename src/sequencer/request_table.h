#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "base/hash.h"
#include "model/operation.h"

namespace cuelock {

/// What a voter remembers of every logged request. It owns no allocation for an ordinary cue.
class RequestRecord {
 public:
  std::uint64_t fingerprint = 0;
  LogIndex log_index;
  /// The entry that decides the reply, or 0. The reply is final once that entry is committed.
  LogIndex decision_index;
  bool is_cue = false;

  /// Sets the reply to `stamped`, which has every Reschedule applied. `failure` gives the reason,
  /// surfaces and players of a refusal, or the surfaces that did not confirm.
  void set_reply(const StampedRequest& stamped, ReplyStatus status, const Refusal& failure = {});
  void set_acknowledged() { status_ = ReplyStatus::kAcknowledged; }
  [[nodiscard]] Reply get_reply() const;

 private:
  ReplyStatus status_ = ReplyStatus::kUnconfirmed;
  RefusalReason reason_ = RefusalReason::kNone;
  ShowFrame received_frame_;
  ShowFrame requested_frame_;
  ShowFrame assigned_frame_;
  /// Holds the other fields, unless they are all empty.
  std::unique_ptr<Reply> details_;
};

/// The records in log order, indexed by a 128-bit hash of the request id and its scope.
class RequestTable {
 public:
  /// References to records stay valid until they are removed.
  RequestRecord& add_record(LogIndex index, const StampedRequest& stamped);
  void truncate_after(LogIndex last);

  /// The latest record of the request id with `id_hash` in the scopes from `first_scope` to
  /// `last_scope`.
  [[nodiscard]] const RequestRecord* find_record(const WideHash& id_hash, std::int64_t first_scope,
                                                 std::int64_t last_scope) const;
  [[nodiscard]] const std::deque<RequestRecord>& get_records() const { return records_; }

 private:
  struct KeyHash {
    std::size_t operator()(const WideHash& key) const { return key.front(); }
  };
  /// Growing a single table of a million keys would stall the voter past its election timeout.
  static constexpr std::size_t kShardCount = 256;

  std::deque<RequestRecord> records_;
  std::deque<WideHash> keys_;  ///< Parallel to `records_`.
  std::array<boost::unordered_flat_map<WideHash, const RequestRecord*, KeyHash>, kShardCount>
      shards_;
};

}  // namespace cuelock
