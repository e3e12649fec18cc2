#pragma once

#include <functional>

#include "system/address.h"
#include "system/notifier.h"

namespace cuelock {

struct ConnectedSocket {
  FileDescriptor socket;
  /// The index of the address that has answered.
  std::size_t network = 0;
};

/// Returns a non-blocking TCP socket for the given network. It may throw std::system_error.
using SocketFactory = std::function<FileDescriptor(std::size_t network)>;

/// Connects to whichever address of a host answers first, as in RFC 8305. A silent network delays
/// the attempt on the next one by 5 ms. Throws std::system_error if every attempt fails, after
/// `timeout`, and on a stop request.
[[nodiscard]] ConnectedSocket connect_to_host(const HostAddresses& addresses,
                                              const SocketFactory& make_socket, Duration timeout,
                                              const StopSignal& stop);

}  // namespace cuelock
