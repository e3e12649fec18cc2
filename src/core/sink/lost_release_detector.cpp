#include "sink/lost_release_detector.h"

#include <algorithm>

namespace cuelock {
namespace {

/// Longer than the interval at which a voter repeats its fetch.
constexpr Duration kFetchLifetime = 500ms;
constexpr Duration kQueryDuration = 500ms;

}  // namespace

void LostReleaseDetector::observe_fetch(NodeId sender, const FetchRequest& request,
                                        LogPosition release) {
  if (context_.rig.get_role(sender) != Role::kVoter) return;
  fetch_times_[sender] = context_.now;
  std::erase_if(fetch_times_,
                [&](const auto& entry) { return context_.now - entry.second > kFetchLifetime; });
  if (2 * fetch_times_.size() <= context_.rig.voter_count) return;
  if (context_.now - std::exchange(last_majority_time_, context_.now) > kFetchLifetime)
    first_majority_time_ = context_.now;
  if (!request.recovery_forced) return;
  if (context_.now - std::exchange(last_query_time_, context_.now) > kFetchLifetime)
    first_query_time_ = context_.now;
  // The sink's Fetcher may be busy asking each player of a large rig.
  context_.multicast_message(context_.rig.list_nodes(Role::kVoter), FetchRequest{{release}});
}

void LostReleaseDetector::observe_update(NodeId sender, const FeedUpdate& update,
                                         LogPosition release) {
  if (context_.rig.get_role(sender) == Role::kVoter && update.target >= release)
    first_query_time_ = context_.now;
}

bool LostReleaseDetector::has_waiting_majority() const {
  return context_.now - last_majority_time_ <= kFetchLifetime &&
         last_majority_time_ - first_majority_time_ >= kQueryDuration;
}

bool LostReleaseDetector::is_release_lost() const {
  return last_query_time_ - first_query_time_ >= kQueryDuration;
}

}  // namespace cuelock
