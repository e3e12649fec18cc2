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

  const auto details = std::make_shared<Reply>();
  details_ = details;
  if (!refused) details->skipped_surfaces = stamped.skipped_surfaces.to_vector();
  details->failed_surfaces = failure.failed_surfaces.to_vector();
  details->failed_players = failure.failed_players;
  details->dependent_cue = failure.dependent_cue;
  if (stamped.resolution) {
    details->list = stamped.resolution->operations.front().list;
    details->cue_number = stamped.resolution->operations.front().cue_number;
    details->is_ambiguous_go = reason_ == RefusalReason::kDuplicateGo;
  }
}

void RequestRecord::set_reply(Reply reply) {
  log_index = reply.log_index;
  status_ = reply.status;
  reason_ = reply.reason;
  has_frames_ = reply.received_frame != ShowFrame();
  requested_frame_ = reply.requested_frame;
  assigned_frame_ = reply.assigned_frame;
  details_ = std::make_shared<Reply>(std::move(reply));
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
  const auto& id = stamped.request.request_id;
  // The leader's own requests have no id.
  auto& record = append_record(
      id.empty() ? std::nullopt
                 : std::optional(make_key(hash_bytes_wide(id), stamped.request_scope)),
      {});
  record.fingerprint = compute_fingerprint(stamped.request);
  record.log_index = index;
  record.scope = stamped.request_scope;
  record.forward_id = stamped.forward_id;
  record.received_frame = stamped.received_frame;
  record.is_cue = std::holds_alternative<Cue>(stamped.request.command);
  return record;
}

RequestRecord& RequestTable::append_record(const std::optional<WideHash>& key,
                                           RequestRecord record) {
  auto& appended = records_.emplace_back(std::move(record));
  keys_.push_back(key);
  if (key) shards_[get_shard_index(*key)][*key] = &appended;
  return appended;
}

void RequestTable::spill_records(LogIndex end) {
  for (int count = 0;
       count < kSpillBatchSize && !records_.empty() && records_.front().log_index < end; ++count) {
    const auto& record = records_.front();
    const auto& key = keys_.front();
    if (key && shards_[get_shard_index(*key)].erase(*key) > 0) {
      CUELOCK_INVARIANT(spilled_.size() < UINT32_MAX);
      spilled_index_.add_key(*key, static_cast<std::uint32_t>(spilled_.size()));
    }
    spilled_.append_element(
        SpilledRecordHeader{key.value_or(WideHash()), record.fingerprint, record.decision_index,
                            record.scope, record.received_frame, record.is_cue ? 1 : 0},
        encode_reply(record.get_reply()));
    records_.pop_front();
    keys_.pop_front();
  }
}

void RequestTable::truncate_after(LogIndex last) {
  for (; !records_.empty() && records_.back().log_index > last; records_.pop_back()) {
    if (const auto& key = keys_.back()) shards_[get_shard_index(*key)].erase(*key);
    keys_.pop_back();
  }
  if (last != LogIndex()) return;
  spilled_.truncate_elements(0);
  spilled_index_ = RequestIndex(store_);
}

const RequestRecord* RequestTable::find_record(const WideHash& id_hash, std::int64_t first_scope,
                                               std::int64_t last_scope) const {
  for (auto scope = last_scope; scope >= first_scope; --scope) {
    const auto key = make_key(id_hash, scope);
    const auto& resident = shards_[get_shard_index(key)];
    if (const auto found = resident.find(key); found != resident.end()) return found->second;
    for (const auto number : spilled_index_.list_candidates(key)) {
      if (spilled_.read_element<SpilledRecordHeader>(number).first.key == key)
        return &read_record(number);
    }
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

RequestRecord& RequestTable::get_resident_record(LogIndex index) {
  const auto record = std::ranges::lower_bound(records_, index, {}, &RequestRecord::log_index);
  CUELOCK_INVARIANT(record != records_.end() && record->log_index == index);
  return *record;
}

RequestTable::Image RequestTable::copy_image(LogIndex last) const {
  Image image{spilled_.copy_image(), spilled_index_.get_image()};
  for (std::size_t index = 0; index < records_.size() && records_[index].log_index <= last; ++index)
    image.resident.emplace_back(keys_[index], records_[index]);
  return image;
}

void RequestTable::restore_image(Image image) {
  spilled_.restore_image(std::move(image.spilled));
  spilled_index_.restore_image(std::move(image.spilled_index));
  for (auto& [key, record] : image.resident) append_record(key, std::move(record));
}

std::vector<PageStore::PageNumber> RequestTable::Image::list_pages() const {
  std::vector<PageStore::PageNumber> numbers;
  numbers.reserve(spilled.pages.size());
  for (const auto& page : spilled.pages) numbers.push_back(page.number);
  for (const auto& bucket : spilled_index)
    numbers.insert(numbers.end(), bucket.page_numbers.begin(), bucket.page_numbers.end());
  return numbers;
}

}  // namespace cuelock
