#include "benchmark/results/resource_usage.h"

#include <sys/wait.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>
#include <thread>

#include "runtime/child_process.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

constexpr Duration kMemoryPollInterval = 2ms;

double compute_share(Duration cpu_time, Duration elapsed_time) {
  return elapsed_time > 0s ? std::chrono::duration<double>(cpu_time) / elapsed_time : 0;
}

std::optional<Duration> read_process_cpu_time(pid_t pid) {
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return (time.tv_sec * 1s) + (time.tv_nsec * 1ns);
}

Result<std::int64_t> read_status_field(pid_t pid, std::string_view key) {
  std::ostringstream status;
  status << std::ifstream(fmt::format("/proc/{}/status", pid)).rdbuf();
  return parse_last_field(status.view(), key);
}

std::int64_t read_status_field(const LocalCluster& cluster, NodeId node, std::string_view key) {
  return unwrap_result(read_status_field(cluster.get_pid(node).value(), key));
}

std::int64_t read_max_status_field(const LocalCluster& cluster, Role role, std::string_view key) {
  std::int64_t maximum = 0;
  for (const auto node : cluster.get_config().rig.list_nodes(role)) {
    maximum = std::max(maximum, read_status_field(cluster, node, key));
  }
  return maximum;
}

}  // namespace

Result<std::int64_t> parse_last_field(std::string_view text, std::string_view key) {
  const auto key_offset = text.rfind(key);
  std::int64_t value = 0;
  if (key_offset == std::string_view::npos ||
      !(std::istringstream(std::string(text.substr(key_offset + key.size()))) >> value)) {
    return make_error("the field {}<integer> is missing", key);
  }
  return value;
}

Result<ExitUsage> parse_exit_usage(std::string_view log) {
  ExitUsage usage;
  for (const auto& [key, duration] : {std::pair{"decode_cpu_ns=", &usage.decode_cpu_time},
                                      std::pair{"total_cpu_ns=", &usage.total_cpu_time},
                                      std::pair{"uptime_ns=", &usage.uptime}}) {
    const auto value = parse_last_field(log, key);
    if (!value) return tl::unexpected(value.error());
    *duration = Duration(*value);
  }
  return usage;
}

double read_player_cpu_share(const LocalCluster& cluster) {
  Duration cpu_time{};
  Duration uptime{};
  for (const auto player : cluster.get_config().rig.list_nodes(Role::kPlayer)) {
    const auto path = cluster.get_log_path(player);
    const auto usage = read_file(path).and_then(parse_exit_usage);
    if (!usage) throw std::runtime_error(path.string() + ": " + usage.error().message);
    cpu_time += usage->total_cpu_time - usage->decode_cpu_time;
    uptime += usage->uptime;
  }
  return compute_share(cpu_time, uptime);
}

std::int64_t read_player_peak_rss_kb(const LocalCluster& cluster) {
  return read_max_status_field(cluster, Role::kPlayer, "VmHWM:");
}

std::int64_t read_mean_voter_rss_kb(const LocalCluster& cluster) {
  const auto voters = cluster.get_config().rig.list_nodes(Role::kVoter);
  std::int64_t total_kb = 0;
  for (const auto voter : voters) total_kb += read_status_field(cluster, voter, "VmRSS:");
  return total_kb / std::ssize(voters);
}

void MemoryTrend::add_sample(std::string_view time_name) {
  for (const auto role : {Role::kVoter, Role::kSink, Role::kPlayer}) {
    figures_.push_back(make_memory_figure(fmt::format("{}_{}_mb", get_role_name(role), time_name),
                                          read_max_status_field(cluster_, role, "VmRSS:")));
  }
}

CommandUsage measure_command(const std::filesystem::path& cluster_directory,
                             std::vector<std::string> arguments) {
  const auto log_path = cluster_directory / "logs" / (arguments.front() + ".log");
  arguments.insert(arguments.begin(), "/proc/self/exe");
  const auto start = read_slewed_clock();
  const auto pid = spawn_process({.arguments = std::move(arguments), .output_path = log_path});
  std::int64_t peak_rss_kb = 0;
  int wait_status = 0;
  while (check_system_call(::waitpid(pid, &wait_status, WNOHANG), "waitpid") == 0) {
    // The field is missing once the process has exited.
    peak_rss_kb = read_status_field(pid, "VmHWM:").value_or(peak_rss_kb);
    std::this_thread::sleep_for(kMemoryPollInterval);
  }
  return {wait_status == 0, read_slewed_clock() - start, peak_rss_kb};
}

void CpuMeter::sample_process(std::optional<pid_t> pid) {
  const auto cpu_time = pid ? read_process_cpu_time(*pid) : std::nullopt;
  if (!cpu_time) return;
  const auto now = read_slewed_clock();
  if (pid == last_pid_) {
    cpu_time_ += *cpu_time - last_cpu_time_;
    elapsed_time_ += now - last_sampled_at_;
  }
  last_pid_ = pid;
  last_cpu_time_ = *cpu_time;
  last_sampled_at_ = now;
}

double CpuMeter::get_cpu_share() const {
  return compute_share(cpu_time_, elapsed_time_);
}

}  // namespace cuelock
