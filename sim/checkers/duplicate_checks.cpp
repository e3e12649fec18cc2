#include "sim/checkers/duplicate_checks.h"

#include <bitset>
#include <functional>
#include <list>
#include <set>

#include "sim/environment/observer.h"

namespace cuelock::sim {
namespace {

using verify::LoggedRequest;

constexpr Duration kGroupWindow = 500ms;
constexpr Duration kGroupRetryWindow = 5s;
constexpr Duration kDoublePressWindow = 100ms;

bool are_grouped(const Show& show, const std::string& first, const std::string& second) {
  return std::ranges::any_of(show.console_groups, [&](const ConsoleGroup& group) {
    return std::ranges::count(group.consoles, first) > 0 &&
           std::ranges::count(group.consoles, second) > 0;
  });
}

/// One operation of a request, with the list and the cue that the request implies.
struct Press {
  const LoggedRequest* logged = nullptr;
  TransportOperation operation;
  std::size_t index = 0;

  /// The surfaces and the layers on which it plays or stops a clip.
  [[nodiscard]] std::pair<SurfaceSet, std::bitset<kLayerCount>> collect_clip_layers() const {
    auto actions = operation.actions;
    if (index < logged->get_operations().size()) {
      for (const auto& step : logged->get_operations()[index].steps)
        std::ranges::copy(step.actions, std::back_inserter(actions));
    }
    std::pair<SurfaceSet, std::bitset<kLayerCount>> result;
    for (const auto& action : actions) {
      if (action.type != ActionType::kPlay && action.type != ActionType::kStop) continue;
      result.first = result.first | action.surfaces;
      result.second.set(action.layer);
    }
    return result;
  }
  /// What it runs once it is accepted. A restored layer counts as a play.
  [[nodiscard]] std::vector<Step> list_steps() const {
    if (operation.verb == TransportVerb::kActions) return {{.actions = operation.actions}};
    const auto& resolved = logged->get_operations()[index];
    std::vector<Step> steps(1);
    for (const auto& restored : resolved.layers)
      steps[0].actions.push_back({ActionType::kPlay, restored.surfaces, restored.layer});
    std::ranges::copy(resolved.steps, std::back_inserter(steps));
    return steps;
  }
  [[nodiscard]] const std::string& get_console() const { return logged->stamped.request.console; }
  [[nodiscard]] bool has_generated_id() const {
    const auto& id = logged->stamped.request.request_id;
    return id.starts_with("osc-") || id.starts_with("msc-") || id.starts_with("http-");
  }
  /// The cue on which it has left the playhead, or empty.
  [[nodiscard]] std::string get_next_cue_number() const {
    if (index >= logged->get_operations().size()) return {};
    return logged->get_operations()[index].playhead.value_or(Playhead()).next;
  }
  [[nodiscard]] bool is_go() const {
    return uses_list(operation.verb) && operation.verb != TransportVerb::kSetPlayhead &&
           operation.verb != TransportVerb::kStopCue;
  }
  [[nodiscard]] std::optional<ShowFrame> get_at_frame() const {
    return logged->stamped.request.at_frame;
  }
  /// Ignores `at_frame`.
  [[nodiscard]] bool has_same_command(const Press& other) const {
    if (operation.verb == TransportVerb::kActions &&
        logged->stamped.request.delay_frames != other.logged->stamped.request.delay_frames)
      return false;
    return operation.verb == other.operation.verb && operation.list == other.operation.list &&
           operation.actions == other.operation.actions &&
           operation.performance_name == other.operation.performance_name;
  }
};

/// A surface, a layer, and what an action sets on it.
using Target = std::tuple<SurfaceId, std::size_t, std::string_view>;

std::vector<Target> list_targets(const std::vector<Action>& actions) {
  using enum ActionType;
  static const std::map<ActionType, std::vector<std::string_view>> kProperties{
      {kPlay, {"clip", "position", "paused", "opacity"}},
      {kStop, {"clip", "position", "paused", "opacity"}},
      {kPause, {"paused"}},
      {kResume, {"paused"}},
      {kSeek, {"position"}},
      {kFade, {"opacity"}},
      {kLevel, {"level"}}};
  std::vector<Target> targets;
  for (const auto& action : actions) {
    for (const auto surface : action.surfaces.to_vector()) {
      for (const auto property : kProperties.at(action.type))
        targets.emplace_back(surface, action.layer, property);
    }
  }
  return targets;
}

/// Empty if `show` lacks a list or cue of the request.
std::vector<Press> list_presses(const LoggedRequest& logged, const Show& show) {
  using enum TransportVerb;
  const auto& request = logged.stamped.request;
  if (const auto* cue = std::get_if<Cue>(&request.command);
      cue != nullptr && are_grouped(show, request.console, request.console))
    return {{&logged, {.verb = kActions, .actions = cue->actions}}};
  if (!logged.has_command<TransportCommand>()) return {};
  std::vector<Press> presses;
  std::map<std::string, TransportOperation> previous_operations;
  for (auto operation : std::get<TransportCommand>(request.command).operations) {
    if (uses_list(operation.verb)) {
      auto& number = operation.cue_number;
      const auto list = std::ranges::find_if(show.lists, [&](const CueList& candidate) {
        return (operation.list.empty() || operation.list == candidate.name) &&
               (number.empty() || std::ranges::count(candidate.cues, number, &ShowCue::number) > 0);
      });
      if (list == show.lists.end()) return {};
      operation.list = list->name;
      auto& previous = previous_operations[list->name];
      if (number.empty() && operation.verb == kSetPlayhead && !list->cues.empty())
        number = list->cues.front().number;
      if (number.empty() && operation.verb == kGo && previous.verb == kSetPlayhead)
        number = previous.cue_number;
      previous = operation;
    }
    presses.push_back({&logged, operation, presses.size()});
  }
  return presses;
}

class DuplicateRules {
 public:
  explicit DuplicateRules(const Rig& rig)
      : frame_rate_(rig.frame_rate), lead_frames_(rig.lead_frames) {}

