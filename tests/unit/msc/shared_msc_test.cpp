#include "msc/msc_inputs.h"
#include "support/shared_datagram.h"

namespace cuelock {
namespace {

using namespace std::string_view_literals;

TEST_F(SharedDatagramTest, MscRequestIdDoesNotDependOnAnIgnoredMessage) {
  config_.msc_inputs = {{.endpoint = {.is_on_all_voters = true}}};
  open_msc_inputs(context_);
  constexpr auto kTwoGos = "\xf0\x7f\x7f\x02\x7f\x01\x31\xf7\xf0\x7f\x7f\x02\x7f\x01\x32\xf7"sv;
  const auto hashes = list_datagram_hashes(kTwoGos, {{"1"}, {"2"}}, kSharedMscIdPrefix);
  ASSERT_EQ(hashes.size(), 2);
  EXPECT_NE(hashes[0], hashes[1]);
  EXPECT_EQ(list_datagram_hashes(kTwoGos, {{"2"}}, kSharedMscIdPrefix), std::vector{hashes[1]});
}

}  // namespace
}  // namespace cuelock
