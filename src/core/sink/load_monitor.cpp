#include "sink/load_monitor.h"

#include <algorithm>

#include "model/hold_rule.h"

namespace cuelock {
namespace {

/// The budget per surface. Records, holds and announcements take up to 6 messages per tick, and the
/// voters and the clocks about 1.5.
constexpr std::int64_t kMessageCountPerTwoTicks = 15;
constexpr std::int64_t kBurstMessageCount = 8;

/// A smaller fan-out is dominated by jitter.
constexpr std::int64_t kMinFanOutCount = 16;
/// The median of these ignores a stall.
constexpr std::size_t kMeasurementCount = 5;
constexpr std::size_t kMinMeasurementCount = 3;
constexpr Duration kMeasurementInterval = 200ms;
constexpr Duration kMaxCutoffAdvance = 5ms;
/// Each change of the advance costs a report.
constexpr Duration kCutoffAdvanceStep = 500us;
/// Messages may take this share of the host's time.
constexpr std::int64_t kMaxUtilizationPercent = 70;
/// Per surface and tick, with only the hold of the player on air.
constexpr std::int64_t kNecessaryMessageCount = 5;
constexpr std::int64_t kCongestionPercent = 75;
constexpr Duration kCongestionDuration = 50ms;
constexpr Duration kConstraintDuration = 10s;
/// That of virtual machines whose network is a tunnel in user space.
constexpr Duration kMinConstrainedCost = 40us;

Duration find_median(auto elements, auto projection) {
  const auto median = elements.begin() + ((std::ssize(elements) - 1) / 2);
  std::ranges::nth_element(elements, median, {}, projection);
  return std::invoke(projection, *median);
}

}  // namespace

LoadMonitor::LoadMonitor(NodeContext& context)
    : context_(context),
      limiter_(2 * context.rig.frame_rate.get_period() /
                   (kMessageCountPerTwoTicks * count_budget_surfaces(context.rig)),
               kBurstMessageCount * count_budget_surfaces(context.rig)),
      updates_(context.rig.get_node_count()) {}

void LoadMonitor::observe_update(NodeId player, ShowTime sent_at) {
  last_update_ = {sent_at, sent_at == last_update_.sent_at ? last_update_.index + 1 : 0};
  updates_[player.value] = last_update_;
}

void LoadMonitor::observe_report(NodeId player, const PlayerReport& report) {
  if (const auto& update = updates_.at(player.value);
      report.echo && report.echo->sent_at == update.sent_at)
    deliveries_.push_back(
        {update.sent_at, update.index, report.echo->received_at - update.sent_at});
}

void LoadMonitor::measure_fan_out() {
  const auto sent_at = std::ranges::max(deliveries_, {}, &Delivery::index).sent_at;
  std::erase_if(deliveries_, [&](const Delivery& delivery) { return delivery.sent_at != sent_at; });
  if (std::ssize(deliveries_) < kMinFanOutCount) return;
  next_measurement_time_ = context_.now + kMeasurementInterval;
  std::ranges::sort(deliveries_, {}, &Delivery::index);
  const auto first = std::span(deliveries_).first(deliveries_.size() / 3);
  const auto last = std::span(deliveries_).last(first.size());
  const auto last_middle = last[last.size() / 2].index;
  const auto distance = std::max<std::int64_t>(last_middle - first[first.size() / 2].index, 1);
  const auto remaining_count = last.back().index - last_middle;
  const auto last_delay = find_median(last, &Delivery::delay);
  const auto cost =
      std::max((last_delay - find_median(first, &Delivery::delay)) / distance, Duration());
  measurements_.push_back({cost, last_delay + (cost * remaining_count)});
}

void LoadMonitor::close_tick() {
  if (!deliveries_.empty()) measure_fan_out();
  deliveries_.clear();
  if (measurements_.size() > kMeasurementCount) measurements_.pop_front();
  cue_tick_count_ = std::exchange(has_released_cue_, false) ? cue_tick_count_ + 1 : 0;
  load_.cutoff_advance = min_cutoff_advance_;
  if (measurements_.size() < kMinMeasurementCount) return;

  const auto delivery_time = find_median(measurements_, &Measurement::delivery_time);
  const auto advance =
      std::clamp(delivery_time - Rig::kReleaseGuard, Duration(), kMaxCutoffAdvance);
  load_.cutoff_advance =
      std::max(min_cutoff_advance_, advance / kCutoffAdvanceStep * kCutoffAdvanceStep);

  // A host that can sustain the budget absorbs the peak of one tick.
  const auto cost = find_median(measurements_, &Measurement::packet_cost);
  packet_cost_ = context_.now < constraint_end_ ? std::max(cost, kMinConstrainedCost) : cost;
  const auto exceeds_share = [&](Duration time_per_tick, std::int64_t percent) {
    return time_per_tick > context_.rig.frame_rate.get_period() * percent / 100;
  };
  is_budget_sustainable_ =
      !exceeds_share(cost * kMessageCountPerTwoTicks * count_budget_surfaces(context_.rig) / 2,
                     kMaxUtilizationPercent);
  if (cue_tick_count_ > 1 &&
      exceeds_share(cost * kNecessaryMessageCount * count_sink_surfaces(context_.rig),
                    kCongestionPercent))
    congestion_end_ = context_.now + kCongestionDuration;
  load_.is_congested = context_.now < congestion_end_;
}

void LoadMonitor::observe_pacing() {
  if (is_network_slow()) constraint_end_ = context_.now + kConstraintDuration;
}

bool LoadMonitor::is_network_slow() const {
  return !context_.is_on_lan() || !is_budget_sustainable_;
}

bool LoadMonitor::is_constrained() const {
  return !is_budget_sustainable_ || context_.now < constraint_end_;
}

bool LoadMonitor::start_measurement() {
  if (count_sink_surfaces(context_.rig) * 2 < kMinFanOutCount ||
      context_.now < next_measurement_time_)
    return false;
  next_measurement_time_ = context_.now + kMeasurementInterval;
  return true;
}

LocalTime LoadMonitor::get_ready_time(std::int64_t message_count) const {
  return is_constrained() ? kDistantFuture : limiter_.get_ready_time(message_count);
}

}  // namespace cuelock
