#include "transfer/receive_window.h"

#include <linux/pkt_sched.h>
#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "system/clock.h"
#include "system/socket.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr Duration kWindowUpdateInterval = 10ms;
constexpr int kMaxWindowBytes = 4 << 20;
/// A smaller window would make the sender wait for delayed acknowledgements.
constexpr int kMinWindowSegmentCount = 4;

}  // namespace

void ReceiveWindow::update_window(int socket, std::size_t byte_count) {
  const auto read_bytes = std::exchange(read_bytes_, read_bytes_ + byte_count);
  const LocalTime now = read_monotonic_clock();
  if (update_time_ && now < *update_time_ + kWindowUpdateInterval) return;
  int queued_bytes = 0;
  check_system_call(::ioctl(socket, SIOCINQ, &queued_bytes), "ioctl");
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  check_system_call(::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &info_size), "getsockopt");
  min_round_trip_ = std::min<Duration>(min_round_trip_, 1us * info.tcpi_rtt);
  const auto arrived_bytes = read_bytes + queued_bytes;
  const auto new_bytes = arrived_bytes - std::exchange(arrived_bytes_, arrived_bytes);
  if (update_time_) {
    // While the window limits the rate, it grows by the ratio of this time to the round trip.
    const auto window = new_bytes * (min_round_trip_ + kMaxQueueDelay) / (now - *update_time_);
    window_ = std::clamp<std::int64_t>(window, window_, kMaxWindowBytes);
  } else {
    // The kernel raises the limit of a socket whose buffer it sizes by itself.
    set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, kMaxWindowBytes);
    // With so small a window, an acknowledgement must not wait behind this host's own upload.
    set_socket_option(socket, SOL_SOCKET, SO_PRIORITY, TC_PRIO_BESTEFFORT);
    window_ = std::int64_t{kMinWindowSegmentCount} * info.tcpi_advmss;
  }
  update_time_ = now;
  set_socket_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, static_cast<int>(window_));
}

}  // namespace cuelock
