#include "control/media_name_reader.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>

namespace cuelock {
namespace {

/// The timeout is a number of short waits, so that a stall of the whole process uses only one.
constexpr int kMaxWaitCount = 16;
constexpr Duration kWaitInterval = 5ms;

}  // namespace

MediaNameReader::MediaNameReader(boost::asio::io_context& io_context, Read read,
                                 MediaHandler on_media)
    : io_context_(io_context), read_(std::move(read)), on_media_(std::move(on_media)) {
  for (const auto& media : read_()) on_media_(media);
  thread_ = std::thread([worker = worker_] {
    ::pthread_setname_np(::pthread_self(), "media-names");
    const auto work = boost::asio::make_work_guard(worker->jobs);
    worker->jobs.run();
  });
}

MediaNameReader::~MediaNameReader() {
  {
    const std::scoped_lock lock(worker_->mutex);
    worker_->jobs.stop();
  }
  if (is_reading()) {
    thread_.detach();
  } else {
    thread_.join();
  }
}

void MediaNameReader::reload_names() {
  deliver_result();
  if (is_reading()) {
    needs_another_read_ = true;
    return;
  }
  // A thread that waits for a core is no hung disk.
  start_read().wait();
  for (int count = 0; count < kMaxWaitCount; ++count) {
    if (result_.wait_for(kWaitInterval) == std::future_status::ready) return deliver_result();
  }
}

std::future<void> MediaNameReader::start_read() {
  std::packaged_task<std::vector<StagedMedia>()> task(read_);
  result_ = task.get_future();
  std::promise<void> start;
  auto started = start.get_future();
  auto job = [this, &worker = *worker_, task = std::move(task),
              start = std::move(start)]() mutable {
    start.set_value();
    task();
    const std::scoped_lock lock(worker.mutex);
    if (!worker.jobs.stopped()) boost::asio::post(io_context_, [this] { deliver_result(); });
  };
  boost::asio::post(worker_->jobs, std::move(job));
  return started;
}

void MediaNameReader::deliver_result() {
  if (!is_reading() || result_.wait_for(Duration()) != std::future_status::ready) return;
  for (const auto& media : result_.get()) on_media_(media);
  if (std::exchange(needs_another_read_, false)) start_read();
}

}  // namespace cuelock
