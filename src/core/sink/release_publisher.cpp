#include "sink/release_publisher.h"

#include <algorithm>

#include "feed/player_feed.h"
#include "model/hold_rule.h"

namespace cuelock {
namespace {

constexpr std::int64_t kMaxConcurrentRequestCount = 12;
constexpr Duration kMinTimeout = 2ms;
/// Isolated losses are repaired without a backoff.
constexpr int kFastRetryCount = 2;
constexpr int kMaxBackoffExponent = 2;
/// How long before the render start the release is announced, unless the cutoff is advanced.
constexpr Duration kMinAnnouncementLead = 6ms;
/// With less time left, an announcement may arrive after the render start. It must then wake the
/// player, which would otherwise sleep through most of the render window.
constexpr Duration kMinDeferredLead = 5ms;
/// A sink in doubt announces what it has after this share of the render window.
constexpr std::int64_t kMaxDoubtPercent = 45;

/// Beside the pushes and the other sinks, each of which costs an arbiter as much as two surfaces.
bool has_budget_for_standbys(const Rig& rig) {
  return !is_fed_by_sinks(rig) ||
         count_sink_surfaces(rig) + (2 * static_cast<std::int64_t>(rig.sink_count)) <=
             kMinBudgetSurfaceCount;
}

Duration get_timeout(const PlayerTable::Process& process) {
  return process.round_trip.get_timeout(kMinTimeout);
}

}  // namespace

std::size_t find_serving_side(const Rig& rig, NodeId player) {
  const auto surface = rig.get_surface(player);
  const auto shares_rack = [&](std::size_t slot, std::size_t side) {
    return rig.get_rack(rig.get_player(surface, slot)) ==
           rig.get_rack(rig.get_sink((2 * rig.surfaces[surface.value].pair) + side));
  };
  const bool is_crossed = (shares_rack(0, 1) || shares_rack(1, 0)) && !shares_rack(0, 0);
  return rig.get_slot(player) ^ (is_crossed ? 1U : 0U);
}

ReleasePublisher::ReleasePublisher(NodeContext& context, const ReferenceClock& clock,
                                   const PlayerTable& players, const Switcher& switcher,
                                   UnheldEntries& unheld_entries, LoadMonitor& load)
    : context_(context),
      clock_(clock),
      players_(players),
      switcher_(switcher),
      unheld_entries_(unheld_entries),
      load_(load),
      links_(context.rig.get_node_count()),
      addressed_releases_(context.rig.surfaces.size()) {}

void ReleasePublisher::observe_released_cue(LogPosition release, ShowFrame frame,
                                            const SurfaceSet& surfaces) {
  load_.observe_released_cue();
  cue_frame_ = std::min(frame, cue_frame_.value_or(frame));
  surfaces.visit_members(
      [&](SurfaceId surface) { addressed_releases_[surface.value] = {release, context_.now}; });
}

void ReleasePublisher::poll(LogPosition limit, LogPosition release, const ReleaseDecision& decision,
                            const SurfaceSet& unconfirmed_surfaces) {
  limit_ = limit;
  if (std::exchange(release_, release) != release) {
    is_announcement_needed_ = true;
    blocked_time_ = kDistantFuture;
  }
  blocked_time_ =
      decision.blocking_surfaces.empty() ? kDistantFuture : std::min(blocked_time_, context_.now);
  request_reports(decision, unconfirmed_surfaces);
  if (is_announcement_needed_) announce_release(decision.blocked_frame);
}

void ReleasePublisher::announce_release(std::optional<ShowFrame> blocked_frame) {
  const auto& rig = context_.rig;
  auto frame =
      std::max(announced_frame_, rig.get_render_frame(clock_.to_show_time(context_.now))) + 1;
  frame = std::min(frame, cue_frame_.value_or(frame));
  const auto render_start = clock_.to_local_time(rig.get_render_start(frame));
  const auto lead = kMinAnnouncementLead + load_.get_load().cutoff_advance;
  // Another release for this frame would need another announcement.
  const auto cutoff = clock_.to_local_time(rig.get_cutoff(frame) - load_.get_load().cutoff_advance);
  auto due_time = blocked_frame == frame ? cutoff : render_start - lead;
  if (share_.doubt_frame == frame) due_time = cutoff + context_.round_trip;
  // After the render start, each announcement makes every player render and send a record again.
  if (share_.doubt_frame && share_.doubt_frame <= frame &&
      std::max(context_.now, due_time) + (context_.round_trip / 2) > render_start)
    due_time = render_start + (rig.get_render_window() * kMaxDoubtPercent / 100);
  if (!context_.check_deadline(due_time)) return;

  const bool is_urgent =
      std::exchange(cue_frame_, std::nullopt) == frame &&
      render_start - context_.now < std::max(kMinDeferredLead, 2 * context_.round_trip);
  if (frame > announced_frame_) previous_announced_release_ = announced_release_;
  announced_release_ = release_;
  announced_frame_ = std::max(announced_frame_, frame);
  is_announcement_needed_ = false;
  const auto previous_render_start = clock_.to_local_time(rig.get_render_start(frame - 1));
  // Until its last repair, this sink can still make up for a partner that announces nothing.
  const bool is_repairable = context_.now < render_start + (rig.get_render_window() * 7 / 8);
  // The players on air come first.
  for (const bool responders : {true, false}) {
    for (const auto player : rig.list_nodes(Role::kPlayer)) {
      const auto& status = switcher_.get_statuses()[rig.get_surface(player).value];
      const auto* process = players_.find_process(player);
      if (status.is_responder(player) != responders || process == nullptr ||
          process->release >= release_)
        continue;
      is_announcement_needed_ = true;
      if (share_.side && share_.side != find_serving_side(rig, player) && status.on_air &&
          is_repairable && process->release >= previous_announced_release_)
        continue;
      auto& link = links_[player.value];
      if (link.release == release_ && link.send_time >= previous_render_start) continue;
      // A player of a blank surface may not be rendering yet, and would then wake too late.
      send_update(*process, ReportRequest::kNone,
                  is_urgent || !status.on_air ? Delivery::kUrgent : Delivery::kDeferred);
      link.retry_time = std::max(context_.now, render_start) + get_timeout(*process);
    }
  }
  if (is_announcement_needed_)
    context_.wake_at(clock_.to_local_time(rig.get_render_start(announced_frame_ + 1)) - lead);
}

void ReleasePublisher::request_reports(const ReleaseDecision& decision,
                                       const SurfaceSet& unconfirmed_surfaces) {
  const bool is_overdue = !decision.blocking_surfaces.empty() &&
                          context_.check_deadline(std::max(get_overdue_time(decision.blocked_frame),
                                                           players_.get_idle_time()));
  std::vector<const PlayerTable::Process*> overdue;
  std::vector<const PlayerTable::Process*> optional;
  (decision.blocking_surfaces | unconfirmed_surfaces).visit_members([&](SurfaceId surface) {
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
      const auto* process = players_.find_process(context_.rig.get_player(surface, slot));
      if (process == nullptr) continue;
      if (decision.blocking_surfaces.contains(surface) && players_.is_ready(*process) &&
          context_.check_deadline(get_hold_request_time(*process))) {
        (is_overdue ? overdue : optional).push_back(process);
      } else if (unconfirmed_surfaces.contains(surface) &&
                 context_.check_deadline(get_confirmation_request_time(*process))) {
        optional.push_back(process);
      }
    }
  });
  // The wait ends only with the last answer, so the budget must cover all of them. Many answers
  // would delay the holds that are on their way.
  const bool is_small = std::ssize(optional) <= kMaxConcurrentRequestCount;
  if (share_.sends_early_updates && !optional.empty() &&
      (is_small || decision.blocking_surfaces.empty()) &&
      context_.check_deadline(std::max(load_.get_ready_time(2 * std::ssize(optional)),
                                       is_small ? kDistantPast : players_.get_idle_time())))
    overdue.insert(overdue.end(), optional.begin(), optional.end());
  for (const auto* process : overdue) {
    send_update(*process, ReportRequest::kImmediate, Delivery::kUrgent);
    auto& link = links_[process->player.value];
    const std::pair progress(process->held, process->release);
    link.retry_count =
        std::exchange(link.progress, progress) == progress ? link.retry_count + 1 : 0;
    const auto exponent = std::clamp(link.retry_count - kFastRetryCount, 0, kMaxBackoffExponent);
    link.retry_time = context_.now + (get_timeout(*process) * (1 << exponent));
    context_.wake_at(link.retry_time);
  }
}

