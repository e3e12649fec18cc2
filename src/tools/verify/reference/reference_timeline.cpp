#include "verify/reference/reference_timeline.h"

#include <boost/container/static_vector.hpp>

#include "base/hash.h"

namespace cuelock::verify {

ReferenceTimeline::ReferenceTimeline(const VerifierInput& evidence,
                                     const LogInterpreter& interpreter)
    : evidence_(evidence), interpreter_(interpreter), stage_(evidence.rig) {
  restart_show();
}

void ReferenceTimeline::apply_release(const ReleaseStep& step) {
  bool changes_past = step.revoked;
  for (const LoggedRequest* logged : step.requests) {
    pending_.try_emplace({logged->stamped.assigned_frame, logged->position.index});
    changes_past = changes_past || logged->stamped.assigned_frame <= expected_.frame;
  }
  if (changes_past) restart_show();
}

const ExpectedFrame& ReferenceTimeline::compute_frame(ShowFrame frame) {
  if (frame < expected_.frame) restart_show();
  while (execute_next(frame)) {
  }
  expected_.frame = frame;
  expected_.content_hashes.clear();
  for (SurfaceId surface; surface.value < stage_.get_surfaces().size(); ++surface)
    expected_.content_hashes.push_back(hash_content(surface, frame));
  return expected_;
}

std::optional<Execution> ReferenceTimeline::execute_next(ShowFrame last_frame) {
  auto due = stage_.find_next_step();
  if (due && due->frame > last_frame) due.reset();
  const auto limit =
      due ? std::pair(due->frame, due->log_index) : std::pair(last_frame, LogIndex(INT64_MAX));
  Execution execution;
  std::size_t operation_index = 0;
  while (execution.logged == nullptr && !pending_.empty() && pending_.begin()->first < limit) {
    operation_index = pending_.begin()->second;
    const auto [frame, index] = pending_.extract(pending_.begin()).key();
    const LoggedRequest& logged = interpreter_.get_requests().at(index);
    if (interpreter_.is_executable(logged)) execution = {frame, &logged};
  }
  if (execution.logged != nullptr) {
    execution.operation = execute_request(*execution.logged, operation_index);
    if (operation_index > 0) return execution;  // A command changes the history hash once.
  } else if (due) {
    execution = {due->frame, interpreter_.find_request(due->log_index), due,
                 stage_.execute_step(*due)};
    ++expected_.cue_sequence;
  } else {
    return std::nullopt;
  }
  const auto [term, index] = execution.logged->position;
  expected_.history_hash =
      hash_integers(expected_.history_hash, term.value, index.value, execution.frame.value);
  return execution;
}

void ReferenceTimeline::restart_show() {
  expected_ = {};
  stage_ = ReferenceStage(evidence_.rig);
  pending_.clear();
  for (const auto& [index, logged] : interpreter_.get_requests()) {
    if (interpreter_.has_run(logged)) pending_.try_emplace({logged.stamped.assigned_frame, index});
  }
}

const ResolvedOperation* ReferenceTimeline::execute_request(const LoggedRequest& logged,
                                                            std::size_t operation_index) {
  const ShowFrame frame = logged.stamped.assigned_frame;
  const Command& command = logged.stamped.request.command;
  if (const auto* cue = std::get_if<Cue>(&command)) {
    stage_.execute_actions(cue->actions, frame, logged.stamped.affects_follows);
    ++expected_.cue_sequence;
  } else if (const auto* media = std::get_if<MediaSwitch>(&command)) {
    stage_.switch_media(*media, frame);
  }
  const auto& operations = logged.get_operations();
  if (operations.empty()) return nullptr;
  if (operation_index + 1 < operations.size())
    pending_[{frame, logged.position.index}] = operation_index + 1;
  stage_.execute_operation(operations[operation_index], logged.position.index, frame);
  return &operations[operation_index];
}

std::uint64_t ReferenceTimeline::hash_content(SurfaceId surface, ShowFrame frame) const {
  constexpr std::size_t kWordsPerLayer = 5;
  boost::container::static_vector<std::uint64_t, (2 * kWordsPerLayer * kLayerCount) + 1> words;
  const auto& layers = stage_.get_surfaces()[surface.value];
  const auto& outgoing_clips = stage_.get_outgoing_clips(surface);
  const auto master_level = stage_.get_master_level(surface);
  for (std::size_t index = 0; master_level > 0 && index < 2 * kLayerCount; ++index) {
    const ReferenceLayer& layer =
        (index < kLayerCount ? layers : outgoing_clips)[index % kLayerCount];
    const auto opacity = layer.get_shown_opacity(frame);
    if (opacity == 0) continue;
    const MediaPosition position{layer.get_asset(), layer.get_media_position(frame),
                                 stage_.get_media_version()};
    const Region& region = layer.get_region();
    words.push_back(index);
    words.push_back(position.asset.value);
    words.push_back(position.frame);
    words.push_back(opacity);
    words.push_back(region.is_whole()
                        ? evidence_.get_media_digest(position)
                        : hash_bytes(crop_frame(evidence_.read_media_frame(position), region)));
  }
  if (!words.empty() && master_level < kFullOpacity) words.push_back(master_level);
  return hash_words({words.data(), words.size()});
}

}  // namespace cuelock::verify
