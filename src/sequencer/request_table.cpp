#include "sequencer/request_table.h"

namespace cuelock {
namespace {

WideHash make_key(const WideHash& id_hash, std::int64_t scope) {
  return {id_hash.front() + scope, id_hash.back()};
}

}  // namespace

void RequestRecord::set_reply(const StampedRequest& stamped, ReplyStatus status,
                              const Refusal& failure) {
  const bool refused = status == ReplyStatus::kRefused;
  status_ = status;
  reason_ = failure.reason;
  received_frame_ = stamped.received_frame;
  requested_frame_ = stamped.requested_frame;
  assigned_frame_ = refused ? ShowFrame() : stamped.assigned_frame;
  details_.reset();
  if (!stamped.resolution && (stamped.skipped_surfaces | failure.dark_surfaces).empty() &&
      failure.players_without_media.empty())
    return;

  details_ = std::make_unique<Reply>();
  if (!refused) details_->skipped_surfaces = stamped.skipped_surfaces.to_vector();
  details_->failed_surfaces = failure.dark_surfaces.to_vector();
  details_->failed_players = failure.players_without_media;
  if (stamped.resolution) {
    details_->list = stamped.resolution->operations.front().list;
    details_->cue_number = stamped.resolution->operations.front().cue_number;
  }
}

Reply RequestRecord::get_reply() const {
  auto reply = details_ ? *details_ : Reply();
  reply.status = status_;
  reply.reason = reason_;
  reply.log_index = log_index;
  reply.received_frame = received_frame_;
  reply.requested_frame = requested_frame_;
  reply.assigned_frame = assigned_frame_;
  return reply;
}

RequestRecord& RequestTable::add_record(LogIndex index, const StampedRequest& stamped) {
  auto& record = records_.emplace_back();
  record.fingerprint = compute_fingerprint(stamped.request);
  record.log_index = index;
  record.is_cue = std::holds_alternative<Cue>(stamped.request.command);
  const auto& key = keys_.emplace_back(
      make_key(hash_bytes_wide(stamped.request.request_id), stamped.request_scope));
  shards_[key.back() % kShardCount][key] = &record;
  return record;
}

void RequestTable::truncate_after(LogIndex last) {
  for (; !records_.empty() && records_.back().log_index > last; records_.pop_back()) {
    shards_[keys_.back().back() % kShardCount].erase(keys_.back());
    keys_.pop_back();
  }
}

const RequestRecord* RequestTable::find_record(const WideHash& id_hash, std::int64_t first_scope,
                                               std::int64_t last_scope) const {
  for (auto scope = last_scope; scope >= first_scope; --scope) {
    const auto key = make_key(id_hash, scope);
    const auto& shard = shards_[key.back() % kShardCount];
    if (const auto found = shard.find(key); found != shard.end()) return found->second;
  }
  return nullptr;
}

}  // namespace cuelock
