#pragma once

#include "deploy/rig_file.h"

namespace cuelock {

/// Writes inventory.json and playbook.yml beside the hosts' directories. The inventory also lists,
/// without units, the machines of `former_endpoints` that `plan` lacks. Throws std::system_error.
void write_ansible_files(const RigPlan& plan, std::span<const NodeConfig> former_endpoints,
                         const std::filesystem::path& directory);

[[nodiscard]] std::string format_unit_name(std::string_view endpoint_name);

}  // namespace cuelock
