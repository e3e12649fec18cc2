#include "voter/pending_moves.h"

namespace cuelock {
namespace {

std::size_t get_bucket_index(SurfaceId surface, const Action& action) {
  return (surface.value * kFaderCount) + action.layer;
}

}  // namespace

void PendingMoves::resolve_conflicts(FaderMove& move) {
  is_changed_ = true;
  auto& surfaces = move.action.surfaces;
  if (move.group.empty()) {
    SurfaceSet(surfaces).visit_members([&](SurfaceId surface) {
      for (const auto index : by_fader_.at(get_bucket_index(surface, move.action))) {
        auto& other = moves_[index];
        if (other.group.empty() && other.action.surfaces.contains(surface))
          (other.time < move.time ? other.action.surfaces : surfaces).erase(surface);
      }
    });
    return;
  }
  auto& bucket = by_group_[{move.group, move.action.layer}];
  std::ranges::stable_sort(bucket, {}, [&](auto index) { return moves_[index].time; });
  for (const auto index : bucket) {
    auto& other = moves_[index];
    if (other.action.surfaces.empty()) continue;
    if (other.action.surfaces == surfaces || other.time == move.time)
      (other.time < move.time ? other.action.surfaces : surfaces) = {};
  }
}

void PendingMoves::insert_move(FaderMove move) {
  if (move.action.surfaces.empty()) return;
  moves_.push_back(std::move(move));
  index_move(moves_.size() - 1);
  if (moves_.size() > (2 * compacted_count_) + by_fader_.size()) compact_moves();
}

void PendingMoves::update_all_moves(const std::function<void(std::span<FaderMove>)>& update) {
  if (moves_.empty()) return;
  sort_moves();
  update(moves_);
  compact_moves();
}

ShowTime PendingMoves::find_last_time(const Action& action, LocalTime limit) const {
  auto time = ShowTime::min();
  action.surfaces.visit_members([&](SurfaceId surface) {
    for (const auto index : by_fader_.at(get_bucket_index(surface, action))) {
      const auto& move = moves_[index];
      if (move.receipt_time <= limit && move.action.surfaces.contains(surface))
        time = std::max(time, move.time);
    }
  });
  return time;
}

const std::vector<FaderMove>& PendingMoves::get_moves() {
  compact_if_changed();
  return moves_;
}

LocalTime PendingMoves::get_due_time() {
  compact_if_changed();
  return due_time_;
}

void PendingMoves::index_move(std::size_t index) {
  const auto& move = moves_[index];
  // Replaced moves leave the bucket, so that the repeated moves of one fader do not lengthen it.
  const auto add_to = [&](Bucket& bucket, const auto& is_replaced) {
    bucket.erase(std::remove_if(bucket.begin(), bucket.end(),
                                [&](auto other) { return is_replaced(moves_[other].action); }),
                 bucket.end());
    bucket.push_back(index);
  };
  move.action.surfaces.visit_members([&](SurfaceId surface) {
    add_to(by_fader_.at(get_bucket_index(surface, move.action)),
           [&](const Action& other) { return !other.surfaces.contains(surface); });
  });
  if (!move.group.empty()) {
    add_to(by_group_[{move.group, move.action.layer}],
           [](const Action& other) { return other.surfaces.empty(); });
  }
  due_time_ = std::min(due_time_, move.due_time);
}

void PendingMoves::sort_moves() {
  std::erase_if(moves_, [](const FaderMove& move) { return move.action.surfaces.empty(); });
  if (!std::ranges::is_sorted(moves_, {}, &FaderMove::time))
    std::ranges::stable_sort(moves_, {}, &FaderMove::time);
}

void PendingMoves::compact_moves() {
  sort_moves();
  for (auto& bucket : by_fader_) bucket.clear();
  by_group_.clear();
  due_time_ = kDistantFuture;
  for (std::size_t index = 0; index < moves_.size(); ++index) index_move(index);
  compacted_count_ = moves_.size();
  is_changed_ = false;
}

}  // namespace cuelock
