#pragma once

#include <filesystem>
#include <functional>
#include <thread>

#include "control/control_hub.h"
#include "system/notifier.h"

namespace cuelock {

/// Reads a device node, a FIFO or a regular file on its own thread, because opening a device and
/// reading a disk can block. It opens the path again whenever the stream ends.
class StreamReader {
 public:
  enum class Content : std::uint8_t {
    kAudio,
    /// Old commands must not run. The reader skips what a file or FIFO holds when the voter starts.
    kCommands,
  };
  /// Runs on the reader's thread. After an error, the rest of the stream is discarded.
  using Consumer = std::function<Result<>(std::string_view bytes, Arrival arrival)>;
  /// Runs on the reader's thread each time that the path has been opened.
  using ConsumerFactory = std::function<Consumer(StreamReader&, bool is_regular_file)>;

  StreamReader(ControlHub& hub, std::filesystem::path path, Content content,
               ConsumerFactory make_consumer);
  /// The control thread must have stopped.
  ~StreamReader();

  // For consumers. Both return early when the reader is being destroyed.

  /// Returns when `task` has run, so at most one is queued.
  void run_on_control_thread(std::function<void()> task);
  void sleep_until(LocalTime time) const;

 private:
  void read_streams();
  /// Returns at the end of the stream, with the `errno` value that ended it or 0.
  int read_stream(const FileDescriptor& stream, bool is_regular_file);
  [[nodiscard]] bool is_replaced_or_truncated(const FileDescriptor& file) const;

  ControlHub& hub_;
  const std::filesystem::path path_;
  const Content content_;
  const ConsumerFactory make_consumer_;
  /// The bytes of a regular file of commands that are not read again.
  std::uintmax_t resume_offset_ = 0;
  StopSignal stop_;
  Notifier task_done_;
  std::thread thread_;
};

}  // namespace cuelock
