#include "media/host_budget.h"

#include <gtest/gtest.h>

#include "system/temporary_directory.h"

namespace cuelock {
namespace {

/// Two mappings of one file, as two processes have.
class HostBudgetTest : public testing::Test {
 protected:
  static RateLimiter make_limiter(const HostBudget& budget, std::int64_t rate = 1000) {
    return {budget.get_schedules().verification, budget.get_schedules().pause_end, rate};
  }

  TemporaryDirectory directory;
  HostBudget first{directory.get_path() / "budget"};
  HostBudget second{directory.get_path() / "budget"};
};

TEST_F(HostBudgetTest, SharesOneRateAndSavesNoCredit) {
  EXPECT_EQ(make_limiter(first).reserve_bytes(500, 1h), 0s);
  EXPECT_EQ(make_limiter(second).reserve_bytes(500, 1h), 500ms);
  EXPECT_EQ(make_limiter(first).reserve_bytes(500, 1h + 100ms), 900ms);
  EXPECT_EQ(make_limiter(first).reserve_bytes(500, 2h), 0s);
  EXPECT_EQ(make_limiter(first).reserve_bytes(500, 2h), 500ms);
}

TEST_F(HostBudgetTest, RefusesAFileOfAnotherUser) {
  const auto path = directory.get_path() / "budget";
  if (::chown(path.c_str(), ::geteuid() + 1, ::getegid()) != 0) GTEST_SKIP() << "needs CAP_CHOWN";
  EXPECT_THROW(HostBudget{path}, std::system_error);
}

TEST_F(HostBudgetTest, PausesThrottledReadersAfterASlowOperation) {
  first.report_latency(HostBudget::kSlowLatency);
  EXPECT_EQ(second.get_schedules().pause_end.load(), 0s);
  first.report_latency(HostBudget::kSlowLatency + 1ns);
  const Duration now = second.get_schedules().pause_end.load() - 150ms;
  EXPECT_EQ(make_limiter(second).reserve_bytes(1, now), 150ms);
  EXPECT_EQ(make_limiter(second, 0).reserve_bytes(1, now), 0s);
}

TEST_F(HostBudgetTest, RecoversFromABackwardClockStep) {
  first.report_latency(1s);
  EXPECT_EQ(make_limiter(first).reserve_bytes(500, 2h), 0s);
  EXPECT_EQ(make_limiter(first).reserve_bytes(500, 1h), 0s);
}

}  // namespace
}  // namespace cuelock
