#include "wire/message_codec.h"

#include "wire/shared_mappings.h"

namespace cuelock {
namespace wire {

CUELOCK_MAP_FIELDS(LogPosition, term, index)

template <>
struct Mapping<LogSlice> {
  static void copy(const LogSlice& slice, proto::LogSlice& message) {
    Mapping<LogPosition>::copy(slice.previous, *message.mutable_previous());
    for (const auto& [term, timed, payload, summary] : slice.entries) {
      message.add_terms(term.value);
      message.add_timed(timed);
      message.add_frames(summary.frame.value);
      message.add_surface_masks(summary.surface_mask);
      message.add_payload_sizes(payload.size());
      message.mutable_payloads()->append(payload.get_view());
    }
  }
  static void copy(LogSlice& slice, const proto::LogSlice& message) {
    Mapping<LogPosition>::copy(slice.previous, message.previous());
    const int count =
        std::min({message.terms_size(), message.timed_size(), message.payload_sizes_size(),
                  message.frames_size(), message.surface_masks_size()});
    if (count == 0) return;
    SharedBytes payloads(message.payloads());
    slice.entries.reserve(count);
    for (int index = 0; index < count; ++index) {
      slice.entries.push_back({Term(message.terms(index)),
                               message.timed(index),
                               payloads.take_prefix(message.payload_sizes(index)),
                               {ShowFrame(message.frames(index)), message.surface_masks(index)}});
    }
  }
};

CUELOCK_MAP_FIELDS(ClockBound, era, limit)
CUELOCK_MAP_FIELDS(HardState, term, voted_for, complete, clock_bound)
CUELOCK_MAP_FIELDS(LogRecord, hard_state, slice, writer)

CUELOCK_MAP_FIELDS(VoteRequest, term, last_position, pre_vote)
CUELOCK_MAP_FIELDS(VoteReply, term, candidate, pre_vote, granted, standing)
CUELOCK_MAP_FIELDS(LeaderNotice, release, accepting, clock_bound)
CUELOCK_MAP_FIELDS(AppendRequest, term, slice, commit_index, readmit_index, readmit_incarnation,
                   healthy_voters, notice, sequence)
CUELOCK_MAP_FIELDS(AppendReply, term, received_index, durable_index, resend_after, standing,
                   sync_duration)
CUELOCK_MAP_FIELDS(Handover, term)
CUELOCK_MAP_FIELDS(ReceivedRequest, request, received_frame)
CUELOCK_MAP_FIELDS(ForwardedRequests, requests)
CUELOCK_MAP_FIELDS(Round, term, counter)
CUELOCK_MAP_FIELDS(ReleaseRequest, leader, round, sink_incarnation, reschedule_index, limit,
                   decided_index, out_of_service, healthy_voters, sequence)
CUELOCK_MAP_FIELDS(ReleaseReport, round, sink_incarnation, clock_era, presenting, release, outcome,
                   dark_surfaces, sequence)
CUELOCK_MAP_FIELDS(SurfaceStatus, epoch, takeover_frame, on_air, standby, dark, content_differs,
                   blocks_cues)
CUELOCK_MAP_FIELDS(SinkStatus, release, term, presenting, frame_log_failing, surfaces, sent_at)
CUELOCK_MAP_FIELDS(FeedUpdate, slice, target, release, continued)
CUELOCK_MAP_FIELDS(FetchRequest, positions)
CUELOCK_MAP_FIELDS(FrameRecord, show_frame, epoch, cue_sequence, history_hash, content_hash)
CUELOCK_MAP_FIELDS(PlayerReport, held, release, rendered_frame)
CUELOCK_MAP_FIELDS(Fence, epoch, holder)
CUELOCK_MAP_FIELDS(Tally, fence)
CUELOCK_MAP_FIELDS(RecordRequest, frame)
CUELOCK_MAP_FIELDS(ClockProbe, sent_at)
CUELOCK_MAP_FIELDS(ClockReply, prober, probe_sent_at, locked, received_at, sent_at, error, bound)

CUELOCK_MAP_FIELDS(LayerAction, type, layer, loop, surface, asset, position_frames, opacity,
                   duration_frames)
CUELOCK_MAP_FIELDS(Layer, asset, frame_count, loop, paused, anchor_frame, anchor_position,
                   fade_start_frame, fade_duration_frames, start_opacity, end_opacity)
CUELOCK_MAP_FIELDS(CueKey, frame, index)
CUELOCK_MAP_FIELDS(CueHistory, cue_sequence, hash)
CUELOCK_MAP_FIELDS(ScheduledCue, key, term, actions, media)
CUELOCK_MAP_FIELDS(SurfaceRange, first, count)
CUELOCK_MAP_FIELDS(PlaybackState, surfaces, layers, media, last_executed, history)
CUELOCK_MAP_FIELDS(Snapshot, position, state, scheduled_cues)
CUELOCK_MAP_FIELDS(MediaStatus, version, phase, verified_bytes, total_bytes, repaired_chunk_count,
                   damaged_chunk_count, remaining_time, staged_versions)
CUELOCK_MAP_FIELDS(PlayerMedia, player, status)
CUELOCK_MAP_FIELDS(MediaReport, players)

CUELOCK_MAPPING(Message) {
  CUELOCK_ALTERNATIVE(model, VoteRequest, vote_request);
  CUELOCK_ALTERNATIVE(model, VoteReply, vote_reply);
  CUELOCK_ALTERNATIVE(model, AppendRequest, append_request);
  CUELOCK_ALTERNATIVE(model, AppendReply, append_reply);
  CUELOCK_ALTERNATIVE(model, Handover, handover);
  CUELOCK_ALTERNATIVE(model, ForwardedRequests, forwarded_requests);
  CUELOCK_ALTERNATIVE(model, ReleaseRequest, release_request);
  CUELOCK_ALTERNATIVE(model, ReleaseReport, release_report);
  CUELOCK_ALTERNATIVE(model, SinkStatus, sink_status);
  CUELOCK_ALTERNATIVE(model, FeedUpdate, feed_update);
  CUELOCK_ALTERNATIVE(model, FetchRequest, fetch_request);
  CUELOCK_ALTERNATIVE(model, FrameRecord, frame_record);
  CUELOCK_ALTERNATIVE(model, PlayerReport, player_report);
  CUELOCK_ALTERNATIVE(model, Tally, tally);
  CUELOCK_ALTERNATIVE(model, RecordRequest, record_request);
  CUELOCK_ALTERNATIVE(model, ClockProbe, clock_probe);
  CUELOCK_ALTERNATIVE(model, ClockReply, clock_reply);
  CUELOCK_ALTERNATIVE(model, Snapshot, snapshot);
  CUELOCK_ALTERNATIVE(model, MediaReport, media_report);
}

}  // namespace wire

std::string encode_message(const Message& message) {
  return wire::serialize_as<proto::Message>(message);
}

std::optional<Message> decode_message(std::string_view bytes) {
  return wire::parse_as<proto::Message, Message>(bytes);
}

std::string encode_log_record(const LogRecord& record) {
  return wire::serialize_as<proto::LogRecord>(record);
}

std::optional<LogRecord> decode_log_record(std::string_view bytes) {
  return wire::parse_as<proto::LogRecord, LogRecord>(bytes);
}

}  // namespace cuelock
