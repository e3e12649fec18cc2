#include "wire/operation_codec.h"

#include "base/invariant.h"
#include "wire/stored_schema.h"

namespace cuelock {

LogEntry encode_entry(Term term, const Operation& operation) {
  return {term, is_timed(operation), SharedBytes(wire::encode_fields(operation))};
}

Operation decode_entry(const LogEntry& entry) {
  Operation operation;
  CUELOCK_INVARIANT(!entry.is_projected_cue() &&
                    wire::decode_fields(entry.payload.get_view(), operation));
  return operation;
}

}  // namespace cuelock
