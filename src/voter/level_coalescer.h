#pragma once

#include "model/node.h"

namespace cuelock {

/// Merges fader moves into at most one cue per frame. Only one cue is in flight, so an older value
/// cannot overtake a newer one.
class LevelCoalescer {
 public:
  /// Identifies that cue's attempt. No client's attempt has this id.
  static constexpr AttemptId kAttempt{UINT64_MAX};

  explicit LevelCoalescer(NodeContext& context) : context_(context) {}

  void set_level(const Action& action, LocalTime arrival);
  /// The next cue, if one is due.
  [[nodiscard]] std::optional<Request> take_request();
  /// Values that failed are sent again, but not for long: another voter may have set newer ones.
  void finish_request(bool succeeded);

 private:
  struct Level {
    Action action;
    LocalTime time;
    bool sent = false;
  };

  NodeContext& context_;
  /// Oldest first. No two set the same layer of a surface.
  std::vector<Level> pending_;
  bool in_flight_ = false;
  std::int64_t request_count_ = 0;
  LocalTime next_request_time_ = kDistantPast;
};

}  // namespace cuelock
