#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "base/hash.h"
#include "model/operation.h"
#include "model/spilled_sequence.h"

namespace cuelock {

/// What a voter remembers of every logged request. It owns no allocation for an ordinary cue.
class RequestRecord {
 public:
  std::uint64_t fingerprint = 0;
  LogIndex log_index;
  /// The entry that decides the reply, or 0. The reply is final once that entry is committed.
  LogIndex decision_index;
  /// These three are those of the StampedRequest. `forward_id` is 0 once the record is spilled.
  std::int64_t scope = 0;
  std::uint64_t forward_id = 0;
  ShowFrame received_frame;
  bool is_cue = false;
  /// Valid while the request is undecided.
  bool sets_levels = false;

  /// Sets the reply to `stamped`, which has every Reschedule applied. `failure` gives the reason,
  /// surfaces and players of a refusal, or the surfaces that did not confirm.
  void set_reply(const StampedRequest& stamped, ReplyStatus status, const Refusal& failure = {});
  void set_reply(Reply reply);
  void set_acknowledged() { status_ = ReplyStatus::kAcknowledged; }
  [[nodiscard]] Reply get_reply() const;

 private:
  ReplyStatus status_ = ReplyStatus::kUnconfirmed;
  RefusalReason reason_ = RefusalReason::kNone;
  bool has_frames_ = false;
  ShowFrame requested_frame_;
  ShowFrame assigned_frame_;
  /// Holds the other fields, unless they are all empty.
  std::unique_ptr<Reply> details_;
};

/// The offset of a record in its RequestTable.
using RecordNumber = std::int64_t;

/// The records in log order, indexed by a 128-bit hash of the request id and its scope. Of a
/// spilled record, only an 8-byte index entry stays in memory.
///
/// A reference to a resident record is valid until it is spilled or removed. One to a spilled
/// record is valid until the next call.
class RequestTable {
 public:
  explicit RequestTable(PageStore& store) : spilled_(store) {}

  RequestRecord& add_record(LogIndex index, const StampedRequest& stamped);
  /// Spills a few of the records below `end`, which must never change again.
  void spill_records(LogIndex end);
  /// `last` must be 0 or cover every spilled record.
  void truncate_after(LogIndex last);

  /// The latest record of the request id with `id_hash` in the scopes from `first_scope` to
  /// `last_scope`.
  [[nodiscard]] const RequestRecord* find_record(const WideHash& id_hash, std::int64_t first_scope,
                                                 std::int64_t last_scope) const;
  [[nodiscard]] const RequestRecord& read_record(RecordNumber number) const;
  [[nodiscard]] RecordNumber size() const { return spilled_.size() + std::ssize(records_); }
  [[nodiscard]] RecordNumber count_spilled() const { return spilled_.size(); }

 private:
  struct KeyHash {
    std::size_t operator()(const WideHash& key) const { return key.front(); }
  };
  /// 32 bits of a key or, if another key has taken them, the next free value.
  using Tag = std::uint32_t;
  struct Slot {
    Tag tag = 0;
    /// Unset if the tag is free.
    std::optional<RecordNumber> number;
  };
  struct Shard {
    boost::unordered_flat_map<WideHash, const RequestRecord*, KeyHash> resident;
    boost::unordered_flat_map<Tag, std::uint32_t> spilled_numbers;
  };
  /// Growing a single table of a million keys would stall the voter past its election timeout.
  static constexpr std::size_t kShardCount = 256;

  [[nodiscard]] static std::size_t get_shard_index(const WideHash& key) {
    return key.back() % kShardCount;
  }
  /// The slot that `key` has or would get. It reads a record only if 40 bits of its key match.
  [[nodiscard]] Slot find_slot(const WideHash& key) const;

  SpilledSequence spilled_;
  mutable RequestRecord loaded_record_;
  std::deque<RequestRecord> records_;
  std::deque<WideHash> keys_;  ///< Parallel to `records_`.
  std::array<Shard, kShardCount> shards_;
};

}  // namespace cuelock
