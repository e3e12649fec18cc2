#include "voter/voter_snapshot.h"

#include "wire/state_codec.h"

namespace cuelock {

/// UndecidedRequest::record.
template <>
inline constexpr bool kIsRelinkedPointer<RequestRecord*> = true;

namespace {

using VoterImagePair = std::pair<VoterStateMachine::Image, SnapshotBuilder::Image>;

}  // namespace

std::string encode_voter_state(const VoterState& state) {
  return encode_state(state);
}

PageStore::SnapshotEncoder make_voter_snapshot_encoder(const VoterStateMachine& state_machine,
                                                       const SnapshotBuilder& playback) {
  return [images = std::make_shared<const VoterImagePair>(state_machine.copy_image(),
                                                          playback.copy_image())] {
    return StoredSnapshot{.state_bytes = encode_state(*images),
                          .page_numbers = images->first.requests.list_pages()};
  };
}

VoterImages load_voter_snapshot(NodeContext& context, const std::optional<std::string>& state_bytes,
                                const Log& log) {
  if (!state_bytes) return {};
  VoterImagePair images{{.state = VoterState(context.rig)}, {}};
  auto& [state_machine, playback] = images;
  const bool is_valid = decode_state(*state_bytes, images) &&
                        log.contains(state_machine.position) &&
                        log.contains(playback.read_position);
  context.record_event(is_valid ? "stored_snapshot_loaded" : "stored_snapshot_ignored");
  if (!is_valid) return {};
  return {std::move(state_machine), std::move(playback)};
}

}  // namespace cuelock
