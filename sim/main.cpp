#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <iostream>
#include <mutex>
#include <set>
#include <thread>

#include "sim/workload/random_show.h"

namespace cuelock::sim {
namespace {

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1000;
  unsigned job_count = std::thread::hardware_concurrency();
  std::size_t max_failure_count = 1;
  /// Its size is coprime to the period of the seeds that have a packet cost.
  std::vector<std::size_t> sink_counts{1, 2, 4, 2, 1, 2, 6};
  bool trace = false;
  bool arena = false;
  std::int64_t arena_minutes = 180;
  std::vector<std::string> known_events;

  [[nodiscard]] std::size_t get_sink_count(std::uint64_t seed) const {
    return sink_counts[seed % sink_counts.size()];
  }
};

struct Summary {
  std::uint64_t passed_count = 0;
  Coverage coverage;
  std::set<std::uint64_t> failures;  ///< The seeds.
};

/// Prepared before each seed, because a signal handler must not allocate.
std::string& get_crash_message() {
  thread_local std::string message;
  return message;
}

void report_crash(int signal_number) {
  const auto& message = get_crash_message();
  std::ignore = write(STDERR_FILENO, message.data(), message.size());
  std::ignore = std::signal(signal_number, SIG_DFL);
  std::ignore = std::raise(signal_number);
}

Summary run_seeds(const Options& options) {
  Summary summary;
  std::mutex summary_mutex;
  std::atomic<std::uint64_t> next_index = 0;
  auto* const trace = options.trace ? &std::cout : nullptr;
  const auto run_worker = [&] {
    for (auto index = next_index++; index < options.seed_count; index = next_index++) {
      const auto seed = options.first_seed + index;
      get_crash_message() = fmt::format("FAILED seed {}: fatal signal\n", seed);
      const auto result = options.arena
                              ? run_arena_show(seed, options.arena_minutes * 1min, trace,
                                               options.get_sink_count(seed))
                              : run_random_show(seed, trace, options.get_sink_count(seed));
      const std::scoped_lock lock(summary_mutex);
      if (result) {
        ++summary.passed_count;
        summary.coverage += *result;
      } else {
        summary.failures.insert(seed);
        fmt::print("FAILED seed {}: {}\n", seed, result.error().message);
        std::ignore = std::fflush(stdout);
      }
      if (summary.failures.size() >= options.max_failure_count) return;
    }
  };
  std::vector<std::thread> workers(options.job_count);
  for (auto& worker : workers) worker = std::thread(run_worker);
  for (auto& worker : workers) worker.join();
  return summary;
}

void print_summary(const Summary& summary, const Options& options) {
  const auto& coverage = summary.coverage;
  fmt::print("Faults injected:\n");
  for (const auto& [name, count] : coverage.fault_counts) fmt::print("{:>12}  {}\n", count, name);
  fmt::print("Transport operations executed:\n");
  for (const auto& [name, count] : coverage.verb_counts) fmt::print("{:>12}  {}\n", count, name);
  fmt::print("Rare branches reached:\n");
  for (const auto& [name, count] : coverage.event_counts) fmt::print("{:>12}  {}\n", count, name);
  for (const auto& name : options.known_events) {
    if (!coverage.event_counts.contains(name)) fmt::print("{:>12}  {}\n", "never", name);
  }
  fmt::print("{} ticks, {} messages, {} requests, {} acknowledgements, {} timecode triggers\n",
             coverage.tick_count, coverage.message_count, coverage.request_count,
             coverage.acknowledgement_count, coverage.trigger_count);
  if (!summary.failures.empty()) {
    fmt::print("Reproduce with: scripts/simulate --first-seed {} --sinks {} --trace{}\n",
               *summary.failures.begin(), options.get_sink_count(*summary.failures.begin()),
               options.arena ? fmt::format(" --arena --minutes {}", options.arena_minutes) : "");
  }
  fmt::print("Seeds: {} passed, {} failed\n", summary.passed_count, summary.failures.size());
}

int run_simulator(int argument_count, char** arguments) {
  Options options;
  CLI::App app("Runs the cluster's state machines under seeded faults and checks every promise.");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", options.first_seed, "The first of the consecutive seeds");
  auto* seeds = app.add_option("--seeds", options.seed_count, "Number of seeds; 1 with --arena")
                    ->check(CLI::Range(1, INT32_MAX));
  app.add_option("--jobs", options.job_count, "Number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::Range(1, INT32_MAX));
  app.add_option("--sinks", options.sink_counts, "Numbers of sinks, which the seeds take in turn")
      ->check(CLI::IsMember({1, 2, 4, 6}));
  app.add_flag("--trace", options.trace, "Run one seed and print everything that happens")
      ->excludes(seeds);
  auto* arena = app.add_flag("--arena", options.arena, "Run a full show on 48 surfaces");
  app.add_option("--minutes", options.arena_minutes, "Duration of the arena show")
      ->check(CLI::Range(1, 600))
      ->needs(arena);
  app.add_option("--known-events", options.known_events, "Events to report if never reached");
  CLI11_PARSE(app, argument_count, arguments);
  if (seeds->empty() && (options.trace || options.arena)) options.seed_count = 1;

  for (const auto signal_number : {SIGSEGV, SIGABRT, SIGFPE}) {
    std::ignore = std::signal(signal_number, report_crash);
  }
  const auto summary = run_seeds(options);
  print_summary(summary, options);
  return summary.failures.empty() ? 0 : 1;
}

}  // namespace
}  // namespace cuelock::sim

int main(int argument_count, char** arguments) {
  return cuelock::sim::run_simulator(argument_count, arguments);
}
