#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/time.h"
#include "model/show.h"
#include "model/transport.h"

namespace cuelock {

inline constexpr std::int64_t kDefaultMaxDelayFrames = 60;

/// Actions that run in order on one frame.
struct Cue {
  std::vector<Action> actions;
  /// Set only by voters, for a cue of fader moves: the time at which each of `actions` arrived.
  std::vector<ShowTime> move_times;
  /// For moves that are not logged yet: the surface group that each one names, or an empty string.
  std::vector<std::string> move_groups;
  /// If not 0, the moves have the groups of the show load at this index, which must be the last.
  LogIndex show_index;
  bool operator==(const Cue&) const = default;
};

/// Removes a scheduled cue before its frame.
struct Cancel {
  std::string target_request_id;
  bool operator==(const Cancel&) const = default;
};

/// Takes a surface out of service, so that cues stop waiting for it, or returns it. It changes no
/// frame and is therefore untimed: it is acknowledged when it commits.
struct ServiceChange {
  SurfaceId surface;
  bool in_service = false;
  bool operator==(const ServiceChange&) const = default;
};

/// Activates a media version on one frame everywhere. It cannot be scheduled ahead.
struct MediaSwitch {
  MediaVersion version;
  /// Indexed by AssetId; 0 for an asset that the version lacks.
  std::vector<std::int64_t> frame_counts;
  /// Every surface of the rig.
  SurfaceSet surfaces;
  /// Indexed by AssetId; see model/asset_names.h. Empty in cue log 3 and in snapshots.
  std::vector<std::uint32_t> asset_name_hashes;

  [[nodiscard]] std::int64_t get_frame_count(AssetId asset) const {
    return asset.value < frame_counts.size() ? frame_counts[asset.value] : 0;
  }
  bool operator==(const MediaSwitch&) const = default;
};

[[nodiscard]] MediaSwitch make_media_switch(const Rig& rig, MediaVersion version,
                                            const std::vector<Asset>& assets);
[[nodiscard]] inline MediaSwitch get_initial_media(const Rig& rig) {
  return make_media_switch(rig, rig.media_version, rig.assets);
}

/// A fragment of a show that is being loaded. The last part replaces the loaded show. It changes no
/// frame and is therefore untimed.
struct ShowPart {
  /// Equal in all parts of one load.
  std::uint64_t load_id = 0;
  std::size_t part_index = 0;
  bool is_last = false;
  /// Its first list continues the previous part's last one if they have the same name.
  Show fragment;
  bool operator==(const ShowPart&) const = default;
};

/// Records which surfaces the rig has from this entry on. It states the whole result, so repeating
/// it changes nothing. It changes no frame and is therefore untimed.
struct RigChange {
  std::int64_t revision = 0;
  /// The ids in use. A node whose Rig has fewer still applies this entry.
  std::size_t surface_count = 0;
  /// They are out of service, whatever an operator requests. A surface that a later change omits
  /// here returns to service when it is presented.
  SurfaceSet absent_surfaces;
  /// For the report. Empty for all but the first entry of a change.
  std::string description;
  /// Later entries may address the ids below this, so a voter whose Rig has fewer must stop.
  std::size_t required_surface_count = 0;
  bool operator==(const RigChange&) const = default;
};

inline constexpr std::size_t kMaxRigDescriptionBytes = 512;

using Command =
    std::variant<Cue, Cancel, ServiceChange, MediaSwitch, TransportCommand, ShowPart, RigChange>;

/// The surface groups that one action names. The show of the voter that decoded the request may be
/// outdated, so the leader expands them again.
struct GroupReference {
  /// Counts the actions of all operations.
  std::size_t action_index = 0;
  std::vector<std::string> group_names;
  /// The surfaces that the action names besides the groups.
  SurfaceSet other_surfaces;
  bool operator==(const GroupReference&) const = default;
};

/// The one type to which every control protocol translates its input.
struct Request {
  std::string request_id;
  std::string console;
  Command command;
  std::optional<ShowFrame> at_frame;
  std::optional<std::int64_t> delay_frames;
  std::int64_t max_delay_frames = kDefaultMaxDelayFrames;
  std::vector<GroupReference> group_references;
  /// Refuses a media switch that would empty a layer. It is not part of the fingerprint.
  bool protects_layers = false;
  /// If not empty, the request is one GO, which is refused unless it fires this cue.
  std::string expected_cue_number;
  /// For each play action up to the last one of a staged asset, the hash of the name that was
  /// requested, or 0 for an initial asset. It is not part of the fingerprint.
  std::vector<std::uint32_t> asset_name_hashes;
  /// A transport command or a show part is refused unless the last load ended at this index.
  std::optional<LogIndex> expected_show_index;
  /// A transport command is refused unless the playhead of its first list is at this cue index.
  std::optional<std::int64_t> expected_playhead_index;

  [[nodiscard]] bool is_immediate() const { return !at_frame && !delay_frames; }
  bool operator==(const Request&) const = default;
};

/// Checks every limit, so that executing a valid request cannot fail on any player.
[[nodiscard]] Result<> validate_request(const Request& request, const Rig& rig);

/// Sets the surfaces of each action that names a group. Returns false if `groups` lacks one.
[[nodiscard]] bool expand_groups(Request& request, const std::vector<SurfaceGroup>& groups);

/// A hash of the command and its timing. A retry has the same fingerprint from any console and with
/// any definition of its surface groups.
[[nodiscard]] std::uint64_t compute_fingerprint(const Request& request);
/// The fingerprint of the request that lists the surfaces in place of each group.
[[nodiscard]] std::uint64_t compute_expanded_fingerprint(const Request& request);

/// The requests that load `show`, which must have passed validate_show. Submit each one when the
/// previous one is acknowledged. The last has `request_id`, and the others ids derived from it.
[[nodiscard]] std::vector<Request> split_show(const Show& show, const std::string& request_id,
                                              const std::string& console);

/// Whether `request` is a TransportCommand with a verb that satisfies `predicate`.
[[nodiscard]] bool has_verb(const Request& request, bool (*predicate)(TransportVerb));

/// Whether `request` is immediate and resumes a show that a panic has stopped.
[[nodiscard]] bool starts_playback(const Request& request);

/// The surfaces of a cue's actions or a media switch; empty for other commands.
[[nodiscard]] SurfaceSet get_addressed_surfaces(const Request& request);

}  // namespace cuelock
