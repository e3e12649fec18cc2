#include "sim/checkers/display_checker.h"

namespace cuelock::sim {
namespace {

constexpr Duration kDisplayPollInterval = 20ms;
/// From the cutoff to the start of its frame, with a whole frame to render at 60 fps. A new round
/// takes almost as long, so a rig with a shorter interval may be blank for the difference.
constexpr Duration kRoundChangeDuration = 19600us;

/// A release, a record and their wake-ups.
constexpr Duration kRenderAgainDuration = 2ms;

}  // namespace

DisplayChecker::DisplayChecker(Cluster& cluster, const MemberChecker& members,
                               const TimingChecker& timing)
    : cluster_(cluster), rig_(cluster.get_rig()), members_(members), timing_(timing) {
  if (!rig_.has_sink_pairs()) return;
  failure_domains_.push_back(cluster.get_voters());
  for (std::size_t rack = 0; rack < kRackCount; ++rack) {
    auto nodes = exclude_nodes(cluster.list_rack_nodes(rack), rig_.list_nodes(Role::kPlayer));
    // The loss of a sink together with the quorum may blank.
    failure_domains_.push_back(rig_.voter_count > 1 ? nodes : exclude_nodes(nodes, {NodeId()}));
  }
  for (const auto sink : cluster.get_sinks()) sinks_[sink] = {};
  cluster.add_observer(*this);
  poll();
}

void DisplayChecker::poll() {
  cluster_.get_scheduler().schedule_task(kDisplayPollInterval, [this] { poll(); });
  const auto now = cluster_.get_time();
  auto fault_end = get_fault_end(rig_.list_voters_and_sinks());
  for (const auto node : rig_.list_voters_and_sinks())
    fault_end = std::max(fault_end, cluster_.get_host(node).get_disk().get_fault_end());
  // After a cold start, the sinks wait for every player.
  if (fault_end + kRecoveryTimeout <= now &&
      std::ranges::all_of(cluster_.get_sinks(), [&](NodeId sink) { return is_presenter(sink); }))
    quiet_time_ = now;

  const auto overdue_start = now - (3 * rig_.frame_rate.get_period());
  if (display_time_ >= overdue_start) return;
  for (const auto surface : rig_.get_all_surfaces().to_vector())
    check_blank(surface, last_tick_ + 1, overdue_start);
}

GlobalTime DisplayChecker::get_fault_end(const NodeList& nodes) const {
  GlobalTime end;
  for (const auto node : nodes) {
    end = std::max(end, cluster_.get_host(node).get_process_fault_end());
    for (const auto peer : nodes) {
      if (peer < node) end = std::max(end, cluster_.get_network().get_fault_end(node, peer));
    }
  }
  return end;
}

GlobalTime DisplayChecker::get_player_fault_end(NodeId player, NodeId sink) const {
  return std::max({get_fault_end({player, sink}), timing_.get_unserved_time(player),
                   cluster_.get_host(player).get_media().get_fault_end()});
}

bool DisplayChecker::contains_every_fault(const NodeList& domain) const {
  const auto others = exclude_nodes(rig_.list_voters_and_sinks(), domain);
  return get_fault_end(others) < quiet_time_ &&
         std::ranges::all_of(
             others,
             [&](NodeId node) {
               return cluster_.get_host(node).get_disk().get_fault_end() < quiet_time_;
             });
}

bool DisplayChecker::is_presenter(NodeId sink) const {
  return members_.is_member(sink) &&
         sinks_.at(sink).output_round >=
             std::max(members_.get_latest_round().find_member(sink)->joined_round,
                      members_.get_interrupting_round());
}

bool DisplayChecker::is_dismissed(NodeId sink, const SinkRound& round) const {
  if (round.find_member(sink) != nullptr ||
      round.find_member(rig_.get_partner_sink(sink)) != nullptr)
    return false;
  auto surfaces = rig_.get_pair_surfaces(rig_.get_pair(sink));
  if (const auto leader = cluster_.find_leader())
    surfaces = surfaces - cluster_.get_host(*leader).get_status().out_of_service;
  return std::ranges::all_of(surfaces.to_vector(),
                             [&](SurfaceId id) { return rig_.surfaces[id.value].optional; });
}

void DisplayChecker::observe_member_marker(NodeId sink, const MemberMarker& marker) {
  if (marker.round.position != LogPosition() && is_dismissed(sink, marker.round)) {
    for (const auto excluded : rig_.list_pair_sinks(rig_.get_pair(sink)))
      sinks_.at(excluded).dismissal_time = cluster_.get_time();
  }
  auto& history = sinks_.at(sink);
  const auto frame = std::exchange(history.doubt_frame, marker.state.doubts.find_first_frame());
  if (!frame || frame == history.doubt_frame || history.is_in_doubt) return;
  // A doubt that ends this late leaves the players no time to render again.
  const auto now = cluster_.get_time();
  const auto remaining = rig_.frame_rate.get_frame_start(*frame) - cluster_.get_show_time(now);
  if (std::chrono::abs(remaining) > kRenderAgainDuration) return;
  history.doubt_start = now + remaining;
  history.doubt_end = now;
}

void DisplayChecker::observe_sink_tick(NodeId sink, const ClosedTick& tick) {
  auto& history = sinks_.at(sink);
  if (!is_presenter(sink)) history.first_output_time = cluster_.get_time();
  history.output_round = cluster_.get_host(sink).get_sink_round().position;
  const auto previous_time = std::exchange(history.output_time, cluster_.get_time());
  if (history.output_time - previous_time > kCatchUpTimeout)
    history.last_outage = {previous_time, history.output_time - tick.lateness};
  // Its tick is displayed, and checked, about one frame later.
  if (is_presenter(sink)) display_time_ = history.output_time;
  if (!std::exchange(history.is_in_doubt, tick.is_in_doubt) && tick.is_in_doubt)
    history.doubt_start = cluster_.get_time() - tick.lateness;
  if (!tick.is_in_doubt) return;
  history.doubt_end = cluster_.get_time();
  check_doubt(sink);
}

void DisplayChecker::check_doubt(NodeId sink) const {
  const auto now = cluster_.get_time();
  const auto start = sinks_.at(sink).doubt_start;
  if (start + kCatchUpTimeout > now || !members_.is_member(sink)) return;
  const auto& round = members_.get_latest_round();
  const NodeList deciders{sink, round.arbiter, round.witness};
  // Otherwise they must also reach the voters, which have the round.
  const bool has_round = std::ranges::any_of(deciders, [&](NodeId node) {
    const auto& host = cluster_.get_host(node);
    return host.is_running() && host.get_sink_round().position == round.position;
  });
  auto connected_nodes = has_round ? NodeList() : cluster_.get_voters();
  connected_nodes.insert(connected_nodes.end(), deciders.begin(), deciders.end());
  if (members_.can_end_doubt() && get_fault_end(connected_nodes) + kCatchUpTimeout <= now) {
    throw Violation("{} stays in doubt although it reaches the arbiter and the witness",
                    rig_.get_node_name(sink));
  }
  if (start + kRecoveryTimeout > now) return;
  for (const auto role : {round.arbiter, round.witness}) {
    auto nodes = cluster_.get_voters();
    auto end = GlobalTime();
    for (const auto voter : nodes)
      end = std::max(end, cluster_.get_host(voter).get_disk().get_fault_end());
    nodes.insert(nodes.end(), {sink, role});
    if (members_.is_member(role) && std::max(end, get_fault_end(nodes)) + kRecoveryTimeout <= now) {
      throw Violation("{} stays in doubt although it reaches the voters and {}",
                      rig_.get_node_name(sink), rig_.get_node_name(role));
    }
  }
}

void DisplayChecker::observe_displayed_tick(const DisplayedTick& displayed) {
  const auto& tick = displayed.tick;
  display_time_ = cluster_.get_time();
  last_tick_ = tick.tick;
  const GlobalTime start((tick.presented_at - tick.lateness).time_since_epoch());
  for (SurfaceId surface; surface.value < displayed.sources.size(); ++surface) {
    if (!displayed.sources[surface.value]) check_blank(surface, tick.tick, start);
  }
}

void DisplayChecker::check_blank(SurfaceId surface, ShowFrame tick, GlobalTime start) const {
  const auto sinks = rig_.list_sinks(surface);
  const auto excusable_doubt =
      kRoundChangeDuration - (rig_.get_render_window() + Rig::kReleaseGuard);
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    const auto player = rig_.get_player(surface, slot);
    const auto is_connected = [&](NodeId sink) {
      return get_player_fault_end(player, sink) + kCatchUpTimeout <= start;
    };
    for (const auto sink : sinks) {
      const auto& history = sinks_.at(sink);
      // A restarted sink needs a player that has kept the time. The ticks of an outage may be
      // displayed only after it.
      const auto [outage_start, outage_end] = history.last_outage;
      const bool is_in_outage =
          outage_start < start && start + (rig_.frame_rate.get_period() / 2) < outage_end;
      const bool has_clock = cluster_.get_host(player).get_process_fault_end() + kCatchUpTimeout <=
                             (is_in_outage ? outage_start : history.output_time);
      if (is_presenter(sink) && history.first_output_time <= start && is_connected(sink) &&
          has_clock && history.doubt_end + (2 * rig_.frame_rate.get_period()) < start) {
        throw Violation("P3: tick {} is blank although {} is connected to member {}", tick.value,
                        rig_.get_node_name(player), rig_.get_node_name(sink));
      }
    }
    for (const auto& domain : failure_domains_) {
      const auto survivors = exclude_nodes(sinks, domain);
      const auto is_excused = [&](NodeId sink) {
        const auto& history = sinks_.at(sink);
        auto nodes = cluster_.get_voters();
        nodes.push_back(sink);
        // The leader ends the picture of such a pair if it does not hear it, so that cues can run.
        const bool is_presenting_again = history.dismissal_time < history.first_output_time &&
                                         history.first_output_time <= start && is_presenter(sink);
        const bool is_dismissed_by_fault = history.dismissal_time > quiet_time_ &&
                                           !is_presenting_again &&
                                           start < get_fault_end(nodes) + kCatchUpTimeout;
        return !is_connected(sink) || is_dismissed_by_fault ||
               (excusable_doubt > Duration() && start < history.doubt_start + excusable_doubt &&
                start < history.doubt_end + kRoundChangeDuration);
      };
      if (std::ranges::none_of(survivors, is_excused) && contains_every_fault(domain)) {
        throw Violation("P3: tick {} is blank although {} works and no fault has hit {}",
                        tick.value, rig_.get_node_name(player),
                        rig_.get_node_name(survivors.front()));
      }
    }
  }
}

}  // namespace cuelock::sim
