#include "sim/tracer.h"

#include <array>

#include "sim/checkers/history_checker.h"
#include "verify/reference/reference_timeline.h"

namespace cuelock::sim {
namespace {

std::string format_term(Term term) {
  return fmt::format("{}.{}", term.value >> 32, term.value & UINT32_MAX);
}

std::string format_position(LogPosition position) {
  return fmt::format("{}@{}", position.index.value, format_term(position.term));
}

std::string format_surfaces(const SurfaceSet& surfaces) {
  std::string text;
  for (const auto surface : surfaces.to_vector()) {
    text += fmt::format("{}{}", text.empty() ? "" : ",", surface.value);
  }
  return "[" + text + "]";
}

std::string_view get_recovery_state_name(RecoveryState recovery_state) {
  return std::array{"empty", "unverified", "admitted"}.at(static_cast<std::size_t>(recovery_state));
}

std::string_view get_status_name(const Reply& reply) {
  return std::array{"unconfirmed", "acknowledged", "refused"}.at(
      static_cast<std::size_t>(reply.status));
}

std::string format_message(const VoteRequest& request) {
  return fmt::format("VoteRequest term={} last={} pre_vote={}", format_term(request.term),
                     format_position(request.last_position), request.pre_vote);
}

std::string format_message(const VoteReply& reply) {
  return fmt::format("VoteReply term={} pre_vote={} granted={} {}", format_term(reply.term),
                     reply.pre_vote, reply.granted, get_recovery_state_name(reply.recovery_state));
}

std::string format_message(const AppendRequest& request) {
  return fmt::format(
      "AppendRequest term={} previous={} entries={} commit={} readmit={} healthy={} accepting={}",
      format_term(request.term), format_position(request.slice.previous),
      request.slice.entries.size(), request.commit_index.value, request.readmit_index.value,
      request.healthy_voters.to_string(), request.notice.accepting);
}

std::string format_message(const AppendReply& reply) {
  return fmt::format("AppendReply term={} received={} durable={} resend_after={} {}",
                     format_term(reply.term), reply.received_index.value, reply.durable_index.value,
                     reply.resend_after.value_or(LogIndex(-1)).value,
                     get_recovery_state_name(reply.recovery_state));
}

std::string format_message(const Handover& handover) {
  return fmt::format("Handover term={} resignation={}", format_term(handover.term),
                     handover.is_resignation);
}

std::string format_message(const ForwardedRequests& forwarded) {
  return fmt::format("ForwardedRequests count={} received_frame={}", forwarded.sizes.size(),
                     forwarded.received_frame.value);
}

std::string format_message(const ReleaseRequest& request) {
  return fmt::format("ReleaseRequest round={}/{} sink={:x} reschedule={} limit={} decided={}",
                     format_term(request.round.term), request.round.counter,
                     request.sink_incarnation.value, request.reschedule_index.value,
                     format_position(request.limit), request.decided_index.value);
}

std::string format_message(const ReleaseReport& report) {
  return fmt::format("ReleaseReport round={}/{} presenting={} release={} outcome={} dark={}",
                     format_term(report.round.term), report.round.counter, report.presenting,
                     format_position(report.release), report.outcome.last_index.value,
                     format_surfaces(report.dark_surfaces));
}

std::string format_message(const SinkStatus& status) {
  return fmt::format("SinkStatus release={} term={} presenting={}", format_position(status.release),
                     format_term(status.term), status.presenting);
}

std::string format_message(const OutputReport& report) {
  return fmt::format("OutputReport outputs={}", report.outputs.size());
}

std::string format_message(const SinkCommand& command) {
  constexpr std::array kVerbNames{"mute", "restore", "take_over", "drain", "undrain"};
  return fmt::format("SinkCommand {} player={} sequence={}",
                     kVerbNames.at(static_cast<std::size_t>(command.verb)), command.player.value,
                     command.sequence);
}

std::string format_message(const SinkCommandReply& reply) {
  return fmt::format("SinkCommandReply sequence={} refusal={}", reply.sequence,
                     static_cast<int>(reply.refusal));
}

std::string format_message(const RegisterUpdate& update) {
  std::string text = "RegisterUpdate";
  for (const auto& [target, version, value, writer, uncertainty] : update.writes) {
    text += fmt::format(" {}={}@{}/{}/{}", target.value, static_cast<int>(value),
                        version.sink_generation, version.era.time_since_epoch().count(),
                        version.time.time_since_epoch().count());
  }
  return text;
}

std::string format_message(const RetryQuery& query) {
  return fmt::format("RetryQuery indexes={}", query.indexes.size());
}

std::string format_message(const RetryReport& report) {
  return fmt::format("RetryReport scope={} indexes={} answers={}", report.scope,
                     report.query.indexes.size(), report.answered_indexes.size());
}

std::string format_message(const LevelCopy& copy) {
  return fmt::format("LevelCopy sequence={} moves={}", copy.sequence, copy.moves.actions.size());
}

std::string format_message(const LevelCopyReply& reply) {
  return fmt::format("LevelCopyReply sequence={}", reply.sequence);
}

std::string format_message(const ReadmissionQuery& query) {
  return fmt::format("ReadmissionQuery index={}", query.position.index.value);
}

std::string format_message(const ReadmissionReport& report) {
  return fmt::format("ReadmissionReport readmitted={} admitted={}", report.is_readmitted,
                     report.is_admitted);
}

std::string format_message(const LinkReport& report) {
  return fmt::format("LinkReport heard={}", report.heard_nodes.size());
}

std::string format_message(const NetworkReport& report) {
  return fmt::format("NetworkReport network={}", report.network);
}

std::string format_message(const TimecodeReport& report) {
  const auto& [source, rank, timecode, rolling] = report.reading;
  return fmt::format("TimecodeReport {} rank={} {} rolling={}", source, rank,
                     format_timecode(timecode), rolling);
}

std::string format_message(const FeedUpdate& update) {
  return fmt::format("FeedUpdate previous={} entries={} projected_bytes={} target={} release={}",
                     format_position(update.slice.previous), update.slice.entries.size(),
                     update.projection.size(), format_position(update.target),
                     format_position(update.release));
}

std::string format_message(const FetchRequest& request) {
  std::string text = "FetchRequest";
  for (const auto position : request.positions) text += " " + format_position(position);
  return text;
}

std::string format_message(const PlayerReport& report) {
  auto text =
      fmt::format("PlayerReport held={} release={} rendered={}", format_position(report.held),
                  format_position(report.release), report.rendered_frame.value);
  if (const auto& record = report.record) {
    text += fmt::format(" record={} epoch={} cue_sequence={}", record->show_frame.value,
                        record->epoch.value, record->cue_sequence);
  }
  return text;
}

std::string format_message(const FenceUpdate& fence_update) {
  return fmt::format("FenceUpdate epoch={}", fence_update.fence.epoch.value);
}

std::string format_message(const RecordRequest& request) {
  return fmt::format("RecordRequest frame={}", request.frame.value);
}

std::string format_message(const ClockProbe& /*probe*/) {
  return "ClockProbe";
}

std::string format_message(const ClockReply& reply) {
  return fmt::format("ClockReply locked={} time={} error={} era={} limit={}", reply.locked,
                     format_seconds(reply.sent_at.time_since_epoch()), format_seconds(reply.error),
                     format_seconds(reply.bound.era.time_since_epoch()),
                     format_seconds(reply.bound.limit.time_since_epoch()));
}

std::string format_message(const Snapshot& snapshot) {
  return "Snapshot " + format_position(snapshot.position);
}

std::string format_message(const MediaReport& report) {
  return fmt::format("MediaReport players={}", report.players.size());
}

std::string format_message(const MemberUpdate& update) {
  const auto& state = update.state;
  const auto doubt_frame = state.doubts.find_first_frame().value_or(ShowFrame(-1));
  return fmt::format(
      "MemberUpdate {}->{} round={} release={} held={} doubt={} permitted={} proposal={} closed={} "
      "sealed={} repeat={}",
      update.sender.value, update.receiver.value, format_position(update.round),
      state.release.index.value, state.held.index.value, doubt_frame.value,
      update.permitted_index.value, state.proposal.index.value, state.is_closed, state.is_sealed,
      update.is_repeat);
}

std::string format_message(const MessageBundle& /*bundle*/) {
  return "MessageBundle";
}

std::string format_message(const RelayedMessage& message) {
  return fmt::format(
      "RelayedMessage sender={} receiver={} {}", message.sender.value, message.receiver.value,
      std::visit([](const auto& content) { return format_message(content); }, message.content));
}

std::string format_message(const SinkProbe& /*probe*/) {
  return "SinkProbe";
}

std::string format_message(const SinkObservation& observation) {
  return fmt::format("SinkObservation silent={:b}", observation.silent_sinks);
}

std::string format_command(const MediaSwitch& media) {
  return "media " + format_media_version(media.version);
}

std::string format_command(const Cue& cue) {
  return fmt::format("cue actions={}", cue.actions.size());
}

std::string format_command(const TransportCommand& command) {
  std::string text = "transport";
  for (const auto& operation : command.operations) {
    text += fmt::format(" {}:{}:{}", get_verb_name(operation.verb), operation.list,
                        operation.cue_number);
  }
  return text;
}

std::string format_command(const ShowPart& part) {
  return fmt::format("show part={} is_last={}", part.part_index, part.is_last);
}

std::string format_command(const Cancel& cancel) {
  return "cancel " + cancel.target_request_id;
}

std::string format_command(const RigChange& change) {
  return fmt::format("rig_revision={} absent_count={}", change.revision,
                     change.absent_surfaces.to_vector().size());
}

std::string format_command(const ServiceChange& change) {
  return fmt::format("surface={} in_service={}", change.surface.value, change.in_service);
}

std::string format_operation(const ResolvedOperation& operation) {
  auto text =
      fmt::format(" {}:{}:{}", get_verb_name(operation.verb), operation.list, operation.cue_number);
  if (const auto& anchor = operation.anchor) {
    text += fmt::format(" type={} {} origin={} first_offset={}", static_cast<int>(anchor->type),
                        format_timecode(anchor->position), anchor->origin_frame.value,
                        anchor->first_offset);
  }
  return text;
}

std::string describe_message(const Message& message) {
  return std::visit([](const auto& content) { return format_message(content); }, message);
}

}  // namespace

std::string format_seconds(Duration duration) {
  return fmt::format("{}.{:06}", duration / 1s, (duration % 1s) / 1us);
}

void Tracer::write_line(std::string_view text) {
  output_ << format_seconds(cluster_.get_time().time_since_epoch()) << ' ' << text << '\n';
}

void Tracer::observe_fault(std::string_view kind, std::string_view details) {
  write_line(fmt::format("fault {} {}", kind, details));
}

void Tracer::observe_event(NodeId node, std::string_view name) {
  write_line(fmt::format("event {} {}", get_name(node), name));
}

void Tracer::observe_message(NodeId sender, NodeId destination, const Message& message,
                             std::optional<GlobalTime> arrival) {
  write_line(fmt::format("message {} > {} {} arrival={}", get_name(sender), get_name(destination),
                         describe_message(message),
                         arrival ? format_seconds(arrival->time_since_epoch()) : "lost"));
}

void Tracer::observe_delivery(NodeId receiver, const DeliveredMessage& delivered) {
  if (std::ranges::any_of(cluster_.list_hosts(delivered.sender), [&](const Host* host) {
        return host->is_running() && host->get_incarnation() == delivered.sender_incarnation;
      })) {
    return;
  }
  write_line(fmt::format("stale_delivery {} > {} {}", get_name(delivered.sender),
                         get_name(receiver), describe_message(*delivered.message)));
}

void Tracer::observe_request(const Attempt& attempt) {
  const auto& request = attempt.request;
  write_line(fmt::format(
      "request {} from {} to {} {} surfaces={} at_frame={} delay_frames={} max_delay_frames={}",
      request.request_id, request.console, get_name(attempt.voter),
      std::visit([](const auto& command) { return format_command(command); }, request.command),
      format_surfaces(get_addressed_surfaces(request)),
      request.at_frame.value_or(ShowFrame(-1)).value, request.delay_frames.value_or(-1),
      request.max_delay_frames));
}

void Tracer::observe_reply(const Attempt& attempt) {
  const auto& reply = *attempt.reply;
  write_line(fmt::format(
      "reply {} from {} {} reason={} index={} requested={} assigned={}", attempt.request.request_id,
      get_name(attempt.voter), get_status_name(reply), static_cast<int>(reply.reason),
      reply.log_index.value, reply.requested_frame.value, reply.assigned_frame.value));
}

void Tracer::observe_sink_attempt(const SinkAttempt& attempt) {
  write_line(fmt::format("{} {} {} {}", attempt.reply ? "reply from" : "request to",
                         get_name(attempt.voter), format_message(attempt.command),
                         attempt.reply ? get_status_name(*attempt.reply) : ""));
}

void Tracer::observe_level(const LevelAttempt& attempt) {
  const Action& action = attempt.action;
  write_line(fmt::format("level to voter-{} surfaces={} layer={} {}", attempt.voter.value,
                         format_surfaces(action.surfaces), action.layer, action.opacity));
}

void Tracer::observe_timecode(const TimecodeFrame& frame) {
  const auto* suffix = frame.after_jump ? " jump" : "";
  write_line(fmt::format("timecode {} {}{}", frame.source, format_timecode(frame.timecode),
                         frame.is_stopped ? " stopped" : suffix));
}

void Tracer::observe_member_marker(NodeId sink, const MemberMarker& marker) {
  const auto& round = marker.round;
  if (std::exchange(rounds_[sink], round.position) == round.position) return;
  auto text = fmt::format(
      "round {} {} arbiter={} witness={} release={} kept={} era={} members:", get_name(sink),
      format_position(round.position), get_name(round.arbiter), get_name(round.witness),
      round.release.index.value, round.kept.index.value, format_position(round.era));
  for (const auto& member : round.members)
    text += fmt::format(" {}/{}", get_name(member.sink), member.joined_round.index.value);
  write_line(text);
}

void Tracer::observe_assertion(NodeId sink, const EpochAssertion& assertion) {
  write_line(fmt::format("assertion {} epoch={} first_tick={}", get_name(sink),
                         format_position(assertion.epoch), assertion.first_tick.value));
}

void Tracer::observe_sink_tick(NodeId sink, const ClosedTick& tick) {
  if (!cluster_.get_rig().has_sink_pairs()) return;
  write_tick(fmt::format("output {} epoch={} lateness={} muted={} in_doubt={}", get_name(sink),
                         format_position(tick.sink_epoch), format_seconds(tick.lateness),
                         tick.muted, tick.is_in_doubt),
             tick);
}

void Tracer::observe_tick(const ClosedTick& tick) {
  write_tick("tick", tick);
}

void Tracer::write_tick(std::string_view label, const ClosedTick& tick) {
  constexpr std::array kVerdictNames{"presented", "standby",  "mismatch",
                                     "late",      "no_lease", "stale_epoch"};
  auto text = fmt::format("{} {} release={}", label, tick.tick.value, tick.release_index.value);
  for (const auto& classified : tick.records) {
    text += fmt::format(" {}:{}", get_name(classified.player),
                        kVerdictNames.at(static_cast<std::size_t>(classified.verdict)));
  }
  write_line(text);
}

void Tracer::write_executions() {
  const ReleasedLog log(cluster_);
  verify::ReferenceTimeline timeline(log.evidence, log.interpreter);
  while (const auto execution =
             timeline.execute_next(cluster_.get_show_frame(cluster_.get_time()))) {
    output_ << fmt::format("frame {} {}", execution->frame.value,
                           describe_request(*execution->logged));
    if (const auto& due = execution->due_step) {
      output_ << fmt::format(" step {}:{}", due->operation->list, due->step->cue_number);
    } else if (execution->operation != nullptr) {
      output_ << format_operation(*execution->operation);
    }
    output_ << '\n';
  }
}

}  // namespace cuelock::sim
