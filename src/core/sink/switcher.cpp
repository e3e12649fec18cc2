#include "sink/switcher.h"

#include <algorithm>

#include "base/hash.h"

namespace cuelock {
namespace {

/// A record further ahead comes from a wrong clock and is a mismatch.
constexpr std::int64_t kMaxEarlyFrames = 2;
constexpr int kMaxRecordsPerTick = 8;
/// When more records are missing, the cause is load rather than loss, and requests would add to it.
constexpr std::size_t kMaxRequestCount = 48;

}  // namespace

Switcher::Switcher(NodeContext& context, const OutputRegisters& registers)
    : context_(context),
      registers_(registers),
      intakes_(context.rig.get_node_count()),
      fences_(context.rig.surfaces.size()),
      statuses_(fences_.size()),
      blank_counts_(fences_.size()) {
  update_drains();
}

void Switcher::reset_fences(Epoch epoch) {
  std::ranges::fill(fences_, Fence{.epoch = epoch});
  for (auto& status : statuses_) status = {.epoch = epoch, .drained = status.drained};
}

void Switcher::clear_statuses() {
  for (auto& status : statuses_) {
    status.on_air = status.standby = std::nullopt;
    status.dark = false;
  }
  std::ranges::fill(blank_counts_, 0);
  dark_surfaces_ = {};
}

bool Switcher::receive_record(const Origin& origin, const FrameRecord& record,
                              ShowFrame open_tick) {
  auto& intake = intakes_.at(origin.node.value);
  const bool is_retransmission =
      intake.incarnation == origin.incarnation && intake.last_record == record;
  intake = {origin.incarnation, record, open_tick,
            intake.tick == open_tick ? intake.record_count : 0};

  const ClassifiedRecord received{origin.node, origin.incarnation, record};
  const bool on_time =
      record.show_frame >= open_tick && record.show_frame <= open_tick + kMaxEarlyFrames;
  // A backlog of delayed records must not displace the current one.
  if (intake.record_count >= (on_time ? kMaxRecordsPerTick : kMaxRecordsPerTick / 2)) return false;
  ++intake.record_count;
  if (!is_retransmission) received_[on_time ? record.show_frame : open_tick].push_back(received);
  if (has_valid_epoch(received)) return on_time;
  send_fence_update(origin.node);
  return false;
}

bool Switcher::request_takeover(NodeId player) {
  const auto& status = statuses_.at(context_.rig.get_surface(player).value);
  if (status.standby != player && status.on_air != player) return false;
  requested_players_.erase(context_.rig.get_partner(player));
  requested_players_.insert(player);
  return true;
}

void Switcher::update_drains() {
  for (auto& status : statuses_) status.drained.reset();
  for (const auto player : context_.rig.list_nodes(Role::kPlayer)) {
    if (registers_.get_write(player).is_set())
      statuses_[context_.rig.get_surface(player).value].drained = player;
  }
}

bool Switcher::has_valid_epoch(const ClassifiedRecord& received) const {
  const auto& fence = fences_[context_.rig.get_surface(received.player).value];
  return received.record.epoch ==
         fence.get_valid_epoch(context_.rig.get_slot(received.player), received.incarnation);
}

Verdict Switcher::classify_record(const ClassifiedRecord& received, ShowFrame tick,
                                  const CueHistory& expected) const {
  const auto& record = received.record;
  if (record.epoch < fences_[context_.rig.get_surface(received.player).value].epoch) {
    return Verdict::kStaleEpoch;
  }
  if (!has_valid_epoch(received)) return Verdict::kNoLease;
  if (record.show_frame < tick) return Verdict::kLate;
  return record.show_frame == tick && expected.matches(record) ? Verdict::kStandby
                                                               : Verdict::kMismatch;
}

void Switcher::send_fence_update(NodeId player) {
  context_.send_message(player, FenceUpdate{fences_[context_.rig.get_surface(player).value]});
}

std::vector<bool> Switcher::find_delivered(ShowFrame tick, const CueHistory& expected) const {
  std::vector<bool> delivered(intakes_.size());
  if (const auto found = received_.find(tick); found != received_.end()) {
    for (const auto& received : found->second) {
      if (classify_record(received, tick, expected) == Verdict::kStandby)
        delivered[received.player.value] = true;
    }
  }
  return delivered;
}

void Switcher::request_missing_records(ShowFrame tick, const std::vector<bool>& delivered) {
  std::vector<NodeId> players;
  for (SurfaceId surface; surface.value < statuses_.size(); ++surface) {
    const auto& status = statuses_[surface.value];
    if (!surfaces_.contains(surface) || status.dark ||
        (status.on_air && delivered[status.on_air->value]))
      continue;
    for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
      const auto player = context_.rig.get_player(surface, slot);
      // If its previous record was late, this one is probably queued too.
      const auto& intake = intakes_[player.value];
      const bool is_delayed = intake.tick == tick && intake.last_record.show_frame < tick;
      if (!delivered[player.value] && !is_delayed) players.push_back(player);
    }
  }
  if (players.size() > kMaxRequestCount) {
    const auto first = hash_integers(context_.now.time_since_epoch().count()) % players.size();
    std::ranges::rotate(players, players.begin() + static_cast<std::ptrdiff_t>(first));
    players.resize(kMaxRequestCount);
  }
  context_.multicast_message(players, RecordRequest{tick});
}

