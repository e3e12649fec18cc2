#include <gtest/gtest.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "control/stall_detector.h"
#include "control/stream_backlog.h"

namespace cuelock {
namespace {

TEST(StallDetector, SecondStallKeepsTheStartOfTheFirst) {
  for (const bool runs_between_stalls : {false, true}) {
    boost::asio::io_context context;
    StallDetector detector(context);
    const auto start_time = read_monotonic_clock();
    std::this_thread::sleep_for(100ms);
    const auto last_byte_time = read_monotonic_clock();
    EXPECT_LE(detector.get_arrival(last_byte_time).get_earliest(), start_time);
    if (runs_between_stalls) context.poll();
    std::this_thread::sleep_for(100ms);
    EXPECT_LE(detector.get_arrival(last_byte_time).get_earliest(), start_time);
  }
}

TEST(PeerCloseTest, MessageBeforeAnImmediateCloseKeepsItsTimeUnlessItIsEncrypted) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client(context);
  client.connect(acceptor.local_endpoint());
  auto server = acceptor.accept();
  const auto send_time = read_monotonic_clock();
  client.send(boost::asio::buffer("go"));
  client.close();
  std::array<char, 8> buffer{};
  for (boost::system::error_code error; !error;)
    server.read_some(boost::asio::buffer(buffer), error);
  const Arrival read{read_monotonic_clock(), 100s};
  for (const bool is_encrypted : {false, true}) {
    StreamBacklog backlog;
    const auto arrival = backlog.observe_message(
        backlog.exclude_peer_close(server.native_handle(), read, is_encrypted), false);
    EXPECT_GT(arrival.latest, send_time - 10s);
    EXPECT_EQ(arrival.get_earliest(), read.get_earliest());
    EXPECT_EQ(arrival.has_later_input, is_encrypted);
  }
}

/// Starts at the end of a stall of 10 s.
struct StreamBacklogTest : testing::Test {
  bool is_next_read_expired(Duration gap, std::size_t byte_count, Duration uncertainty = {}) {
    now += gap;
    return backlog.observe_read({now, uncertainty}, byte_count, now).is_expired(now);
  }

  LocalTime now{1h};
  StreamBacklog backlog;
};

TEST_F(StreamBacklogTest, IncludesTheInputThatWaitedInTheSender) {
  EXPECT_TRUE(is_next_read_expired(0ms, 4096, 10s));
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(is_next_read_expired(20ms, 4096));
  EXPECT_TRUE(is_next_read_expired(30ms, 100));
  EXPECT_FALSE(is_next_read_expired(30ms, 100));
}

TEST_F(StreamBacklogTest, SmallBacklogEndsWithItsRead) {
  EXPECT_TRUE(is_next_read_expired(0ms, 100, 10s));
  EXPECT_FALSE(is_next_read_expired(1ms, 4096));
}

TEST_F(StreamBacklogTest, EndsAlthoughEveryReadIsLarge) {
  EXPECT_TRUE(is_next_read_expired(0ms, 4096, 10s));
  for (int count = 0; count < 100; ++count) EXPECT_TRUE(is_next_read_expired(10ms, 4096));
  EXPECT_FALSE(is_next_read_expired(10ms, 4096));
}

}  // namespace
}  // namespace cuelock
