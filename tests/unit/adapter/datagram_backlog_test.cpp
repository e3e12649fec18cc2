#include <thread>

#include "support/shared_datagram.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// Two ports, and stalls that no StallDetector notices. Each datagram becomes a request.
class DatagramBacklogTest : public SharedDatagramTest {
 protected:
  static constexpr Duration kStallDuration = 10ms;

  void SetUp() override {
    const auto sockets = context_.listen_for_datagrams(
        {.is_on_all_voters = true}, [this](const ReceivedBytes& datagram, const auto& console) {
          hub_.submit_request({std::string(datagram.bytes), console, Cue()}, {datagram.arrival},
                              [](const Reply&) {});
        });
    for (const auto* socket : {sockets.front(), sockets.back()}) {
      sockaddr_in bound{};
      socklen_t size = sizeof(bound);
      ASSERT_EQ(::getsockname(socket->get_descriptor(), reinterpret_cast<sockaddr*>(&bound), &size),
                0);
      addresses_.push_back({Ipv4Address(ntohl(bound.sin_addr.s_addr)), ntohs(bound.sin_port)});
    }
    // The kernel enables receive timestamps in the background.
    for (bool has_timestamps = false; !has_timestamps;) {
      client_.send_bytes("probe", addresses_[0]);
      const auto latest = read_monotonic_clock() + (kStallDuration / 2);
      has_timestamps = read_after_stall(1).front().arrival.latest < latest;
    }
  }

  std::vector<ControlAttempt> read_after_stall(std::size_t request_count) {
    std::this_thread::sleep_for(kStallDuration);
    std::vector<ControlAttempt> attempts;
    while (attempts.size() < request_count) {
      hub_.get_io_context().run_one();
      std::ranges::move(hub_.take_input().attempts, std::back_inserter(attempts));
    }
    return attempts;
  }

  std::vector<SocketAddress> addresses_;
};

TEST_F(DatagramBacklogTest, LongBacklogOfOnePortPrecedesALaterDatagramOfAnother) {
  constexpr std::size_t kBacklogCount = 100;
  for (std::size_t count = 0; count < kBacklogCount; ++count)
    client_.send_bytes("go", addresses_[0]);
  // Exceeds the error of the conversion of a kernel timestamp.
  std::this_thread::sleep_for(kStallDuration);
  client_.send_bytes("stop", addresses_[1]);
  EXPECT_EQ(read_after_stall(kBacklogCount + 1).back().request.to_request().request_id, "stop");
}

TEST_F(DatagramBacklogTest, AnotherPortPassesABacklogOfOver64KiB) {
  constexpr std::size_t kBacklogCount = 40;
  for (std::size_t count = 0; count < kBacklogCount; ++count)
    client_.send_bytes(std::string(2048, 'x'), addresses_[0]);
  std::this_thread::sleep_for(kStallDuration);
  client_.send_bytes("stop", addresses_[1]);
  EXPECT_NE(read_after_stall(kBacklogCount + 1).back().request.to_request().request_id, "stop");
}

}  // namespace
}  // namespace cuelock
