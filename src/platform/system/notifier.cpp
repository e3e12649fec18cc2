#include "system/notifier.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>

#include <array>
#include <csignal>

#include "system/clock.h"
#include "system/system_call.h"

namespace cuelock {

bool wait_until_readable(int descriptor, Duration timeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  const timespec limit = to_timespec(timeout);
  return check_system_call(TEMP_FAILURE_RETRY(::ppoll(&request, 1, &limit, nullptr)), "ppoll") > 0;
}

Notifier::Notifier()
    : descriptor_(check_system_call(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")) {}

void Notifier::notify() const {
  check_system_call(::eventfd_write(descriptor_.get(), 1), "eventfd_write");
}

bool Notifier::consume_notifications() {
  eventfd_t count = 0;
  return ::eventfd_read(descriptor_.get(), &count) == 0;
}

bool StopSignal::wait_for_events(int descriptor, std::int16_t events, Duration timeout) const {
  std::array<pollfd, 2> entries{{{notifier_.get_descriptor(), POLLIN}, {descriptor, events}}};
  const timespec limit = to_timespec(timeout);
  return ::ppoll(entries.data(), entries.size(), &limit, nullptr) > 0 && entries[0].revents == 0;
}

TerminationSignal::TerminationSignal() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGINT);
  ::sigaddset(&signals, SIGTERM);
  // A blocked signal is queued even if it is ignored, which would defeat nohup.
  struct sigaction hangup_action{};
  check_system_call(::sigaction(SIGHUP, nullptr, &hangup_action), "sigaction");
  if (hangup_action.sa_handler != SIG_IGN) ::sigaddset(&signals, SIGHUP);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  descriptor_ = FileDescriptor(
      check_system_call(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd"));
}

}  // namespace cuelock