  /// `logged` was either accepted or refused as a duplicate when it was stamped.
  void check_request(const LoggedRequest& logged, const Show& show) {
    const auto presses = list_presses(logged, show);
    const bool is_refused = logged.refusal_reason == RefusalReason::kDuplicateGo;
    if (presses.empty() && !is_refused) return forget_panics(logged);
    originals_.remove_if([&](const Original& original) {
      const auto& first = *original.press.logged;
      return first.refused && first.refusal_index < logged.position.index;
    });
    for (auto& original : originals_) {
      std::erase_if(original.undos, [&](const auto& entry) {
        const auto& undo = *entry.second.logged;
        return undo.refused && undo.refusal_index < logged.position.index;
      });
    }
    std::vector<Original*> matches;
    const Press* repeated_go = nullptr;
    bool has_new_panic = false;
    for (const Press& press : presses) {
      matches.push_back(find_original(press, show, matches));
      if (matches.back() != nullptr && press.is_go() && repeated_go == nullptr)
        repeated_go = &press;
      if (matches.back() == nullptr && is_panic(press.operation.verb)) has_new_panic = true;
    }
    const bool is_harmless_panic =
        presses.size() == 1 && is_panic(presses[0].operation.verb) && is_last_original_panic_;
    const bool fires_again =
        presses.size() == 1 && matches[0] != nullptr && is_undone(presses[0], *matches[0], show);
    if (!is_refused && (logged.stamped.target_index != LogIndex()) != fires_again)
      throw Violation("{} has the wrong original, or is a duplicate", describe_request(logged));
    if (!is_refused && fires_again &&
        logged.get_operations()[0].cue_number != matches[0]->resolved_cue_number)
      throw Violation("{} did not fire the cue of its original", describe_request(logged));
    const bool is_duplicate = !presses.empty() && !has_new_panic && !is_harmless_panic &&
                              !fires_again &&
                              (repeated_go != nullptr || std::ranges::count(matches, nullptr) == 0);
    if (is_refused && !is_duplicate)
      throw Violation("{} was refused, but is no duplicate", describe_request(logged));
    if (!is_refused && is_duplicate)
      throw Violation("{} was accepted, but is a duplicate", describe_request(logged));
    if (is_refused && repeated_go != nullptr && !logged.stamped.resolution &&
        !is_certain(*repeated_go))
      throw Violation("{} may be a lost GO, but its refusal names no cue",
                      describe_request(logged));

    // The copies of a request count before its new operations.
    for (std::size_t index = 0; index < presses.size(); ++index) {
      if (matches[index] != nullptr) confirm_undos(*matches[index], presses[index].get_console());
    }
    for (std::size_t index = 0; index < presses.size(); ++index) {
      auto* original = matches[index];
      if (!is_refused &&
          are_grouped(show, presses[index].get_console(), presses[index].get_console()))
        record_run(presses[index], original == nullptr);
      if (original == nullptr && !is_refused) {
        const auto verb = presses[index].operation.verb;
        const auto& console = presses[index].get_console();
        if (are_grouped(show, console, console))
          last_original_indexes_[console] = logged.position.index;
        if (are_grouped(show, console, console)) undo_gos(presses[index]);
        original = &originals_.emplace_back(Original{
            presses[index],
            logged.get_operations().empty() ? "" : logged.get_operations()[index].cue_number,
            &show});
        is_last_original_panic_ = is_panic(verb);
      }
      if (original != nullptr)
        original->presses.try_emplace(presses[index].get_console(), presses[index]);
    }
    if (!is_refused) forget_panics(logged);
  }

