#include "voter/voter_snapshot.h"

#include "storage/log_snapshot.h"
#include "wire/state_codec.h"

namespace cuelock {

/// UndecidedRequest::record.
template <>
inline constexpr bool kIsRelinkedPointer<RequestRecord*> = true;

namespace {

struct VoterImagePair {
  VoterStateMachine::Image state_machine;
  SnapshotBuilder::Image playback;
  std::optional<std::uint64_t> last_entry_hash;

  [[nodiscard]] LogPosition get_last_position() const {
    return std::max(state_machine.position, playback.read_position);
  }

  CUELOCK_STATE_FIELDS(state_machine, playback, last_entry_hash)
};

}  // namespace

std::string encode_voter_state(const VoterState& state) {
  return encode_state(state);
}

PageStore::SnapshotEncoder make_voter_snapshot_encoder(const VoterStateMachine& state_machine,
                                                       const SnapshotBuilder& playback,
                                                       const Log& log) {
  auto images = std::make_shared<VoterImagePair>(state_machine.copy_image(), playback.copy_image());
  images->last_entry_hash = hash_log_entry(log, images->get_last_position());
  return [images = std::move(images)] {
    return StoredSnapshot{.state_bytes = encode_state(*images),
                          .page_numbers = images->state_machine.requests.list_pages()};
  };
}

VoterImages load_voter_snapshot(NodeContext& context, const std::optional<std::string>& state_bytes,
                                const Log& log) {
  if (!state_bytes) return {};
  VoterImagePair images{{.state = VoterState(context.rig)}, {}};
  auto& [state_machine, playback, last_entry_hash] = images;
  const bool is_valid = decode_state(*state_bytes, images) &&
                        log.contains(state_machine.position) &&
                        log.contains(playback.read_position) &&
                        hash_log_entry(log, images.get_last_position()) == last_entry_hash;
  context.record_event(is_valid ? "stored_snapshot_loaded" : "stored_snapshot_ignored");
  if (!is_valid) return {};
  return {std::move(state_machine), std::move(playback)};
}

}  // namespace cuelock
