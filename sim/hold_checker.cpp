#include "sim/hold_checker.h"

namespace cuelock::sim {

HoldChecker::HoldChecker(Cluster& cluster)
    : rig_(cluster.get_rig()), held_indexes_(rig_.surfaces.size()) {
  cluster.add_observer(*this);
}

void HoldChecker::observe_message(NodeId sender, NodeId /*destination*/, const Message& message,
                                  std::optional<GlobalTime> /*arrival*/) {
  if (const auto* report = std::get_if<PlayerReport>(&message)) {
    auto& held_index = held_indexes_[rig_.get_surface(sender).value];
    held_index = std::max(held_index, report->held.index);
  } else if (const auto* release = std::get_if<ReleaseReport>(&message)) {
    releases_.try_emplace(release->release.index, held_indexes_);
  }
}

void HoldChecker::observe_reply(const Attempt& attempt) {
  const auto& reply = *attempt.reply;
  if (reply.status == ReplyStatus::kRefused || reply.log_index == LogIndex()) return;
  auto required_surfaces = get_addressed_surfaces(attempt.request);
  for (const auto surface : reply.skipped_surfaces) required_surfaces.erase(surface);
  const auto release = releases_.lower_bound(reply.log_index);
  for (const auto surface : required_surfaces.to_vector()) {
    if (release != releases_.end() && release->second[surface.value] >= reply.log_index) continue;
    throw Violation("P1: cue {} was decided without a release after a hold by {}",
                    attempt.request.request_id, rig_.surfaces[surface.value].name);
  }
}

}  // namespace cuelock::sim
