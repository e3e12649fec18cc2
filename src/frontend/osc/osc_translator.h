#pragma once

// The address space of docs/reference/osc.md.

#include "adapter/console_command.h"
#include "api/name_index.h"
#include "osc/osc_codec.h"

namespace cuelock {

/// A later time tag is refused: it almost always comes from a sender whose clock is wrong.
inline constexpr Duration kTimeTagHorizon = 60s;

/// The commands of a packet that have one time tag.
struct OscBatch {
  /// That of the first message, for the reply.
  std::string address;
  /// Zero if the time tag is immediate or past.
  Duration delay{};
  ConsoleCommand command;
  /// That of the first message.
  OscTimeTag time_tag = kImmediateTimeTag;
};

/// A message that concerns only its sender's session.
struct OscSessionMessage {
  enum class Type : std::uint8_t {
    kThump,
    kVersion,
    kConnect,
    kDisconnect,
    kUpdates,
    kAlwaysReply,
    kReplyPort
  };

  std::string address;
  Type type = Type::kThump;
  std::int64_t value = 0;
  /// kUpdates: the surface whose layers are included.
  std::optional<SurfaceId> surface;
};

struct OscTranslation {
  std::vector<OscSessionMessage> session_messages;
  std::vector<OscBatch> batches;
};

/// Fails as a whole if any message is invalid. `now` is the wall-clock time of the packet's
/// arrival. Past time tags share one batch unless `is_shared`: every voter must divide a shared
/// packet equally, whatever its wall clock.
[[nodiscard]] Result<OscTranslation> translate_osc_messages(
    const std::vector<OscMessage>& messages, const Show& show, const NameIndex& names,
    std::chrono::system_clock::time_point now, bool is_shared = false);

}  // namespace cuelock
