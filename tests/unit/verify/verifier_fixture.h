#pragma once

#include <gmock/gmock.h>

#include "verify/report_format.h"
#include "verify/sample_show.h"

namespace cuelock {

class VerifierFixture : public testing::Test, public SampleShow {
 protected:
  /// Verifies the show into `report`, and expects that exactly the `expected` checks fail.
  void expect_violations(const std::set<Check>& expected) {
    report = verify_show();
    std::set<Check> actual;
    for (const auto& [check, violations] : report.violations) actual.insert(check);
    EXPECT_TRUE(actual == expected) << format_report_text(report);
    EXPECT_EQ(report.has_passed(), expected.empty());
  }

  VerificationReport report;
};

}  // namespace cuelock
