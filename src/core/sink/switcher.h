#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "model/node.h"

namespace cuelock {

inline constexpr Duration kDarkDelay = 100ms;

/// Fences the players of each surface and selects one record per tick.
///
/// A lease lasts as long as its holder delivers a good record for every tick, or no other process
/// does. The standby's record is already here when the holder's is found missing, so a takeover
/// costs no tick and needs no message.
class Switcher {
 public:
  Switcher(NodeContext& context, const OutputRegisters& registers);

  /// Sets every fence to `epoch`, with no holder.
  void reset_fences(Epoch epoch);
  /// `open_tick` is the first tick that had not started when the record arrived. Returns whether
  /// the record is on time and has a valid epoch.
  bool receive_record(const Origin& origin, const FrameRecord& record, ShowFrame open_tick);

  /// Puts `player` on air on the next tick. Returns false if it could not take over.
  bool request_takeover(NodeId player);

  /// The players with a good record for `tick` so far, indexed by NodeId.
  [[nodiscard]] std::vector<bool> find_delivered(ShowFrame tick, const CueHistory& expected) const;
  /// Asks again on every surface whose on-air player has no good record for `tick` yet.
  void request_missing_records(ShowFrame tick, const std::vector<bool>& delivered);
  /// A blank tick that the sink closes `late` does not count towards darkness.
  [[nodiscard]] std::vector<ClassifiedRecord> close_tick(ShowFrame tick, const CueHistory& expected,
                                                         bool late);
  /// Drops the records of a tick that is not presented.
  void discard_tick(ShowFrame tick) { received_.erase(tick); }

  /// No surface is on air or dark while the sink does not present.
  void clear_statuses();
  /// Copies the drains from the registers.
  void update_drains();

  [[nodiscard]] const std::vector<SurfaceStatus>& get_statuses() const { return statuses_; }
  [[nodiscard]] const SurfaceSet& get_dark_surfaces() const { return dark_surfaces_; }

 private:
  /// Drops retransmissions and bounds the records that one player can add to a tick.
  struct Intake {
    Incarnation incarnation;
    FrameRecord last_record;
    ShowFrame tick;
    int record_count = 0;
  };

  [[nodiscard]] bool has_valid_epoch(const ClassifiedRecord& received) const;
  [[nodiscard]] Verdict classify_record(const ClassifiedRecord& received, ShowFrame tick,
                                        const CueHistory& expected) const;
  void send_fence_update(NodeId player);
  /// `records` are those of `surface`, with every good one marked kStandby.
  void select_record(SurfaceId surface, ShowFrame tick, std::span<ClassifiedRecord> records);
  void update_darkness(SurfaceId surface, bool late);

  NodeContext& context_;
  const OutputRegisters& registers_;
  SurfaceSet surfaces_ = context_.rig.get_pair_surfaces(context_.rig.get_pair(context_.id));
  std::map<ShowFrame, std::vector<ClassifiedRecord>> received_;
  std::vector<Intake> intakes_;  ///< Indexed by NodeId; the next three by SurfaceId.
  std::vector<Fence> fences_;
  std::vector<SurfaceStatus> statuses_;
  std::vector<std::int64_t> blank_counts_;
  SurfaceSet dark_surfaces_;
  /// The players that go on air on the next tick, if they have a good record.
  std::set<NodeId> requested_players_;
};

}  // namespace cuelock
