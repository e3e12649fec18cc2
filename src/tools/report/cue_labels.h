#pragma once

#include <map>
#include <string>

#include "model/log.h"

namespace cuelock::report {

/// The labels of every show that a log loaded. The entry of a GO holds only the cue's number.
class CueLabels {
 public:
  explicit CueLabels(const Log& log);

  /// The label that the cue had at the entry `index`, or an empty string.
  [[nodiscard]] std::string find_label(const std::string& list, const std::string& cue_number,
                                       LogIndex index) const;

 private:
  /// The list and the cue number.
  using CueKey = std::pair<std::string, std::string>;

  /// Each label, from the entry that completed the first load that had it.
  std::map<CueKey, std::map<LogIndex, std::string, std::greater<>>> labels_;
};

}  // namespace cuelock::report
