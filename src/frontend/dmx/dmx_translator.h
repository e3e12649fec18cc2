#pragma once

// From the channels of docs/operating/dmx.md to actions.

#include "adapter/console_command.h"
#include "api/name_index.h"
#include "config/dmx_config.h"

namespace cuelock {

/// What the channels of a fixture ask for.
struct FixtureState {
  std::int64_t level = 0;
  /// 0 for none, and while the transport is at stop.
  std::uint16_t clip_number = 0;
  bool is_paused = false;
  /// These two apply when the clip changes.
  bool is_looping = false;
  Duration crossfade_duration{};
};

/// A channel that `channels` lacks is 0.
[[nodiscard]] FixtureState read_fixture(const DmxFixture& fixture, std::string_view channels);

/// The asset whose name starts with `clip_number` or, if there is none, ends with it. Fails if
/// there is not exactly one.
[[nodiscard]] Result<AssetId> find_clip(std::uint16_t clip_number, const Rig& rig);

/// Collects the actions of one packet, so that they run on one frame.
class DmxTranslator {
 public:
  explicit DmxTranslator(const NameIndex& names) : names_(names) {}

  void add_level(const DmxFixture& fixture, std::int64_t level);
  /// Adds the actions on the clip that lead from `previous` to `state`. A clip that does not exist
  /// empties the layer.
  void add_clip_change(const DmxFixture& fixture, const FixtureState& previous,
                       const FixtureState& state);

  [[nodiscard]] const std::vector<Action>& get_actions() const { return actions_; }
  /// Empty if there is no action.
  [[nodiscard]] ConsoleCommand make_command() const;
  /// The last fixture or clip that could not be resolved.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  void add_action(const DmxFixture& fixture, Action action);

  const NameIndex& names_;
  std::vector<Action> actions_;
  std::vector<GroupReference> group_references_;
  std::optional<Error> error_;
};

}  // namespace cuelock
