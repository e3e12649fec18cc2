#pragma once

#include <memory>
#include <vector>

#include "benchmark/load/schedule.h"
#include "config/cluster_config.h"
#include "verify/evidence.h"

namespace cuelock {

class Console;

/// An open-loop HTTP client: a submission leaves at its intended time, however many earlier ones
/// are unanswered. Each console is one thread; the consoles are spread over the voters. All times
/// are readings of this process's monotonic clock.
class LoadGenerator {
 public:
  /// `config` must outlive the generator.
  LoadGenerator(const ClusterConfig& config, std::size_t console_count);
  ~LoadGenerator();

  /// Assigns the consoles to `voters` in turn, and starts to open enough connections for
  /// `request_count` concurrent requests.
  void open_connections(std::size_t request_count, const std::vector<NodeId>& voters);
  /// The same, and as many connections to each console's next voter, for Submission::has_copy.
  /// Those use the second network, if there is one.
  void open_redundant_connections(std::size_t request_count);

  /// Serialises `submissions` and assigns them to the consoles in turn. Returns the time to which
  /// their offsets refer, which by default is a few milliseconds in the future.
  LocalTime start_load(std::vector<Submission> submissions, std::optional<LocalTime> start = {});
  /// Undoes the moves after failures, which would otherwise gather both copies of a request, and in
  /// the end all consoles, on one voter.
  void return_to_assigned_voters();

  /// Whether no submission or connection attempt is pending. Throws std::runtime_error if a console
  /// has received a response that is not a reply to a cue.
  [[nodiscard]] bool is_idle() const;
  /// Returns the attempts that have ended since the last call. Throws as `is_idle` does.
  [[nodiscard]] std::vector<ClientAttempt> take_attempts();
  [[nodiscard]] std::size_t count_acknowledgements() const;

 private:
  const ClusterConfig& config_;
  const std::size_t console_count_;
  /// The consoles, followed by a second instance of each once there are redundant connections.
  std::vector<std::unique_ptr<Console>> consoles_;
  std::size_t submission_count_ = 0;
};

}  // namespace cuelock
