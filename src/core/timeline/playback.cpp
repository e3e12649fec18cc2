#include "timeline/playback.h"

#include "base/hash.h"
#include "timeline/sequence.h"
#include "wire/projection.h"

namespace cuelock {
namespace {

/// The changes that one request or step makes to `state`, all on one frame.
class Execution {
 public:
  Execution(PlaybackState& state, Term term, CueKey key, std::uint64_t cue_hash = 0)
      : state_(state), source_{term, key.index}, frame_(key.frame), cue_hash_(cue_hash) {
    state.history.hash =
        hash_integers(state.history.hash, term.value, key.index.value, frame_.value);
    // A resume or an anchor can make a step with a lower index due on its own frame.
    state.last_executed = std::max(state.last_executed, key);
  }

  void apply_projected_actions(std::string_view payload) {
    while (!payload.empty() && !state_.layers.empty()) {
      apply_to_surface(0, take_projected_action(payload), false);
    }
  }

  void run_action(const Action& action, bool affects_follows, bool is_chased = false) {
    if (is_missing_play(action, *state_.media)) return;
    visit_surfaces(action.surfaces,
                   [&](std::size_t offset) { apply_to_surface(offset, action, is_chased); });
    if (!affects_follows) return;
    change_followed_clips(action.surfaces, action.layer, [&](Layer& clip) {
      action.type == ActionType::kPlay
          ? replace_content(clip, {})
          : apply_action(clip, action, frame_, *state_.media, is_chased);
    });
  }

  void activate_media(std::shared_ptr<const MediaSwitch> media) {
    state_.media = std::move(media);
    change_all_layers([&](Layer& layer) { switch_media(layer, frame_, *state_.media); });
  }

  void run_operation(const ResolvedOperation& operation,
                     const std::shared_ptr<const Resolution>& owner) {
    using enum TransportVerb;
    const auto verb = operation.resets_controls ? kResume : operation.verb;
    if (operation.resets_controls) {
      change_all_layers([](Layer& layer) { layer.attenuation = 0; });
      state_.master_attenuations.clear();
    }
    for (auto& sequence : state_.sequences) detach_triggered_chains(sequence, operation, frame_);
    std::erase_if(state_.sequences,
                  [&](const Sequence& sequence) { return is_ended_by(sequence, operation); });
    if (verb == kPause) change_all_layers([&](Layer& layer) { suspend_layer(layer, frame_); });
    for (auto& sequence : state_.sequences) {
      if (verb == kPause) sequence.suspended_at = sequence.suspended_at.value_or(frame_);
      if (verb == kResume) resume_sequence(sequence, frame_);
      if (verb == kStopCue) stop_triggered_chain(sequence, operation, frame_);
    }
    if (verb == kResume) change_all_layers([&](Layer& layer) { resume_layer(layer, frame_); });
    if (verb == kStop || verb == kPanic) stop_all_layers(operation.duration_frames);
    if (verb == kPanic) state_.panic_index = source_.index;

    const auto origin = operation.anchor ? operation.anchor->origin_frame : frame_;
    for (const auto& restored : operation.layers)
      restore_layer(restored, origin, operation.anchor.has_value());
    add_steps(state_.sequences, {owner, &operation}, source_, origin);
  }

  /// Runs the steps that the operations so far have made due, as if the entry ended here.
  void run_due_steps() {
    std::erase_if(state_.sequences, is_finished);
    execute_steps_before(state_, {frame_, source_.index + 1},
                         [&](CueKey /*key*/, LayerMask layers) { changed_layers_ |= layers; });
  }

  LayerMask finish_execution() {
    std::erase_if(state_.sequences, is_finished);
    return changed_layers_;
  }

 private:
  /// `offset` counts from the first evaluated surface.
  void apply_to_surface(std::size_t offset, const Action& action, bool is_chased) {
    if (action.layer == kMasterLayer) {
      state_.master_attenuations.resize(state_.surfaces.count);
      state_.master_attenuations[offset] = static_cast<std::int32_t>(kFullOpacity - action.opacity);
      return;
    }
    const auto index = (offset * kLayerCount) + action.layer;
    if (is_missing_play(action, *state_.media)) return;
    if (action.replaces_clip()) retire_clip(index, action.duration_frames);
    apply_action(state_.layers[index], action, frame_, *state_.media, is_chased);
    if (action.type == ActionType::kPlay) state_.layers[index].cue_hash = cue_hash_;
    if (!state_.outgoing_layers.empty())
      state_.outgoing_layers[index].attenuation = state_.layers[index].attenuation;
    changed_layers_.set(action.layer);
  }

  /// Precedes the replacement of the clip at `index`. A duration of 0 is a cut.
  void retire_clip(std::size_t index, std::int64_t duration_frames) {
    auto& outgoing = state_.outgoing_layers;
    if (duration_frames > 0) {
      outgoing.resize(state_.layers.size());
      fade_out_clip(state_.layers[index], outgoing[index], frame_, duration_frames);
    } else if (!outgoing.empty()) {
      outgoing[index] = {};
    }
  }

