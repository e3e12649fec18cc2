#pragma once

#include <map>
#include <string>

#include "sim/checkers/consensus_checker.h"
#include "sim/checkers/display_checker.h"
#include "sim/checkers/durability_checker.h"
#include "sim/checkers/fader_checker.h"
#include "sim/checkers/hold_checker.h"
#include "sim/checkers/mute_checker.h"
#include "sim/checkers/press_checker.h"
#include "sim/checkers/takeover_checker.h"
#include "sim/checkers/timecode_checker.h"
#include "sim/checkers/timing_checker.h"
#include "sim/environment/cluster.h"
#include "sim/workload/triggers.h"

namespace cuelock::sim {

/// How much one or more simulations exercised.
struct Coverage {
  std::int64_t tick_count = 0;
  std::int64_t message_count = 0;
  std::int64_t request_count = 0;
  std::int64_t acknowledgement_count = 0;
  /// The triggers of steady timecode whose frames were checked.
  std::int64_t trigger_count = 0;
  /// The transport operations that ran, by verb.
  std::map<std::string_view, std::int64_t> verb_counts;
  std::map<std::string_view, std::int64_t> fault_counts;
  std::map<std::string_view, std::int64_t> event_counts;

  Coverage& operator+=(const Coverage& other);
  bool operator==(const Coverage&) const = default;
};

/// A rig with four assets of 1 to 600 frames.
[[nodiscard]] Rig make_rig(std::size_t voter_count, std::size_t surface_count,
                           std::size_t sink_count = 1);
/// Deals the surfaces to the pairs in turn, and the voters and sinks to kRackCount racks.
void add_sink_pairs(Rig& rig, std::size_t sink_count);

/// A cluster with the checks that run during the show. Any call that advances its time throws
/// Violation when a check fails.
class Simulation final : private Observer {
 public:
  Simulation(Rig rig, std::uint64_t seed);

  /// Ends every fault and requires progress: the cluster is ready and redundant, a retry of every
  /// request gets a final answer, and a new cue through each voter runs on time on every surface.
  void heal_and_check_progress();

  [[nodiscard]] Cluster& get_cluster() { return cluster_; }
  [[nodiscard]] ConsensusChecker& get_consensus_checker() { return consensus_checker_; }
  [[nodiscard]] Triggers& get_triggers() { return triggers_; }
  [[nodiscard]] const Coverage& get_coverage() const { return coverage_; }

 private:
  void observe_fault(std::string_view kind, std::string_view details) override;
  void observe_event(NodeId node, std::string_view name) override;
  void observe_message(NodeId sender, NodeId destination, const Message& message,
                       std::optional<GlobalTime> arrival) override;
  void observe_request(const Attempt& attempt) override;
  void observe_reply(const Attempt& attempt) override;
  void observe_tick(const ClosedTick& tick) override;

  /// Compares the final log with the shows, the consoles, the faders and the timecode.
  void check_show_control();
  /// Sends `requests` to the voters in turn, and waits for the replies.
  void complete_requests(const std::vector<Request>& requests);

  Cluster cluster_;
  ConsensusChecker consensus_checker_{cluster_};
  DurabilityChecker durability_checker_{cluster_};
  HoldChecker hold_checker_{cluster_};
  TimingChecker timing_checker_{cluster_};
  TakeoverChecker takeover_checker_{cluster_, timing_checker_};
  MemberChecker member_checker_{cluster_};
  DisplayChecker display_checker_{cluster_, member_checker_, timing_checker_};
  MuteChecker mute_checker_{cluster_};
  PressChecker press_checker_{cluster_};
  FaderChecker fader_checker_{cluster_};
  TimecodeChecker timecode_checker_{cluster_};
  /// Follows the checkers, so that they see a message before a trigger kills its sender.
  Triggers triggers_{cluster_};
  Coverage coverage_;
};

}  // namespace cuelock::sim
