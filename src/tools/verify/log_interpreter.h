#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "model/log.h"
#include "model/operation.h"
#include "model/rig.h"
#include "verify/report.h"

namespace cuelock::verify {

/// A request's entry, as changed by the entries after it.
struct LoggedRequest {
  LogPosition position;
  StampedRequest stamped;
  bool refused = false;
  /// An Outcome decided it and named no unconfirmed surface.
  bool acknowledged = false;
  /// The cancels that target it, whether or not they ran.
  std::vector<LogIndex> cancels;
  /// From its own entry or from a Reschedule.
  RefusalReason refusal_reason = RefusalReason::kNone;
  /// The Reschedule that refused it, or 0.
  LogIndex refusal_index;
  /// The last media switch that was not refused when this entry was appended; 0 if none.
  LogIndex media_index;
  /// It kept its frame because a lost sink may have released it.
  bool is_kept = false;
  /// `stamped.assigned_frame` before any Reschedule.
  ShowFrame first_assigned_frame;

  template <typename CommandType>
  [[nodiscard]] bool has_command() const {
    return std::holds_alternative<CommandType>(stamped.request.command);
  }
  /// An untimed request has no frame and needs no release.
  [[nodiscard]] bool is_timed() const { return cuelock::is_timed(stamped.request); }
  /// Empty unless it is a resolved transport command.
  [[nodiscard]] std::span<const ResolvedOperation> get_operations() const;
  /// Whether it counts in CueFigures.
  [[nodiscard]] bool is_cue() const {
    return has_command<Cue>() || has_verb(stamped.request, fires_cue);
  }
};

/// For example: request "foh-17" at index 812.
[[nodiscard]] std::string describe_request(const LoggedRequest& logged);

struct LoggedSinkRound {
  LogIndex index;
  ShowFrame decision_frame;
  SinkRound round;
};

struct ReleaseStep {
  /// The newly released timed requests that are not refused.
  std::vector<const LoggedRequest*> requests;
  /// An entry that had already been released was moved or refused.
  bool revoked = false;
};

/// The verifier's own reading of model/operation.h.
class LogInterpreter {
 public:
  /// `log` and `report` must outlive the interpreter.
  LogInterpreter(const Log& log, VerificationReport& report) : log_(log), report_(report) {}

  /// Applies and releases the entries up to `index`. A release never decreases.
  ReleaseStep release_entries(LogIndex index);
  /// Lets the next release revoke earlier ones that no entry of the log mentions, as leaders did
  /// before log format 4.
  void permit_revocation() { revocable_index_ = release_index_; }
  /// Applies the rest of the log without releasing it. Call it after the last release.
  void apply_unreleased_entries() { apply_entries(log_.get_last_index()); }

  [[nodiscard]] const Log& get_log() const { return log_; }
  [[nodiscard]] LogIndex get_release_index() const { return release_index_; }
  [[nodiscard]] const std::map<LogIndex, LoggedRequest>& get_requests() const { return requests_; }
  [[nodiscard]] const LoggedRequest* find_request(LogIndex index) const;
  /// The starts and ends of performances that are not refused, in ascending order.
  [[nodiscard]] const std::vector<LogIndex>& get_performance_changes() const {
    return performance_changes_;
  }
  /// In log order. Empty for a single sink.
  [[nodiscard]] const std::vector<LoggedSinkRound>& get_sink_rounds() const { return sink_rounds_; }
  /// Whether an entry after `index` moves a sink to another host.
  [[nodiscard]] bool is_sink_replaced_after(const Rig& rig, LogIndex index) const {
    return std::ranges::any_of(last_assignment_indexes_, [&](const auto& last) {
      return rig.is_sink(last.first) && last.second > index;
    });
  }
  /// Request ids are unique within one scope. It does not trust StampedRequest::request_scope.
  [[nodiscard]] std::int64_t get_request_scope(const Request& request, LogIndex index) const;

  /// True for a released request that is not refused. An untimed one needs no release.
  [[nodiscard]] bool has_run(const LoggedRequest& logged) const;
  /// By a cancel or by a panic.
  [[nodiscard]] bool is_cancelled(const LoggedRequest& logged) const;
  /// True for the cues, media switches and transport commands that have run and are not cancelled.
  [[nodiscard]] bool is_executable(const LoggedRequest& logged) const;

 private:
  void apply_entries(LogIndex last_index);
  void add_request(StampedRequest stamped, std::optional<RefusalReason> refusal);
  void apply_reschedule(const Reschedule& reschedule);
  void apply_outcome(const Outcome& outcome);
  void check_revocation(const LoggedRequest& changed, const Reschedule& reschedule);

  const Log& log_;
  VerificationReport& report_;
  std::map<LogIndex, LoggedRequest> requests_;
  /// The media switches that are not refused, in ascending order.
  std::vector<LogIndex> media_indexes_;
  std::vector<LogIndex> performance_changes_;
  /// The Outcome that decided each of those changes.
  std::vector<LogIndex> scope_starts_;
  std::vector<LogIndex> panic_indexes_;
  std::vector<LoggedSinkRound> sink_rounds_;
  std::map<NodeId, LogIndex> last_assignment_indexes_;
  LogIndex applied_index_;
  LogIndex release_index_;
  /// The highest release that an applied Outcome or Reschedule mentions.
  LogIndex logged_release_index_;
  LogIndex decided_index_;
  LogIndex revocable_index_;
  bool revoked_ = false;
};

}  // namespace cuelock::verify
