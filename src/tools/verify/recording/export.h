#pragma once

// The exports of a recorded show; docs/operating/verification.md has their formats. Each writes
// what is readable, and returns a description of the rest.

#include <ostream>

#include "verify/recording/cluster_files.h"

namespace cuelock {

enum class CueExport : std::uint8_t {
  kCues,              ///< Cues, steps and media switches, in log order.
  kCuesAndTransport,  ///< Also the transport commands, and all in execution order.
};

/// JSON Lines of what was released and not cancelled.
[[nodiscard]] Result<DamageList> export_cues(const ClusterConfig& config, std::ostream& output,
                                             CueExport content);

/// CSV with one row for each record and each blank: of that sink, or of the displays if `sink_name`
/// is empty.
[[nodiscard]] Result<DamageList> export_frames(const ClusterConfig& config, std::ostream& output,
                                               const std::string& sink_name);

/// CSV with one row for each tick and each assertion of each sink.
[[nodiscard]] Result<DamageList> export_ticks(const ClusterConfig& config, std::ostream& output);

}  // namespace cuelock
