#pragma once

#include <cstdint>
#include <vector>

namespace cuelock {

/// An IPv4 address of a network interface. `address` and `mask` are in host byte order.
struct InterfaceAddress {
  int interface_index = 0;
  std::uint32_t address = 0;
  std::uint32_t mask = 0;
  bool is_loopback = false;
};

/// Empty if the kernel refuses the query.
[[nodiscard]] std::vector<InterfaceAddress> list_interface_addresses();

/// The interface that has `address`, which is in host byte order, or 0.
[[nodiscard]] int find_interface_index(std::uint32_t address);

}  // namespace cuelock