LocalTime ReleasePublisher::get_hold_request_time(const PlayerTable::Process& process) const {
  const auto& link = links_[process.player.value];
  // The partner asks the players that it feeds, and they answer both sinks.
  const bool is_second = is_fed_by_sinks(context_.rig) && share_.side &&
                         share_.side != find_serving_side(context_.rig, process.player);
  return std::max(
      std::max(blocked_time_, share_.push_time) + (get_timeout(process) * (is_second ? 2 : 1)),
      link.awaits_report ? link.retry_time : kDistantPast);
}

LocalTime ReleasePublisher::get_confirmation_request_time(
    const PlayerTable::Process& process) const {
  const auto surface = context_.rig.get_surface(process.player);
  const auto [release, release_time] = addressed_releases_[surface.value];
  if (process.release >= release) return kDistantFuture;
  const auto& link = links_[process.player.value];
  if (link.release >= release || (link.awaits_report && process.release < link.release))
    return link.retry_time;
  // The standby is asked only if the answer of the player on air is late.
  const auto on_air = switcher_.get_statuses()[surface.value].on_air.value_or(process.player);
  if (on_air == process.player) return release_time;
  const auto& partner_link = links_[on_air.value];
  return partner_link.release >= release && partner_link.retry_count == 0
             ? partner_link.retry_time
             : release_time + get_timeout(process);
}

