#include "control/media_name_reader.h"

#include <gmock/gmock.h>

#include <boost/asio/executor_work_guard.hpp>

namespace cuelock {
namespace {

TEST(MediaNameReader, DeliversTheResultOfAHungReadLaterAndReadsAgain) {
  boost::asio::io_context context;
  const auto work = boost::asio::make_work_guard(context);
  std::promise<void> disk_recovery;
  std::vector<MediaVersion> versions;
  MediaNameReader reader(
      context,
      [read_count = std::make_shared<int>(), recovery = disk_recovery.get_future().share()] {
        if (++*read_count > 1) recovery.wait();
        return std::vector<StagedMedia>{{MediaVersion(*read_count)}};
      },
      [&](const StagedMedia& media) { versions.push_back(media.version); });
  reader.reload_names();
  reader.reload_names();
  EXPECT_TRUE(reader.is_reading());
  EXPECT_EQ(versions.size(), 1);
  disk_recovery.set_value();
  while (reader.is_reading()) context.run_one();
  EXPECT_THAT(versions, testing::ElementsAre(MediaVersion(1), MediaVersion(2), MediaVersion(3)));
}

TEST(MediaNameReader, IsDestroyedWhileAReadHangs) {
  std::promise<void> disk_recovery;
  std::promise<void> read_end;
  const auto has_read_ended = read_end.get_future();
  {
    boost::asio::io_context context;
    MediaNameReader reader(
        context,
        [read_count = std::make_shared<int>(), recovery = disk_recovery.get_future().share(),
         end = std::make_shared<std::promise<void>>(std::move(read_end))] {
          if (++*read_count > 1) {
            std::ignore = recovery.wait_for(20s);
            // ThreadSanitizer cannot see the synchronization of set_value_at_thread_exit.
            thread_local const std::shared_ptr<void> exit_notifier(
                nullptr, [end](void* /*pointer*/) { end->set_value(); });
          }
          return std::vector<StagedMedia>();
        },
        [](const StagedMedia&) {});
    reader.reload_names();
    ASSERT_TRUE(reader.is_reading());
  }
  EXPECT_EQ(has_read_ended.wait_for(0s), std::future_status::timeout);
  disk_recovery.set_value();
  has_read_ended.wait();
}

}  // namespace
}  // namespace cuelock