 private:
  struct Undo {
    const LoggedRequest* logged = nullptr;
    /// Where the GO, or that console's last undoing command, has left the playhead.
    std::string next_cue_number;
    /// An unnumbered GO of that console may now mean another cue.
    bool requires_number = false;
    /// Every undoing command of that console has fired the next cue of the GO's list.
    bool is_forward = true;
    bool has_stop = false;
    bool has_moved_playhead = false;
    bool is_confirmed = false;
  };
  struct Write {
    LogIndex index;
    ShowFrame frame;
  };
  struct Original {
    Press press;
    std::string resolved_cue_number;
    const Show* show = nullptr;
    /// By console that had not copied this GO: its first new command that undid it.
    std::map<std::string, Undo> undos;
    /// The first press of each console that it stands for.
    std::map<std::string, Press> presses;
    /// Of actions: the consoles that have since run equal ones as new.
    std::set<std::string> replacing_consoles;

    /// A copy that arrived before its console's Stop was merely delayed. So was a possible retry
    /// behind its console's GOs of the next cues.
    [[nodiscard]] const Undo* find_undo(const Press& copy) const {
      const auto undo = undos.find(copy.get_console());
      if (undo != undos.end() && undo->second.is_forward && !copy.has_generated_id())
        return nullptr;
      const bool is_earlier = undo != undos.end() && undo->second.logged->stamped.received_frame <=
                                                         copy.logged->stamped.received_frame;
      return is_earlier ? &undo->second : nullptr;
    }
  };

  /// `press`, of a grouped console, was accepted.
  void record_run(const Press& press, bool is_new) {
    const auto& logged = *press.logged;
    const auto& console = press.get_console();
    for (const auto& step : press.list_steps()) {
      const auto frame = logged.first_assigned_frame + step.offset_frames;
      const bool runs_soon =
          std::abs(frame - logged.stamped.received_frame) <= frame_rate_.count_frames(kGroupWindow);
      for (const auto& target : list_targets(step.actions)) {
        std::erase_if(writes_[target], [&](const auto& entry) {
          return runs_soon && entry.first != console && entry.second.frame <= frame;
        });
        auto& write = writes_[target][console];
        write = {logged.position.index, std::max(write.frame, frame)};
      }
    }
    if (press.operation.verb != TransportVerb::kActions) {
      last_command_indexes_[console] = logged.position.index;
      return;
    }
    for (auto& original : originals_) {
      if (is_new && original.press.has_same_command(press) &&
          original.press.get_at_frame() <= logged.stamped.requested_frame)
        original.replacing_consoles.insert(console);
    }
  }

