#include "system/network_interfaces.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <bit>
#include <memory>

namespace cuelock {

std::vector<InterfaceAddress> list_interface_addresses() {
  const auto read_address = [](const sockaddr* address) {
    return ntohl(std::bit_cast<sockaddr_in>(*address).sin_addr.s_addr);
  };
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> list(first, &::freeifaddrs);
  std::vector<InterfaceAddress> addresses;
  for (const ifaddrs* entry = first; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr || entry->ifa_addr->sa_family != AF_INET) continue;
    addresses.push_back({static_cast<int>(::if_nametoindex(entry->ifa_name)),
                         read_address(entry->ifa_addr), read_address(entry->ifa_netmask),
                         (entry->ifa_flags & IFF_LOOPBACK) != 0});
  }
  return addresses;
}

int find_interface_index(std::uint32_t address) {
  for (const InterfaceAddress& local : list_interface_addresses()) {
    // The loopback interface has every address of its subnet.
    if (((local.address ^ address) & (local.is_loopback ? local.mask : ~0U)) == 0)
      return local.interface_index;
  }
  return 0;
}

}  // namespace cuelock
