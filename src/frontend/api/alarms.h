#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/request.h"
#include "model/status.h"

namespace cuelock {

struct Alarm {
  std::string_view code;
  /// What is wrong and what the operator should do.
  std::string message;
};

inline constexpr std::string_view kShowAssetMissingCode = "show_asset_missing";

/// The first assets that `show` plays and `media` lacks, each with a cue. Empty if there is none.
[[nodiscard]] std::string describe_missing_assets(const Show& show, const MediaSwitch& media,
                                                  const std::vector<Asset>& assets);

/// Raised if `show` plays an asset or a position that `media` lacks. `assets` supplies the names.
/// It reads every action, so a thread that forwards cues must not call it.
[[nodiscard]] std::optional<Alarm> find_asset_alarm(const Show& show, const MediaSwitch& media,
                                                    const std::vector<Asset>& assets);

/// The alarms in the `status` that `node` reported: voters, surfaces, the sink, then the show.
[[nodiscard]] std::vector<Alarm> list_alarms(const ClusterStatus& status, NodeId node,
                                             const Rig& rig,
                                             const std::optional<Alarm>& asset_alarm = {});

[[nodiscard]] std::string describe_miss(const CueMiss& cue, const Rig& rig);

}  // namespace cuelock
