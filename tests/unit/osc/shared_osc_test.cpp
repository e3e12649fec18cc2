#include "osc/osc_server.h"
#include "support/shared_datagram.h"

namespace cuelock {
namespace {

/// The time tags are in 2020, and are one second apart.
std::string encode_nested_bundle(const OscMessage& first, const OscMessage& second) {
  const auto add_size = [](const std::string& element) {
    return std::string(3, '\0') + static_cast<char>(element.size()) + element;
  };
  const auto make_header = [](char seconds) {
    return std::string("#bundle\0\xe2\0\0", 11) + seconds + std::string(4, '\0');
  };
  return make_header(0) + add_size(encode_osc_message(first)) +
         add_size(make_header(1) + add_size(encode_osc_message(second)));
}

TEST_F(SharedDatagramTest, EachTimeTagOfAnOscBundleHasItsOwnHash) {
  const OscServer server(context_, 0);
  const auto hashes = list_datagram_hashes(encode_nested_bundle({"/go/1"}, {"/go/2"}),
                                           {{"1"}, {"2"}}, kSharedOscIdPrefix);
  ASSERT_EQ(hashes.size(), 2);
  EXPECT_NE(hashes[0], hashes[1]);
}

}  // namespace
}  // namespace cuelock
