#include "wire/secure_channel.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "support/core_fixtures.h"

namespace cuelock::fixtures {
namespace {

using enum SecureChannel::Disposition;

struct SecureChannelTest : testing::Test {
  Rig rig = make_rig();
  SecureChannel::Key key{1, 2, 3};
  SecureChannel sender{key, rig, NodeId(0), Incarnation(10)};
  SecureChannel receiver{key, rig, NodeId(1), Incarnation(11)};
  std::mt19937 random{key[0]};

  void SetUp() override {
    const auto first = receiver.open_datagram(seal_message("first"));
    ASSERT_EQ(first.disposition, kNeedsHandshake);
    ASSERT_EQ(
        sender.open_datagram(receiver.seal_handshake(first.sender, first.incarnation)).disposition,
        kPeerRestarted);
  }

  std::string seal_message(std::string_view message, bool padded = false) {
    std::string output;
    sender.seal_message(NodeId(1), message, padded, output);
    return output;
  }

  std::vector<std::string> seal_datagrams(std::string_view message) {
    const auto batch = seal_message(message);
    std::vector<std::string> datagrams;
    for (std::size_t offset = 0; offset < batch.size(); offset += kMaxDatagramBytes)
      datagrams.push_back(batch.substr(offset, kMaxDatagramBytes));
    return datagrams;
  }

  std::multiset<std::string> open_datagrams(const std::vector<std::string>& datagrams) {
    std::multiset<std::string> messages;
    for (const auto& datagram : datagrams) {
      const auto opened = receiver.open_datagram(datagram);
      if (opened.disposition == kMessage) messages.emplace(opened.message);
    }
    return messages;
  }
};

TEST_F(SecureChannelTest, AcceptsReorderedDatagramsOnce) {
  const auto first = seal_message("one", true);
  const auto second = seal_message("two");
  EXPECT_EQ(first.size(), kMaxDatagramBytes);
  EXPECT_EQ(receiver.open_datagram(second).message, "two");
  EXPECT_EQ(receiver.open_datagram(first).message, "one");
  EXPECT_EQ(receiver.open_datagram(first).disposition, kDuplicate);
  EXPECT_EQ(receiver.open_datagram(second).disposition, kDuplicate);
}

TEST_F(SecureChannelTest, DeliversOnceFromALossyNetworkAndOneThatLagsBy1000Datagrams) {
  constexpr std::size_t kLagCount = 1000;
  std::multiset<std::string> expected;
  std::vector<std::string> sealed;
  std::vector<std::string> arrivals;
  for (std::size_t index = 0; index < 5 * kLagCount; ++index) {
    if (index < 4 * kLagCount) {
      sealed.push_back(seal_message(*expected.insert(std::to_string(index))));
      if (random() % 5 != 0) arrivals.push_back(sealed.back());
    }
    if (index >= kLagCount) arrivals.push_back(sealed[index - kLagCount]);
  }
  EXPECT_EQ(open_datagrams(arrivals), expected);
}

TEST_F(SecureChannelTest, DamagedCopyDoesNotSuppressTheIntactOne) {
  EXPECT_EQ(receiver.open_datagram(seal_message("one")).message, "one");
  const auto datagram = seal_message("two");
  auto damaged = datagram;
  ++damaged.back();
  EXPECT_EQ(receiver.open_datagram(damaged).disposition, kUnauthenticated);
  EXPECT_EQ(receiver.open_datagram(datagram).message, "two");
  EXPECT_EQ(receiver.open_datagram(damaged).disposition, kDuplicate);
}

TEST_F(SecureChannelTest, RejectsAReplayAfterTheReceiverRestarts) {
  SecureChannel restarted(key, rig, NodeId(1), Incarnation(12));
  EXPECT_EQ(restarted.open_datagram(seal_message("one")).disposition, kNeedsHandshake);
}

TEST_F(SecureChannelTest, RejectsEveryChangedByteAndEveryTruncation) {
  const auto datagram = seal_message("one");
  for (std::size_t index = 0; index < datagram.size(); ++index) {
    auto changed = datagram;
    ++changed[index];
    EXPECT_EQ(receiver.open_datagram(changed).disposition, kUnauthenticated);
    EXPECT_EQ(receiver.open_datagram(datagram.substr(0, index)).disposition, kUnauthenticated);
  }
}

TEST_F(SecureChannelTest, RejectsAnotherKeyRigOrReceiver) {
  for (auto other : {SecureChannel({9}, rig, NodeId(1), Incarnation(11)),
                     SecureChannel(key, make_rig(3, 4), NodeId(1), Incarnation(11)),
                     SecureChannel(key, rig, NodeId(2), Incarnation(11))}) {
    EXPECT_EQ(other.open_datagram(seal_message("one")).disposition, kUnauthenticated);
  }
}

TEST_F(SecureChannelTest, ReassemblesFragmentsOfOneMessageOnly) {
  const auto incomplete = seal_message(std::string(2000, 'a'));
  const auto expected = std::string(1500, 'b') + std::string(500, 'c');
  const auto datagrams = seal_message(expected);
  EXPECT_EQ(receiver.open_datagram(incomplete.substr(0, kMaxDatagramBytes)).disposition, kConsumed);
  EXPECT_EQ(receiver.open_datagram(datagrams.substr(kMaxDatagramBytes)).disposition, kConsumed);
  EXPECT_EQ(receiver.open_datagram(datagrams.substr(0, kMaxDatagramBytes)).message, expected);
}

TEST_F(SecureChannelTest, RetransmissionsWithOtherLastBytesRepairLostFragments) {
  for (int attempt = 0; attempt < 10; ++attempt) {
    const auto message = std::string(300'000, 'a') + std::to_string(attempt);
    auto datagrams = seal_datagrams(message);
    std::erase_if(datagrams, [&](const auto&) { return random() % 5 == 0; });
    const auto received = open_datagrams(datagrams);
    if (received.empty()) continue;
    EXPECT_TRUE(received == std::multiset{message});
    return;
  }
  FAIL() << "10 transmissions with 20% loss delivered no message";
}

TEST_F(SecureChannelTest, ReassemblesLargeMessagesThatSeveralPeersSendAtOnce) {
  std::multiset<std::string> expected;
  std::vector<std::string> datagrams;
  for (const int peer : {2, 3, 4, 5}) {
    sender = SecureChannel(key, rig, NodeId(peer), Incarnation(20 + peer));
    SetUp();
    const auto message = expected.emplace(2'000'000, static_cast<char>(peer));
    std::ranges::move(seal_datagrams(*message), std::back_inserter(datagrams));
  }
  // The datagrams of each peer stay in order.
  const auto count_per_peer = datagrams.size() / expected.size();
  std::vector<std::string> interleaved;
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    interleaved.push_back(
        datagrams[(index % expected.size() * count_per_peer) + (index / expected.size())]);
  }
  EXPECT_TRUE(open_datagrams(interleaved) == expected);
}

TEST_F(SecureChannelTest, ReassemblesInterleavedMessagesOnceEach) {
  const std::multiset expected{std::string(9000, 'a'), std::string(9000, 'a'),
                               std::string(20'000, 'a'), std::string(9000, 'b')};
  for (int round = 0; round < 100; ++round) {
    std::vector<std::string> datagrams;
    for (const auto& message : expected)
      std::ranges::move(seal_datagrams(message), std::back_inserter(datagrams));
    std::ranges::shuffle(datagrams, random);
    ASSERT_TRUE(open_datagrams(datagrams) == expected);
    ASSERT_TRUE(open_datagrams(datagrams).empty());
  }
}

}  // namespace
}  // namespace cuelock::fixtures
