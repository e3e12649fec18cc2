#include "wire/message_codec.h"

#include "wire/stored_schema.h"

namespace cuelock {
namespace wire {

void Schema<LogSlice>::visit_fields(const LogSlice& slice, FieldWriter& writer) {
  SliceColumns columns{slice.previous};
  columns.terms.reserve(slice.entries.size());
  columns.timed.reserve(slice.entries.size());
  columns.payload_sizes.reserve(slice.entries.size());
  for (const auto& entry : slice.entries) {
    columns.terms.push_back(entry.term);
    columns.timed.push_back(entry.timed ? 1 : 0);
    columns.payload_sizes.push_back(entry.payload.size());
    columns.payloads += entry.payload.get_view();
  }
  Schema<SliceColumns>::visit_fields(columns, writer);
}

void Schema<LogSlice>::visit_fields(LogSlice& slice, FieldReader& reader) {
  SliceColumns columns;
  Schema<SliceColumns>::visit_fields(columns, reader);
  slice.previous = columns.previous;
  const auto count =
      std::min({columns.terms.size(), columns.timed.size(), columns.payload_sizes.size()});
  if (count == 0) return;
  SharedBytes payloads(std::move(columns.payloads));
  slice.entries.reserve(count);
  for (std::size_t index = 0; index < count; ++index) {
    slice.entries.push_back({columns.terms[index], columns.timed[index] != 0,
                             payloads.take_prefix(columns.payload_sizes[index])});
  }
}

CUELOCK_SCHEMA(VoteRequest, term, last_position, pre_vote, leader_exited)
CUELOCK_SCHEMA(VoteReply, term, candidate, pre_vote, granted, recovery_state)
CUELOCK_SCHEMA(LeaderNotice, release, accepting, clock_bound)
CUELOCK_SCHEMA(AppendRequest, term, slice, commit_index, readmit_index, readmit_incarnation,
               healthy_voters, notice, sequence, sent_at, reply_timeout, peak_gap)
CUELOCK_SCHEMA(AppendReply, term, received_index, durable_index, resend_after, recovery_state,
               sync_duration, has_fast_sink_link, request_sent_at, request_span)
CUELOCK_SCHEMA(Handover, term, is_resignation)
CUELOCK_SCHEMA(BacklogHead, low_word, high_word, received_frame, known_panic_index)
CUELOCK_SCHEMA(ForwardedRequests, received_frame, level_time, scope, sizes, payloads, last_sequence,
               predecessor_sequence, sender, log_position, is_ambiguous, uncertainty_frames,
               has_later_input, backlog_head)
CUELOCK_SCHEMA(RelayedMessage, sender, sender_incarnation, receiver, content, is_receiver_unheard)
CUELOCK_SCHEMA(RetryQuery, sent_at, indexes)
CUELOCK_SCHEMA(RetryReport, answered_indexes, query_sender, query, answer_ages, start_frame, scope,
               show_index)
CUELOCK_SCHEMA(ReadmissionQuery, position)
CUELOCK_SCHEMA(ReadmissionReport, query_sender, is_readmitted, is_admitted)
CUELOCK_SCHEMA(LinkReport, heard_nodes)
CUELOCK_SCHEMA(NetworkReport, network, silent_peers, hears_other_peers)
CUELOCK_SCHEMA(LevelCopy, moves, sequence)
CUELOCK_SCHEMA(LevelCopyReply, copy_sender, sequence)
CUELOCK_SCHEMA(TimecodeReading, source, rank, timecode, rolling)
CUELOCK_SCHEMA(TimecodeReport, reading, frame_start)
CUELOCK_SCHEMA(DoubtList::Step, first_index, last_index, frame)
CUELOCK_SCHEMA(DoubtList, steps)
// The marker stores these two, so only ever append to them.
CUELOCK_SCHEMA(MemberState, id, release, held, doubts, proposal, is_closed, is_sealed)
CUELOCK_SCHEMA(MemberMarker, state, round, promised_round, merged_round, has_started_era)
CUELOCK_SCHEMA(MemberUpdate, sender, receiver, round, round_entry, state, permitted_index,
               is_repeat, sequence, requests_relay)
CUELOCK_SCHEMA(MemberReport, id, round, promised_round, is_sealed, proposal, held, can_hold,
               needs_era, has_started_era, asserted_epoch, has_waiting_player)
CUELOCK_SCHEMA(SinkProbe, prober, sent_at)
CUELOCK_SCHEMA(SinkObservation, silent_sinks, sent_at)
CUELOCK_SCHEMA(Round, term, counter)
CUELOCK_SCHEMA(ReleaseRequest, leader, round, sink_incarnation, reschedule_index, limit,
               decided_index, out_of_service, healthy_voters, sequence, logged_frame, sink_index,
               sink_round, sealed_round, dark_surfaces, required_surface_count, min_cutoff_advance,
               is_paced)
CUELOCK_SCHEMA(SinkLoad, cutoff_advance, is_congested)
CUELOCK_SCHEMA(ReleaseReport, round, sink_incarnation, clock_era, presenting, release, outcome,
               dark_surfaces, is_release_unknown, sequence, presented_time, presented_release,
               request_sequence, load, clock_generation, sink_index, member)
CUELOCK_SCHEMA(SurfaceStatus, epoch, takeover_frame, on_air, standby, dark, content_differs,
               blocks_cues, drained)
CUELOCK_SCHEMA(SinkStatus, release, term, presenting, frame_log_failing, surfaces, sent_at, mute,
               release_margin, register_digest, misses, cue_log_failing, round, member_id,
               presenting_since)
CUELOCK_SCHEMA(SinkCommand, verb, player, writes, sequence, max_release_index, panic_frame,
               is_panic_shared)
CUELOCK_SCHEMA(SinkCommandReply, sender, sequence, refusal, round, member_id)
CUELOCK_SCHEMA(RegisterUpdate, writes, round, is_merged, is_query)
// The entries come first, so that retransmissions share a prefix; see FragmentAssembler.
CUELOCK_SCHEMA(FeedUpdate, slice, projection, target, release, continued, report_request, sent_at,
               defers_holds, hold_sink)
CUELOCK_SCHEMA(FetchRequest, positions, recovery_forced)
CUELOCK_SCHEMA(FrameRecord, show_frame, epoch, cue_sequence, history_hash, content_hash,
               is_sink_silent)
CUELOCK_SCHEMA(SurfaceOutput, surface, record)
CUELOCK_SCHEMA(OutputReport, outputs)
CUELOCK_SCHEMA(UpdateEcho, sent_at, received_at, answered_at)
CUELOCK_SCHEMA(PlayerReport, held, release, rendered_frame, record, echo, round_trip)
CUELOCK_SCHEMA(Fence, epoch, holder)
CUELOCK_SCHEMA(FenceUpdate, fence)
CUELOCK_SCHEMA(RecordRequest, frame)
CUELOCK_SCHEMA(ClockSource, rank, incarnation)
CUELOCK_SCHEMA(ClockProbe, sent_at, is_periodic)
CUELOCK_SCHEMA(ClockReply, prober, probe_sent_at, locked, received_at, sent_at, error, bound,
               recovery_state, recovery_forced, extrapolated_time, marked_bound, source)

CUELOCK_SCHEMA(CueKey, frame, index)
CUELOCK_SCHEMA(CueHistory, cue_sequence, hash)
CUELOCK_SCHEMA(ScheduledCue, key, term, projected_actions, stamped)
CUELOCK_SCHEMA(SurfaceRange, first, count)
CUELOCK_SCHEMA(FollowedClip, address, state)
CUELOCK_SCHEMA(StepTable, steps)
CUELOCK_SCHEMA(Sequence, source, list, cue_number, is_timecode, origin, table, next_index,
               last_offset, suspended_at, followed, is_manual)
CUELOCK_SCHEMA(PlaybackState, surfaces, layers, media, last_executed, history, sequences,
               panic_index, outgoing_layers, master_attenuations)
CUELOCK_SCHEMA(Snapshot, position, state, scheduled_cues)
CUELOCK_SCHEMA(MediaStatus, version, phase, verified_bytes, total_bytes, repaired_chunk_count,
               damaged_chunk_count, remaining_time, staged_versions)
CUELOCK_SCHEMA(PlayerMedia, player, status)
CUELOCK_SCHEMA(MediaReport, players)
CUELOCK_SCHEMA(MessageBundle, sizes, compressed_bytes)

}  // namespace wire

namespace {

template <typename Model>
std::optional<Model> decode_optional(std::string_view bytes) {
  std::optional<Model> model(std::in_place);
  if (!wire::decode_fields(bytes, *model)) model.reset();
  return model;
}

}  // namespace

std::string encode_message(const Message& message) {
  return wire::encode_fields(message);
}

std::optional<Message> decode_message(std::string_view bytes) {
  return decode_optional<Message>(bytes);
}

std::string encode_member_marker(const MemberMarker& marker) {
  return wire::encode_fields(marker);
}

std::optional<MemberMarker> decode_member_marker(std::string_view bytes) {
  return decode_optional<MemberMarker>(bytes);
}

std::string encode_log_record(const LogRecord& record) {
  return wire::encode_fields(record);
}

std::optional<LogRecord> decode_log_record(std::string_view bytes) {
  return decode_optional<LogRecord>(bytes);
}

}  // namespace cuelock
