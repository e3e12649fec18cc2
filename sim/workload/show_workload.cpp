// The part of the workload that uses cue lists, timecode, faders and the sink's commands.

#include "sim/workload/workload.h"

namespace cuelock::sim {
namespace {

constexpr Duration kFaderInterval = 1000ms / 44;
/// It is odd, so a level identifies one of 65,536 consecutive moves.
constexpr std::int64_t kLevelStride = 7919;
constexpr Duration kMaxSongDuration = 4min;

}  // namespace

void Workload::prepare_show(const WorkloadOptions& options, Duration duration) {
  draw_verbs();
  while (std::ssize(timecode_sources_) < options.timecode_source_count)
    add_timecode_source(duration);
  if (random_.draw_chance(30)) {
    schedule_task(random_.draw_duration(100ms, 500ms), [this] { load_show(); });
    return;
  }
  show_ = draw_show(random_, rig_, media_, timecode_ranges_);
  for (const auto voter : cluster_.get_voters()) {  // As `cuelock init` does.
    cluster_.get_host(voter).get_disk().replace_content(
        MemorySegments(make_initial_log_file(show_)));
  }
}

void Workload::send_show_commands() {
  send_transport_command();
  if (random_.draw_chance(2)) load_show();
  if (random_.draw_chance(2)) change_performance();
  if (random_.draw_chance(5)) move_fader();
  if (random_.draw_chance(8)) send_sink_commands();
}

void Workload::add_timecode_source(Duration duration) {
  const auto song_duration = std::min(duration, kMaxSongDuration);
  const auto& range = timecode_ranges_.emplace_back(draw_timecode_range(
      random_, fmt::format("timecode-{}", timecode_ranges_.size()), song_duration));
  std::vector<TimecodeSource::Reader> readers(random_.draw_integer(1, 3));
  for (auto& reader : readers) {
    reader.voter = random_.draw_element(cluster_.get_voters());
    if (random_.draw_chance(50)) reader.max_jitter = random_.draw_duration(0s, kMaxTimecodeJitter);
  }
  const auto drift_ppm = random_.draw_chance(50) ? 0 : random_.draw_integer(-1000, 1000);
  timecode_sources_.emplace_back(cluster_, range.source, std::move(readers), drift_ppm);
  const auto max_interval = random_.draw_duration(song_duration / 8, song_duration);
  schedule_task(random_.draw_duration(0s, max_interval / 2),
                [this, index = timecode_sources_.size() - 1, max_interval] {
                  change_timecode(index, max_interval);
                });
}

void Workload::change_timecode(std::size_t source_index, Duration max_interval) {
  TimecodeSource& source = timecode_sources_[source_index];
  const Timecode position = timecode_ranges_[source_index].draw_position(random_);
  const auto interval =
      random_.draw_chance(20) ? draw_follow_up_delay() : random_.draw_duration(0s, max_interval);
  if (source.get_position() == Timecode() || random_.draw_chance(45)) {
    source.roll_from(position);
  } else if (random_.draw_chance(25)) {
    source.cut_signal();
  } else if (random_.draw_chance(33)) {
    source.stand_at(position, random_.draw_chance(50));
  } else if (source.get_reader_count() > 1 && random_.draw_chance(60)) {
    source.interrupt_reader(random_.draw_index(source.get_reader_count() - 1), 2 * interval);
  } else if (interval > 1s) {  // Steps in quick succession add up to a jump.
    source.delay_next_frame(random_.draw_duration(1ms, 80ms));
  }
  schedule_task(interval, [this, source_index, max_interval] {
    change_timecode(source_index, max_interval);
  });
}

void Workload::load_show() {
  show_ = draw_show(random_, rig_, media_, timecode_ranges_);
  auto parts = split_show(show_, make_request({}).request_id, "editor");
  for (std::size_t index = 1; index < parts.size(); ++index) {
    next_show_parts_[parts[index - 1].request_id] = parts[index];
  }
  schedule_request(0s, parts.front());
}

void Workload::send_transport_command() {
  TransportCommand command{{draw_operation()}};
  while (random_.draw_chance(10)) command.operations.push_back(draw_operation());
  auto request = draw_timed_request(command);
  if (!validate_request(request, merge_media_versions(rig_))) {  // It cannot be scheduled ahead.
    request.at_frame.reset();
    request.delay_frames.reset();
  }
  const auto first_console = random_.draw_index(2 * kGroupedConsoles.size());
  if (first_console < kGroupedConsoles.size()) request.console = kGroupedConsoles.at(first_console);
  // In half of the seeds the desks send OSC, whose commands can wait in TakeoverQueue.
  const auto* id_prefix = rig_.surfaces.size() % 2 == 0 ? "osc-" : "";
  request.request_id.insert(0, id_prefix);
  schedule_request(0s, request);
  // The backup consoles' copies, and double presses.
  for (const auto* console : kGroupedConsoles) {
    if (!random_.draw_chance(
            first_console < kGroupedConsoles.size() && console != request.console ? 60 : 5))
      continue;
    auto copy = make_request(command);
    copy.console = console;
    copy.request_id.insert(0, id_prefix);
    schedule_request(draw_follow_up_delay(), std::move(copy));
  }
  for (const TransportOperation& operation : command.operations) undo_operation(operation.verb);
}

/// Most pauses and disarms end soon, so that the show runs for most of a seed.
void Workload::undo_operation(TransportVerb verb) {
  using enum TransportVerb;
  if ((verb != kPause && verb != kPanic && verb != kDisarmChase) || random_.draw_chance(10)) return;
  auto request = make_request(TransportCommand{{{verb == kPause ? kResume : kArmChase}}});
  schedule_request(draw_follow_up_delay(), std::move(request));
}

TransportOperation Workload::draw_operation() {
  TransportOperation operation{random_.draw_element(verbs_)};
  if (operation.verb == TransportVerb::kActions) operation.actions = draw_cue().actions;
  // The duration is the same for copies and differs among seeds, without a draw.
  if (is_panic(operation.verb)) operation.duration_frames = std::ssize(verbs_) % 2 * 45;
  if (!uses_list(operation.verb)) return operation;
  using enum TransportVerb;
  if (!show_.lists.empty() && random_.draw_chance(40)) {
    operation.list = show_.lists[random_.draw_index(show_.lists.size())].name;
  }
  const bool requires_number =
      operation.verb == kStart || operation.verb == kGoto || operation.verb == kStopCue;
  const bool permits_number = operation.verb == kGo || operation.verb == kSetPlayhead;
  if (requires_number || (permits_number && random_.draw_chance(30))) {
    operation.cue_number =
        std::to_string(random_.draw_integer(1, random_.draw_chance(50) ? 4 : 25));
  }
  return operation;
}

void Workload::draw_verbs() {
  using enum TransportVerb;
  verbs_.assign(6, kGo);
  for (const auto verb : {kStart, kGoto, kGoto, kBack, kSetPlayhead, kNextPlayhead,
                          kPreviousPlayhead, kStopCue, kActions}) {
    if (random_.draw_chance(70)) verbs_.push_back(verb);
  }
  for (const auto verb : {kPause, kResume, kStop, kPanic, kArmChase, kDisarmChase}) {
    if (random_.draw_chance(30)) verbs_.push_back(verb);
  }
}

void Workload::change_performance() {
  const auto verb =
      random_.draw_chance(70) ? TransportVerb::kStartPerformance : TransportVerb::kEndPerformance;
  schedule_request(0s, make_request(TransportCommand{{{verb}}}));
}

/// Sends recent requests again, with or without a final answer, while some voters may still lag.
void Workload::reuse_request_ids() {
  constexpr std::size_t kRecentAttemptCount = 20;
  const auto& attempts = cluster_.get_attempts();
  for (auto count = random_.draw_integer(0, 8); count > 0; --count) {
    const auto offset = random_.draw_index(std::min(attempts.size(), kRecentAttemptCount));
    auto request = attempts[attempts.size() - 1 - offset].request;
    if (has_verb(request, changes_performance)) continue;
    if (random_.draw_chance(20)) request.command = draw_cue();
    schedule_request(random_.draw_chance(50) ? 1us : draw_follow_up_delay(), std::move(request));
  }
}

void Workload::move_fader() {
  const SurfaceId surface(random_.draw_index(rig_.surfaces.size()));
  const auto layer = random_.draw_element(std::array<std::size_t, 3>{0, 1, kMasterLayer});
  const auto last_index = random_.draw_integer(0, 30);
  auto& [fader_voter, idle_time] = fader_voters_[{surface, layer}];
  if (cluster_.get_time() >= idle_time) fader_voter = random_.draw_element(cluster_.get_voters());
  idle_time = std::max(idle_time, cluster_.get_time() + ((last_index + 2) * kFaderInterval));
  const bool has_reply = random_.draw_chance(50);
  for (auto index = last_index; index >= 0; --index) {
    schedule_task(index * kFaderInterval, [this, surface, layer, voter = fader_voter, has_reply] {
      cluster_.submit_level(voter,
                            {.type = ActionType::kLevel,
                             .surfaces = {surface},
                             .layer = layer,
                             .opacity = ++move_count_ * kLevelStride % (kFullOpacity + 1)},
                            has_reply);
    });
  }
}

void Workload::send_sink_commands() {
  Duration delay{};
  for (auto count = random_.draw_integer(1, 3); count > 0;
       --count, delay += draw_follow_up_delay()) {
    schedule_task(delay, [this] {
      using enum SinkVerb;
      const SinkCommand command{
          random_.draw_element(std::array{kMute, kRestore, kRestore, kTakeOver, kDrain, kUndrain}),
          random_.draw_element(rig_.list_nodes(Role::kPlayer))};
      cluster_.submit_sink_command(random_.draw_element(cluster_.get_voters()), command);
    });
  }
}

}  // namespace cuelock::sim
