#pragma once

// The schema of the cue log. A field's number is its position, so only ever append to a list, and
// to the alternatives of Operation. Internal to wire/.

#include "model/stored_state.h"
#include "wire/field_codec.h"

namespace cuelock::wire {

CUELOCK_SCHEMA(Region, left, top, right, bottom)

/// A whole clip takes no bytes.
template <typename Visitor>
void visit_region(std::uint32_t number, auto& region, Visitor& visitor) {
  if (std::same_as<Visitor, FieldReader> || !region.is_whole()) visitor.visit_field(number, region);
}

/// Field 2 is `surfaces` as a bitmap. In a large rig, field 9 replaces it where it is shorter: the
/// first surface of each run and the one after its last.
template <>
struct Schema<Action> {
  static void visit_fields(const Action& model, FieldWriter& visitor);
  static void visit_fields(Action& model, FieldReader& visitor);
};

CUELOCK_SCHEMA(Cue, actions, move_times, move_groups, show_index)
CUELOCK_SCHEMA(Cancel, target_request_id)
CUELOCK_SCHEMA(ServiceChange, surface, in_service)
CUELOCK_SCHEMA(MediaSwitch, version, frame_counts, surfaces, asset_name_hashes)
CUELOCK_SCHEMA(TransportOperation, verb, list, cue_number, actions, performance_name,
               duration_frames)
CUELOCK_SCHEMA(TransportCommand, operations)
CUELOCK_SCHEMA(ShowCue, number, label, actions, pre_wait_frames, continuation, post_wait_frames,
               timecode_frame, surface_names, is_disabled, disabled_actions)
CUELOCK_SCHEMA(CueList, name, cues, timecode_source, timecode_rate)
CUELOCK_SCHEMA(SurfaceGroup, name, surfaces, surface_names)
CUELOCK_SCHEMA(ConsoleGroup, name, consoles)
CUELOCK_SCHEMA(Show, name, lists, surface_groups, console_groups, asset_name_hashes)
CUELOCK_SCHEMA(ShowPart, load_id, part_index, is_last, fragment)
CUELOCK_SCHEMA(RigChange, revision, surface_count, absent_surfaces, description,
               required_surface_count)
CUELOCK_SCHEMA(GroupReference, action_index, group_names, other_surfaces)

CUELOCK_CUSTOM_SCHEMA(Request) {
  CUELOCK_FIELDS(1, request_id, console)
  visitor.template visit_alternative<Cue>(3, model.command);
  visitor.template visit_alternative<Cancel>(4, model.command);
  visitor.template visit_alternative<ServiceChange>(5, model.command);
  CUELOCK_FIELDS(6, at_frame, delay_frames, max_delay_frames)
  visitor.template visit_alternative<MediaSwitch>(9, model.command);
  visitor.template visit_alternative<TransportCommand>(10, model.command);
  visitor.template visit_alternative<ShowPart>(11, model.command);
  CUELOCK_FIELDS(12, group_references, protects_layers, expected_cue_number, asset_name_hashes,
                 expected_show_index, expected_playhead_index)
  visitor.template visit_alternative<RigChange>(18, model.command);
}

CUELOCK_CUSTOM_SCHEMA(Layer) {
  CUELOCK_FIELDS(1, asset, frame_count, loop, paused, suspended, fade_suspended, anchor_frame,
                 anchor_position, fade_start_frame, fade_duration_frames, start_opacity,
                 end_opacity, attenuation, is_position_chased, is_fade_chased)
  visit_region(16, model.region, visitor);
  CUELOCK_FIELDS(17, cue_hash)
}
CUELOCK_SCHEMA(LayerAddress, surface, layer)
CUELOCK_SCHEMA(ChainTrigger, cue_number, offset_frames)
CUELOCK_SCHEMA(Step, cue_number, offset_frames, actions, followed_layer, trigger)
CUELOCK_SCHEMA(RestoredLayer, surfaces, layer, state, is_conditional, keeps_manual_position,
               keeps_manual_fade)
CUELOCK_SCHEMA(Playhead, previous, next)
CUELOCK_SCHEMA(Timecode, rate, frame_number)
CUELOCK_SCHEMA(Anchor, type, position, origin_frame, first_offset, end_offset, show_index,
               has_whole_chains, media_version, resume_offset, keeps_chains, era)
CUELOCK_SCHEMA(ResolvedOperation, verb, list, cue_number, playhead, anchor, layers, steps,
               performance_name, resets_controls, is_manual, duration_frames)
CUELOCK_SCHEMA(Resolution, operations, surfaces, duration_frames)

CUELOCK_CUSTOM_SCHEMA(TermStart) {}
CUELOCK_SCHEMA(Readmit, voter, incarnation)
CUELOCK_SCHEMA(StampedRequest, request, received_frame, requested_frame, assigned_frame,
               skipped_surfaces, target_index, target_frame, resolution, affects_follows,
               request_scope, forward_id, level_time)
CUELOCK_SCHEMA(Refusal, reason, failed_surfaces, failed_players, dependent_cue)
CUELOCK_SCHEMA(RefusedRequest, stamped, refusal)
CUELOCK_SCHEMA(RefusedEntry, index, refusal)
CUELOCK_SCHEMA(LogPosition, term, index)
CUELOCK_SCHEMA(SinkMember, sink, id, joined_round)
CUELOCK_SCHEMA(SinkRound, position, members, arbiter, witness, epochs, release, kept, era,
               clock_generation)
CUELOCK_SCHEMA(Reschedule, release_index, frame, out_of_service, refused_entries, decision_frame,
               is_release_unknown, sinks)
CUELOCK_SCHEMA(UnconfirmedCue, index, surfaces)
CUELOCK_SCHEMA(Outcome, last_index, unconfirmed_cues, settled_frame)
CUELOCK_SCHEMA(Takeover, surface, epoch, frame)
CUELOCK_SCHEMA(TakeoverList, takeovers)
CUELOCK_SCHEMA(HostAssignment, node, generation, spare)

/// A LogSlice is stored by column, so that all its payloads share one buffer.
struct SliceColumns {
  LogPosition previous;
  std::vector<Term> terms;
  std::vector<std::uint8_t> timed;
  std::vector<std::size_t> payload_sizes;
  std::string payloads;
};
// Format version 2 also has fields 6 and 7, which are ignored.
CUELOCK_SCHEMA(SliceColumns, previous, terms, timed, payload_sizes, payloads)

template <>
struct Schema<LogSlice> {
  static void visit_fields(const LogSlice& slice, FieldWriter& writer);
  static void visit_fields(LogSlice& slice, FieldReader& reader);
};

CUELOCK_SCHEMA(ClockBound, era, limit, sink_generation, wall_origin, presented_time,
               presented_release, has_skipped)
CUELOCK_SCHEMA(CueMiss, frame, log_index, request_id, list, cue_number, surfaces)
CUELOCK_SCHEMA(RecentMisses, count, cues, unverified_count, unverified_cues)
CUELOCK_SCHEMA(RegisterVersion, sink_generation, era, time)
CUELOCK_SCHEMA(RegisterWrite, target, version, value, writer, uncertainty)
CUELOCK_SCHEMA(OutputRegisters::Table, writes)
CUELOCK_SCHEMA(OutputRegisters, table, digest)
// Format version 3 may have a field 6, which is ignored.
CUELOCK_CUSTOM_SCHEMA(HardState) {
  CUELOCK_FIELDS(1, term, voted_for, complete, clock_bound, unversioned_mute)
  ShowTime ignored;
  visitor.visit_field(6, ignored);
  CUELOCK_FIELDS(7, registers, checked_tick, fader_moves, misses, last_miss_tick)
}
CUELOCK_SCHEMA(LogRecord, hard_state, slice, writer)

}  // namespace cuelock::wire
