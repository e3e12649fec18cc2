#include "system/address.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

TEST(Address, ResolvesNumbersAndNames) {
  const sockaddr_in address = resolve_address("127.1.2.3", 7810).value();
  EXPECT_EQ(ntohl(address.sin_addr.s_addr), 0x7f010203);
  EXPECT_EQ(ntohs(address.sin_port), 7810);
  EXPECT_TRUE(is_local_address(address.sin_addr));
  EXPECT_EQ(ntohl(resolve_address("localhost", 1).value().sin_addr.s_addr), INADDR_LOOPBACK);
}

TEST(Address, RejectsIpv6) {
  EXPECT_FALSE(resolve_address("::1", 1));
}

}  // namespace
}  // namespace cuelock
