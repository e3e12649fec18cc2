#pragma once

// Verifies what a stopped cluster left on its disks.

#include <filesystem>
#include <functional>
#include <optional>

#include "base/result.h"
#include "config/cluster_config.h"
#include "verify/verifier.h"

namespace cuelock {

struct VerifyOptions {
  /// The defaults are kHistoryFileName and kStallsFileName in the cluster directory, if present.
  std::optional<std::filesystem::path> history_file;
  std::optional<std::filesystem::path> stalls_file;
  /// If set, receives every tick in order. A tick's nominal start is `presented_at - lateness`.
  std::function<void(const ClosedTick&)> observe_tick;
  /// If set, receives each tick of a rig with sink pairs just before `observe_tick`.
  std::function<void(const DisplayedTick&)> observe_displayed_tick;
  /// If set, receives every logged request in log order, after the last tick.
  RequestObserver observe_request;
  /// Limits the report and the observers to the performance with this number. The default is the
  /// one that `collect --latest` copied.
  std::optional<std::int64_t> performance;
  /// Limits them to these ticks and entries instead; see Verifier::select_range.
  std::optional<RecordedPerformance> range;
};

/// From VerifyOptions::history_file or its default; empty if the recording has no history.
[[nodiscard]] Result<ClientHistory> read_recorded_history(const ClusterConfig& config,
                                                          const VerifyOptions& options = {});

/// Fails if an input cannot be read. A damaged frame log is a violation in the report.
[[nodiscard]] Result<VerificationReport> verify_recording(const ClusterConfig& config,
                                                          const VerifyOptions& options = {});

}  // namespace cuelock
