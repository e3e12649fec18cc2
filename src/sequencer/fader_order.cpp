#include "sequencer/fader_order.h"

namespace cuelock {
namespace {

constexpr std::string_view kConsole = "faders";

std::optional<std::size_t> find_voter_index(const Request& request) {
  if (request.console != kConsole) return std::nullopt;
  for (std::size_t index = 0; index < kMaxVoterCount; ++index) {
    if (request.request_id.starts_with(fmt::format("{}-{}-", kConsole, index))) return index;
  }
  return std::nullopt;
}

/// The request_id without its sequence number.
std::string_view get_id_prefix(const Request& request) {
  return std::string_view(request.request_id).substr(0, request.request_id.rfind('-'));
}

}  // namespace

Request make_fader_request(const NodeContext& context, std::int64_t sequence, Cue cue) {
  return {fmt::format("{}-{}-{:016x}-{}", kConsole, context.id.value, context.incarnation.value,
                      sequence),
          std::string(kConsole), std::move(cue)};
}

void FaderOrder::add_request(const StampedRequest& stamped) {
  if (const auto index = find_voter_index(stamped.request))
    last_cues_.at(*index) = {std::string(get_id_prefix(stamped.request)), stamped.received_frame};
}

bool FaderOrder::is_overtaken(const StampedRequest& stamped) const {
  const auto index = find_voter_index(stamped.request);
  if (!index) return false;
  const auto& [id_prefix, received_frame] = last_cues_.at(*index);
  return stamped.received_frame <= received_frame && id_prefix != get_id_prefix(stamped.request);
}

}  // namespace cuelock
