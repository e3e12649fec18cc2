#include "client/version_prefix.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

TEST(VersionPrefix, AcceptsOnlyAUniquePrefix) {
  const std::vector versions{MediaVersion(0xab12ULL << 48U), MediaVersion(0xab34ULL << 48U)};
  EXPECT_EQ(resolve_version_prefix("AB3", versions), versions[1]);
  EXPECT_EQ(resolve_version_prefix("ab12000000000000", versions), versions[0]);
  EXPECT_FALSE(resolve_version_prefix("ab", versions));
  EXPECT_FALSE(resolve_version_prefix("12", versions));
  EXPECT_FALSE(resolve_version_prefix("", std::span(versions).first(1)));
}

}  // namespace
}  // namespace cuelock
