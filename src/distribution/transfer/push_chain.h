#pragma once

#include <condition_variable>
#include <mutex>
#include <set>

#include "staging/version_installer.h"

namespace cuelock {

enum class PushState : std::uint8_t {
  kConnecting,
  kWaiting,  ///< For another process of its machine.
  kInstalling,
  kComplete,
  kFailed,
  kUnreachable,
};

[[nodiscard]] std::string_view get_push_state_name(PushState state);

struct PushHost {
  NodeId endpoint;
  PushState state = PushState::kConnecting;
  InstallProgress progress;
  /// The cause of kFailed or kUnreachable.
  std::string error;
  /// Consecutive connections that have failed.
  int failure_count = 0;

  /// An unreachable host gets a second attempt, and more while others are installing.
  [[nodiscard]] bool is_finished() const {
    return state == PushState::kComplete || state == PushState::kFailed || failure_count > 1;
  }
};

/// The hosts of a push, in the order in which they pass pieces on. Each link then carries one copy
/// in each direction, so the push takes the time of one copy plus that of one piece per host.
/// Thread-safe.
class PushChain {
 public:
  explicit PushChain(const std::vector<NodeId>& endpoints);

  /// A host that stops supplying moves to the end, where it delays no other when it resumes.
  void update_host(NodeId endpoint, PushState state, const InstallProgress& progress,
                   std::string error = {});
  /// The nearest earlier host that can supply `endpoint`; unset for the operator. With
  /// `has_source_failed`, the previous result is not returned again.
  [[nodiscard]] std::optional<NodeId> select_source(NodeId endpoint, bool has_source_failed);

  /// Returns the hosts after `timeout`, or earlier if all have finished.
  [[nodiscard]] std::vector<PushHost> wait_for_hosts(Duration timeout) const;

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::vector<PushHost> hosts_;
  std::map<NodeId, std::optional<NodeId>> sources_;
  /// Pairs of a receiver and a source.
  std::set<std::pair<NodeId, NodeId>> failed_links_;
};

}  // namespace cuelock
