#include "verify/sample_show.h"

#include <algorithm>

#include "base/hash.h"
#include "base/invariant.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

StampedRequest stamp_request(Request request, int received_frame, int frame) {
  return {std::move(request), ShowFrame(received_frame), ShowFrame(frame), ShowFrame(frame)};
}

template <typename... Integers>
std::uint64_t hash_values(Integers... values) {
  return hash_words(std::array{static_cast<std::uint64_t>(values)...});
}

}  // namespace

SampleShow::SampleShow(Rig initial_rig, MediaDigestFunction digest_function)
    : rig(std::move(initial_rig)), get_media_digest(std::move(digest_function)) {
  add_operations();
  add_attempts();
  for (int tick = kFirstTick; tick <= kLastTick; ++tick) add_tick(tick);
  execute_cue(3, 105);
  execute_cue(5, 112);
  ClassifiedRecord stale = get_record(130, 0, 0);
  stale.record.epoch = Epoch(1);
  stale.verdict = Verdict::kStaleEpoch;
  ticks[130].records.insert(ticks[130].records.begin(), stale);
}

Rig SampleShow::make_rig() {
  return {.voter_count = 3,
          .surfaces = {{"surface-0"}, {"surface-1"}},
          .assets = {{"asset-0", 10}, {"asset-1", 600}}};
}

std::uint64_t SampleShow::compute_fake_digest(MediaPosition position) {
  return (1000 * (position.asset.value + 1)) + position.frame;
}

LocalTime SampleShow::get_tick_start(int tick) {
  return LocalTime(1h + FrameRate().get_frame_start(ShowFrame(tick)).time_since_epoch());
}

Log SampleShow::make_log(const std::vector<Operation>& operations) {
  Log log;
  for (const Operation& operation : operations) log.append_entry(encode_entry(Term(1), operation));
  return log;
}

void SampleShow::add_operations() {
  const Action play{.surfaces = rig.get_all_surfaces(), .layer = 2, .asset = AssetId(1)};
  const Action fade{.type = ActionType::kFade,
                    .surfaces = {SurfaceId(1)},
                    .layer = 2,
                    .opacity = 25535,
                    .duration_frames = 4};
  const Action stop{.type = ActionType::kStop, .surfaces = {SurfaceId(0)}, .layer = 2};
  StampedRequest cancel = stamp_request({"cancel", "foh", Cancel{"stop"}}, 115, 118);
  cancel.target_index = LogIndex(8);
  cancel.target_frame = ShowFrame(130);
  operations = {
      TermStart{},
      Reschedule{LogIndex(0), ShowFrame(99)},
      stamp_request({"play", "foh", Cue{{play}}}, 102, 105),
      Outcome{LogIndex(3)},
      stamp_request({.request_id = "fade", .command = Cue{{fade}}, .delay_frames = 4}, 106, 110),
      stamp_request({.request_id = "exact", .command = Cue{{stop}}, .max_delay_frames = 0}, 107,
                    110),
      Reschedule{LogIndex(3), ShowFrame(112), {}, {{LogIndex(6), {RefusalReason::kTooLate}}}},
      stamp_request({"stop", "foh", Cue{{stop}}, ShowFrame(130)}, 115, 130),
      cancel,
      Outcome{LogIndex(9)}};
}

void SampleShow::add_attempts() {
  for (const int index : {3, 5, 6, 8, 9, 3}) {
    const StampedRequest& stamped = get_operation(index);
    const LocalTime sent_at = get_tick_start(static_cast<int>(stamped.received_frame.value));
    history.attempts.push_back(
        {stamped.request, NodeId(0), sent_at - 1us, sent_at, sent_at + 5ms,
         Reply{ReplyStatus::kAcknowledged, RefusalReason::kNone, LogIndex(index),
               stamped.received_frame, stamped.requested_frame, stamped.assigned_frame}});
  }
  history.attempts.back().voter = NodeId(1);
  history.attempts.back().request.console = "backup";
  get_reply("fade").assigned_frame = ShowFrame(112);
  get_reply("exact") = {ReplyStatus::kRefused, RefusalReason::kTooLate, LogIndex(6), ShowFrame(107),
                        ShowFrame(110)};

  history.cut_offs.push_back({0b100, {get_tick_start(125), get_tick_start(136)}});
  const LocalTime sent_at = get_tick_start(126);
  history.attempts.push_back({{"isolated", "foh", get_operation(8).request.command},
                              NodeId(2),
                              sent_at,
                              sent_at,
                              sent_at + 1ms,
                              Reply{ReplyStatus::kRefused, RefusalReason::kNoQuorum}});
  history.complete = true;
}

