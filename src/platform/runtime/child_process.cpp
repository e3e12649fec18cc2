#include "runtime/child_process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>

#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr Duration kExitPollInterval = 1ms;
constexpr std::size_t kChildStackBytes = 64U << 10U;
/// The sanitizers do not support a child process that shares the parent's memory.
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
constexpr bool kSanitized = true;
#else
constexpr bool kSanitized = false;
#endif

/// Everything that the child needs. It is built before the fork, because the child of a
/// multithreaded process may make only async-signal-safe calls.
struct ChildSetup {
  std::vector<char*> arguments;
  pid_t parent = ::getpid();
  FileDescriptor output;
  FileDescriptor failure_pipe;
  /// Empty if the child needs no time namespace.
  std::string time_offsets;
  std::string uid_map = fmt::format("{0} {0} 1", ::geteuid());
  std::string gid_map = fmt::format("{0} {0} 1", ::getegid());
};

/// `step` is a string literal, which has the same address in the parent.
struct ChildFailure {
  const char* step = nullptr;
  std::intptr_t error = 0;
};

bool write_proc_file(const char* path, std::string_view text) {
  const FileDescriptor file(::open(path, O_WRONLY | O_CLOEXEC));
  return file.is_open() && ::write(file.get(), text.data(), text.size()) >= 0;
}

/// Keeps the user's ids, and grants the capabilities that a time namespace needs until the exec.
bool enter_user_namespace(const ChildSetup& setup) {
  return ::unshare(CLONE_NEWUSER) == 0 && write_proc_file("/proc/self/uid_map", setup.uid_map) &&
         write_proc_file("/proc/self/setgroups", "deny") &&
         write_proc_file("/proc/self/gid_map", setup.gid_map);
}

bool enter_time_namespace(const ChildSetup& setup) {
  if (::geteuid() != 0 && !enter_user_namespace(setup)) return false;
  if (::unshare(CLONE_NEWTIME) != 0) return false;
  if (!write_proc_file("/proc/self/timens_offsets", setup.time_offsets)) return false;
  const FileDescriptor target(::open("/proc/self/ns/time_for_children", O_RDONLY | O_CLOEXEC));
  return target.is_open() && ::setns(target.get(), CLONE_NEWTIME) == 0;
}

/// Returns only on failure, with the name of the step and its cause in `errno`.
const char* execute_child(const ChildSetup& setup) {
  if (::setpgid(0, 0) != 0) return "setpgid";
  if (!setup.time_offsets.empty() && !enter_time_namespace(setup)) return "time namespace";
  // A change of credentials clears this setting, so it follows the user namespace.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != setup.parent) return "prctl";
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO}) {
    if (::dup2(setup.output.get(), stream) < 0) return "dup2";
  }
  // Libraries open sockets without O_CLOEXEC, and a child must not keep them connected.
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  const sigset_t no_signals{};
  ::pthread_sigmask(SIG_SETMASK, &no_signals, nullptr);
  ::execv(setup.arguments.front(), setup.arguments.data());
  return "exec";
}

int run_child(void* argument) {
  const auto& setup = *static_cast<const ChildSetup*>(argument);
  const ChildFailure failure{execute_child(setup), errno};
  std::ignore = ::write(setup.failure_pipe.get(), &failure, sizeof(failure));
  ::_exit(EXIT_FAILURE);
}

/// A fork would write-protect the parent's memory and stall its other threads, so the child shares
/// it until the exec. Namespaces cannot be entered in that state.
pid_t start_child(ChildSetup& setup) {
  if (setup.time_offsets.empty() && !kSanitized) {
    std::vector<char> stack(kChildStackBytes);
    return ::clone(run_child, std::to_address(stack.end()), CLONE_VM | CLONE_VFORK | SIGCHLD,
                   &setup);
  }
  const pid_t pid = ::fork();
  return pid == 0 ? run_child(&setup) : pid;
}

}  // namespace

pid_t spawn_process(SpawnOptions options) {
  ChildSetup setup{.output = open_file(options.output_path, O_WRONLY | O_CREAT | O_APPEND)};
  for (std::string& argument : options.arguments) setup.arguments.push_back(argument.data());
  setup.arguments.push_back(nullptr);
  if (options.clock_offset != Duration::zero()) {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(options.clock_offset);
    setup.time_offsets =
        fmt::format("monotonic {} {}", seconds.count(), (options.clock_offset - seconds).count());
  }
  std::array<int, 2> pipe_ends{};
  check_system_call(::pipe2(pipe_ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor failure_reader(pipe_ends[0]);
  setup.failure_pipe = FileDescriptor(pipe_ends[1]);

  const pid_t pid = check_system_call(start_child(setup), "fork");
  ChildFailure failure;

  // A successful exec closes the last write end, and the read returns 0.
  setup.failure_pipe = FileDescriptor();
  if (TEMP_FAILURE_RETRY(::read(failure_reader.get(), &failure, sizeof(failure))) <= 0) return pid;
  reap_process(pid, Duration::zero());
  throw std::system_error(static_cast<int>(failure.error), std::generic_category(),
                          fmt::format("cannot start {}: {}", options.arguments[0], failure.step));
}

void reap_process(pid_t pid, Duration timeout) {
  // Polling needs no descriptor, unlike a pidfd. Destructors call this after errors such as EMFILE.
  const LocalTime deadline = read_monotonic_clock() + timeout;
  while (read_monotonic_clock() < deadline) {
    if (check_system_call(::waitpid(pid, nullptr, WNOHANG), "waitpid") == pid) return;
    std::this_thread::sleep_for(kExitPollInterval);
  }
  ::kill(pid, SIGKILL);
  check_system_call(TEMP_FAILURE_RETRY(::waitpid(pid, nullptr, 0)), "waitpid");
}

}  // namespace cuelock
