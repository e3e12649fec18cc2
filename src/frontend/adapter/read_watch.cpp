#include "adapter/read_watch.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

namespace cuelock {

struct ReadWatch::State {
  static void wait_for_input(const std::shared_ptr<State>& state) {
    if (!state->descriptor.is_open()) return;
    state->descriptor.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                 [state](boost::system::error_code error) {
                                   if (error || !state->descriptor.is_open()) return;
                                   state->on_readable();
                                   wait_for_input(state);
                                 });
  }

  boost::asio::posix::basic_stream_descriptor<boost::asio::io_context::executor_type> descriptor;
  std::function<void()> on_readable;
};

ReadWatch::ReadWatch(ControlHub& hub, int descriptor, std::function<void()> on_readable)
    : state_(new State{{hub.get_io_context(), descriptor}, std::move(on_readable)}) {
  State::wait_for_input(state_);
}

ReadWatch::~ReadWatch() {
  state_->descriptor.release();
}

void post_control_task(ControlHub& hub, std::function<void()> task) {
  boost::asio::post(hub.get_io_context(), std::move(task));
}

void repeat_control_task(ControlHub& hub, Duration interval, std::function<void()> task) {
  task();
  const auto timer = std::make_shared<boost::asio::steady_timer>(hub.get_io_context(), interval);
  timer->async_wait([&hub, interval, timer, task = std::move(task)](boost::system::error_code) {
    repeat_control_task(hub, interval, task);
  });
}

}  // namespace cuelock
