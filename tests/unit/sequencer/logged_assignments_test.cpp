#include "sequencer/logged_assignments.h"

#include <gtest/gtest.h>

namespace cuelock {
namespace {

TEST(LoggedAssignments, AppendsOnceAGenerationBeyondThoseThatARestoreHasLost) {
  const HostAssignment assignment{NodeId(0), 3, "spare-1"};
  LoggedAssignments logged;
  EXPECT_TRUE(logged.can_append(assignment, {}));
  logged.add_assignment(LogIndex(1), assignment);
  for (const std::int64_t generation : {1, 2, 3})
    EXPECT_FALSE(logged.can_append({NodeId(0), generation, "spare-2"}, {}));
}

}  // namespace
}  // namespace cuelock