  /// Whether the console of `copy` has run something after `original` that `copy` must follow.
  [[nodiscard]] bool are_actions_undone(const Original& original, const Press& copy) {
    const auto index = original.press.logged->position.index;
    const auto& console = copy.get_console();
    return original.replacing_consoles.contains(console) ||
           last_command_indexes_[console] >= index ||
           std::ranges::any_of(list_targets(copy.operation.actions), [&](const Target& target) {
             const auto write = writes_[target].find(console);
             return write != writes_[target].end() && write->second.index >= index &&
                    write->second.frame >= copy.get_at_frame();
           });
  }

  /// The console of `go` has fired another cue of its list, by `verb`. Only what is still undone
  /// after that lets `go` fire again.
  void repair_go(Original& go, TransportVerb verb) {
    const auto is_overwritten = [&](const std::string& console) {
      return std::ranges::any_of(go.press.list_steps(), [&](const Step& step) {
        return std::ranges::any_of(list_targets(step.actions), [&](const Target& target) {
          const auto write = writes_[target].find(console);
          return write != writes_[target].end() &&
                 write->second.index > go.press.logged->position.index;
        });
      });
    };
    for (auto& [console, undo] : go.undos) undo.has_moved_playhead &= verb == TransportVerb::kStart;
    std::erase_if(go.undos, [&](const auto& entry) {
      const auto& [console, undo] = entry;
      return undo.is_confirmed || (undo.requires_number && !undo.has_stop &&
                                   !undo.has_moved_playhead && !is_overwritten(console));
    });
  }

  void undo_gos(const Press& press) {
    using enum TransportVerb;
    const auto verb = press.operation.verb;
    const auto [surfaces, layers] = press.collect_clip_layers();
    for (auto& go : originals_) {
      if (fires_cue(verb) && go.press.get_console() == press.get_console() &&
          go.press.operation.list == press.operation.list)
        repair_go(go, verb);
      if (!fires_cue(go.press.operation.verb) || go.presses.contains(press.get_console()) ||
          go.press.logged->stamped.received_frame +
                  frame_rate_.count_frames(2 * kGroupRetryWindow) <
              press.logged->stamped.received_frame)
        continue;
      const auto [go_surfaces, go_layers] = go.press.collect_clip_layers();
      const bool uses_playhead =
          uses_list(verb) && verb != kStopCue && press.operation.list == go.press.operation.list;
      if (verb != kStop && !is_panic(verb) && !uses_playhead &&
          ((layers & go_layers).none() || (surfaces & go_surfaces).empty()))
        continue;
      auto& undo =
          go.undos
              .try_emplace(press.get_console(), Undo{press.logged, go.press.get_next_cue_number()})
              .first->second;
      if (uses_playhead) undo.requires_number = true;
      if (verb == kStop || is_panic(verb)) undo.has_stop = true;
      if (uses_playhead && verb != kStart && go.press.operation.verb != kStart)
        undo.has_moved_playhead = true;
      const auto next = std::exchange(undo.next_cue_number, press.get_next_cue_number());
      if (!uses_playhead || !fires_cue(verb) || verb == kStart ||
          go.press.operation.verb == kStart ||
          press.logged->get_operations()[press.index].cue_number != next)
        undo.is_forward = false;
    }
  }

