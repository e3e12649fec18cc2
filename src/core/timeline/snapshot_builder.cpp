#include "timeline/snapshot_builder.h"

#include <fmt/format.h>

#include "base/invariant.h"

namespace cuelock {
namespace {

/// Bounds the time of a forecast. A voter is further behind only soon after its start.
constexpr std::int64_t kMaxForecastEntryCount = 8192;

bool removes_asset(const MediaSwitch& media, const MediaSwitch& active) {
  for (std::size_t index = 0; index < active.frame_counts.size(); ++index) {
    if (active.frame_counts[index] > 0 && media.get_frame_count(AssetId(index)) == 0) return true;
  }
  return false;
}

/// The surfaces whose layers `node` evaluates.
SurfaceRange get_surface_range(const Rig& rig, NodeId node) {
  if (rig.get_role(node) == Role::kPlayer) return {rig.get_surface(node), 1};
  return {SurfaceId(), rig.is_sink(node) ? 0 : rig.surfaces.size()};
}

Snapshot make_empty_snapshot(const Rig& rig, NodeId node) {
  const auto surfaces = get_surface_range(rig, node);
  return {.state = {surfaces, std::vector<Layer>(surfaces.count * kLayerCount),
                    std::make_shared<MediaSwitch>(get_initial_media(rig))}};
}

}  // namespace

SnapshotBuilder::SnapshotBuilder(NodeContext& context, const Log& log)
    : context_(context), log_(log), schedule_(make_empty_snapshot(context.rig, context.id)) {}

void SnapshotBuilder::install_snapshot(std::optional<Snapshot> snapshot) {
  if (!snapshot) snapshot = make_empty_snapshot(context_.rig, context_.id);
  position_ = read_position_ = snapshot->position;
  schedule_ = CueSchedule(*std::move(snapshot));
  unsettled_.clear();
}

bool SnapshotBuilder::fold_batch(LogIndex release_index, std::optional<LogIndex> readable_index) {
  const auto batch_end = read_position_.index + context_.rig.snapshot_interval;
  const auto last = std::min(batch_end, readable_index.value_or(batch_end));
  if (batch_end > release_index || last == read_position_.index) return false;
  for (auto index = read_position_.index + 1; index <= last; ++index) {
    const auto outcome = unsettled_.read_entry(log_, index);
    if (!outcome || !outcome->settled_frame || outcome->release_index <= position_.index) continue;
    unsettled_.pop_requests(outcome->release_index, [&](ScheduledCue request) {
      CUELOCK_INVARIANT(schedule_.add_request(std::move(request)));
    });
    std::ignore = schedule_.advance_to(*outcome->settled_frame);
    position_ = log_.get_position(outcome->release_index);
  }
  read_position_ = log_.get_position(last);
  return true;
}

std::optional<std::string> SnapshotBuilder::find_dependent_layer(const MediaSwitch& media,
                                                                 const MediaSwitch& active,
                                                                 ShowFrame frame) const {
  if (!removes_asset(media, active)) return std::nullopt;
  if (!log_.contains(read_position_) ||
      log_.get_last_index() - read_position_.index > kMaxForecastEntryCount)
    return "possibly a layer (the leader is still reading its log)";
  const auto layers = forecast_state(frame).layers;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    const Layer& layer = layers[index];
    const bool is_visible = layer.end_opacity > 0 || get_opacity(layer, frame) > 0;
    if (!layer.empty() && is_visible && media.get_frame_count(layer.asset) == 0) {
      return fmt::format("layer {} of {}", index % kLayerCount,
                         context_.rig.surfaces.at(index / kLayerCount).name);
    }
  }
  return std::nullopt;
}

PlaybackState SnapshotBuilder::forecast_state(ShowFrame frame) const {
  auto schedule = schedule_;
  auto requests = unsettled_;
  const auto last = log_.get_last_index();
  for (auto index = read_position_.index + 1; index <= last; ++index)
    requests.read_entry(log_, index);
  requests.pop_requests(
      last, [&](ScheduledCue request) { std::ignore = schedule.add_request(std::move(request)); });
  std::ignore = schedule.advance_to(frame);
  return schedule.get_state();
}

std::optional<Snapshot> SnapshotBuilder::make_snapshot(NodeId receiver) const {
  const auto surfaces = get_surface_range(context_.rig, receiver);
  if (surfaces.count > 1 ||
      (surfaces.count == 1 && !schedule_.get_state().surfaces.contains(surfaces.first))) {
    return std::nullopt;
  }
  return schedule_.make_snapshot(position_, surfaces);
}

}  // namespace cuelock
