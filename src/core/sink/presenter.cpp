#include "sink/presenter.h"

#include <algorithm>

namespace cuelock {
namespace {

/// How long presentation waits for absent players: during a show, and when the whole rig starts.
constexpr Duration kRestartWarmUpTimeout = 50ms;
constexpr Duration kColdWarmUpTimeout = 2s;

/// When lost releases and records are repaired, as percentages of the render window before the
/// deadline. Players that share a host render in its first half, so until then only a record that
/// lacks the release is evidence of a loss.
constexpr std::array kRepairPercentages{75, 55, 38, 25, 12};
constexpr std::size_t kEarlyRepairCount = 2;
/// More missing records are due to a queue or a late release, not to loss.
constexpr std::int64_t kMaxLostRecordCount = 8;

SurfaceSet find_on_air_surfaces(const std::vector<SurfaceStatus>& statuses) {
  SurfaceSet surfaces;
  for (SurfaceId surface; surface.value < statuses.size(); ++surface) {
    if (statuses[surface.value].on_air) surfaces.insert(surface);
  }
  return surfaces;
}

}  // namespace

void Presenter::observe_partner_statuses(const std::vector<SurfaceStatus>& statuses) {
  partner_surfaces_ = find_on_air_surfaces(statuses);
}

void Presenter::receive_report(const Origin& origin, const PlayerReport& report) {
  // A start has its own queues, which say nothing about the show.
  if (is_presenting()) load_.observe_report(origin.node, report);
  // Rendering would distort the round trip.
  std::optional<Duration> round_trip;
  if (const auto& echo = report.echo; echo && !report.record && is_presenting())
    round_trip = (clock_.to_show_time(origin.arrival) - echo->sent_at) -
                 (echo->answered_at - echo->received_at);
  auto first_frame = report.rendered_frame + 1;
  if (report.record) {
    record_time_ = context_.now;
    const bool usable =
        clock_.is_running() &&
        switcher_.receive_record(origin, *report.record,
                                 std::max(open_tick_, get_frame_at(origin.arrival) + 1));
    players_.observe_record(origin, usable);
    if (usable) first_frame = report.record->show_frame;
  }
  log_.feed.get_fetcher().announce_position(origin.node, report.release);
  release_publisher_.observe_player_release(report.release);
  if (players_.observe_report(origin, report, round_trip) && is_presenting() &&
      log_.entries.contains(report.release)) {
    log_.confirmations.confirm_adoption(context_.rig.get_surface(origin.node), report.release.index,
                                        std::max(first_frame, get_frame_at(context_.now) + 1));
  }
}

void Presenter::start_ticks() {
  tick_start_time_ = context_.now;
  open_tick_ = get_frame_at(context_.now) + 1;
  // A fence rises by at most 2 per tick, so no earlier incarnation has leased a higher epoch.
  switcher_.reset_fences(Epoch(clock_.is_first_start() ? 0 : 2 * open_tick_.value));
  log_.panics.observe_clock_start(open_tick_);
  misses_.observe_clock_start(clock_.get_bound().presented_time,
                              clock_.get_previous_presented_time());
}

bool Presenter::close_due_ticks(const SurfaceSet& out_of_service) {
  const auto first_tick = open_tick_;
  while (context_.check_deadline(get_tick_deadline())) {
    const auto lateness = context_.now - get_tick_deadline();
    // Reading a long log can take several ticks. Presentation starts with the current one.
    if (!is_presenting() && log_.may_present && log_.has_current_release() && is_warm_up_over() &&
        lateness <= context_.rig.frame_rate.get_period())
      start_presentation();
    if (!is_presenting() && lateness <= context_.rig.frame_rate.get_period())
      startup_holds_.observe_tick(log_.get_offered_position());
    const auto presented = is_presenting() ? present_tick(lateness, out_of_service) : SurfaceSet();
    log_.confirmations.close_tick(open_tick_, presented,
                                  is_presenting() ? get_dark_surfaces() : SurfaceSet());
    switcher_.discard_tick(open_tick_);
    log_.store.store_released(log_.get_complete_entries(), clock_.get_bound());
    release_publisher_.raise_tick_release(log_.store.get_release());
    ++open_tick_;
    repair_count_ = 0;
    is_repair_due_ = false;
    unheld_entries_.clear();
    load_.close_tick();
    context_.round_trip = players_.find_typical_round_trip();
  }
  // The leader logs frames before presentation starts, and a new era must not begin before them.
  if (const auto tick = log_.store.get_marked_tick(); tick && *tick < open_tick_ - 1)
    log_.store.write_marker(log_.store.get_release(), open_tick_ - 1);
  return open_tick_ != first_tick;
}

void Presenter::start_presentation() {
  context_.record_event("presentation_started");
  log_.is_presented = true;
  first_presented_tick_ = open_tick_;
  const auto* own = member_.find_member(context_.id);
  const auto is_senior_partner = [&](const SinkMember& member) {
    return context_.rig.get_pair(member.sink) == pair_ && member.joined_round < own->joined_round;
  };
  if (own == nullptr || std::ranges::none_of(member_.round.members, is_senior_partner)) return;
  // The earlier cues are the partner's to report.
  const auto time = context_.rig.frame_rate.get_frame_start(open_tick_ - 1);
  misses_.observe_clock_start(time, time);
}

void Presenter::stop_presentation() {
  if (!std::exchange(log_.is_presented, false)) return;
  context_.record_event("presentation_stopped");
  warm_up_start_ = kDistantFuture;
  tick_start_time_ = context_.now;
  switcher_.clear_statuses();
  holds_.clear_offers();
  startup_holds_.clear_offers();
}

bool Presenter::is_warm_up_over() {
  warm_up_start_ = std::min(warm_up_start_, context_.now);
  const auto timeout = clock_.is_show_in_progress() ? kRestartWarmUpTimeout : kColdWarmUpTimeout;
  const auto delivered =
      switcher_.find_delivered(open_tick_, log_.timeline.advance_to(open_tick_).history);
  // A new player renders nothing until it has fetched a release that the sink may only just have.
  const bool is_cue_due =
      log_.confirmations.has_cue_at(open_tick_) &&
      std::ranges::all_of(players_.list_connected_players(), [&](NodeId player) {
        return delivered[player.value] || delivered[context_.rig.get_partner(player).value];
      });
  return context_.now - warm_up_start_ >= timeout || is_cue_due ||
         static_cast<std::size_t>(std::ranges::count(delivered, true)) ==
             kSlotCount * surfaces_.to_vector().size();
}

SurfaceSet Presenter::present_tick(Duration lateness, const SurfaceSet& out_of_service) {
  const auto release = log_.store.get_release();
  log_.store.write_marker(release, open_tick_);
  auto history = log_.timeline.advance_to(open_tick_).history;
  const bool is_in_doubt = is_open_tick_in_doubt();
  if (is_in_doubt) {
    context_.record_event("tick_in_doubt");
    // No record matches, so every surface is blank rather than wrong.
    history.cue_sequence = -1;
  } else {
    clock_.set_presented_tick(open_tick_, release);
  }

  const bool is_late = lateness > context_.rig.frame_rate.get_period();
  auto records = switcher_.close_tick(open_tick_, history, is_late || is_in_doubt);
  if (!is_late) holds_.observe_tick(log_.get_offered_position());
  outputs_.add_tick(open_tick_, records);

  const auto first_frame = get_frame_at(context_.now) + 2;
  SurfaceSet presented;
  for (SurfaceId surface; surface.value < context_.rig.surfaces.size(); ++surface) {
    if (!switcher_.get_statuses()[surface.value].on_air) continue;
    presented.insert(surface);
    // A report that arrived before its player was ready is not repeated.
    log_.confirmations.confirm_adoption(surface, players_.get_adopted_index(surface, log_.entries),
                                        first_frame);
  }
  check_executions(presented, out_of_service);
  recorder_.record_tick({open_tick_, context_.now, lateness, release.index, std::move(records),
                         log_.store.get_mute() != MuteState::kOff, clock_.take_downtime(open_tick_),
                         log_.is_paired ? member_.round.epochs.at(pair_) : SinkEpoch(), is_in_doubt,
                         healthy_voters_.to_ulong()});
  return presented;
}

bool Presenter::is_open_tick_in_doubt() const {
  return member_.state.doubts.find_first_frame().value_or(open_tick_ + 1) <= open_tick_;
}

void Presenter::check_executions(const SurfaceSet& presented, const SurfaceSet& out_of_service) {
  const auto executions = log_.timeline.take_executions();
  misses_.observe_tick(open_tick_, executions, presented, out_of_service,
                       log_.get_complete_entries());
  if (executions.empty()) return;
  // A successor without this marker and disk must not take these cues for missed.
  auto witnesses = context_.rig.list_nodes(Role::kVoter);
  if (!presented.empty())
    witnesses.push_back(
        switcher_.get_statuses()[presented.to_vector().front().value].on_air.value());
  clock_.send_presented_time(witnesses);
}

SurfaceSet Presenter::get_dark_surfaces() const {
  if (is_presenting()) return switcher_.get_dark_surfaces() | holds_.get_blocking_surfaces();
  // Presentation may be waiting for a release, which a surface without players must not block.
  // But it waits longer for one of the rendering players, or no other node might have that release.
  const auto unready =
      (players_.find_unready_surfaces() & surfaces_) | startup_holds_.get_blocking_surfaces();
  const bool expects_player = unready == surfaces_ && context_.now - record_time_ < kDarkDelay;
  const auto delay = expects_player ? kColdWarmUpTimeout : kDarkDelay;
  if (context_.now - tick_start_time_ < delay) return {};
  return unready | players_.find_diverged_surfaces(log_.entries);
}

std::vector<SurfaceStatus> Presenter::get_surface_statuses() const {
  auto statuses = switcher_.get_statuses();
  holds_.get_blocking_surfaces().visit_members([&](SurfaceId surface) {
    auto& status = statuses[surface.value];
    status.blocks_cues = !std::exchange(status.dark, true);
  });
  return statuses;
}

ShowFrame Presenter::get_frame_at(LocalTime time) const {
  return context_.rig.frame_rate.get_frame_at(clock_.to_show_time(time));
}

LocalTime Presenter::get_tick_deadline() const {
  return clock_.to_local_time(context_.rig.frame_rate.get_frame_start(open_tick_));
}

SurfaceInputs Presenter::get_surface_inputs() {
  SurfaceInputs inputs{players_, is_presenting() ? &unheld_entries_ : nullptr, get_dark_surfaces()};
  inputs.unserved = unserved_surfaces_;
  inputs.has_second_copy = member_.round.members.size() > 1;
  for (SurfaceId surface; surface.value < context_.rig.surfaces.size(); ++surface) {
    if (switcher_.get_statuses()[surface.value].on_air && !holds_.is_behind(surface))
      inputs.ready.insert(surface);
  }
  return inputs;
}

void Presenter::prepare_release(LogPosition position) {
  // The players may be waiting for this release before they render at all.
  if (!is_presenting()) release_publisher_.observe_released_cue(position, open_tick_ - 1, {});
  for (const auto& request : log_.timeline.get_unreleased()) {
    if (request.key.index > position.index) break;
    // The partner, which announces it to the other slot, may have failed.
    if (log_.is_paired && request.key.frame <= open_tick_)
      release_publisher_.raise_tick_release(position);
    release_publisher_.observe_released_cue(position, request.key.frame,
                                            request.get_required_surfaces());
  }
}

PairShare Presenter::get_pair_share() const {
  PairShare share{.doubt_frame = member_.state.doubts.find_first_frame()};
  const auto& round = member_.round;
  const auto index = context_.rig.get_sink_index(context_.id);
  const auto partner = context_.rig.get_sink(index ^ 1U);
  const bool has_one_hold_sink = is_fed_by_sinks(context_.rig) && load_.is_network_slow();
  if (round.find_member(partner) == nullptr) {
    if (has_one_hold_sink) share.hold_sink = context_.id;
    return share;
  }
  share.side = index % kSlotCount;
  // The witness learns each release first, and the arbiter has other work.
  const auto get_rank = [&](NodeId sink) {
    return std::tuple(sink == round.witness, sink != round.arbiter, sink);
  };
  share.sends_early_updates = get_rank(context_.id) > get_rank(partner);
  // The messages of all other sinks queue at the two roles. Either member's permit suffices.
  const auto has_role = [&](NodeId sink) { return sink == round.arbiter || sink == round.witness; };
  if (!has_one_hold_sink || has_role(context_.id) == has_role(partner)) return share;
  // A sink that lacks the picture of a surface may not get its holds either.
  const auto surfaces = find_on_air_surfaces(switcher_.get_statuses());
  if ((has_role(partner) ? partner_surfaces_ - surfaces : surfaces - partner_surfaces_).empty())
    share.hold_sink = has_role(partner) ? context_.id : partner;
  return share;
}

void Presenter::update_players(const ReleaseDecision& decision) {
  if (log_.is_paired) {
    auto share = get_pair_share();
    if (is_fed_by_sinks(context_.rig)) {
      forwarder_.forward_entries(share, release_publisher_.get_announced_release());
      share.push_time = forwarder_.get_push_time();
    }
    release_publisher_.set_share(share);
  }
  release_publisher_.poll(log_.get_offered_position(), log_.store.get_release(), decision,
                          log_.confirmations.get_missing_surfaces());
  const auto previous_count = repair_count_;
  const auto window = context_.rig.get_render_window();
  while (repair_count_ < kRepairPercentages.size() &&
         context_.check_deadline(get_tick_deadline() -
                                 window * kRepairPercentages.at(repair_count_) / 100)) {
    ++repair_count_;
  }
  if (is_presenting() && previous_count <= kEarlyRepairCount && repair_count_ > kEarlyRepairCount) {
    log_.feed.compact_log(log_.store.get_release());
    if (log_.entries.get_last_index() == idle_index_ && load_.start_measurement())
      release_publisher_.probe_players();
    idle_index_ = log_.entries.get_last_index();
  }
  if (repair_count_ != previous_count) is_repair_due_ = true;
  if (is_repair_due_ && context_.check_deadline(players_.get_idle_time())) repair_losses();
}

void Presenter::skip_covered_surfaces(std::vector<bool>& delivered) const {
  const auto missing_count = (std::ssize(surfaces_.to_vector()) * std::int64_t{kSlotCount}) -
                             std::ranges::count(delivered, true);
  const bool is_delayed = is_fed_by_sinks(context_.rig) && load_.is_network_slow() &&
                          missing_count > kMaxLostRecordCount;
  if (!load_.is_constrained() && !is_delayed) return;
  const auto is_covered = [&](NodeId player) {
    return delivered[player.value] || release_publisher_.is_release_in_flight(player);
  };
  surfaces_.visit_members([&](SurfaceId surface) {
    const auto first = context_.rig.get_player(surface, 0);
    const auto second = context_.rig.get_player(surface, 1);
    if (is_covered(first) || is_covered(second))
      delivered[first.value] = delivered[second.value] = true;
  });
}

void Presenter::repair_losses() {
  is_repair_due_ = false;
  const bool is_early = repair_count_ <= kEarlyRepairCount;
  // The cutoff of the open tick has passed, so no release can change its history.
  auto delivered = is_presenting() ? switcher_.find_delivered(
                                         open_tick_, log_.timeline.advance_to(open_tick_).history)
                                   : std::vector<bool>(context_.rig.get_node_count());
  // The answers to the last repair may still be in flight.
  if (!is_early && context_.now < repair_time_ + context_.round_trip) return;
  // The release of the open tick may still rise, and each one makes the players render again.
  if (is_early && is_open_tick_in_doubt()) return;
  skip_covered_surfaces(delivered);
  release_publisher_.repair_release(open_tick_, delivered, is_early);
  if (is_early || !is_presenting()) return;
  skip_covered_surfaces(delivered);
  repair_time_ = context_.now;
  switcher_.request_missing_records(open_tick_, delivered);
}

}  // namespace cuelock
