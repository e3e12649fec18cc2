#include "media/verification_pass.h"

#include "media/media_fixture.h"

namespace cuelock {
namespace {

class VerificationPassTest : public MediaFixture {
 protected:
  void start_pass(std::int64_t rate) {
    pass.emplace(*reader, RateLimiter(schedule, pause_end, rate), [this] { changed.notify(); });
  }

  MediaStatus run_pass() {
    start_pass(0);
    while (!pass->is_complete() && wait_until_readable(changed.get_descriptor(), 60s)) {
      changed.consume_notifications();
    }
    return pass->get_status();
  }

  std::unique_ptr<ChunkReader> reader = open_reader().value();
  Schedule schedule;
  Schedule pause_end;
  Notifier changed;
  std::optional<VerificationPass> pass;
};

TEST_F(VerificationPassTest, VerifiesEveryByte) {
  const MediaStatus status = run_pass();
  EXPECT_EQ(status.phase, MediaPhase::kVerified);
  EXPECT_EQ(status.verified_bytes, 1642 * 4096);
}

TEST_F(VerificationPassTest, CountsCorruptTruncatedAndMissingChunks) {
  std::filesystem::remove(get_path(kShortAsset));
  flip_bit(get_path(kLongAsset), kExtentBytes);
  std::filesystem::resize_file(get_path(kLongAsset), (398 * kChunkBytes) + 1);
  const MediaStatus status = run_pass();
  EXPECT_EQ(status.phase, MediaPhase::kRepairing);
  EXPECT_EQ(status.damaged_chunk_count, 11 + 1 + 2);
  EXPECT_FALSE(pass->is_damaged(1));
  EXPECT_TRUE(pass->is_damaged(2));
}

TEST_F(VerificationPassTest, StopsWhileItWaitsForItsRateLimit) {
  start_pass(100'000);
  EXPECT_EQ(pass->get_status().phase, MediaPhase::kVerifying);
  pass.reset();
  EXPECT_FALSE(changed.consume_notifications());
}

}  // namespace
}  // namespace cuelock
