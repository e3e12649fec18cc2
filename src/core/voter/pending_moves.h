#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <span>

#include "model/request.h"

namespace cuelock {

struct FaderMove {
  Action action;
  ShowTime time;
  LocalTime due_time;
  /// If not empty, the surfaces are provisional: this voter may lack an earlier show load.
  std::string group;
  bool sent = false;
  LocalTime receipt_time = kDistantPast;
  /// Counts the moves that this process has received, from 1.
  std::int64_t serial = 0;
};

/// Fader moves in the order of their times. No two without a group set the same layer of a surface.
/// An index by fader and by group keeps the cost of one move independent of the other faders.
class PendingMoves {
 public:
  explicit PendingMoves(std::size_t surface_count) : by_fader_(surface_count * kFaderCount) {}

  /// Of `move` and each move of the same faders or group, the older one loses its surfaces.
  void resolve_conflicts(FaderMove& move);
  /// Requires `resolve_conflicts`. Ignores a move without surfaces.
  void insert_move(FaderMove move);
  /// Visits the moves in order. One that `update` leaves without surfaces is removed.
  void update_moves(const std::function<void(FaderMove&)>& update) {
    update_all_moves([&](std::span<FaderMove> moves) { std::ranges::for_each(moves, update); });
  }
  /// The same in one call, unless there is no move.
  void update_all_moves(const std::function<void(std::span<FaderMove>)>& update);

  /// The latest time among the moves of the faders of `action` that were received by `limit`.
  [[nodiscard]] ShowTime find_last_time(const Action& action, LocalTime limit) const;
  [[nodiscard]] const std::vector<FaderMove>& get_moves();
  /// The earliest `due_time`, or kDistantFuture.
  [[nodiscard]] LocalTime get_due_time();
  [[nodiscard]] bool empty() const { return moves_.empty(); }

 private:
  /// Indexes into `moves_`. Such a move may have lost its surfaces since.
  using Bucket = boost::container::small_vector<std::uint32_t, 2>;

  void index_move(std::size_t index);
  /// Removes the moves without surfaces and sorts the others, which invalidates the index.
  void sort_moves();
  /// Also rebuilds the index.
  void compact_moves();
  void compact_if_changed() {
    if (is_changed_) compact_moves();
  }

  /// New moves are appended, and the moves that they replace stay until the next compaction.
  std::vector<FaderMove> moves_;
  std::size_t compacted_count_ = 0;
  bool is_changed_ = false;
  LocalTime due_time_ = kDistantFuture;
  std::vector<Bucket> by_fader_;
  /// By group name and layer.
  std::map<std::pair<std::string, std::size_t>, Bucket> by_group_;
};

}  // namespace cuelock
