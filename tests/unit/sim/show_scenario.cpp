#include "sim/show_scenario.h"

#include "verify/reference/reference_timeline.h"

namespace cuelock::sim {

CueList ShowScenario::make_list(std::size_t cue_count) {
  CueList list{"main"};
  for (std::size_t index = 0; index < cue_count; ++index) {
    list.cues.push_back(
        {.number = std::to_string(index + 1),
         .actions = {{.surfaces = {kSurface0, kSurface1}, .layer = index % kLayerCount}}});
  }
  return list;
}

void ShowScenario::load_list(const CueList& list) {
  const Show show{.lists = {list}, .console_groups = {{"desks", {"main", "backup"}}}};
  for (const Request& part : split_show(show, make_request({}).request_id, "editor")) {
    ASSERT_THAT(send_request(part), is_acknowledged());
  }
}

Request ShowScenario::make_transport(TransportVerb verb, const std::string& cue_number,
                                     const std::string& console) {
  auto request = make_request(TransportCommand{{{.verb = verb, .cue_number = cue_number}}});
  request.console = console;
  return request;
}

Reply ShowScenario::send_transport(TransportVerb verb, const std::string& cue_number) {
  auto reply = send_request(make_transport(verb, cue_number));
  advance_time(120ms);
  return reply;
}

Reply ShowScenario::send_action(Action action) {
  action.surfaces = {kSurface0};
  return send_request(make_request(Cue{{action}}));
}

Reply ShowScenario::send_sink_command(SinkVerb verb, NodeId player) {
  const SinkAttempt& attempt = cluster_->submit_sink_command(voters_[0], {verb, player});
  advance_until([&] { return attempt.reply.has_value(); }, kReplyTimeout);
  advance_until([&, tick = last_tick_] { return last_tick_ > tick; }, 20ms);
  return attempt.reply.value();
}

void ShowScenario::cycle_power(Duration outage, Duration wall_clock_step) {
  era_end_ticks_.push_back(last_tick_);
  cut_power(nodes_);
  for (const auto node : nodes_) cluster_->get_host(node).step_wall_clock(wall_clock_step);
  advance_time(outage);
  start_nodes(nodes_);
}

ShowScenario::Playback ShowScenario::compute_playback() const {
  const ReleasedLog log(*cluster_);
  verify::ReferenceTimeline timeline(log.evidence, log.interpreter);
  Playback playback;
  while (const auto execution = timeline.execute_next(last_tick_)) {
    if (!execution->due_step || execution->due_step->step->cue_number.empty()) continue;
    const auto is_era_end = [&](ShowFrame tick) {
      return execution->logged->stamped.received_frame <= tick && tick < execution->frame;
    };
    if (execution->due_step->operation->anchor && std::ranges::any_of(era_end_ticks_, is_era_end))
      continue;
    playback.cue_numbers.push_back(execution->due_step->step->cue_number);
    playback.cue_frames.push_back(execution->frame);
  }
  for (const auto& layer : timeline.get_stage().get_surfaces().front()) {
    playback.positions.push_back(layer.empty() ? kEmpty : layer.get_media_position(last_tick_));
    playback.opacities.push_back(layer.get_shown_opacity(last_tick_));
  }
  return playback;
}

}  // namespace cuelock::sim
