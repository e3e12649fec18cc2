#pragma once

// The rig of a running cluster, which a cluster directory may know only in an earlier revision.

#include "deploy/rig_file.h"
#include "maintenance/messages.h"
#include "showfile/show_file.h"

namespace cuelock {

using LayoutStates = std::map<NodeId, Result<LayoutState>>;

/// Asks `endpoints` in parallel. Unless `layout` is empty, each installs it first.
[[nodiscard]] LayoutStates fetch_layout_states(const ClusterConfig& config,
                                               const std::vector<NodeId>& endpoints,
                                               const std::string& layout = {});

/// `config` with the highest revision of the layout that a voter has. Fails
/// unless a majority answers.
[[nodiscard]] Result<ClusterConfig> fetch_running_config(const ClusterConfig& config);

/// The loaded show, with the surfaces and the assets of `config`.
[[nodiscard]] Result<ShowFile> fetch_loaded_show(const ClusterConfig& config);

/// The rig file for `config` and the `groups` of its show, without the removed surfaces.
[[nodiscard]] Result<std::string> format_rig_file(const ClusterConfig& config,
                                                  const std::vector<SurfaceGroup>& groups);

/// That file for the running cluster and its loaded show.
[[nodiscard]] Result<std::string> export_rig_file(const ClusterConfig& config);

}  // namespace cuelock
