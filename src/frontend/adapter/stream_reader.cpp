#include "adapter/stream_reader.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "adapter/read_watch.h"
#include "control/stream_backlog.h"
#include "system/clock.h"

namespace cuelock {
namespace {

/// The capacity of a pipe, so that one read takes all that has arrived.
constexpr std::size_t kReadBytes = 65'536;
constexpr Duration kReopenInterval = 100ms;
constexpr Duration kMinReadStall = kReopenInterval + 40ms;
constexpr Duration kFilePollInterval = 2ms;

struct stat get_file_status(const FileDescriptor& file) {
  struct stat status{};
  ::fstat(file.get(), &status);
  return status;
}

/// A FIFO keeps its bytes while a writer has it open, so they may be of any age.
void discard_old_commands(const FileDescriptor& fifo, const std::filesystem::path& path) {
  std::vector<char> buffer(std::max(::fcntl(fifo.get(), F_GETPIPE_SZ), 0));
  if (const auto byte_count = ::read(fifo.get(), buffer.data(), buffer.size()); byte_count > 0) {
    spdlog::warn("dropped {} bytes that were in {} before this voter started", byte_count,
                 path.string());
  }
}

}  // namespace

StreamReader::StreamReader(ControlHub& hub, std::filesystem::path path, Content content,
                           ConsumerFactory make_consumer)
    : hub_(hub),
      path_(std::move(path)),
      content_(content),
      make_consumer_(std::move(make_consumer)) {
  std::error_code error;
  const auto file_bytes = std::filesystem::file_size(path_, error);
  if (!error && content == Content::kCommands) resume_offset_ = file_bytes;
  thread_ = std::thread([this] { read_streams(); });
  ::pthread_setname_np(thread_.native_handle(), "stream");
}

StreamReader::~StreamReader() {
  stop_.request_stop();
  thread_.join();
}

void StreamReader::run_on_control_thread(std::function<void()> task) {
  post_control_task(hub_, [this, task = std::move(task)] {
    task();
    task_done_.notify();
  });
  while (!task_done_.consume_notifications() && !stop_.is_requested())
    std::ignore = stop_.wait_for_events(task_done_.get_descriptor(), POLLIN, 1h);
}

void StreamReader::sleep_until(LocalTime time) const {
  std::ignore = stop_.wait_for(time - read_monotonic_clock());
}

void StreamReader::read_streams() {
  FileDescriptor stream;
  // The last regular file stays open, so that no other can get its inode number.
  FileDescriptor last_file;
  int logged_error = 0;
  bool is_first_attempt = true;
  for (Duration delay{}; !stop_.wait_for(delay); is_first_attempt = false) {
    // The old descriptor is closed afterwards, so a FIFO always has a reader and loses no byte.
    const int descriptor = ::open(path_.c_str(), O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
    int error = errno;
    stream = FileDescriptor(descriptor);
    delay = kReopenInterval;
    if (stream.is_open()) {
      if (std::exchange(logged_error, 0) != 0) spdlog::info("opened {}", path_.string());
      const auto mode = get_file_status(stream).st_mode;
      if (is_first_attempt && S_ISFIFO(mode) && content_ == Content::kCommands)
        discard_old_commands(stream, path_);
      if (last_file.is_open() &&
          get_file_status(last_file).st_ino != get_file_status(stream).st_ino)
        resume_offset_ = 0;
      ::lseek(descriptor, static_cast<off_t>(resume_offset_), SEEK_SET);
      error = read_stream(stream, S_ISREG(mode));
      if (S_ISFIFO(mode)) {
        delay = {};
      } else if (S_ISREG(mode) && content_ == Content::kCommands) {
        const auto offset = ::lseek(descriptor, 0, SEEK_CUR);
        resume_offset_ = offset <= get_file_status(stream).st_size ? offset : 0;
        last_file = std::exchange(stream, {});
      } else {
        stream = {};  // A MIDI device can be opened only once at a time.
      }
    }
    if (error != 0 && std::exchange(logged_error, error) != error) {
      spdlog::warn("cannot read {}: {}; retrying", path_.string(),
                   std::generic_category().message(error));
    }
  }
}

int StreamReader::read_stream(const FileDescriptor& stream, bool is_regular_file) {
  auto consume_bytes = make_consumer_(*this, is_regular_file);
  std::vector<char> buffer(kReadBytes);
  const auto stream_id = generate_stream_id();
  // A stream has no arrival times. All that is known is that unread bytes are newer than this.
  auto empty_time = read_monotonic_clock();
  while (!stop_.is_requested()) {
    if (!stop_.wait_for_events(stream.get(), POLLIN, kReopenInterval)) {
      const auto now = read_monotonic_clock();
      if (!stop_.wait_for_events(stream.get(), POLLIN, {})) empty_time = now;
      if (is_replaced_or_truncated(stream)) break;
      continue;
    }
    const auto oldest_arrival = std::exchange(empty_time, read_monotonic_clock());
    const auto byte_count = ::read(stream.get(), buffer.data(), buffer.size());
    if (byte_count < 0 && errno != EAGAIN) return errno;
    if (byte_count == 0 && (!is_regular_file || stop_.wait_for(kFilePollInterval) ||
                            is_replaced_or_truncated(stream))) {
      break;
    }
    if (byte_count <= 0 || !consume_bytes) continue;
    const auto now = read_monotonic_clock();
    // A reader that was not stalled has woken at once.
    const Arrival arrival{
        now, now - oldest_arrival > kMinReadStall ? now - oldest_arrival : Duration(), stream_id};
    const auto result = consume_bytes(std::string_view(buffer.data(), byte_count), arrival);
    if (!result) {
      spdlog::warn("{}: {}", path_.string(), result.error().message);
      consume_bytes = nullptr;
    }
  }
  return 0;
}

bool StreamReader::is_replaced_or_truncated(const FileDescriptor& file) const {
  struct stat current{};
  return ::stat(path_.c_str(), &current) != 0 || current.st_ino != get_file_status(file).st_ino ||
         current.st_size < ::lseek(file.get(), 0, SEEK_CUR);
}

}  // namespace cuelock
