#include "wire/message_bundle.h"

#include <gtest/gtest.h>

#include "support/core_fixtures.h"
#include "wire/message_codec.h"
#include "wire/operation_codec.h"

namespace cuelock::fixtures {
namespace {

struct MessageBundleTest : testing::Test {
  std::vector<std::string> encoded_messages;
  MessageBundle bundle;

  MessageBundleTest() {
    Log log;
    for (int index = 0; index < 1000; ++index)
      log.append_entry(encode_entry(Term(1), make_stamped_cue(fmt::format("cue-{}", index), 50)));
    for (auto& slice : log.copy_batch({}, log.get_last_index()))
      encoded_messages.push_back(encode_message(FeedUpdate{std::move(slice)}));
    encoded_messages.resize(kMaxBundleMessageCount);
    bundle = make_bundle(
        std::vector<std::string_view>(encoded_messages.begin(), encoded_messages.end()));
  }
};

TEST_F(MessageBundleTest, FullSlicesShrinkAndExpandUnchanged) {
  EXPECT_TRUE(std::ranges::all_of(encoded_messages, can_bundle));
  EXPECT_LT(encode_message(bundle).size(), 4 * kDatagramPayloadBudget);
  std::vector<std::string> expanded;
  std::ranges::transform(expand_bundle(bundle).value(), std::back_inserter(expanded),
                         encode_message);
  EXPECT_EQ(expanded, encoded_messages);
}

TEST_F(MessageBundleTest, RejectsTruncatedOrOversizedContent) {
  auto truncated = bundle;
  truncated.compressed_bytes.pop_back();
  EXPECT_FALSE(expand_bundle(truncated));
  bundle.sizes.push_back(1);
  EXPECT_FALSE(expand_bundle(bundle));
  const std::string large(1'000'000, '\0');
  EXPECT_FALSE(expand_bundle(make_bundle(std::array{std::string_view(large)})));
}

}  // namespace
}  // namespace cuelock::fixtures
