#pragma once

#include <fmt/core.h>

#include "api/name_index.h"
#include "model/reply.h"
#include "model/request.h"
#include "model/status.h"

namespace cuelock {

/// 3 voters, 48 surfaces and 4 assets of 600 frames.
inline Rig make_control_rig() {
  Rig rig{.voter_count = 3};
  for (int index = 0; index < 48; ++index)
    rig.surfaces.push_back({fmt::format("surface-{}", index)});
  for (int index = 0; index < 4; ++index)
    rig.assets.push_back({fmt::format("asset-{}", index), 600});
  return rig;
}

inline const Rig kControlRig = make_control_rig();
inline const NameIndex kControlNames(kControlRig);

/// As an admitted voter reports it while voter-2 leads.
inline ClusterStatus make_healthy_status(const Rig& rig) {
  ClusterStatus status{.presenting = true,
                       .leader = NodeId(2),
                       .healthy_voters = 0b111,
                       .recovery_state = RecoveryState::kAdmitted,
                       .show_frame = ShowFrame(4020)};
  for (const auto surface : rig.get_all_surfaces().to_vector()) {
    status.surfaces.push_back({.epoch = Epoch(1),
                               .takeover_frame = ShowFrame(1),
                               .on_air = rig.get_player(surface, 0),
                               .standby = rig.get_player(surface, 1)});
  }
  status.derive_readiness(rig, true);
  return status;
}

/// One list with the playhead on its second cue, and rolling timecode.
inline ShowStatus make_show_status() {
  const CueList list{"main", {{"1", "Intro"}, {"2", "Encore\x1b"}}, "house", TimecodeRate::k25};
  return {
      .show = std::make_shared<const Show>(
          Show{"Arena", {list}, {{"wall", {SurfaceId(4), SurfaceId(5)}}}}),
      .show_index = LogIndex(3),
      .lists = {{.playhead_index = 1}},
      .timecode_sources = {{"house", TimecodeState::kRolling, {TimecodeRate::k25, 50}, NodeId(1)}}};
}

inline Reply make_acknowledgement() {
  return {.status = ReplyStatus::kAcknowledged,
          .log_index = LogIndex(812),
          .received_frame = ShowFrame(4020),
          .requested_frame = ShowFrame(4023),
          .assigned_frame = ShowFrame(4023)};
}

inline Reply make_refusal(RefusalReason reason) {
  return {.status = ReplyStatus::kRefused, .reason = reason};
}

inline Request make_stop_cue(const std::string& request_id) {
  return {.request_id = request_id,
          .command = Cue{{{.type = ActionType::kStop, .surfaces = {SurfaceId(0)}}}}};
}

template <typename Value>
std::string get_error_message(const Result<Value>& result) {
  return result ? "no error" : result.error().message;
}

}  // namespace cuelock
