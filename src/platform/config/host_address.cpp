#include "config/host_address.h"

#include <unistd.h>

#include <boost/algorithm/string/predicate.hpp>
#include <climits>

#include "system/network_interfaces.h"

namespace cuelock {
namespace {

std::string_view get_first_label(std::string_view name) {
  return name.substr(0, name.find('.'));
}

std::vector<in_addr> list_remote_desks(const ControlConfig& control) {
  std::vector<in_addr> desks;
  for (const auto& [address, name] : control.console_names) desks.push_back({htonl(address.value)});
  for (const Subnet& subnet : control.allowed_sources) {
    if (subnet.mask != 0) desks.push_back({htonl(subnet.address.value)});
  }
  std::erase_if(desks, is_loopback_address);
  return desks;
}

}  // namespace

bool is_loopback_alias(const std::string& host, in_addr address) {
  constexpr std::uint32_t kDebianAlias = 0x7f000101;
  const auto label = get_first_label(host);
  if (!is_loopback_address(address) || is_numeric_host(host) || label == "localhost") return false;
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), name.size());
  return ntohl(address.s_addr) == kDebianAlias ||
         boost::iequals(label, get_first_label(name.data()));
}

std::optional<MachineAddress> select_machine_address(in_addr alias, const HostLookups& lookups,
                                                     const ControlConfig& control) {
  std::vector<in_addr> peers;
  bool has_running_lookup = false;
  bool has_unknown_host = false;
  for (const auto& [host, lookup] : lookups) {
    if (!lookup) has_running_lookup = true;
    if (!lookup || !*lookup) {
      has_unknown_host = true;
    } else if (!is_loopback_address((*lookup)->sin_addr)) {
      peers.push_back((*lookup)->sin_addr);
    }
  }
  // Desks may be on another network than the hosts, so they count only for a rig of one machine.
  if (peers.empty() && !has_unknown_host) peers = list_remote_desks(control);
  for (const in_addr peer : peers) {
    if (const auto source = find_source_address(peer, RouteScope::kLink)) return {{*source, true}};
  }
  auto interfaces = list_interface_addresses();
  std::erase_if(interfaces, std::mem_fn(&InterfaceAddress::is_loopback));
  if (has_unknown_host && interfaces.size() == 1)
    return {{{htonl(interfaces.front().address)}, false}};
  if (has_running_lookup) return std::nullopt;
  // A default route may be that of another network, while the rig's interface is still down.
  for (const in_addr peer : peers) {
    if (const auto source = find_source_address(peer, RouteScope::kAny)) return {{*source, false}};
  }
  return {{alias, peers.empty() && !has_unknown_host}};
}

}  // namespace cuelock