std::vector<ClassifiedRecord> Switcher::close_tick(ShowFrame tick, const CueHistory& expected,
                                                   bool late) {
  auto records = std::move(received_[tick]);
  discard_tick(tick);
  const auto get_surface = [&](const ClassifiedRecord& row) {
    return context_.rig.get_surface(row.player);
  };
  std::ranges::stable_sort(records, {}, get_surface);
  for (auto& record : records) record.verdict = classify_record(record, tick, expected);
  surfaces_.visit_members([&](SurfaceId surface) {
    select_record(surface, tick, std::ranges::equal_range(records, surface, {}, get_surface));
    update_darkness(surface, late);
  });
  requested_players_.clear();
  // A record for the next tick may have arrived before a takeover invalidated its epoch.
  for (const auto& early : received_[tick + 1]) {
    if (statuses_[get_surface(early).value].takeover_frame == tick && !has_valid_epoch(early)) {
      send_fence_update(early.player);
    }
  }
  return records;
}

void Switcher::select_record(SurfaceId surface, ShowFrame tick,
                             std::span<ClassifiedRecord> records) {
  auto& status = statuses_[surface.value];
  // The holder's epoch is below every other valid one, so it wins unless an operator intervenes.
  const auto get_rank = [&](const ClassifiedRecord& classified) {
    return std::tuple(status.drained == classified.player,
                      !requested_players_.contains(classified.player), classified.record.epoch);
  };
  ClassifiedRecord* selected = nullptr;
  for (auto& candidate : records) {
    if (candidate.verdict == Verdict::kStandby &&
        (selected == nullptr || get_rank(candidate) < get_rank(*selected))) {
      selected = &candidate;
    }
  }
  status.on_air = status.standby = std::nullopt;
  status.content_differs = false;
  if (selected == nullptr) return;

  auto& fence = fences_[surface.value];
  if (selected->record.epoch > fence.epoch) {
    if (fence.holder != Incarnation()) context_.record_event("takeover");
    fence = {selected->record.epoch, selected->incarnation};
    status.epoch = fence.epoch;
    status.takeover_frame = tick;
  }
  selected->verdict = Verdict::kPresented;
  status.on_air = selected->player;
  for (auto& other : records) {
    other.record.is_sink_silent = false;
    if (other.verdict != Verdict::kStandby) continue;
    // A second process in the same slot offered the epoch that was just leased.
    if (other.record.epoch == fence.epoch && other.incarnation != fence.holder) {
      other.verdict = Verdict::kNoLease;
    }
    if (other.player != selected->player) status.standby = other.player;
    if (other.record.content_hash != selected->record.content_hash) status.content_differs = true;
  }
}

void Switcher::update_darkness(SurfaceId surface, bool late) {
  auto& status = statuses_[surface.value];
  auto& blank_count = blank_counts_[surface.value];
  if (status.on_air) {
    blank_count = 0;
    status.dark = false;
    dark_surfaces_.erase(surface);
  } else if (!late && ++blank_count == context_.rig.frame_rate.count_frames(kDarkDelay)) {
    context_.record_event("surface_dark");
    status.dark = true;
    dark_surfaces_.insert(surface);
  }
}

}  // namespace cuelock