  /// `console` has sent a copy of `copied`, so it too wants its earlier GOs undone by that.
  void confirm_undos(const Original& copied, const std::string& console) {
    for (auto& go : originals_) {
      if (go.press.get_console() != console) continue;
      for (auto& [other_console, undo] : go.undos) {
        if (undo.logged == copied.press.logged) undo.requires_number = undo.is_confirmed = true;
      }
    }
  }

  /// Whether `copy` must fire the cue of `original` again.
  [[nodiscard]] bool is_undone(const Press& copy, const Original& original,
                               const Show& show) const {
    const auto has_cue = [&](const CueList& list) {
      return list.name == copy.operation.list &&
             std::ranges::count(list.cues, original.resolved_cue_number, &ShowCue::number) > 0;
    };
    const auto* undo = original.find_undo(copy);
    return copy.operation.verb == TransportVerb::kGo &&
           !original.presses.contains(copy.get_console()) &&
           is_within(original.press, copy, kGroupWindow) &&
           std::ranges::any_of(show.lists, has_cue) && undo != nullptr && !undo->requires_number;
  }

  /// No panic is a copy of one that another console's command has followed.
  void forget_panics(const LoggedRequest& accepted) {
    const auto& request = accepted.stamped.request;
    const auto* cue = std::get_if<Cue>(&request.command);
    if (cue == nullptr && !accepted.has_command<TransportCommand>()) return;
    if (cue != nullptr && request.is_immediate() &&
        std::ranges::count(cue->actions, ActionType::kPlay, &Action::type) == 0)
      return;
    std::erase_if(originals_, [&](const Original& original) {
      return is_panic(original.press.operation.verb) && !original.presses.contains(request.console);
    });
  }

  [[nodiscard]] bool is_within(
      const Press& first, const Press& second, Duration window,
      ShowFrame StampedRequest::* frame = &StampedRequest::received_frame) const {
    return std::abs(first.logged->stamped.*frame - second.logged->stamped.*frame) <=
           frame_rate_.count_frames(window);
  }

  /// Whether only one of the two has an `at_frame`, which was due when the other arrived.
  [[nodiscard]] bool is_dropped_time_tag(const Press& original, const Press& copy) const {
    const auto original_frame = original.get_at_frame();
    const auto copy_frame = copy.get_at_frame();
    if (copy_frame) {
      return !original_frame &&
             *copy_frame <= original.logged->stamped.received_frame + lead_frames_;
    }
    const auto arrival = copy.logged->stamped.received_frame;
    return original_frame && *original_frame <= arrival + lead_frames_ &&
           *original_frame >= arrival - frame_rate_.count_frames(kGroupWindow);
  }

  [[nodiscard]] bool is_group_copy(const Original& original, const Press& press, const Show& show,
                                   Duration window) {
    const auto& number = press.operation.cue_number;
    const bool has_actions = press.operation.verb == TransportVerb::kActions;
    if (!number.empty() && original.find_undo(press) != nullptr) return false;
    if (const auto last = last_original_indexes_.find(press.get_console());
        !press.is_go() && !has_actions && last != last_original_indexes_.end() &&
        original.press.logged->position.index < last->second)
      return false;
    // The copies of actions are expected from the group that the first console had then.
    if (has_actions) {
      return !original.presses.contains(press.get_console()) &&
             is_within(original.press, press, window) &&
             are_grouped(show, press.get_console(), press.get_console()) &&
             are_grouped(*original.show, original.press.get_console(), press.get_console()) &&
             !are_actions_undone(original, press);
    }
    return !original.presses.contains(press.get_console()) &&
           is_within(original.press, press, window) &&
           (press.is_go() ||
            is_within(original.press, press, window, &StampedRequest::requested_frame)) &&
           (number.empty() || number == original.resolved_cue_number) &&
           are_grouped(show, original.press.get_console(), press.get_console());
  }

