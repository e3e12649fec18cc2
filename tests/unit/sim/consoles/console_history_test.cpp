// Two grouped OSC desks send one random history of commands, with a delay, jitter and faults.

#include <set>

#include "sim/environment/random.h"
#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

enum class HistoryFault : std::uint8_t {
  kNone,
  kDeskFailure,
  kVoterFailure,
  kLeaderFailure,
  kVoterIsolation,
  kLossOnOneConsole,
  kLossOnBothConsoles
};

struct HistoryOptions {
  HistoryFault fault = HistoryFault::kNone;
  bool names_cues = true;
  /// The desks send different values for each fade, which the counts then ignore.
  bool samples_fades = false;
  /// Otherwise they choose their request ids, like HTTP clients.
  bool sends_osc = true;
  Duration max_interval = 400ms;
  int first_seed = 0;
  int history_count = 2;
};

struct HistoryCounts {
  std::int64_t go_count = 0;
  /// A cue fired again, or before its GO.
  int repeated_go_count = 0;
  /// A cue fired after a later one.
  int misordered_go_count = 0;
  std::int64_t lost_go_count = 0;
  /// Other commands that ran after a later command, or for the second time.
  int misordered_command_count = 0;
  std::int64_t lost_command_count = 0;
  /// Lost GOs beyond the number that were refused with kConsoleNotFollowed.
  std::int64_t unreported_go_count = 0;
};

class ConsoleHistoryTest : public ShowScenario {
 protected:
  static constexpr int kCommandCount = 30;
  static constexpr int kLossPercent = 10;

  void SetUp() override {
    ShowScenario::SetUp();
    load_list(make_list(kCommandCount));
  }

  HistoryCounts run_histories(const HistoryOptions& options) {
    HistoryCounts counts;
    for (int index = 0; index < options.history_count; ++index) {
      Random random(options.first_seed + index);
      send_transport(TransportVerb::kSetPlayhead);
      send_history(random, options);
      count_errors(counts);
      start_nodes(voters_);
      advance_time(6s);
    }
    return counts;
  }

 private:
  struct SentCommand {
    int index = 0;
    /// The cue that a GO is meant to fire, or 0.
    int cue_number = 0;
  };

  void schedule_fault(HistoryFault fault, Duration time, Duration delay, NodeId voter,
                      Random& random) {
    auto& scheduler = cluster_->get_scheduler();
    if (fault == HistoryFault::kVoterFailure) {
      scheduler.schedule_task(time + delay + random.draw_duration(0s, 15ms),
                              [this, voter] { kill_nodes({voter}); });
    } else if (fault == HistoryFault::kLeaderFailure) {
      scheduler.schedule_task(time + random.draw_duration(0s, 300ms),
                              [this] { kill_nodes({get_leader()}); });
    } else if (fault == HistoryFault::kVoterIsolation) {
      scheduler.schedule_task(time, [this, voter, duration = random.draw_duration(100ms, 1500ms)] {
        isolate_nodes({voter}, duration);
      });
    }
  }

  void send_history(Random& random, const HistoryOptions& options) {
    using enum HistoryFault;
    const auto fault = options.fault;
    sent_.clear();
    const std::array delays{random.draw_duration(0s, 300ms), random.draw_duration(0s, 300ms)};
    const auto faulty_console = random.draw_index(2);
    const auto fault_index = random.draw_integer(1, kCommandCount - 1);
    Duration time{};
    int go_count = 0;
    for (int index = 0; index < kCommandCount; ++index) {
      time += random.draw_log_uniform_duration(130ms, options.max_interval);
      const int cue_number = random.draw_chance(60) ? ++go_count : 0;
      Command command =
          Cue{{{.type = ActionType::kFade, .surfaces = {kSurface0}, .opacity = index}}};
      if (random.draw_chance(30) && index % 2 == 0)
        command = TransportCommand{{{TransportVerb::kStopCue, "", std::to_string(index + 1)}}};
      if (cue_number > 0) {
        command = TransportCommand{
            {{TransportVerb::kGo, "", options.names_cues ? std::to_string(cue_number) : ""}}};
      }
      if (index == fault_index)
        schedule_fault(fault, time, delays.at(faulty_console), voters_[faulty_console], random);
      for (const std::size_t console : {0, 1}) {
        const auto send_time = time + delays.at(console) + random.draw_duration(0s, 10ms);
        const bool is_lossy = fault == kLossOnBothConsoles ||
                              (fault == kLossOnOneConsole && console == faulty_console);
        if ((is_lossy && random.draw_chance(kLossPercent)) ||
            (fault == kDeskFailure && console == faulty_console && index >= fault_index))
          continue;
        auto request = make_request(command);
        request.console = console == 0 ? "main" : "backup";
        if (options.sends_osc) request.request_id.insert(0, "osc-");
        if (auto* cue = std::get_if<Cue>(&request.command);
            cue != nullptr && options.samples_fades) {
          cue->actions[0].opacity += 100 * static_cast<std::int64_t>(console);
        } else {
          sent_[request.request_id] = {index, cue_number};
        }
        cluster_->get_scheduler().schedule_task(
            send_time, [=, this] { cluster_->submit_request(voters_[console], request); });
      }
    }
    advance_time(time + 3s);
  }

