#include "sim/checkers/stored_snapshot_check.h"

#include "sim/environment/observer.h"
#include "storage/memory_page_store.h"
#include "voter/voter_snapshot.h"
#include "wire/state_codec.h"

namespace cuelock::sim {
namespace {

const StampedRequest* find_stamped_request(const Operation& operation) {
  if (const auto* refused = std::get_if<RefusedRequest>(&operation)) return &refused->stamped;
  return std::get_if<StampedRequest>(&operation);
}

auto describe_record(const VoterStateMachine& state_machine, const StampedRequest& stamped) {
  const auto* record =
      state_machine.find_record(hash_bytes_wide(stamped.request.request_id), stamped.request_scope);
  return record == nullptr ? std::nullopt
                           : std::optional(std::tuple(record->get_reply(), record->fingerprint,
                                                      record->decision_index, record->is_cue));
}

}  // namespace

void check_restored_node(const NodeContext& node_context, const SegmentReader& segments,
                         const Log& log, const SnapshotBuilder& restored) {
  // A voter may have discarded the last record, which can replace entries.
  const auto stored_log = load_log(segments).value().log;
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    if (stored_log.contains(log.get_position(index)) &&
        stored_log.get_entry(index).payload != log.get_entry(index).payload)
      throw Violation("a stored snapshot has changed entry {}", index.value);
  }
  NodeContext context{node_context.rig, node_context.id};
  SnapshotBuilder replayed(context, log);
  const auto last = restored.get_read_position().index;
  while (replayed.fold_batch(last + context.rig.snapshot_interval, last)) {
  }
  if (encode_state(restored.copy_image()) != encode_state(replayed.copy_image()))
    throw Violation("the playback state from a stored snapshot differs from that of a replay");
}

void check_restored_voter(const Rig& rig, const Log& log, const VoterStateMachine& restored) {
  NodeContext context{rig};
  MemoryPageStore page_store;
  const VoterStateMachine replayed(context, log, page_store);
  if (encode_voter_state(restored.get_state()) != encode_voter_state(replayed.get_state()) ||
      restored.get_requests().size() != replayed.get_requests().size())
    throw Violation("the state from a stored snapshot differs from that of a replay");
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    const auto operation = decode_entry(log.get_entry(index));
    const auto* stamped = find_stamped_request(operation);
    if (stamped != nullptr &&
        describe_record(restored, *stamped) != describe_record(replayed, *stamped))
      throw Violation("a stored snapshot has changed the record of entry {}", index.value);
  }
}

}  // namespace cuelock::sim
