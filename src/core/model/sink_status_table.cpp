#include "model/sink_status_table.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr Duration kMaxStatusLead = 100ms;

}  // namespace

SinkStatusTable::SinkStatusTable(const NodeContext& context)
    : context_(context),
      merged_{.surfaces = std::vector<SurfaceStatus>(context.rig.surfaces.size())},
      shown_sinks_(context.rig.surfaces.size(), context.rig.get_first_sink()),
      outputs_(context.rig.surfaces.size()) {
  for (const auto sink : context.rig.list_sinks())
    rows_.push_back({.sink = sink, .status = merged_});
}

bool SinkStatusTable::receive_status(const Origin& origin, const SinkStatus& status,
                                     std::optional<ShowTime> now) {
  const auto& row = rows_.at(context_.rig.get_sink_index(origin.node));
  // A sink of a pair reports before it has the time.
  const bool is_starting = context_.rig.has_sink_pairs() && origin.incarnation != row.incarnation &&
                           status.sent_at == ShowTime() &&
                           status.round.position >= row.status.round.position;
  // A delayed status from an ended sink is early or, if nobody learned of that sink's era, far
  // ahead.
  if (is_reachable(row) && !is_starting &&
      (status.sent_at < row.status.sent_at ||
       status.sent_at > now.value_or(status.sent_at) + kMaxStatusLead))
    return false;
  set_status(origin, status);
  return true;
}

void SinkStatusTable::set_status(const Origin& origin, const SinkStatus& status) {
  auto& row = rows_.at(context_.rig.get_sink_index(origin.node));
  row = {origin.node, origin.incarnation, status, context_.now};
  // While a surface is being added, the sink may have another number of them than this node.
  row.status.surfaces.resize(context_.rig.surfaces.size());
  if (context_.rig.has_sink_pairs()) {
    merge_rows();
  } else {
    merged_ = row.status;
  }
}

void SinkStatusTable::receive_outputs(NodeId sink, const OutputReport& report) {
  const auto outputs = report.index_by_surface(context_.rig);
  for (std::size_t surface = 0; surface < outputs.size(); ++surface) {
    if (shown_sinks_[surface] == sink) outputs_[surface] = outputs[surface];
  }
}

bool SinkStatusTable::is_reachable(const Row& row) const {
  return context_.now - row.time < kSinkStatusTimeout;
}

bool SinkStatusTable::is_member(const Row& row) const {
  const auto* member = context_.sink_round.find_member(row.sink);
  return member != nullptr && (member->id == row.status.member_id || !is_reachable(row));
}

bool SinkStatusTable::is_presenting(const Row& row) const {
  return is_reachable(row) && is_member(row) && row.status.presenting;
}

bool SinkStatusTable::is_any_reachable() const {
  return std::ranges::any_of(rows_, [&](const Row& row) { return is_reachable(row); });
}

bool SinkStatusTable::is_any_log_unknown() const {
  return std::ranges::any_of(rows_, [&](const Row& row) {
    return !is_reachable(row) ||
           (row.status.cue_log_failing && row.status.release == LogPosition());
  });
}

void SinkStatusTable::merge_rows() {
  merged_ = {.surfaces = std::move(merged_.surfaces)};
  merged_.presenting =
      std::ranges::any_of(rows_, [&](const Row& row) { return is_presenting(row); });
  for (const auto& row : rows_) {
    if (!is_reachable(row)) continue;
    merged_.release = std::max(merged_.release, row.status.release);
    merged_.term = std::max(merged_.term, row.status.term);
    merged_.frame_log_failing |= row.status.frame_log_failing;
    merged_.cue_log_failing |= row.status.cue_log_failing;
    if (is_presenting(row) || !merged_.presenting)
      merged_.mute = std::max(merged_.mute, row.status.mute);
    if (row.sink == context_.sink_round.arbiter) merged_.release_margin = row.status.release_margin;
  }
  for (std::size_t index = 0; index < rows_.size(); index += 2)
    merge_pair(rows_[index], rows_[index + 1]);
}

void SinkStatusTable::merge_pair(const Row& main, const Row& backup) {
  const auto& rig = context_.rig;
  rig.get_pair_surfaces(rig.get_pair(main.sink)).visit_members([&](SurfaceId surface) {
    const auto get_rank = [&](const Row& row) {
      const auto& status = row.status.surfaces.at(surface.value);
      return std::tuple(is_presenting(row), status.on_air.has_value(), !status.dark,
                        is_reachable(row));
    };
    const auto& shown = get_rank(backup) > get_rank(main) ? backup : main;
    shown_sinks_[surface.value] = shown.sink;
    auto& status = merged_.surfaces[surface.value] = shown.status.surfaces[surface.value];
    if (is_presenting(shown)) return;
    status.on_air = status.standby = std::nullopt;
    status.dark = merged_.presenting;
    outputs_[surface.value].reset();
  });
  const auto& first = is_presenting(main) || !is_presenting(backup) ? main : backup;
  if (is_reachable(first)) add_misses(first, &first == &main ? backup : main);
}

void SinkStatusTable::add_misses(const Row& row, const Row& partner) {
  auto misses = row.status.misses;
  // The display has shown a cue that the partner presented.
  const auto is_shown = [&](const CueMiss& miss) {
    const auto& status = partner.status;
    const auto& others = status.misses;
    return status.presenting && status.presenting_since <= miss.frame &&
           context_.rig.frame_rate.get_frame_at(status.sent_at) >= miss.frame &&
           std::ranges::count(others.cues, miss.frame, &CueMiss::frame) == 0 &&
           (others.count == std::ssize(others.cues) || others.cues.front().frame < miss.frame);
  };
  const auto is_unknown = [&](const CueMiss& miss) {
    return is_presenting(partner) &&
           context_.rig.frame_rate.get_frame_at(partner.status.sent_at) < miss.frame;
  };
  misses.count -= static_cast<std::int64_t>(std::erase_if(
      misses.cues, [&](const CueMiss& miss) { return is_shown(miss) || is_unknown(miss); }));
  auto& merged = merged_.misses;
  if (!misses.cues.empty()) merged.count += misses.count;
  merged.unverified_count += misses.unverified_count;
  std::ranges::move(misses.cues, std::back_inserter(merged.cues));
  std::ranges::move(misses.unverified_cues, std::back_inserter(merged.unverified_cues));
}

void SinkStatusTable::describe_sinks(ClusterStatus& status) const {
  if (!context_.rig.has_sink_pairs()) return;
  if (!context_.sink_round.members.empty()) status.arbiter = context_.sink_round.arbiter;
  for (const auto& row : rows_) {
    SinkHealth health{.sink = row.sink,
                      .reachable = is_reachable(row),
                      .member = is_member(row),
                      .presenting = is_presenting(row),
                      .frame_log_failing = row.status.frame_log_failing,
                      .cue_log_failing = row.status.cue_log_failing};
    for (SurfaceId surface; health.presenting && surface.value < outputs_.size(); ++surface) {
      if (row.status.surfaces.at(surface.value).on_air) health.presented_surfaces.insert(surface);
    }
    status.sinks.push_back(health);
  }
}

}  // namespace cuelock
