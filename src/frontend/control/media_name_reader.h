#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "api/staged_media.h"

namespace cuelock {

/// Reads the staged media versions for the control thread, which a hung disk must not block.
///
/// The control thread waits briefly for each read, so that requests keep their order. The reading
/// thread therefore has the same priority, unlike a BackgroundThread.
class MediaNameReader {
 public:
  /// Must own what it uses, because a hung call outlives the reader.
  using Read = std::function<std::vector<StagedMedia>()>;
  /// Runs on the thread of the io_context, or in the constructor.
  using MediaHandler = std::function<void(const StagedMedia&)>;

  /// Does the first read, without a timeout.
  MediaNameReader(boost::asio::io_context& io_context, Read read, MediaHandler on_media);
  MediaNameReader(const MediaNameReader&) = delete;
  MediaNameReader& operator=(const MediaNameReader&) = delete;
  /// Does not wait for a read in progress.
  ~MediaNameReader();

  /// After a timeout the result is delivered later, and further calls do not wait until then.
  void reload_names();
  [[nodiscard]] bool is_reading() const { return result_.valid(); }

 private:
  /// Shared with the thread, which uses the reader only with `mutex` and until `jobs` has stopped.
  struct Worker {
    boost::asio::io_context jobs;
    std::mutex mutex;
  };

  /// The result is ready once the read has begun.
  std::future<void> start_read();
  /// Does nothing unless a read has ended.
  void deliver_result();

  boost::asio::io_context& io_context_;
  Read read_;
  MediaHandler on_media_;
  std::future<std::vector<StagedMedia>> result_;
  /// The read in progress began before the last call of reload_names.
  bool needs_another_read_ = false;
  std::shared_ptr<Worker> worker_ = std::make_shared<Worker>();
  std::thread thread_;
};

}  // namespace cuelock
