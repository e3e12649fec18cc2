#include "runtime/redundant_socket.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace cuelock {
namespace {

constexpr std::size_t kSegmentBytes = 64;

HostAddresses make_addresses(const std::string& first_host, const std::string& second_host) {
  return {resolve_address(first_host, 0).value(), resolve_address(second_host, 0).value()};
}

class RedundantSocketTest : public testing::Test {
 protected:
  struct Copy {
    std::string datagram;
    LocalTime arrival;
    std::size_t network = 0;
  };

  void SetUp() override {
    for (std::size_t network = 0; network < kMaxNetworkCount; ++network) {
      socklen_t size = sizeof(sockaddr_in);
      ::getsockname(receiver_.get_descriptor(network),
                    reinterpret_cast<sockaddr*>(&addresses_[network]), &size);
    }
  }

  std::vector<Copy> receive_copies(std::size_t count) {
    std::vector<Copy> copies;
    const auto add_copy = [&](std::string_view datagram, LocalTime arrival, std::size_t network) {
      copies.push_back({std::string(datagram), arrival, network});
    };
    while (copies.size() < count) receiver_.receive_datagrams(add_copy, kDistantFuture);
    return copies;
  }

  HostAddresses addresses_ = make_addresses("127.0.0.1", "127.0.0.2");
  RedundantSocket receiver_{addresses_, kSegmentBytes};
};

TEST_F(RedundantSocketTest, MergesABacklogOfBothNetworksByArrival) {
  constexpr std::size_t kRunCount = 20;
  RedundantSocket sender(replace_port(addresses_, 0), kSegmentBytes);
  // Each run exceeds what one system call reads.
  for (const std::size_t network : {1, 0, 1, 0}) {
    for (std::size_t index = 0; index < kRunCount; ++index)
      sender.find_socket(network)->send_batch(addresses_[network], "datagram");
  }
  EXPECT_TRUE(std::ranges::is_sorted(receive_copies(4 * kRunCount), {}, &Copy::arrival));
}

TEST_F(RedundantSocketTest, SendsOnTheSecondNetworkWhileTheFirstHasNoInterface) {
  // The kernel has no route from this address, so it sends nothing.
  RedundantSocket sender(make_addresses("192.0.2.1", "127.0.0.3"), kSegmentBytes);
  sender.send_batch(addresses_, "datagram");
  EXPECT_THAT(receive_copies(1),
              testing::ElementsAre(testing::FieldsAre("datagram", testing::_, 1)));
}

}  // namespace
}  // namespace cuelock
