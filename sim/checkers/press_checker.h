#pragma once

#include <map>

#include "sim/environment/cluster.h"
#include "verify/log_interpreter.h"

namespace cuelock::sim {

/// The rules for duplicates and retries as a console sees them: by the true times at which it sent
/// its requests, the true faults and the replies. It reads no frame that a voter has logged.
class PressChecker final : public Observer {
 public:
  explicit PressChecker(Cluster& cluster);

  void observe_request(const Attempt& attempt) override;
  void observe_reply(const Attempt& attempt) override;
  /// `shows` is ResolutionChecker::get_shows.
  void check_log(const verify::LogInterpreter& interpreter,
                 const std::map<LogIndex, Show>& shows) const;

 private:
  /// The earliest attempt that was answered from one entry, with the time of the first that may
  /// have logged it.
  struct Press {
    Attempt attempt;
    /// The end of the last fault before its reply.
    GlobalTime fault_end;
  };

  /// Whether there was no fault from shortly before `first` until both had their replies.
  [[nodiscard]] static bool is_fault_free(const Press& first, const Press& second);
  void check_refusal(const Press& duplicate, const Press& original) const;
  void check_pair(const Press& first, const Press& second, const Show& show) const;

  const Cluster& cluster_;
  /// The frames in which two voters receive requests differ from the true times by up to this.
  Duration tolerance_;
  std::map<LogIndex, Press> presses_;
  /// By request id, its first attempt since the last logged answer.
  std::map<std::string, GlobalTime> first_send_times_;
};

}  // namespace cuelock::sim
