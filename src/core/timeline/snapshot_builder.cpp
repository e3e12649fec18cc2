#include "timeline/snapshot_builder.h"

#include <fmt/format.h>

#include "base/invariant.h"

namespace cuelock {
namespace {

/// Bounds the time of a forecast. A voter is further behind only soon after its start.
constexpr std::int64_t kMaxForecastEntryCount = 8192;

/// By layer, the surfaces on which a waiting step or a scheduled cue fades to a visible opacity.
std::array<SurfaceSet, kLayerCount> list_pending_fade_ins(const CueSchedule& schedule) {
  std::array<SurfaceSet, kLayerCount> surfaces;
  const auto add_actions = [&](const std::vector<Action>& actions) {
    for (const auto& action : actions) {
      if (action.type == ActionType::kFade && action.opacity > 0)
        surfaces.at(action.layer) = surfaces.at(action.layer) | action.surfaces;
    }
  };
  for (const auto& sequence : schedule.get_state().sequences) {
    for (const auto& step : std::span(sequence.table->steps).subspan(sequence.next_index))
      add_actions(step->actions);
  }
  for (const auto& [frame, cues] : schedule.get_scheduled_cues()) {
    for (const auto& cue : cues) {
      if (const auto* plain = std::get_if<Cue>(&cue.stamped->request.command))
        add_actions(plain->actions);
      if (!cue.stamped->resolution) continue;
      for (const auto& operation : cue.stamped->resolution->operations) {
        for (const auto& step : operation.steps) add_actions(step.actions);
      }
    }
  }
  return surfaces;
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

SnapshotBuilder::SnapshotBuilder(NodeContext& context, const Log& log, std::optional<Image> image)
    : context_(context), log_(log), schedule_(make_empty_snapshot(context.rig, context.id)) {
  if (image) std::tie(schedule_, unsettled_, position_, read_position_) = image->tie_fields();
}

SnapshotBuilder::Image SnapshotBuilder::copy_image() const {
  // A new member must be added to the image, and then to this binding.
  const auto& [context, log, schedule, unsettled, position, read_position] = *this;
  return {schedule, unsettled, position, read_position};
}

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

bool SnapshotBuilder::can_forecast() const {
  return log_.contains(read_position_) &&
         log_.get_last_index() - read_position_.index <= kMaxForecastEntryCount;
}

std::optional<std::string> SnapshotBuilder::find_dependent_layer(
    const MediaSwitch& media, CueKey key, const Reschedule* reschedule) const {
  if (!can_forecast()) return "possibly a layer (the leader is still reading its log)";
  const auto schedule = forecast_schedule(key, reschedule);
  const auto is_emptied = [&](const Layer& layer) {
    return !layer.empty() && media.get_frame_count(layer.asset) == 0;
  };
  const auto fade_ins = list_pending_fade_ins(schedule);
  const auto& layers = schedule.get_state().layers;
  for (std::size_t index = 0; index < layers.size(); ++index) {
    const Layer& layer = layers[index];
    const SurfaceId surface(index / kLayerCount);
    const bool is_visible = layer.end_opacity > 0 || get_opacity(layer, key.frame) > 0 ||
                            fade_ins.at(index % kLayerCount).contains(surface);
    if (is_visible && is_emptied(layer)) {
      return fmt::format("layer {} of {}", index % kLayerCount,
                         context_.rig.surfaces.at(surface.value).name);
    }
  }
  for (const auto& sequence : schedule.get_state().sequences) {
    const bool awaits_clip = sequence.followed && (!sequence.origin || sequence.origin > key.frame);
    if (awaits_clip && is_emptied(sequence.followed->state))
      return fmt::format("the chain of cue {} of {}", sequence.cue_number, sequence.list);
  }
  return std::nullopt;
}

CueSchedule SnapshotBuilder::forecast_schedule(CueKey key, const Reschedule* reschedule) const {
  auto schedule = schedule_;
  auto requests = unsettled_;
  const auto last = log_.get_last_index();
  for (auto index = read_position_.index + 1; index <= last; ++index)
    requests.read_entry(log_, index);
  if (reschedule != nullptr) requests.apply_reschedule(*reschedule, last + 1);
  schedule.execute_requests(requests, key.index - 1, key.frame);
  return schedule;
}

std::shared_ptr<PlaybackForecast> SnapshotBuilder::prepare_forecast(LogIndex release_index,
                                                                    ShowFrame frame) const {
  if (!can_forecast()) return nullptr;
  auto forecast = std::make_shared<PlaybackForecast>(
      PlaybackForecast{std::max(frame, schedule_.get_state().last_executed.frame), release_index,
                       schedule_, unsettled_, read_position_.index});
  for (auto index = read_position_.index + 1; index <= release_index; ++index)
    forecast->entries.push_back(log_.get_entry(index));
  return forecast;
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
