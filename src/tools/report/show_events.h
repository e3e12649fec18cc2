#pragma once

// The events of a performance in a production manager's terms.

#include <map>
#include <string>
#include <vector>

#include "model/frame_record.h"
#include "verify/log_interpreter.h"

namespace cuelock::report {

struct ShowEvent {
  ShowFrame frame;
  std::string description;
  /// The log gives the event no frame, so `frame` is that of the last request before it.
  bool is_lower_bound = false;
};

/// Collects what the verifier's report lacks. Each of its lists has at most kMaxListedEvents.
class ShowEventCollector {
 public:
  /// Finds the name of the show and the host replacements of `performance`.
  void read_log(const Log& log, const RecordedPerformance& performance, const Rig& rig);
  void add_tick(const ClosedTick& tick, const Rig& rig);
  void add_request(const verify::LoggedRequest& logged, const Rig& rig);

  /// Of the last show that was loaded before the end of the performance.
  [[nodiscard]] const std::string& get_show_name() const { return show_name_; }
  /// In the order of their frames.
  [[nodiscard]] std::vector<ShowEvent> list_events(const VerificationReport& verification,
                                                   const Rig& rig) const;
  /// Whether `list_events` omits some.
  [[nodiscard]] bool is_truncated(const VerificationReport& verification) const;

 private:
  struct MuteInterval {
    ShowFrame first_tick;
    std::int64_t tick_count = 0;
  };

  struct PlayerPresence {
    ShowFrame last_tick;
    /// The value of `tick_count_` then, so that the outage of a sink counts for no player.
    std::int64_t tick_count = 0;
  };

  /// Set if `player` has sent nothing for at least a second.
  [[nodiscard]] std::optional<ShowEvent> describe_absence(NodeId player,
                                                          const PlayerPresence& presence,
                                                          bool has_returned, const Rig& rig) const;
  void track_voters(std::uint8_t healthy_voters, ShowFrame tick, const Rig& rig);
  void add_logged_event(ShowEvent event);
  void add_blank_events(const TickFigures& ticks, const Rig& rig,
                        std::vector<ShowEvent>& events) const;

  std::string show_name_;
  std::vector<ShowEvent> logged_events_;
  std::vector<MuteInterval> mutes_;
  bool is_truncated_ = false;
  std::int64_t tick_count_ = 0;
  std::map<NodeId, PlayerPresence> presences_;
  /// The first tick of each voter's current failure. The key without a value stands for the leader.
  std::map<std::optional<NodeId>, ShowFrame> voter_failure_starts_;
  ShowFrame last_tick_;
  /// The first tick of each surface's current blank interval.
  std::map<SurfaceId, ShowFrame> blank_starts_;
  /// By surface and first tick, the blank ticks on which a record of that surface arrived.
  std::map<std::pair<SurfaceId, ShowFrame>, std::int64_t> unusable_tick_counts_;
};

}  // namespace cuelock::report
