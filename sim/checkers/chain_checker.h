#pragma once

#include <map>
#include <set>

#include "model/resolution.h"

namespace cuelock::sim {

/// Requires that a chain which timecode has started runs to its end, whatever is loaded meanwhile,
/// and that an update adds only armed cues to a chain whose trigger has passed. It identifies a
/// step by its address.
class ChainChecker {
 public:
  void observe_operation(const ResolvedOperation& operation);
  void observe_step(const std::string& list, const Step& step);

 private:
  /// The timecode sequence of one list.
  struct SequenceSteps {
    std::set<const Step*> steps;
    /// The highest trigger offset of those that have run.
    std::int64_t last_trigger_offset = INT64_MIN;
  };

  void add_steps(const ResolvedOperation& operation, const Anchor& anchor);

  std::map<std::string, SequenceSteps> sequences_;
  std::map<const Step*, const Step*> successors_;
  /// The steps of passed triggers whose cues were not armed.
  std::set<const Step*> omitted_steps_;
  /// By list: offsets and cue numbers.
  std::map<std::string, std::set<std::pair<std::int64_t, std::string>>> awaited_steps_;
};

}  // namespace cuelock::sim
