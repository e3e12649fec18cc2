#include "fuzz_target.h"
#include "staging/push_record.h"

void cuelock::fuzz_input(std::string_view bytes) {
  // Without a valid checksum, no input would reach the manifest.
  const Sha256Digest checksum = compute_sha256(bytes);
  const auto record =
      decode_push_record(std::string(bytes).append(checksum.begin(), checksum.end()));
  if (!record) return;
  const auto copy = decode_push_record(encode_push_record(*record));
  CUELOCK_INVARIANT(copy && copy->files == record->files &&
                    copy->manifest.compute_version() == record->manifest.compute_version());
}
