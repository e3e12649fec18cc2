#include "fuzz_target.h"
#include "storage/log_snapshot.h"
#include "storage/memory_segments.h"
#include "storage/snapshot_format.h"
#include "voter/voter_snapshot.h"

void cuelock::fuzz_input(std::string_view bytes) {
  // Without a valid checksum, no input would reach the content.
  auto file = encode_snapshot_file({}).substr(sizeof(std::uint64_t), sizeof(std::uint64_t));
  const auto hash = hash_bytes(file.append(bytes));
  file.insert(0, reinterpret_cast<const char*>(&hash), sizeof hash);
  if (const auto content = decode_snapshot_file(file, ""))
    CUELOCK_INVARIANT(decode_snapshot_file(encode_snapshot_file(*content), "").has_value());

  static const Rig kRig{.surfaces = {{"left"}}};
  NodeContext context{kRig};
  StoredLog stored;
  std::ignore = load_voter_snapshot(context, std::string(bytes), stored.log);
  std::ignore = restore_log_prefix(context, bytes, MemorySegments(), stored);
}
