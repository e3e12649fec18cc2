// Heavy traffic of one source, beside a quiet console on another voter.

#include <boost/asio/ip/udp.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <fstream>
#include <future>
#include <thread>

#include "benchmark/load/fader_load.h"
#include "benchmark/scenarios/scenario_scripts.h"
#include "osc/osc_codec.h"
#include "system/clock.h"
#include "system/tcp_endpoint.h"

namespace cuelock {
namespace {

constexpr std::size_t kProbeConsoleIndex = 0;
constexpr std::size_t kArrayConsoleIndex = 1;
constexpr std::size_t kPanicConsoleIndex = 2;
/// It shares its voter with the arrays.
constexpr std::size_t kNeighborConsoleIndex = 3;
constexpr Duration kProbeInterval = 20ms;
constexpr std::size_t kWideArrayCueCount = 3000;
/// An array of that size takes longer, so the probes and the panic meet it.
constexpr Duration kWideArrayDuration = 500ms;
constexpr Duration kPanicOffset = 250ms;
constexpr std::size_t kCrowdedArrayCount = 10;
constexpr std::size_t kCrowdedArrayCueCount = 1990;
constexpr Duration kCrowdedArrayInterval = 200ms;
constexpr Duration kCrowdedFrameDelay = 4s;
/// The probes start this long before the crowded frame, and end this long after it.
constexpr Duration kCrowdedFrameMargin = 1s;
/// Such a bundle fits one packet.
constexpr std::size_t kBundleMessageCount = 24;

/// Sends one level to every fader.
using FaderSweep = std::function<void(float level)>;

std::vector<NodeId> list_follower_voters(Benchmark& benchmark) {
  auto followers = benchmark.get_rig().list_nodes(Role::kVoter);
  std::erase(followers, benchmark.get_cluster().wait_until_healthy().leader.value());
  return followers;
}

std::vector<Submission> plan_probes(Benchmark& benchmark, Duration duration) {
  auto submissions =
      plan_load({.burst_count = static_cast<std::size_t>(duration / kProbeInterval),
                 .burst_interval = kProbeInterval},
                benchmark.get_rig().frame_rate.get_period(), benchmark.get_workload());
  for (auto& submission : submissions) submission.console_index = kProbeConsoleIndex;
  return submissions;
}

Submission plan_wide_array(Benchmark& benchmark) {
  std::vector<Action> actions;
  for (const auto surface : benchmark.get_rig().get_all_surfaces().to_vector())
    actions.push_back({.type = ActionType::kFade, .surfaces = {surface}, .duration_frames = 30});
  Submission array{.console_index = kArrayConsoleIndex, .max_retry_count = 0};
  while (array.cues.size() < kWideArrayCueCount)
    array.cues.emplace_back(benchmark.get_workload().make_cue(actions)).request_id += "-array";
  return array;
}

void add_cue_figures(BenchmarkResult& result, const std::string& name, const CueStatistics& cues) {
  result.add_figures({make_decimal_figure(name + "_on_time_pct", cues.get_on_time_percent(), 2),
                      make_decimal_figure(name + "_max_frames", cues.max_cue_to_screen_frames, 2)});
}

/// Formats each fader of `rig`, and joins `count` of them at a time with `separator`.
std::vector<std::string> join_faders(
    const Rig& rig, std::size_t count, std::string_view separator,
    const std::function<std::string(const std::string& surface, std::size_t layer)>& format) {
  std::vector<std::string> chunks;
  for (std::size_t index = 0; index < rig.surfaces.size() * kLayerCount; ++index) {
    (index % count == 0 ? chunks.emplace_back() : chunks.back().append(separator))
        .append(format(rig.surfaces[index / kLayerCount].name, index % kLayerCount));
  }
  return chunks;
}

void send_osc_bundles(const Rig& rig, boost::asio::ip::udp::socket& socket, float level) {
  const auto encode_element = [&](const std::string& surface, std::size_t layer) {
    const auto message =
        encode_osc_message({fmt::format("/surface/{}/layer/{}/level", surface, layer), {level}});
    return std::string(3, '\0') + static_cast<char>(message.size()) + message;
  };
  const std::string header("#bundle\0\0\0\0\0\0\0\0\1", 16);
  for (const auto& elements : join_faders(rig, kBundleMessageCount, "", encode_element))
    socket.send(boost::asio::buffer(header + elements));
}

void send_http_arrays(const ClusterConfig& config, boost::asio::ip::tcp::socket& socket,
                      float level) {
  namespace beast = boost::beast;
  const auto format_element = [&](const std::string& surface, std::size_t layer) {
    return fmt::format(R"({{"surfaces":"{}","layer":{},"level":{}}})", surface, layer, level);
  };
  for (const auto& elements : join_faders(config.rig, kMaxActionCount, ",", format_element)) {
    beast::http::request<beast::http::string_body> request(beast::http::verb::post, "/v1/levels",
                                                           11, "[" + elements + "]");
    request.set(beast::http::field::authorization, "Bearer " + config.operator_token);
    request.prepare_payload();
    beast::http::write(socket, request);
    beast::flat_buffer buffer;
    beast::http::response<beast::http::string_body> response;
    beast::http::read(socket, buffer, response);
    if (beast::http::to_status_class(response.result()) == beast::http::status_class::client_error)
      throw std::runtime_error("/v1/levels rejected an array: " + response.body());
  }
}

/// The first thread of a node runs the protocol.
Duration read_protocol_cpu_time(pid_t pid) {
  Duration::rep nanoseconds = 0;
  if (!(std::ifstream(fmt::format("/proc/{}/schedstat", pid)) >> nanoseconds))
    throw std::runtime_error(fmt::format("cannot read /proc/{}/schedstat", pid));
  return Duration(nanoseconds);
}

struct FaderPhase {
  std::string name;
  FaderSweep sweep;
  TimeInterval interval;
  std::int64_t sweep_count = 0;
  double cpu_share = 0;
};

void run_fader_phase(Benchmark& benchmark, NodeId voter, FaderPhase& phase) {
  auto& cluster = benchmark.get_cluster();
  benchmark.get_progress().print_event("Phase: " + phase.name);
  phase.interval =
      benchmark.start_submissions(plan_probes(benchmark, benchmark.get_options().get_duration()));
  cluster.sleep_until(phase.interval.start);
  const auto pid = cluster.get_pid(voter).value();
  const auto start_cpu_time = read_protocol_cpu_time(pid);
  const auto start = read_slewed_clock();
  auto sender = std::async(std::launch::async, [&] {
    for (auto& count = phase.sweep_count; read_slewed_clock() < phase.interval.end;) {
      phase.sweep(static_cast<float>(1 + (count++ % 8)) / 8);
      std::this_thread::sleep_for(start + (count * kFaderMoveInterval) - read_slewed_clock());
    }
  });
  cluster.sleep_until(phase.interval.end);
  sender.get();
  phase.cpu_share = std::chrono::duration<double>(read_protocol_cpu_time(pid) - start_cpu_time) /
                    (read_slewed_clock() - start);
  benchmark.wait_for_replies();
}

}  // namespace

BenchmarkResult run_wide_arrays(Benchmark& benchmark) {
  const auto followers = list_follower_voters(benchmark);
  benchmark.reconnect_consoles({followers.back(), followers[0], followers[1], followers[0]});
  const auto period = benchmark.get_rig().frame_rate.get_period();
  std::int64_t acknowledged_count = 0;
  for (std::size_t trial = 0; trial < 2 * benchmark.get_burst_count(5); ++trial) {
    const bool has_panic = trial % 2 == 1;
    auto submissions = plan_probes(benchmark, has_panic ? kPanicOffset : kWideArrayDuration);
    for (std::size_t index = 1; index < submissions.size(); index += 2)
      submissions[index].console_index = kNeighborConsoleIndex;
    submissions.push_back(plan_wide_array(benchmark));
    if (has_panic) {
      auto panic = benchmark.get_workload().make_cue({});
      panic.command = TransportCommand{{{TransportVerb::kPanic}}};
      submissions.push_back(
          {.offset = kPanicOffset + period + benchmark.get_workload().draw_duration(0s, period),
           .cues = {panic},
           .console_index = kPanicConsoleIndex});
    }
    std::ranges::stable_sort(submissions, {}, &Submission::offset);
    benchmark.start_submissions(std::move(submissions));
    const auto array = benchmark.remove_attempts([](const ClientAttempt& attempt) {
      return attempt.request.request_id.ends_with("-array");
    });
    if (!has_panic)
      acknowledged_count +=
          compute_cue_statistics(array, {}, {}, benchmark.get_rig()).acknowledged_count;
    benchmark.get_cluster().wait_until_healthy();
  }

  auto result = benchmark.finish_show();
  result.add_figures({make_figure("array_acked", acknowledged_count)});
  add_cue_figures(result, "same", benchmark.compute_statistics([](const ClientAttempt& attempt) {
    return attempt.request.console == get_console_name(kNeighborConsoleIndex);
  }));
  add_cue_figures(result, "panic", benchmark.compute_statistics([](const ClientAttempt& attempt) {
    return has_verb(attempt.request, is_panic);
  }));
  return result;
}

BenchmarkResult run_crowded_frame(Benchmark& benchmark) {
  const auto followers = list_follower_voters(benchmark);
  benchmark.reconnect_consoles({followers.back(), followers[0]});
  const auto& rig = benchmark.get_rig();
  std::int64_t accepted_count = 0;
  for (std::size_t trial = 0; trial < benchmark.get_burst_count(3); ++trial) {
    const auto frame = benchmark.get_cluster().wait_until_healthy().show_frame.value() +
                       rig.frame_rate.count_frames(kCrowdedFrameDelay);
    auto submissions = plan_probes(benchmark, 2 * kCrowdedFrameMargin);
    for (auto& probe : submissions) probe.offset += kCrowdedFrameDelay - kCrowdedFrameMargin;
    for (std::size_t index = 0; index < kCrowdedArrayCount; ++index) {
      Submission array{.offset = static_cast<std::int64_t>(index) * kCrowdedArrayInterval,
                       .console_index = kArrayConsoleIndex,
                       .max_retry_count = 0};
      while (array.cues.size() < kCrowdedArrayCueCount) {
        const Action fade{.type = ActionType::kFade,
                          .surfaces = rig.get_all_surfaces(),
                          .layer = array.cues.size() % kLayerCount,
                          .duration_frames = 30};
        array.cues.emplace_back(benchmark.get_workload().make_cue({fade})).at_frame = frame;
      }
      submissions.push_back(std::move(array));
    }
    std::ranges::stable_sort(submissions, {}, &Submission::offset);
    benchmark.start_submissions(std::move(submissions));
    const auto scheduled = benchmark.remove_attempts(
        [](const ClientAttempt& attempt) { return attempt.request.at_frame.has_value(); });
    accepted_count =
        std::max(accepted_count, std::ranges::count(scheduled, frame, get_acknowledged_frame));
  }

  auto result = benchmark.finish_show();
  std::int64_t blank_count = 0;
  for (const auto& [frame, tick] : benchmark.get_ticks()) blank_count += tick.blank_count;
  result.add_figures({make_figure("accepted", accepted_count), make_figure("blanks", blank_count)});
  return result;
}

BenchmarkResult run_fader_load(Benchmark& benchmark) {
  const auto& config = benchmark.get_config();
  const auto followers = list_follower_voters(benchmark);
  benchmark.reconnect_consoles({followers.back()});
  const auto& voter = config.get_node(followers[0]);
  const auto endpoint = unwrap_result(resolve_endpoint(voter.host, voter.http_port));
  boost::asio::io_context context(1);
  boost::asio::ip::udp::socket osc_socket(context);
  osc_socket.connect({endpoint.address(), voter.osc_port});
  boost::asio::ip::tcp::socket http_socket(context);
  std::vector<FaderPhase> phases{
      {"control", [](float /*level*/) {}},
      {"osc", [&](float level) { send_osc_bundles(config.rig, osc_socket, level); }},
      {"http", [&](float level) {
         if (!http_socket.is_open()) {
           http_socket.connect({endpoint.address(), voter.http_port});
           http_socket.set_option(boost::asio::ip::tcp::no_delay(true));
         }
         send_http_arrays(config, http_socket, level);
       }}};
  for (auto& phase : phases) run_fader_phase(benchmark, voter.id, phase);

  std::int64_t move_count = 0;
  auto result = benchmark.finish_show({}, [&](const verify::LoggedRequest& logged) {
    const auto* cue = std::get_if<Cue>(&logged.stamped.request.command);
    if (cue != nullptr && logged.acknowledged) move_count += std::ssize(cue->move_times);
  });
  const auto fader_count = std::ssize(config.rig.surfaces) * std::int64_t{kLayerCount};
  result.add_figures(
      {make_figure("faders", fader_count),
       make_figure("sent_moves", fader_count * (phases[1].sweep_count + phases[2].sweep_count)),
       make_figure("logged_moves", move_count),
       make_figure("reschedules", result.reschedule_count)});
  for (const auto& phase : phases) {
    result.add_figures({make_decimal_figure(phase.name + "_thread_pct", 100 * phase.cpu_share, 1)});
    add_cue_figures(result, phase.name, benchmark.compute_statistics([&](const auto& attempt) {
      return phase.interval.contains(attempt.intended_at);
    }));
  }
  return result;
}

}  // namespace cuelock
