#pragma once

// Debian's /etc/hosts maps a machine's own name to 127.0.1.1, at which no other machine can reach
// it. The address that the others know is then the one from which this machine reaches them.

#include "config/cluster_config.h"
#include "system/address.h"

namespace cuelock {

/// The last lookup of each host of a rig; unset while the first one is running.
using HostLookups = std::map<std::string, std::optional<Result<sockaddr_in>>>;

struct MachineAddress {
  in_addr address{};
  /// If false, a later lookup or a new interface may give a better one.
  bool is_final = true;
};

/// Whether `host` names this machine and has resolved to the loopback `address`.
[[nodiscard]] bool is_loopback_alias(const std::string& host, in_addr address);

/// Replaces the address `alias` of a loopback alias. Unset if that needs a running lookup.
[[nodiscard]] std::optional<MachineAddress> select_machine_address(in_addr alias,
                                                                   const HostLookups& lookups,
                                                                   const ControlConfig& control);

}  // namespace cuelock
