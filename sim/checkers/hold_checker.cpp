#include "sim/checkers/hold_checker.h"

#include <ranges>

#include "wire/operation_codec.h"

namespace cuelock::sim {
namespace {

bool needs_hold(const StampedRequest& stamped, SurfaceId surface) {
  const auto* cue = stamped.get_plain_cue();
  return cue == nullptr || std::ranges::any_of(cue->actions, [&](const Action& action) {
           using enum ActionType;
           return action.surfaces.contains(surface) && action.type != kStop &&
                  action.type != kPause && action.type != kFade && action.type != kLevel;
         });
}

}  // namespace

HoldChecker::HoldChecker(Cluster& cluster)
    : cluster_(cluster), rig_(cluster.get_rig()), held_indexes_(rig_.surfaces.size()) {
  cluster.add_observer(*this);
}

void HoldChecker::observe_member_marker(NodeId sink, const MemberMarker& marker) {
  const auto& round = marker.round;
  if (round.position < round_) return;
  // The proposals and permissions that the round has not released are void.
  if (std::exchange(round_, round.position) != round.position) {
    releases_.erase(releases_.upper_bound(round.release.index), releases_.end());
    permitting_surfaces_.erase(permitting_surfaces_.upper_bound(round.release.index),
                               permitting_surfaces_.end());
    for (auto& entry : members_) entry.second.held_index = {};
  }
  // A sole member holds and releases in one step.
  auto& member = members_[sink];
  const auto previous_index = std::exchange(member.held_index, marker.state.held.index);
  add_permissions(member, std::max(previous_index, round.release.index));
  if (sink != round.arbiter || marker.state.proposal <= round.release) return;
  const auto index = marker.state.proposal.index;
  releases_.try_emplace(
      index,
      Release{held_indexes_, round.members.size() > 1 ? index : std::ranges::max(held_indexes_)});
}

void HoldChecker::observe_message(NodeId sender, NodeId /*destination*/, const Message& message,
                                  std::optional<GlobalTime> /*arrival*/) {
  if (const auto* report = std::get_if<PlayerReport>(&message)) {
    const auto surface = rig_.get_surface(sender);
    auto& held_index = held_indexes_[surface.value];
    if (report->held.index <= held_index) return;
    held_index = report->held.index;
    hold_frames_[surface.value][held_index] = report->rendered_frame;
  } else if (const auto* release = std::get_if<ReleaseReport>(&message);
             release != nullptr && !rig_.has_sink_pairs()) {
    releases_.try_emplace(release->release.index,
                          Release{held_indexes_, std::ranges::max(held_indexes_)});
  }
}

void HoldChecker::add_permissions(const Member& member, LogIndex previous_index) {
  for (auto index = previous_index + 1; index <= member.held_index; ++index)
    permitting_surfaces_[index] = permitting_surfaces_[index] | member.presented_surfaces;
}

void HoldChecker::observe_sink_tick(NodeId sink, const ClosedTick& tick) {
  const auto presented = find_presented_surfaces(rig_, tick);
  if (rig_.has_sink_pairs()) {
    members_[sink].presented_surfaces = presented;
    return add_permissions(members_[sink], tick.release_index);
  }
  if (presentations_.empty() || presentations_.back().first != tick.release_index)
    presentations_.emplace_back();
  presentations_.back() = {tick.release_index, presented};
}

bool HoldChecker::was_presented(SurfaceId surface, LogIndex index) const {
  if (const auto found = permitting_surfaces_.find(index); found != permitting_surfaces_.end())
    return found->second.contains(surface);
  // A single sink that has lost its release makes it again.
  bool is_released = true;
  for (const auto& [release_index, presented] : presentations_ | std::views::reverse) {
    if (std::exchange(is_released, release_index >= index) && release_index < index &&
        presented.contains(surface))
      return true;
  }
  return false;
}

void HoldChecker::observe_reply(const Attempt& attempt) {
  const auto& reply = *attempt.reply;
  if (reply.status == ReplyStatus::kRefused || reply.log_index == LogIndex()) return;
  const auto stamped = read_request(attempt);
  auto required_surfaces = stamped.get_addressed_surfaces();
  for (const auto surface : reply.skipped_surfaces) required_surfaces.erase(surface);
  const auto release = releases_.lower_bound(reply.log_index);
  for (const auto surface : required_surfaces.to_vector()) {
    if (release != releases_.end() &&
        release->second.held_indexes[surface.value] >= reply.log_index)
      continue;
    if (release != releases_.end() && release->second.copied_index >= reply.log_index &&
        !needs_hold(stamped, surface) && was_presented(surface, reply.log_index))
      continue;
    // A kept entry is released without a hold. Its surface holds it by its frame, or is named.
    const auto& frames = hold_frames_[surface.value];
    const auto hold = frames.lower_bound(reply.log_index);
    const bool is_held_in_time = hold != frames.end() && hold->second <= reply.assigned_frame;
    if ((is_held_in_time || std::ranges::count(reply.failed_surfaces, surface) > 0) &&
        is_kept(reply.log_index))
      continue;
    throw Violation("P1: cue {} was decided without a release after a hold by {}",
                    attempt.request.request_id, rig_.surfaces[surface.value].name);
  }
}

const Log& HoldChecker::get_latest_log() const {
  const auto get_log = [&](NodeId voter) -> const Log& {
    return cluster_.get_host(voter).get_disk().get_synced_log().log;
  };
  return get_log(std::ranges::max(cluster_.get_voters(), {}, [&](NodeId candidate) {
    return get_log(candidate).get_last_position();
  }));
}

bool HoldChecker::is_kept(LogIndex index) const {
  const auto& log = get_latest_log();
  for (auto later = index + 1; later <= log.get_last_index(); ++later) {
    const auto operation = decode_entry(log.get_entry(later));
    const auto* reschedule = std::get_if<Reschedule>(&operation);
    if (reschedule != nullptr && reschedule->release_index >= index)
      return reschedule->is_release_unknown;
  }
  return false;
}

StampedRequest HoldChecker::read_request(const Attempt& attempt) const {
  const auto& log = get_latest_log();
  const auto index = attempt.reply->log_index;
  if (std::holds_alternative<TransportCommand>(attempt.request.command))
    return std::get<StampedRequest>(decode_entry(log.get_entry(index)));
  StampedRequest stamped{attempt.request};
  // The voters may have lost their disks since the reply was decided.
  if (index <= log.get_last_index()) {
    const auto operation = decode_entry(log.get_entry(index));
    const auto* logged = std::get_if<StampedRequest>(&operation);
    stamped.affects_follows = logged != nullptr && logged->affects_follows &&
                              logged->request.request_id == attempt.request.request_id;
  }
  return stamped;
}

}  // namespace cuelock::sim
