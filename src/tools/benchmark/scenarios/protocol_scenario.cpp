#include <future>
#include <thread>

#include "benchmark/harness/cluster_setup.h"
#include "benchmark/load/go_clients.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "runtime/scheduling.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr std::size_t kDefaultRoundCount = 200;
constexpr Duration kFaderInterval = Duration(1s) / 44;

struct SentGo {
  std::string cue_number;
  LocalTime intended_at;
  Duration latency{};
};

/// By protocol.
using Phase = std::map<std::string, std::vector<SentGo>>;

/// In each round the clients send one GO each, a frame apart, and the rounds advance evenly through
/// the frame. Every protocol therefore meets the same phases of the tick.
Phase run_phase(Benchmark& benchmark, const std::vector<GoClient>& clients,
                const std::function<void(float)>& move_faders) {
  const auto round_count = static_cast<std::int64_t>(benchmark.get_burst_count(kDefaultRoundCount));
  const auto period = benchmark.get_rig().frame_rate.get_period();
  const auto round_interval = (period * std::ssize(clients)) + (period / round_count);
  const auto start = read_slewed_clock() + 20ms;
  const auto end = start + (round_interval * round_count);

  std::vector<std::future<void>> results;
  Phase phase;
  std::vector<std::jthread> threads;
  const auto start_sender = [&](LocalTime first_time, Duration interval,
                                const std::function<void(LocalTime)>& send) {
    std::packaged_task task([=](const std::stop_token& stop) {
      set_thread_priority(Priority::kLoadGenerator);
      for (auto time = first_time; time < end && !stop.stop_requested(); time += interval) {
        std::this_thread::sleep_for(time - read_slewed_clock());
        send(time);
      }
    });
    results.push_back(task.get_future());
    threads.emplace_back(std::move(task));
  };
  for (int index = 0; const auto& client : clients) {
    start_sender(start + (period * index++), round_interval,
                 [&client, &gos = phase[client.protocol]](LocalTime time) {
                   const auto cue_number = get_sample_cue_number(gos.size());
                   client.send_go(cue_number);
                   gos.push_back({cue_number, time, read_slewed_clock() - time});
                 });
  }
  if (move_faders) {
    start_sender(start, kFaderInterval, [&](LocalTime time) {
      move_faders(std::chrono::duration<float>(end - time) / (end - start));
    });
  }
  benchmark.get_cluster().sleep_until(end);
  for (auto& result : results) result.get();
  return phase;
}

/// Removes the requests of `gos` from the front of `logged`. Returns a time per acknowledged GO.
std::vector<Duration> measure_cue_to_screen(const std::vector<SentGo>& gos,
                                            std::deque<verify::LoggedRequest>& logged,
                                            const TickSummaries& ticks) {
  std::vector<Duration> times;
  for (const auto& go : gos) {
    if (logged.empty()) break;
    const auto& stamped = logged.front().stamped;
    if (std::get<TransportCommand>(stamped.request.command).operations.front().cue_number !=
        go.cue_number)
      continue;
    if (logged.front().acknowledged)
      times.push_back(ticks.at(stamped.assigned_frame).nominal_start - go.intended_at);
    logged.pop_front();
  }
  return times;
}

}  // namespace

BenchmarkResult run_go_protocols(Benchmark& benchmark) {
  auto& cluster = benchmark.get_cluster();
  const auto& config = benchmark.get_config();
  const auto leader = cluster.wait_until_healthy().leader.value();
  const auto& voter = config.get_node(NodeId((leader.value + 1) % config.rig.voter_count));
  append_to_cluster_file(config, format_control_table(voter));
  cluster.restart_node(voter.id);
  cluster.sleep_for(1s);
  cluster.wait_until_healthy();
  benchmark.permit_unrecorded_requests();

  const auto clients = connect_go_clients(voter, config.operator_token);
  const std::array phases{
      std::pair("", run_phase(benchmark, clients, {})),
      std::pair("faders_", run_phase(benchmark, clients, connect_faders(voter)))};
  cluster.sleep_for((config.rig.lead_frames + kDefaultMaxDelayFrames) *
                    config.rig.frame_rate.get_period());
  // MSC has no replies, so the frames of all protocols are taken from the log.
  std::map<std::string, std::deque<verify::LoggedRequest>> logged;
  auto result = benchmark.finish_show({}, [&](const verify::LoggedRequest& request) {
    logged[request.stamped.request.console].push_back(request);
  });

  const auto count_frames = [&](Duration time) {
    return std::chrono::duration<double>(time) / config.rig.frame_rate.get_period();
  };
  std::vector<Duration> all_latencies;
  for (const auto& [prefix, phase] : phases) {
    for (const auto& client : clients) {
      const auto& gos = phase.at(client.protocol);
      const auto times = measure_cue_to_screen(gos, logged[client.console], benchmark.get_ticks());
      const auto [median_time, p99_time, max_time] = compute_percentiles(times);
      result.cues.cue_count += std::ssize(gos);
      result.cues.acknowledged_count += std::ssize(times);
      result.cues.on_time_count += std::ranges::count_if(
          times, [&](Duration time) { return time <= get_on_time_limit(config.rig); });
      result.cues.max_cue_to_screen_frames =
          std::max(result.cues.max_cue_to_screen_frames, count_frames(max_time));

      const auto key = prefix + client.protocol;
      auto& figures = result.scenario_figures;
      figures.push_back(make_decimal_figure(key + "_p50_frames", count_frames(median_time), 2));
      figures.push_back(make_decimal_figure(key + "_max_frames", count_frames(max_time), 2));
      if (!client.has_replies) continue;
      std::vector<Duration> latencies;
      for (const auto& go : gos) all_latencies.push_back(latencies.emplace_back(go.latency));
      const auto latency = compute_percentiles(latencies);
      figures.push_back(make_figure(key + "_p50_ms", latency.p50));
      figures.push_back(make_figure(key + "_p99_ms", latency.p99));
    }
  }
  result.cues.acknowledgement_latency = compute_percentiles(all_latencies);
  return result;
}

}  // namespace cuelock
