#include "rehearsal/resource_usage.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <ctime>

#include "system/clock.h"
#include "system/files.h"

namespace cuelock {
namespace {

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

}  // namespace

Result<ExitUsage> parse_exit_usage(std::string_view log) {
  constexpr auto kKeys = std::to_array<std::string_view>(
      {"decode_cpu_ns=", "total_cpu_ns=", "uptime_ns=", "peak_rss_kb="});
  std::vector<std::int64_t> values;
  for (const auto key : kKeys) {
    const auto key_offset = log.rfind(key);
    const auto text =
        key_offset == std::string_view::npos ? "" : log.substr(key_offset + key.size());
    if (std::from_chars(text.begin(), text.end(), values.emplace_back()).ec != std::errc()) {
      return make_error("the log has no field {}<integer>", key);
    }
  }
  return ExitUsage{.decode_cpu_time = Duration(values[0]),
                   .total_cpu_time = Duration(values[1]),
                   .uptime = Duration(values[2]),
                   .peak_rss_kb = values[3]};
}

Result<PlayerUsage> read_player_usage(const LocalCluster& cluster) {
  std::int64_t peak_rss_kb = 0;
  Duration cpu_time{};
  Duration uptime{};
  for (const auto player : cluster.get_config().rig.list_nodes(Role::kPlayer)) {
    const auto path = cluster.get_log_path(player);
    const auto usage = read_file(path).and_then(parse_exit_usage);
    if (!usage) return make_error("{}: {}", path.string(), usage.error().message);
    peak_rss_kb = std::max(peak_rss_kb, usage->peak_rss_kb);
    cpu_time += usage->total_cpu_time - usage->decode_cpu_time;
    uptime += usage->uptime;
  }
  return PlayerUsage{.peak_rss_kb = peak_rss_kb, .cpu_share = compute_share(cpu_time, uptime)};
}

void CpuMeter::sample_process(std::optional<pid_t> pid) {
  const auto cpu_time = pid ? read_process_cpu_time(*pid) : std::nullopt;
  if (!cpu_time) return;
  const auto now = read_monotonic_clock();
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