  void stop_all_layers(std::int64_t duration_frames) {
    for (std::size_t index = 0; index < state_.layers.size(); ++index)
      retire_clip(index, duration_frames);
    auto outgoing = std::exchange(state_.outgoing_layers, {});
    change_all_layers([](Layer& layer) { replace_content(layer, {}); });
    if (duration_frames > 0) state_.outgoing_layers = std::move(outgoing);
  }

  void restore_layer(RestoredLayer restored, ShowFrame origin, bool is_chased) {
    // A preview may skip the media switch for which the leader computed this state.
    const auto asset = restored.state.asset;
    auto& content = restored.state;
    if (!content.empty()) content.frame_count = state_.media->get_frame_count(content.asset);
    if (content.empty()) content = {};
    const auto applies_to = [&](const Layer& layer) {
      return !restored.is_conditional || (!layer.empty() && layer.asset == asset);
    };
    visit_surfaces(restored.surfaces, [&](std::size_t offset) {
      const auto index = (offset * kLayerCount) + restored.layer;
      changed_layers_.set(restored.layer);
      if (!applies_to(state_.layers[index])) return;
      retire_clip(index, 0);
      restore_content(state_.layers[index], restored, origin, is_chased);
    });
    change_followed_clips(restored.surfaces, restored.layer, [&](Layer& clip) {
      if (applies_to(clip) && (!restored.keeps_manual_position || clip.is_position_chased))
        replace_content(clip, {});
    });
  }

  /// Calls `visit` with the offset of each of `surfaces` that is evaluated.
  void visit_surfaces(const SurfaceSet& surfaces, const auto& visit) {
    surfaces.visit_members([&](SurfaceId surface) {
      if (state_.surfaces.contains(surface)) visit(surface - state_.surfaces.first);
    });
  }

  void change_followed_clips(const SurfaceSet& surfaces, std::size_t layer, const auto& change) {
    for (auto& sequence : state_.sequences) {
      if (sequence.followed && sequence.followed->address.layer == layer &&
          surfaces.contains(sequence.followed->address.surface)) {
        change_followed_clip(sequence, frame_, change);
      }
    }
  }

  void change_all_layers(const auto& change) {
    std::ranges::for_each(state_.layers, change);
    std::ranges::for_each(state_.outgoing_layers, change);
    changed_layers_.set();
    for (auto& sequence : state_.sequences) change_followed_clip(sequence, frame_, change);
  }

  PlaybackState& state_;
  LogPosition source_;
  ShowFrame frame_;
  std::uint64_t cue_hash_;
  LayerMask changed_layers_;
};

}  // namespace

std::uint64_t hash_list_cue(std::string_view list, std::string_view cue_number) {
  return cue_number.empty() ? 0 : hash_bytes(cue_number, hash_bytes(list));
}

std::optional<DueStep> find_next_step(const PlaybackState& state) {
  std::optional<DueStep> first;
  for (std::size_t index = 0; index < state.sequences.size(); ++index) {
    const auto& sequence = state.sequences[index];
    const auto frame = get_next_frame(sequence);
    if (!frame) continue;
    const CueKey key{std::max(*frame, state.last_executed.frame), sequence.source.index};
    if (!first || key < first->key) first = {key, index};
  }
  return first;
}

LayerMask execute_step(PlaybackState& state, const DueStep& due) {
  auto& sequence = state.sequences[due.sequence_index];
  const auto late_frames = due.key.frame - get_next_frame(sequence).value_or(due.key.frame);
  const auto& step = *sequence.table->steps[sequence.next_index++];
  sequence.last_offset = std::max(sequence.last_offset, {get_chain_offset(step)});
  sequence.followed.reset();

  Execution execution(state, sequence.source.term, due.key,
                      hash_list_cue(sequence.list, step.cue_number));
  ++state.history.cue_sequence;
  for (auto action : step.actions) {
    action.position_frames += late_frames;
    execution.run_action(action, true, step.trigger.has_value());
  }
  follow_clip(sequence, step, due.key.frame, *state.media);
  return execution.finish_execution();
}

LayerMask execute_cue(PlaybackState& state, const ScheduledCue& cue) {
  if (cue.key.index < state.panic_index) return {};
  Execution execution(state, cue.term, cue.key);
  const auto& stamped = cue.stamped;
  if (!stamped) {
    ++state.history.cue_sequence;
    execution.apply_projected_actions(cue.projected_actions.get_view());
  } else if (const auto* plain = std::get_if<Cue>(&stamped->request.command)) {
    ++state.history.cue_sequence;
    for (const auto& action : plain->actions)
      execution.run_action(action, stamped->affects_follows);
  } else if (const auto* media = std::get_if<MediaSwitch>(&stamped->request.command)) {
    // Snapshots carry this state, and players do not need the hashes of the names.
    execution.activate_media(std::make_shared<MediaSwitch>(
        MediaSwitch{media->version, media->frame_counts, media->surfaces}));
  } else if (stamped->resolution) {
    const auto& operations = stamped->resolution->operations;
    for (const auto& operation : operations) {
      if (&operation != &operations.front()) execution.run_due_steps();
      execution.run_operation(operation, stamped->resolution);
    }
  }
  return execution.finish_execution();
}

}  // namespace cuelock
