#pragma once

#include <map>

#include "model/arrival.h"
#include "model/node.h"

namespace cuelock {

/// Turns the commands that reach one node into writes, with versions from a hybrid logical clock.
class RegisterWriter {
 public:
  RegisterWriter(const NodeContext& context, const OutputRegisters& registers)
      : context_(context), registers_(registers) {}

  /// `current_version` is an upper bound of the show time now, or the default if that is unknown.
  /// The first write is that of the command's own register.
  [[nodiscard]] std::vector<RegisterWrite> make_writes(SinkVerb verb, NodeId player,
                                                       Arrival arrival,
                                                       RegisterVersion current_version);

 private:
  /// Whether a mute from another node or stream may have arrived after the restore at `version`.
  [[nodiscard]] bool may_precede_mute(RegisterVersion version, Arrival arrival) const;

  const NodeContext& context_;
  const OutputRegisters& registers_;
  LocalTime last_arrival_ = kDistantPast;
  RegisterVersion last_version_;
  /// Of the last write by another node that a command has found, if that was a mute.
  RegisterVersion other_mute_version_;
  /// By Arrival::stream_id, the last mute that no restore of that stream has followed.
  std::map<std::uint64_t, RegisterVersion> stream_mute_versions_;
};

}  // namespace cuelock
