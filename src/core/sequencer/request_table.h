#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <memory>

#include "base/hash.h"
#include "base/state_fields.h"
#include "model/operation.h"
#include "model/spilled_sequence.h"
#include "sequencer/request_index.h"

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
  std::shared_ptr<const Reply> details_;

  CUELOCK_STATE_FIELDS(fingerprint, log_index, decision_index, scope, forward_id, received_frame,
                       is_cue, sets_levels, status_, reason_, has_frames_, requested_frame_,
                       assigned_frame_, details_)
};

/// The offset of a record in its RequestTable.
using RecordNumber = std::int64_t;

/// The records in log order, indexed by a 128-bit hash of the request id and its scope. Of a
/// spilled record, only 3 bytes of the RequestIndex stay in memory.
///
/// A reference to a resident record is valid until it is spilled or removed. One to a spilled
/// record is valid until the next call.
class RequestTable {
 public:
  /// The content, for a stored snapshot.
  struct Image {
    SpilledSequence::Image spilled;
    RequestIndex::Image spilled_index;
    /// A record without a request id has no key.
    std::vector<std::pair<std::optional<WideHash>, RequestRecord>> resident;

    [[nodiscard]] std::vector<PageStore::PageNumber> list_pages() const;
  };

  explicit RequestTable(PageStore& store) : store_(store), spilled_(store), spilled_index_(store) {}

  /// The records up to `last`, which must cover every spilled one.
  [[nodiscard]] Image copy_image(LogIndex last) const;
  /// Requires an empty table.
  void restore_image(Image image);
  /// The resident record of the entry `index`, which must exist.
  [[nodiscard]] RequestRecord& get_resident_record(LogIndex index);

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
  using Shard = boost::unordered_flat_map<WideHash, const RequestRecord*, KeyHash>;
  /// Growing a single table would stall the voter.
  static constexpr std::size_t kShardCount = 256;

  [[nodiscard]] static std::size_t get_shard_index(const WideHash& key) {
    return key.back() % kShardCount;
  }
  RequestRecord& append_record(const std::optional<WideHash>& key, RequestRecord record);

  PageStore& store_;
  SpilledSequence spilled_;
  RequestIndex spilled_index_;
  mutable RequestRecord loaded_record_;
  std::deque<RequestRecord> records_;
  std::deque<std::optional<WideHash>> keys_;  ///< Parallel to `records_`.
  /// Index `records_`.
  std::array<Shard, kShardCount> shards_;
};

}  // namespace cuelock
