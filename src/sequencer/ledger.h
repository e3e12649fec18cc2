#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>

#include "model/node.h"
#include "sequencer/schedule_budget.h"

namespace cuelock {

struct RequestRecord {
  std::uint64_t fingerprint = 0;
  bool is_cue = false;
  /// The entry that decides `reply`. The reply is final once that entry is committed.
  std::optional<LogIndex> decision_index;
  Reply reply;
};

struct UndecidedRequest {
  LogPosition position;
  /// With every later Reschedule applied.
  StampedRequest stamped;
};

/// What a voter derives from its whole log, uncommitted entries included.
struct LedgerState {
  std::unordered_map<std::string, RequestRecord> requests;
  /// Cues and cancels that no Outcome covers yet.
  std::deque<UndecidedRequest> undecided;
  LogIndex decided_index;
  /// The highest index that an entry declares released.
  LogIndex release_index;
  /// No later cue is stamped before this frame, so immediate cues run in log order.
  ShowFrame minimum_frame;
  ScheduleBudget schedule_budget;
  SurfaceSet out_of_service;
  /// The part of `out_of_service` that only an operator may return.
  SurfaceSet disabled_by_operator;
  /// The last logged epoch of each surface.
  std::vector<Epoch> epochs;

  /// The media switches that were not refused, by index. The initial version has index 0.
  std::map<LogIndex, MediaSwitch> media_switches;

  [[nodiscard]] const MediaSwitch& get_media() const { return media_switches.rbegin()->second; }
  /// The last version other than the active one, or 0.
  [[nodiscard]] MediaVersion get_previous_media_version() const;
  [[nodiscard]] const RequestRecord* find_request(const std::string& request_id) const;
};

/// Keeps a LedgerState equal to a function of the log. Every voter has one, which is why each
/// gives the same answer to a request.
class Ledger {
 public:
  Ledger(NodeContext& context, const Log& log);

  /// Reads new entries, or the whole log again if a suffix was replaced.
  void follow_log();
  /// The same for a log that has only gained `operation`, without decoding it.
  void apply_appended(Operation operation);
  [[nodiscard]] const LedgerState& get_state() const { return state_; }

 private:
  void reset_state();
  void apply_operation(StampedRequest& stamped);
  void apply_operation(const RefusedRequest& refused);
  void apply_operation(const Reschedule& reschedule);
  void apply_operation(const Outcome& outcome);
  void apply_operation(const TakeoverList& list);
  void apply_operation(const TermStart& /*unused*/) {}
  void apply_operation(const Readmit& /*unused*/) {}
  RequestRecord& add_record(const StampedRequest& stamped);
  void refuse_request(const RefusedRequest& refused);

  NodeContext& context_;
  const Log& log_;
  LogPosition position_;
  LedgerState state_;
};

}  // namespace cuelock
