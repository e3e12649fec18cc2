#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/timecode.h"
#include "model/action.h"

namespace cuelock {

inline constexpr std::size_t kMaxListCount = 64;
inline constexpr std::size_t kMaxGroupCount = 256;
inline constexpr std::size_t kMaxGroupedConsoleCount = 128;
inline constexpr std::size_t kMaxCueNumberBytes = 32;
inline constexpr std::size_t kMaxLabelBytes = 512;
/// Applies to the SurfaceNames of one cue together, and to those of all groups.
inline constexpr std::size_t kMaxSurfaceNameBytes = 128U << 10U;
/// In the limits on actions, a cue without any counts as one.
inline constexpr std::size_t kMaxShowActionCount = 1'000'000;
/// Applies to one chain, and to all the chains of a list that one timecode triggers.
inline constexpr std::size_t kMaxChainActionCount = 2048;

/// What starts the next cue of the list, after `post_wait_frames`. The values are stored in the
/// log.
enum class Continuation : std::uint8_t {
  kNone,
  kAutoContinue,  ///< The start of this cue's actions.
  kAutoFollow,    ///< The end of its longest clip or, if it plays none, of its longest fade.
};

/// The names by which a file selected surfaces, separated by spaces. Empty if none was a group or
/// "all", because the surfaces then give the names.
using SurfaceNames = std::string;

struct ShowCue {
  /// The result of normalize_cue_number; unique in its list.
  std::string number;
  std::string label;
  /// May be empty. It has no `level` action, because faders own the levels.
  std::vector<Action> actions;
  std::int64_t pre_wait_frames = 0;
  Continuation continuation = Continuation::kNone;
  std::int64_t post_wait_frames = 0;
  /// Timecode::frame_number of the trigger, at the list's rate.
  std::optional<std::int64_t> timecode_frame;
  /// For export: one SurfaceNames per action. Empty if the names are unknown, as before cue log 5.
  std::vector<SurfaceNames> surface_names;
  /// A disabled cue keeps its waits and its continuation. Its `actions` are empty.
  bool is_disabled = false;
  /// For export: the actions of a disabled cue, to which `surface_names` then belong.
  std::vector<Action> disabled_actions;

  [[nodiscard]] const std::vector<Action>& get_authored_actions() const {
    return is_disabled ? disabled_actions : actions;
  }
  [[nodiscard]] std::size_t get_cost() const {
    return std::max<std::size_t>(get_authored_actions().size(), 1);
  }
  bool operator==(const ShowCue&) const = default;
};

/// A *chain* is a cue and the cues that its continuations start.
struct CueList {
  std::string name;
  std::vector<ShowCue> cues;
  /// The name of the source that the list chases; empty if it has no timecode trigger.
  std::string timecode_source;
  TimecodeRate timecode_rate = TimecodeRate::k24;
  bool operator==(const CueList&) const = default;
};

/// Actions hold resolved surfaces. Groups are kept for export and for addressing by name.
struct SurfaceGroup {
  std::string name;
  SurfaceSet surfaces;
  /// Unset if the names are unknown.
  std::optional<SurfaceNames> surface_names;
  bool operator==(const SurfaceGroup&) const = default;
};

/// Main and backup consoles, by Request::console. Their matching GOs fire once.
struct ConsoleGroup {
  std::string name;
  std::vector<std::string> consoles;
  bool operator==(const ConsoleGroup&) const = default;
};

struct Show {
  std::string name;
  /// The first is the default list.
  std::vector<CueList> lists;
  std::vector<SurfaceGroup> surface_groups;
  std::vector<ConsoleGroup> console_groups;
  /// Indexed by AssetId: a hash of the name from which a load resolved the index; 0 if unknown.
  std::vector<std::uint32_t> asset_name_hashes;
  bool operator==(const Show&) const = default;
};

/// Gives "5" for " 5", "05", "5.0" and "5.000", and "5.1" for "5.10". Text that is not a decimal
/// number, such as "1.2.10" or "A7", is only trimmed and converted to upper case.
[[nodiscard]] std::string normalize_cue_number(std::string_view text);

/// Checks one cue by itself. The error names the field.
[[nodiscard]] Result<> validate_show_cue(const ShowCue& cue, const Rig& rig);
/// Checks every cue, name and limit. The error names the list and the cue.
[[nodiscard]] Result<> validate_show(const Show& show, const Rig& rig);

}  // namespace cuelock