LocalTime ReleasePublisher::get_overdue_time(std::optional<ShowFrame> blocked_frame) const {
  // Each record carries a hold, and so does a report at the hold deadline.
  auto time = blocked_time_ + context_.rig.frame_rate.get_period();
  if (blocked_frame && share_.hold_sink.value_or(context_.id) == context_.id)
    time = std::min(time, clock_.to_local_time(get_hold_deadline(context_.rig, *blocked_frame)));
  return time + context_.round_trip;
}

void ReleasePublisher::repair_release(ShowFrame frame, const std::vector<bool>& delivered,
                                      bool needs_evidence) {
  for (const auto player : context_.rig.list_nodes(Role::kPlayer)) {
    const auto* process = players_.find_process(player);
    if (delivered[player.value] || process == nullptr || process->release >= tick_release_ ||
        (needs_evidence && process->record_frame < frame))
      continue;
    const auto& link = links_[player.value];
    if (link.release >= tick_release_ && context_.now < link.send_time + context_.round_trip)
      continue;
    send_update(*process, ReportRequest::kNone, Delivery::kUrgent);
  }
}

bool ReleasePublisher::is_release_in_flight(NodeId player) const {
  const auto& link = links_[player.value];
  const auto* process = players_.find_process(player);
  return process != nullptr && process->release < tick_release_ && link.release >= tick_release_ &&
         context_.now < link.send_time + (2 * context_.round_trip);
}

void ReleasePublisher::probe_players() {
  for (const auto player : context_.rig.list_nodes(Role::kPlayer)) {
    if (const auto* process = players_.find_process(player))
      send_update(*process, ReportRequest::kNone, Delivery::kDeferred);
  }
}

void ReleasePublisher::send_update(const PlayerTable::Process& process, ReportRequest request,
                                   Delivery delivery) {
  const bool awaits_report = request == ReportRequest::kImmediate;
  // The player fetches what it lacks of the target, so that is higher only where a hold is awaited.
  FeedUpdate update{{}, awaits_report ? limit_ : release_, release_};
  if (const auto* projector = unheld_entries_.find_projector(process, limit_))
    update = make_projected_update(*projector, context_.rig.get_surface(process.player),
                                   std::max(update.target, projector->get_last()), release_);
  update.report_request = request;
  update.defers_holds = !load_.is_budget_sustainable() || !has_budget_for_standbys(context_.rig);
  if (share_.hold_sink) update.hold_sink = context_.id;
  update.sent_at = clock_.to_show_time(context_.now);
  load_.observe_update(process.player, *update.sent_at);
  context_.send_message(process.player, std::move(update), delivery);
  auto& link = links_[process.player.value];
  link.release = release_;
  link.send_time = context_.now;
  link.awaits_report = awaits_report;
}

}  // namespace cuelock