  Original* find_original(const Press& press, const Show& show,
                          const std::vector<Original*>& excluded) {
    const auto& number = press.operation.cue_number;
    const bool has_actions = press.operation.verb == TransportVerb::kActions;
    const auto is_copy = [&](const Original& original, Duration window) {
      return is_group_copy(original, press, show, window);
    };
    const auto has_same_timing = [&](const Original& original) {
      return !has_actions || original.press.get_at_frame() == press.get_at_frame();
    };
    const std::array<std::function<bool(const Original&)>, 5> rules{
        [&](const Original& original) {
          return has_same_timing(original) && is_copy(original, kGroupWindow);
        },
        [&](const Original& original) {
          const auto first = original.press.get_at_frame();
          const auto second = press.get_at_frame();
          return has_actions && press.logged->stamped.request.request_id.starts_with("osc-") &&
                 first && second && std::abs(*first - *second) == 1 &&
                 is_copy(original, kGroupWindow);
        },
        [&](const Original& original) {
          return has_actions && is_dropped_time_tag(original.press, press) &&
                 is_copy(original, kGroupWindow);
        },
        [&](const Original& original) {
          const auto own = original.presses.find(press.get_console());
          return own != original.presses.end() && press.operation.verb == TransportVerb::kGo &&
                 number.empty() && own->second.operation.cue_number.empty() &&
                 is_within(own->second, press, kDoublePressWindow) &&
                 is_within(own->second, press, kDoublePressWindow,
                           &StampedRequest::requested_frame);
        },
        [&](const Original& original) {
          // The `target_frame` of a duplicate is the frame in which a voter last failed, or 0.
          const auto failure_frame = press.logged->stamped.target_frame;
          return !is_panic(press.operation.verb) && failure_frame != ShowFrame() &&
                 std::abs(original.press.logged->stamped.received_frame - failure_frame) <=
                     frame_rate_.count_frames(kGroupWindow) &&
                 has_same_timing(original) && is_copy(original, kGroupRetryWindow);
        }};
    const auto get_rank = [](const Original& original) {
      return std::pair(original.press.get_at_frame(),
                       original.press.logged->stamped.received_frame);
    };
    for (const auto& rule : rules) {
      Original* found = nullptr;
      for (auto& original : originals_) {
        if (!original.press.has_same_command(press) || !rule(original) ||
            std::ranges::count(excluded, &original) > 0)
          continue;
        if (found == nullptr || (has_actions && get_rank(original) < get_rank(*found)))
          found = &original;
      }
      if (found != nullptr) return found;
    }
    return nullptr;
  }

  /// Whether `duplicate` names its cue, or another press of its verb arrived within 100 ms.
  [[nodiscard]] bool is_certain(const Press& duplicate) const {
    const auto coincides = [&](const auto& entry) {
      return entry.second.has_same_command(duplicate) &&
             is_within(entry.second, duplicate, kDoublePressWindow);
    };
    return !duplicate.operation.cue_number.empty() ||
           std::ranges::any_of(originals_, [&](const Original& original) {
             return std::ranges::any_of(original.presses, coincides);
           });
  }

  FrameRate frame_rate_;
  std::int64_t lead_frames_;
  std::list<Original> originals_;
  std::map<std::string, LogIndex> last_original_indexes_;
  /// By console: its last accepted request with another verb than kActions.
  std::map<std::string, LogIndex> last_command_indexes_;
  /// By console: its last write, and the latest frame of any, unless another console has replaced
  /// it.
  std::map<Target, std::map<std::string, Write>> writes_;
  bool is_last_original_panic_ = false;
};

}  // namespace

void check_duplicate_gos(const verify::LogInterpreter& interpreter,
                         const std::map<LogIndex, Show>& shows, const Rig& rig) {
  DuplicateRules rules(rig);
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const bool was_accepted = !logged.refused || logged.refusal_index != LogIndex();
    if (!logged.stamped.request.request_id.empty() &&
        (was_accepted || logged.refusal_reason == RefusalReason::kDuplicateGo))
      rules.check_request(logged, std::prev(shows.upper_bound(index))->second);
  }
}

}  // namespace cuelock::sim