  /// Reads the log, because a voter that fails does not answer.
  void count_errors(HistoryCounts& counts) {
    const ReleasedLog log(*cluster_);
    std::set<int> lost_indexes;
    std::set<int> sent_gos;
    for (const auto& [request_id, sent] : sent_) {
      if (sent.cue_number > 0) {
        sent_gos.insert(sent.cue_number);
      } else {
        lost_indexes.insert(sent.index);
      }
    }
    std::set<int> fired_cues;
    int last_index = -1;
    std::int64_t refused_go_count = 0;
    for (const auto& [log_index, logged] : log.interpreter.get_requests()) {
      const auto sent = sent_.find(logged.stamped.request.request_id);
      if (sent == sent_.end()) continue;
      const auto [index, expected_number] = sent->second;
      if (expected_number > 0 && logged.refusal_reason == RefusalReason::kConsoleNotFollowed)
        ++refused_go_count;
      if (!log.interpreter.has_run(logged)) continue;
      if (expected_number == 0) {
        if (index <= last_index) ++counts.misordered_command_count;
        lost_indexes.erase(index);
      } else {
        const int cue_number = std::stoi(logged.get_operations()[0].cue_number);
        if (fired_cues.upper_bound(cue_number) != fired_cues.end()) ++counts.misordered_go_count;
        if (!fired_cues.insert(cue_number).second || cue_number > expected_number)
          ++counts.repeated_go_count;
      }
      last_index = std::max(last_index, index);
    }
    counts.go_count += std::ssize(sent_gos);
    const auto lost_go_count = std::ssize(sent_gos) - std::ssize(fired_cues);
    counts.lost_go_count += lost_go_count;
    counts.unreported_go_count += std::max<std::int64_t>(lost_go_count - refused_go_count, 0);
    counts.lost_command_count += std::ssize(lost_indexes);
  }

  /// By request_id.
  std::map<std::string, SentCommand> sent_;
};

/// The fault, `names_cues`, `samples_fades` and `sends_osc`.
class ConsoleFaultTest : public ConsoleHistoryTest,
                         public testing::WithParamInterface<std::tuple<int, bool, bool, bool>> {
 protected:
  static HistoryOptions get_options() {
    const auto [fault, names_cues, samples_fades, sends_osc] = GetParam();
    return {static_cast<HistoryFault>(fault), names_cues, samples_fades, sends_osc};
  }
};

INSTANTIATE_TEST_SUITE_P(Histories, ConsoleFaultTest,
                         testing::Combine(testing::Range(0, 7), testing::Bool(), testing::Bool(),
                                          testing::Bool()));

TEST_P(ConsoleFaultTest, NoGoFiresTwiceOrOutOfOrderAndAFailureLosesNone) {
  const auto options = get_options();
  const auto counts = run_histories(options);
  EXPECT_EQ(counts.repeated_go_count, 0);
  EXPECT_EQ(counts.misordered_go_count, 0);
  if (options.fault == HistoryFault::kLossOnBothConsoles) return;
  EXPECT_EQ(counts.unreported_go_count, 0);
  if (options.fault > HistoryFault::kLeaderFailure) return;
  EXPECT_EQ(counts.lost_go_count, 0);
  EXPECT_EQ(counts.misordered_command_count + counts.lost_command_count, 0);
}

/// The table of journal/console-groups.md. Add up the lines of each --gtest_random_seed.
TEST_P(ConsoleFaultTest, DISABLED_PrintsCounts) {
  auto options = get_options();
  const auto seed = GTEST_FLAG_GET(random_seed);
  options.max_interval = seed % 2 == 0 ? 400ms : 1s;
  options.history_count = 10;
  options.first_seed = seed * options.history_count;
  const auto counts = run_histories(options);
  fmt::print("RESULT {} {} {} {} {} {} {} {} {} {} {}\n", static_cast<int>(options.fault),
             options.names_cues, options.samples_fades, options.sends_osc, counts.go_count,
             counts.repeated_go_count, counts.misordered_go_count, counts.lost_go_count,
             counts.misordered_command_count, counts.lost_command_count,
             counts.unreported_go_count);
}

}  // namespace
}  // namespace cuelock::sim
