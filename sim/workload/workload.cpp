#include "sim/workload/workload.h"

#include <array>

namespace cuelock::sim {
namespace {

constexpr std::int64_t kConsoleCount = 6;
constexpr std::int64_t kMaxScheduledFrames = 90;
constexpr Duration kMaxStagingDelay = 1min;

}  // namespace

Workload::Workload(Cluster& cluster, const WorkloadOptions& options, Duration duration)
    : cluster_(cluster),
      rig_(cluster.get_rig()),
      random_(cluster.get_random()),
      end_(cluster.get_time() + duration),
      media_(get_initial_media(rig_)) {
  cluster.add_observer(*this);
  for (const auto player : rig_.list_nodes(Role::kPlayer)) {
    if (!random_.draw_chance(10)) continue;
    const MediaVersion version(1 + random_.draw_index(kMediaVersionCount - 1));
    const auto delay = random_.draw_duration(0s, std::min(duration, kMaxStagingDelay));
    cluster.get_host(player).get_media().delay_staging(version, delay);
  }
  const auto schedule_tasks = [&](std::int64_t count, const Scheduler::Task& task) {
    for (; count > 0; --count) {
      cluster.get_scheduler().schedule_task(random_.draw_duration(0s, duration), task);
    }
  };
  schedule_tasks(options.cue_count, [this] { send_single_cue(); });
  schedule_tasks(options.burst_count, [this, size = options.burst_size] { send_burst(size); });
  if (options.transport_count > 0) prepare_show(options, duration);
  schedule_tasks(options.transport_count, [this] { send_show_commands(); });
  if (options.has_moving_faders) schedule_tasks(duration / 100ms, [this] { move_fader(); });
}

void Workload::observe_reply(const Attempt& attempt) {
  const auto& reply = *attempt.reply;
  const auto* media = std::get_if<MediaSwitch>(&attempt.request.command);
  if (media != nullptr && reply.status == ReplyStatus::kAcknowledged) media_ = *media;
  if (reply.status == ReplyStatus::kAcknowledged) {
    if (const auto next = next_show_parts_.extract(attempt.request.request_id))
      schedule_request(0s, next.mapped());
  }
  if (reply.log_index != LogIndex() && has_verb(attempt.request, changes_performance))
    reuse_request_ids();
  const bool undecided = reply.status == ReplyStatus::kUnconfirmed || !is_final(reply.reason);
  if (random_.draw_chance(undecided ? 60 : 5)) {
    schedule_request(draw_follow_up_delay(), attempt.request);
  }
}

void Workload::send_single_cue() {
  auto request = draw_timed_request(draw_cue());
  schedule_request(0s, request);
  if (random_.draw_chance(10)) schedule_request(draw_follow_up_delay(), request);
  while (random_.draw_chance(request.at_frame || request.delay_frames ? 35 : 3)) {
    auto cancel = draw_timed_request(Cancel{request.request_id});
    schedule_request(draw_follow_up_delay(), std::move(cancel));
  }
  if (random_.draw_chance(3)) send_service_changes();
  if (random_.draw_chance(5)) send_media_switch();
  if (random_.draw_chance(3)) {
    request.command = draw_cue();  // Reuses the request_id.
    schedule_request(draw_follow_up_delay(), request);
  }
}

void Workload::send_burst(std::int64_t cue_count) {
  const auto spread = random_.draw_element(std::array<Duration, 3>{0s, 20ms, 1s});
  for (; cue_count > 0; --cue_count) {
    auto request = make_request(draw_cue());
    schedule_request(random_.draw_duration(0s, spread), std::move(request));
  }
}

void Workload::send_service_changes() {
  const SurfaceId surface(random_.draw_index(rig_.surfaces.size()));
  schedule_request(0s, make_request(ServiceChange{surface, false}));
  schedule_request(random_.draw_duration(0s, 3s), make_request(ServiceChange{surface, true}));
}

void Workload::send_media_switch() {
  auto request = make_request(draw_media_switch());
  // A small limit makes a Reschedule refuse the switch, and with it the requests that follow.
  if (random_.draw_chance(40)) request.max_delay_frames = random_.draw_integer(0, 3);
  schedule_request(0s, std::move(request));
  if (random_.draw_chance(40)) {
    auto rollback = make_request(media_);
    schedule_request(draw_follow_up_delay(), std::move(rollback));
  }
}

void Workload::schedule_task(Duration delay, Scheduler::Task task) {
  if (cluster_.get_time() + delay > end_) return;
  cluster_.get_scheduler().schedule_task(delay, std::move(task));
}

void Workload::schedule_request(Duration delay, Request request) {
  schedule_task(delay, [this, scheduled = std::move(request)] {
    cluster_.submit_request(random_.draw_element(cluster_.get_voters()), scheduled);
  });
}

Request Workload::make_request(Command command) {
  ++request_count_;
  return {fmt::format("request-{}", request_count_),
          fmt::format("console-{}", request_count_ % kConsoleCount), std::move(command)};
}

Request Workload::draw_timed_request(Command command) {
  auto request = make_request(std::move(command));
  const auto horizon = random_.draw_chance(50) ? 3 * rig_.lead_frames : kMaxScheduledFrames;
  if (random_.draw_chance(15)) {
    const auto frame = cluster_.get_show_frame(cluster_.get_time());
    request.at_frame = std::max(ShowFrame(), frame + random_.draw_integer(-5, horizon));
  } else if (random_.draw_chance(20)) {
    request.delay_frames = random_.draw_integer(0, horizon);
  }
  if (random_.draw_chance(30)) {
    request.max_delay_frames = random_.draw_element(std::array{0, 1, 3, 10, 1000});
  }
  return request;
}

MediaSwitch Workload::draw_media_switch() {
  return make_simulated_switch(rig_, MediaVersion(random_.draw_index(kMediaVersionCount)));
}

Cue Workload::draw_cue() {
  // The largest cues do not fit one datagram.
  Cue cue{std::vector<Action>(random_.draw_integer(1, random_.draw_chance(1) ? 150 : 3))};
  const auto media = random_.draw_chance(10) ? draw_media_switch() : media_;
  for (auto& action : cue.actions) {
    action = draw_action(random_, rig_, media);
    if (random_.draw_chance(4))
      action = {.type = ActionType::kLevel,
                .surfaces = action.surfaces,
                .layer = action.layer,
                .opacity = random_.draw_integer(0, kFullOpacity)};
  }
  return cue;
}

Duration Workload::draw_follow_up_delay() {
  return random_.draw_log_uniform_duration(500us, 1s);
}

}  // namespace cuelock::sim
