#include "sequencer/request_table.h"

#include "base/invariant.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// More than one, so that spilling outpaces a log that has only requests.
constexpr int kSpillBatchSize = 2;

/// The body is the encoded Reply.
struct SpilledRecordHeader {
  WideHash key{};
  std::uint64_t fingerprint = 0;
  LogIndex decision_index;
  std::int64_t scope = 0;
  ShowFrame received_frame;
  std::int64_t is_cue = 0;
};

WideHash make_key(const WideHash& id_hash, std::int64_t scope) {
  return {id_hash.front() + scope, id_hash.back()};
}

}  // namespace

void RequestRecord::set_reply(const StampedRequest& stamped, ReplyStatus status,
                              const Refusal& failure) {
  const bool refused = status == ReplyStatus::kRefused;
  status_ = status;
  reason_ = failure.reason;
  has_frames_ = is_timed(stamped.request);
  requested_frame_ = stamped.requested_frame;
  assigned_frame_ = refused ? ShowFrame() : stamped.assigned_frame;
  details_.reset();
  if (!stamped.resolution && (stamped.skipped_surfaces | failure.failed_surfaces).empty() &&
      failure.failed_players.empty() && failure.dependent_cue.empty())
    return;

  details_ = std::make_unique<Reply>();
  if (!refused) details_->skipped_surfaces = stamped.skipped_surfaces.to_vector();
  details_->failed_surfaces = failure.failed_surfaces.to_vector();
  details_->failed_players = failure.failed_players;
  details_->dependent_cue = failure.dependent_cue;
  if (stamped.resolution) {
    details_->list = stamped.resolution->operations.front().list;
    details_->cue_number = stamped.resolution->operations.front().cue_number;
    details_->is_ambiguous_go = reason_ == RefusalReason::kDuplicateGo;
  }
}

void RequestRecord::set_reply(Reply reply) {
  log_index = reply.log_index;
  status_ = reply.status;
  reason_ = reply.reason;
  has_frames_ = reply.received_frame != ShowFrame();
  requested_frame_ = reply.requested_frame;
  assigned_frame_ = reply.assigned_frame;
  details_ = std::make_unique<Reply>(std::move(reply));
}

Reply RequestRecord::get_reply() const {
  auto reply = details_ ? *details_ : Reply();
  reply.status = status_;
  reply.reason = reason_;
  reply.log_index = log_index;
  reply.received_frame = has_frames_ ? received_frame : ShowFrame();
  reply.requested_frame = requested_frame_;
  reply.assigned_frame = assigned_frame_;
  return reply;
}

RequestRecord& RequestTable::add_record(LogIndex index, const StampedRequest& stamped) {
  auto& record = records_.emplace_back();
  record.fingerprint = compute_fingerprint(stamped.request);
  record.log_index = index;
  record.scope = stamped.request_scope;
  record.forward_id = stamped.forward_id;
  record.received_frame = stamped.received_frame;
  record.is_cue = std::holds_alternative<Cue>(stamped.request.command);
  const auto& key = keys_.emplace_back(
      make_key(hash_bytes_wide(stamped.request.request_id), stamped.request_scope));
  // The leader's own requests have no id.
  if (!stamped.request.request_id.empty()) shards_[get_shard_index(key)].resident[key] = &record;
  return record;
}

void RequestTable::spill_records(LogIndex end) {
  for (int count = 0;
       count < kSpillBatchSize && !records_.empty() && records_.front().log_index < end; ++count) {
    const auto& record = records_.front();
    const auto& key = keys_.front();
    auto& shard = shards_[get_shard_index(key)];
    if (shard.resident.erase(key) > 0) {
      CUELOCK_INVARIANT(spilled_.size() < UINT32_MAX);
      shard.spilled_numbers[find_slot(key).tag] = static_cast<std::uint32_t>(spilled_.size());
    }
    spilled_.append_element(
        SpilledRecordHeader{key, record.fingerprint, record.decision_index, record.scope,
                            record.received_frame, record.is_cue ? 1 : 0},
        encode_reply(record.get_reply()));
    records_.pop_front();
    keys_.pop_front();
  }
}

void RequestTable::truncate_after(LogIndex last) {
  for (; !records_.empty() && records_.back().log_index > last; records_.pop_back()) {
    shards_[get_shard_index(keys_.back())].resident.erase(keys_.back());
    keys_.pop_back();
  }
  if (last != LogIndex()) return;
  spilled_.truncate_elements(0);
  for (auto& shard : shards_) shard.spilled_numbers.clear();
}

const RequestRecord* RequestTable::find_record(const WideHash& id_hash, std::int64_t first_scope,
                                               std::int64_t last_scope) const {
  for (auto scope = last_scope; scope >= first_scope; --scope) {
    const auto key = make_key(id_hash, scope);
    const auto& resident = shards_[get_shard_index(key)].resident;
    if (const auto found = resident.find(key); found != resident.end()) return found->second;
    if (const auto number = find_slot(key).number) return &read_record(*number);
  }
  return nullptr;
}

const RequestRecord& RequestTable::read_record(RecordNumber number) const {
  if (number >= spilled_.size()) return records_.at(number - spilled_.size());
  const auto [header, reply] = spilled_.read_element<SpilledRecordHeader>(number);
  loaded_record_.fingerprint = header.fingerprint;
  loaded_record_.decision_index = header.decision_index;
  loaded_record_.scope = header.scope;
  loaded_record_.received_frame = header.received_frame;
  loaded_record_.is_cue = header.is_cue != 0;
  loaded_record_.set_reply(decode_reply(reply.get_view()));
  return loaded_record_;
}

RequestTable::Slot RequestTable::find_slot(const WideHash& key) const {
  const auto& numbers = shards_[get_shard_index(key)].spilled_numbers;
  for (auto tag = static_cast<Tag>(key.front());; ++tag) {
    const auto found = numbers.find(tag);
    if (found == numbers.end()) return {tag};
    if (spilled_.read_element<SpilledRecordHeader>(found->second).first.key == key)
      return {tag, found->second};
  }
}

}  // namespace cuelock
