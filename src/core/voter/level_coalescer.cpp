#include "voter/level_coalescer.h"

#include "clock/clock_bound.h"

namespace cuelock {
namespace {

constexpr Duration kAdoptionDelay = 100ms;
/// How often a move is checked while it waits for the decision of a later level.
constexpr Duration kDecisionPollInterval = 1ms;
/// Exceeds the error of a wall clock after a boot.
constexpr Duration kWallClockAllowance = 2s;
/// A leader logs levels for up to 250 ms after the last tick of a sink.
constexpr Duration kMaxEraOverlap = 300ms;
/// A minute before an era becomes 0.6 ms, and inputs that are 0.1 ms apart keep their order.
constexpr std::int64_t kOutageCompressionFactor = 100'000;

/// Keeps the kMaxActionCount moves whose faders have had no level for the longest time, in their
/// order. The earliest moves would be the same faders each time, if a desk keeps sending all.
void keep_most_overdue_moves(std::vector<FaderMove*>& moves, const LevelTable& logged) {
  if (moves.size() <= kMaxActionCount) return;
  std::vector<std::pair<ShowTime, FaderMove*>> ranked;
  ranked.reserve(moves.size());
  for (auto* move : moves) ranked.emplace_back(logged.get_last_time(move->action), move);
  const auto excess = ranked.begin() + kMaxActionCount;
  std::ranges::nth_element(ranked, excess);
  std::for_each(excess, ranked.end(), [](const auto& entry) { entry.second->sent = false; });
  std::erase_if(moves, [](const FaderMove* move) { return !move->sent; });
}

}  // namespace

void LevelCoalescer::set_level(const Action& action, LocalTime arrival, std::string group) {
  std::erase_if(untimed_, [&](const UntimedMove& older) {
    return older.action.layer == action.layer && older.group == group &&
           (older.action.surfaces - action.surfaces).empty();
  });
  const auto time =
      extrapolate_era(clock_.get_bound(), context_.wall_time - (context_.now - arrival));
  untimed_.push_back(
      {action, arrival, std::move(group), time ? *time + kWallClockAllowance : ShowTime::max()});
  assign_move_times();
}

void LevelCoalescer::observe_era() {
  const auto era = clock_.get_bound().era;
  if (std::exchange(era_, era) == era) return;
  previous_era_levels_ = state_machine_.preview_levels(context_.rig.frame_rate.get_frame_at(era));
  last_limit_.reset();
}

ShowTime LevelCoalescer::clamp_to_era(ShowTime time, const Action& move) const {
  // An era can start at the last tick of its predecessor. The show time then stood still during the
  // outage, and an input from the outage must not count as older than those before it.
  const auto era = clock_.get_bound().era;
  if (clock_.get_bound().has_skipped || time >= era + kMaxEraOverlap + period_) return time;
  const auto level_time = previous_era_levels_.get_last_time(move);
  const auto limit =
      (level_time <= era + kMaxEraOverlap ? std::max(era, level_time) : era) + period_;
  if (time >= limit) return time;
  return limit - std::min((limit - time) / kOutageCompressionFactor, period_ / 2);
}

ShowTime LevelCoalescer::convert_arrival(LocalTime arrival, ShowTime min_time,
                                         const Action& move) const {
  // Neither a correction of the clock nor an uncertain arrival may reorder one voter's inputs.
  return std::max(clock_.get_estimate()->to_show_time(arrival),
                  std::min(min_time, get_max_time(context_.now, move)));
}

ShowTime LevelCoalescer::get_max_time(LocalTime receipt_time, const Action& move) const {
  return clamp_to_era(clock_.get_estimate()->to_show_time(receipt_time) + period_, move);
}

ShowTime LevelCoalescer::assign_request_time(LocalTime arrival) {
  if (clock_.get_estimate() == nullptr) return {};
  const auto time = clamp_to_era(clock_.get_estimate()->to_show_time(arrival), {});
  last_request_ = {
      arrival, convert_arrival(arrival, std::max(time, last_move_.get_lower_limit(arrival)), {})};
  return last_request_.time;
}

void LevelCoalescer::assign_move_times() {
  if (clock_.get_estimate() == nullptr) return;
  limit_move_times();
  for (const auto& move : untimed_) {
    const auto& [action, arrival, group, max_time] = move;
    auto min_time =
        std::max({own_moves_.get_last_time(action), pending_.find_last_time(action, arrival),
                  last_request_.get_lower_limit(arrival)}) +
        1ns;
    // A voter that was cut off may have had the move long before the outage.
    if (max_time >= clock_.get_bound().era) {
      min_time =
          std::max(min_time, clamp_to_era(clock_.get_estimate()->to_show_time(arrival), action));
    }
    const auto time = convert_arrival(arrival, min_time, action);
    last_move_ = {
        arrival, convert_arrival(arrival, std::max(time, last_move_.get_lower_limit(arrival)), {})};
    own_moves_.set_level(action, time);
    add_move({action, time, context_.now, group});
  }
  untimed_.clear();
}

void LevelCoalescer::adopt_moves(const Cue& moves) {
  for (std::size_t index = 0; index < moves.actions.size(); ++index) {
    add_move({moves.actions[index], moves.move_times.at(index), context_.now + kAdoptionDelay,
              index < moves.move_groups.size() ? moves.move_groups[index] : ""});
  }
}

void LevelCoalescer::limit_move_times() {
  if (clock_.get_estimate() == nullptr) return;
  observe_era();
  const auto& estimate = *clock_.get_estimate();
  if (last_limit_ && estimate.to_show_time(last_limit_->arrival) == last_limit_->time) return;
  last_limit_ = {context_.now, estimate.to_show_time(context_.now)};
  pending_.update_moves([this](FaderMove& move) { limit_move_time(move); });
}

void LevelCoalescer::limit_move_time(FaderMove& move) {
  // A time from before a backward step of the clock would supersede later moves.
  const auto max_time = get_max_time(move.receipt_time, move.action);
  has_time_change_ = has_time_change_ || max_time < move.time;
  move.time = std::min(move.time, max_time);
}

void LevelCoalescer::add_move(FaderMove move) {
  limit_move_times();
  move.receipt_time = context_.now;
  move.serial = ++last_serial_;
  pending_.resolve_conflicts(move);
  if (move.action.surfaces.empty()) return;
  if (clock_.get_estimate() == nullptr) {
    last_limit_.reset();
  } else {
    limit_move_time(move);
  }
  pending_.insert_move(std::move(move));
}

void LevelCoalescer::expand_group(FaderMove& move) const {
  const auto& state = state_machine_.get_state();
  if (move.group.empty() ||
      move.time < context_.rig.frame_rate.get_frame_start(state.show_load_frame))
    return;
  const auto& groups = state.shows.get_loaded()->get_show().surface_groups;
  const auto group = std::ranges::find(groups, move.group, &SurfaceGroup::name);
  move.action.surfaces = group == groups.end() ? SurfaceSet() : group->surfaces;
}

Cue LevelCoalescer::list_pending_moves(std::int64_t after_serial) {
  Cue moves;
  moves.actions.reserve(pending_.get_moves().size());
  for (const auto& move : pending_.get_moves()) {
    if (move.serial <= after_serial) continue;
    moves.actions.push_back(move.action);
    moves.move_times.push_back(move.time);
    moves.move_groups.push_back(move.group);
  }
  return moves;
}

std::optional<Request> LevelCoalescer::take_request() {
  observe_era();
  if (!untimed_.empty()) assign_move_times();
  if (pending_.empty() || in_flight_ || !context_.check_deadline(next_request_time_) ||
      !context_.check_deadline(pending_.get_due_time()))
    return std::nullopt;
  limit_move_times();
  auto cue = take_due_moves(clock_.get_frame_at(context_.now).value_or(ShowFrame()));
  const auto frame_rate = context_.rig.frame_rate;
  in_flight_ = !cue.actions.empty();
  next_request_time_ = context_.now + (in_flight_ ? period_ : kDecisionPollInterval);
  context_.wake_at(next_request_time_);
  if (!in_flight_) return std::nullopt;
  return Request{.request_id = fmt::format("faders-{}-{:016x}-{}", context_.id.value,
                                           context_.incarnation.value, ++request_count_),
                 .console = "faders",
                 .command = std::move(cue),
                 .max_delay_frames = frame_rate.count_frames(kRequestTimeout / 2)};
}

Cue LevelCoalescer::take_due_moves(ShowFrame frame) {
  // A later level that is undecided only delays a move, because it can still be refused.
  const auto decided = state_machine_.get_state().levels.compute_table(frame);
  const auto logged = state_machine_.preview_levels(frame);
  // The log would limit a later time to the frame of the cue.
  const auto max_time =
      clock_.get_estimate() == nullptr
          ? ShowTime::max()
          : context_.rig.frame_rate.get_frame_start(frame + context_.rig.lead_frames);
  const auto get_current_action = [&](const FaderMove& move) {
    auto action = move.action;
    action.surfaces = action.surfaces - decided.find_superseded(action, move.time);
    return action;
  };
  Cue cue;
  pending_.update_all_moves([&](std::span<FaderMove> moves) {
    std::vector<FaderMove*> due_moves;
    for (auto& move : moves) {
      const auto previous_surfaces = move.action.surfaces;
      expand_group(move);
      const auto action = get_current_action(move);
      if (move.group.empty() || action.surfaces.empty()) move.action = action;
      // The limit depends on the surfaces.
      if (!action.surfaces.empty() && move.action.surfaces != previous_surfaces)
        last_limit_.reset();
      move.sent = !action.surfaces.empty() && move.due_time <= context_.now &&
                  move.time <= max_time && logged.find_superseded(action, move.time).empty();
      if (move.sent) due_moves.push_back(&move);
    }
    keep_most_overdue_moves(due_moves, logged);
    cue.actions.reserve(due_moves.size());
    for (const auto* move : due_moves) {
      cue.actions.push_back(move->group.empty() ? move->action : get_current_action(*move));
      cue.move_times.push_back(move->time);
      if (!move->group.empty())
        cue.show_index = state_machine_.get_state().shows.get_loaded()->get_index();
    }
  });
  return cue;
}

void LevelCoalescer::finish_request(bool succeeded) {
  in_flight_ = false;
  pending_.update_moves([&](FaderMove& move) {
    if (succeeded && move.sent) move.action.surfaces = {};
  });
  if (!pending_.empty()) context_.wake_at(std::max(context_.now, next_request_time_));
}

}  // namespace cuelock
