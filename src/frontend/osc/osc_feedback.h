#pragma once

#include <map>

#include "api/alarms.h"
#include "osc/osc_codec.h"

namespace cuelock {

inline constexpr std::size_t kMaxFeedbackPerUpdate = 32;

/// By address. Each is one integer or one string, which a button panel can compare and display.
using FeedbackValues = std::map<std::string, OscArgument>;

/// The values for the `status` that `voter` reported.
[[nodiscard]] FeedbackValues list_feedback_values(const ClusterStatus& status, NodeId voter,
                                                  const Rig& rig,
                                                  const std::optional<Alarm>& asset_alarm = {});

/// Remembers what one subscriber has been sent.
class FeedbackTracker {
 public:
  /// At most kMaxFeedbackPerUpdate messages: the values that have changed, and one other in turn,
  /// which repairs a lost datagram and shows that the voter is running.
  [[nodiscard]] std::vector<OscMessage> select_messages(const FeedbackValues& values);

 private:
  FeedbackValues sent_values_;
  std::size_t update_count_ = 0;
};

}  // namespace cuelock
