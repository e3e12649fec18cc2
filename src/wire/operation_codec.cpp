#include "wire/operation_codec.h"

#include "base/invariant.h"
#include "wire/shared_mappings.h"

namespace cuelock {
namespace wire {

CUELOCK_MAPPING(TermStart) {}
CUELOCK_MAP_FIELDS(Readmit, voter, incarnation)
CUELOCK_MAP_FIELDS(StampedRequest, request, received_frame, requested_frame, assigned_frame,
                   skipped_surfaces, target_index, target_frame)
CUELOCK_MAP_FIELDS(Refusal, reason, dark_surfaces, players_without_media)
CUELOCK_MAP_FIELDS(RefusedRequest, stamped, refusal)
CUELOCK_MAP_FIELDS(RefusedEntry, index, refusal)
CUELOCK_MAP_FIELDS(Reschedule, release_index, frame, out_of_service, refused_entries)
CUELOCK_MAP_FIELDS(Takeover, surface, epoch, frame)
CUELOCK_MAP_FIELDS(TakeoverList, takeovers)

CUELOCK_MAPPING(Operation) {
  CUELOCK_ALTERNATIVE(model, TermStart, term_start);
  CUELOCK_ALTERNATIVE(model, Readmit, readmit);
  CUELOCK_ALTERNATIVE(model, StampedRequest, stamped_request);
  CUELOCK_ALTERNATIVE(model, RefusedRequest, refused_request);
  CUELOCK_ALTERNATIVE(model, Reschedule, reschedule);
  CUELOCK_ALTERNATIVE(model, Outcome, outcome);
  CUELOCK_ALTERNATIVE(model, TakeoverList, takeover_list);
}

}  // namespace wire

LogEntry encode_entry(Term term, const Operation& operation) {
  CueSummary summary;
  if (const auto* stamped = std::get_if<StampedRequest>(&operation)) {
    summary = {stamped->assigned_frame, get_addressed_surfaces(stamped->request).get_mask()};
  }
  return {term, is_timed(operation), SharedBytes(wire::serialize_as<proto::Operation>(operation)),
          summary};
}

Operation decode_entry(const LogEntry& entry) {
  auto operation = wire::parse_as<proto::Operation, Operation>(entry.payload.get_view());
  CUELOCK_INVARIANT(operation.has_value());
  return *std::move(operation);
}

}  // namespace cuelock
