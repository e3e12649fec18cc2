#include <gmock/gmock.h>

#include <csignal>

#include "system/notifier.h"
#include "system/worker_thread.h"

namespace cuelock {
namespace {

TEST(Notifier, MergesNotifications) {
  Notifier notifier;
  EXPECT_FALSE(wait_until_readable(notifier.get_descriptor(), -1s));
  notifier.notify();
  notifier.notify();
  EXPECT_TRUE(wait_until_readable(notifier.get_descriptor(), 0s));
  EXPECT_TRUE(notifier.consume_notifications());
  EXPECT_FALSE(notifier.consume_notifications());
}

TEST(TerminationSignal, StaysSetAfterASignal) {
  for (const int signal : {SIGINT, SIGTERM}) {
    // The signal mask and the pending signal end with the thread.
    std::thread([signal] {
      const TerminationSignal termination;
      EXPECT_FALSE(termination.wait_for(0s));
      std::raise(signal);
      EXPECT_TRUE(termination.wait_for(0s));
      EXPECT_TRUE(termination.wait_for(0s));
    }).join();
  }
}

TEST(WorkerThread, RunsAllTasksInOrderBeforeItEnds) {
  std::vector<int> values;
  {
    WorkerThread worker("test");
    for (const int value : {1, 2, 3}) worker.post_task([&, value] { values.push_back(value); });
  }
  EXPECT_THAT(values, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace cuelock