void SampleShow::add_tick(int tick) {
  const std::map<int, int> release_by_first_tick{{0, 2}, {103, 3}, {110, 7}, {116, 9}};
  ticks[tick] = {ShowFrame(tick), get_tick_start(tick) + 50us, 50us,
                 LogIndex(std::prev(release_by_first_tick.upper_bound(tick))->second)};
  for (const NodeId player : rig.list_nodes(Role::kPlayer)) {
    const bool first_surface = rig.get_surface(player) == SurfaceId(0);
    const std::size_t slot = rig.get_slot(player);
    const std::size_t on_air_slot = first_surface && tick >= 120 ? 1 : 0;
    if (slot < on_air_slot && tick < 130) continue;

    FrameRecord record{ShowFrame(tick), Epoch(slot < on_air_slot ? 3 : slot + 1)};
    const int position = tick - 105;
    const int opacity = first_surface ? 65535 : 65535 - (10000 * std::clamp(tick - 112, 0, 4));
    record.content_hash = position < 0 ? hash_bytes("")
                                       : hash_values(2, 1, position, opacity,
                                                     get_media_digest({AssetId(1), position}));
    ticks[tick].records.push_back({player, Incarnation(70 + player.value), record,
                                   slot == on_air_slot ? Verdict::kPresented : Verdict::kStandby});
  }
}

ClientAttempt& SampleShow::get_attempt(std::string_view request_id) {
  const auto attempt = std::ranges::find_if(history.attempts, [&](const ClientAttempt& candidate) {
    return candidate.request.request_id == request_id;
  });
  CUELOCK_INVARIANT(attempt != history.attempts.end());
  return *attempt;
}

Reply& SampleShow::get_reply(std::string_view request_id) {
  auto& reply = get_attempt(request_id).reply;
  return reply ? *reply : reply.emplace();
}

ClassifiedRecord& SampleShow::get_record(int tick, int surface, std::size_t slot) {
  auto& records = ticks.at(tick).records;
  const auto record =
      std::ranges::find(records.rbegin(), records.rend(), rig.get_player(SurfaceId(surface), slot),
                        &ClassifiedRecord::player);
  CUELOCK_INVARIANT(record != records.rend());
  return *record;
}

void SampleShow::remove_records(int first_tick, int last_tick, int surface) {
  for (int tick = first_tick; tick <= last_tick; ++tick) {
    std::erase_if(ticks.at(tick).records, [&](const ClassifiedRecord& classified) {
      return rig.get_surface(classified.player) == SurfaceId(surface);
    });
  }
}

void SampleShow::append_released_cue(const std::string& request_id, int frame, int release_tick) {
  const Action pause{.type = ActionType::kPause, .surfaces = {SurfaceId(0)}, .layer = 9};
  const Request request{request_id, "foh", Cue{{pause}}, ShowFrame(frame)};
  operations.emplace_back(stamp_request(request, release_tick - 1, frame));
  const LocalTime sent_at = get_tick_start(release_tick - 1);
  history.attempts.push_back({request, NodeId(0), sent_at, sent_at});
  for (int tick = release_tick; tick <= kLastTick; ++tick) {
    ticks.at(tick).release_index = LogIndex(operations.size());
  }
}

void SampleShow::append_transport(const std::string& request_id, const ResolvedOperation& operation,
                                  int frame) {
  append_released_cue(request_id, frame, frame - 2);
  const auto index = std::ssize(operations);
  auto& stamped = std::get<StampedRequest>(operations.back());
  history.attempts.back().request.command = stamped.request.command =
      TransportCommand{{{.verb = operation.verb, .performance_name = operation.performance_name}}};
  stamped.resolution = std::make_shared<Resolution>(Resolution{{operation}});
  operations.emplace_back(Outcome{LogIndex(index)});
  for (int tick = frame; tick <= kLastTick; ++tick) {
    for (ClassifiedRecord& classified : ticks.at(tick).records) {
      classified.record.history_hash = hash_values(classified.record.history_hash, 1, index, frame);
    }
  }
}

void SampleShow::execute_cue(int index, int frame, int last_tick) {
  for (int tick = frame; tick <= last_tick; ++tick) {
    for (ClassifiedRecord& classified : ticks.at(tick).records) {
      ++classified.record.cue_sequence;
      classified.record.history_hash = hash_values(classified.record.history_hash, 1, index, frame);
    }
  }
}

VerificationReport SampleShow::verify_show() const {
  ClusterLogs logs{std::vector(rig.voter_count, make_log(operations)), {Log()}};
  for (const auto& [node, log] : replaced_logs) {
    (node < rig.voter_count ? logs.voters[node] : logs.sinks[0]) = log;
  }
  Verifier verifier({rig, logs, get_media_digest, history, stalls});
  for (const auto& [number, tick] : ticks) {
    if (sink_runs.contains(number)) verifier.begin_sink_run(sink_runs.at(number));
    verifier.check_tick(tick, dropped_counts.contains(number) ? dropped_counts.at(number) : 0);
  }
  return verifier.finish_report();
}

}  // namespace cuelock
