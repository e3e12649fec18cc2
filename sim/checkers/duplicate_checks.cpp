#include "sim/checkers/duplicate_checks.h"

#include <list>
#include <ranges>
#include <set>

#include "sim/environment/observer.h"

namespace cuelock::sim {
namespace {

using verify::LoggedRequest;

constexpr Duration kGroupWindow = 500ms;
constexpr Duration kGroupRetryWindow = 5s;
constexpr Duration kDoublePressWindow = 100ms;

/// The consoles of the group of `console`, or none.
std::vector<std::string> list_group(const Show& show, const std::string& console) {
  for (const ConsoleGroup& group : show.console_groups) {
    if (std::ranges::count(group.consoles, console) > 0) return group.consoles;
  }
  return {};
}

/// One operation of a request, with the list and the cue that the request implies.
struct Press {
  const LoggedRequest* logged = nullptr;
  TransportOperation operation;

  [[nodiscard]] const Request& get_request() const { return logged->stamped.request; }
  [[nodiscard]] const std::string& get_console() const { return get_request().console; }
  [[nodiscard]] ShowFrame get_frame() const { return logged->stamped.received_frame; }
  [[nodiscard]] bool has_actions() const { return operation.verb == TransportVerb::kActions; }
  [[nodiscard]] bool is_fade() const {
    const auto count_actions = [&](ActionType type) {
      return std::ranges::count(operation.actions, type, &Action::type);
    };
    return has_actions() && count_actions(ActionType::kFade) + count_actions(ActionType::kLevel) ==
                                std::ssize(operation.actions);
  }
  [[nodiscard]] bool is_go() const {
    return uses_list(operation.verb) && operation.verb != TransportVerb::kSetPlayhead &&
           operation.verb != TransportVerb::kStopCue;
  }
  /// Ignores the cue and `at_frame`.
  [[nodiscard]] bool has_same_content(const Press& other) const {
    if (has_actions() && get_request().delay_frames != other.get_request().delay_frames)
      return false;
    return operation.verb == other.operation.verb && operation.list == other.operation.list &&
           operation.actions == other.operation.actions &&
           operation.performance_name == other.operation.performance_name;
  }
};

/// Empty if `show` lacks a list or cue of the request.
std::vector<Press> list_presses(const LoggedRequest& logged, const Show& show) {
  using enum TransportVerb;
  const auto& request = logged.stamped.request;
  if (const auto* cue = std::get_if<Cue>(&request.command);
      cue != nullptr && !list_group(show, request.console).empty())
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
    presses.push_back({&logged, operation});
  }
  return presses;
}

/// docs/operating/cue-lists.md, "Duplicate GO", with plain lists in place of the voters' indexes.
class DuplicateRules {
 public:
  DuplicateRules(const Rig& rig, const verify::LogInterpreter& interpreter)
      : interpreter_(interpreter), frame_rate_(rig.frame_rate), lead_frames_(rig.lead_frames) {}

  /// `reason` is kNone if `logged` was accepted when it was stamped.
  void check_request(const LoggedRequest& logged, RefusalReason reason, const Show& show) {
    const auto is_withdrawn = [&](const LoggedRequest* earlier) {
      return earlier->refused && earlier->refusal_index < logged.position.index;
    };
    for (auto& original : originals_) {
      if (is_withdrawn(original.press.logged)) original.expected_consoles.clear();
    }
    std::erase_if(gos_, [&](const Go& go) { return is_withdrawn(go.original); });

    const auto& stamped = logged.stamped;
    const auto group = list_group(show, stamped.request.console);
    const bool is_refused = reason != RefusalReason::kNone;
    auto [presses, matches, uncopied, expected] = evaluate_request(logged, show);
    if (expected == RefusalReason::kDuplicateGo) check_ambiguity(presses, matches);
    if (expected == RefusalReason::kConsoleNotFollowed && !is_refused) {
      check_takeover(presses, *uncopied, show);
      expected = RefusalReason::kNone;
    }
    if (reason == RefusalReason::kConsoleNotFollowed && reason == expected)
      check_refusal(logged, *uncopied, show);
    if (reason != expected) {
      throw Violation("{} has the refusal reason {}; the rules for duplicates give {}",
                      describe_request(logged), static_cast<int>(reason),
                      static_cast<int>(expected));
    }
    const bool is_followed = uncopied == nullptr || !has_verb(stamped.request, is_panic);

    const bool is_double_press = std::ranges::any_of(matches, &Match::is_double_press);
    for (std::size_t index = 0; index < presses.size(); ++index) {
      const Press& press = presses[index];
      if (auto* original = matches[index].original) {
        original->expected_consoles.erase(press.get_console());
        if (press.is_go()) gos_.push_back({press, original->press.logged});
      } else if (is_refused) {
        if (!is_double_press) skipped_.push_back(press);
      } else if (!matches[index].is_double_press) {
        add_original(press, index, group, is_followed);
      }
    }
    const auto is_stop = [](TransportVerb verb) {
      return verb == TransportVerb::kStop || is_panic(verb);
    };
    if (!is_refused && has_verb(stamped.request, is_stop))
      stop_frame_ = std::max(stop_frame_, stamped.received_frame);
    if (!is_refused && is_undone_by_panic(logged)) playback_.push_back(&logged);
  }

 private:
  struct Original {
    /// With the cue that it has selected.
    Press press;
    std::set<std::string> expected_consoles;
    bool is_followed = true;
  };
  struct Go {
    Press press;
    const LoggedRequest* original = nullptr;
  };
  struct Match {
    Original* original = nullptr;
    bool is_double_press = false;

    [[nodiscard]] bool is_repeat() const { return original != nullptr || is_double_press; }
  };
  struct Evaluation {
    std::vector<Press> presses;
    std::vector<Match> matches;
    const Press* uncopied = nullptr;
    RefusalReason reason = RefusalReason::kNone;
  };

  /// What the rules give for `logged` if it is the next request.
  Evaluation evaluate_request(const LoggedRequest& logged, const Show& show) {
    const auto group = list_group(show, logged.stamped.request.console);
    Evaluation evaluation{list_presses(logged, show)};
    auto& [presses, matches, uncopied, reason] = evaluation;
    for (const Press& press : presses) matches.push_back(find_match(press, matches));
    uncopied = find_uncopied(presses, matches, group);
    reason = compute_reason(presses, matches, group, uncopied == nullptr);
    return evaluation;
  }

  [[nodiscard]] static bool is_undone_by_panic(const LoggedRequest& logged) {
    const auto& request = logged.stamped.request;
    const auto* cue = std::get_if<Cue>(&request.command);
    if (cue == nullptr) return has_verb(request, [](auto verb) { return !is_panic(verb); });
    return !request.is_immediate() ||
           std::ranges::count(cue->actions, ActionType::kPlay, &Action::type) > 0;
  }

  [[nodiscard]] bool is_within(
      const Press& first, const Press& second, Duration window,
      ShowFrame StampedRequest::* frame = &StampedRequest::received_frame) const {
    return std::abs(first.logged->stamped.*frame - second.logged->stamped.*frame) <=
           frame_rate_.count_frames(window);
  }

  [[nodiscard]] bool is_same_command(const Press& copy, const Press& original) const {
    const auto& number = copy.operation.cue_number;
    if (!copy.has_same_content(original) ||
        (!number.empty() && number != original.operation.cue_number))
      return false;
    const auto first = original.get_request().at_frame;
    const auto second = copy.get_request().at_frame;
    if (copy.is_go() || first == second) return true;
    if (first && second)
      return copy.get_request().request_id.starts_with("osc-") && std::abs(*first - *second) == 1;
    return first ? first <= copy.get_frame() + lead_frames_
                 : second <= original.get_frame() + lead_frames_;
  }

  Match find_match(const Press& press, const std::vector<Match>& excluded) {
    const auto find_original = [&](ShowFrame first, ShowFrame last) {
      Original* found = nullptr;
      for (auto& original : originals_) {
        if (press.is_fade() && original.is_followed && !original.press.is_fade() &&
            original.press.get_console() == press.get_console())
          found = nullptr;
        const auto frame = original.press.get_frame();
        if (frame >= first && frame <= last &&
            original.expected_consoles.contains(press.get_console()) &&
            is_same_command(press, original.press) &&
            std::ranges::count(excluded, &original, &Match::original) == 0 &&
            (found == nullptr || frame < found->press.get_frame()))
          found = &original;
      }
      return found;
    };
    const auto window = frame_rate_.count_frames(kGroupWindow);
    if (auto* original = find_original(press.get_frame() - window, press.get_frame() + window))
      return {original};
    const auto is_first_press = [&](const Go& go) {
      return go.press.operation == press.operation &&
             go.press.get_console() == press.get_console() &&
             is_within(go.press, press, kDoublePressWindow) &&
             is_within(go.press, press, kDoublePressWindow, &StampedRequest::requested_frame);
    };
    if (press.operation.verb == TransportVerb::kGo && press.operation.cue_number.empty() &&
        std::ranges::any_of(gos_, is_first_press))
      return {.is_double_press = true};
    const auto late_frame = press.logged->stamped.target_frame;
    if (press.logged->refusal_reason != RefusalReason::kDuplicateGo || late_frame == ShowFrame() ||
        is_panic(press.operation.verb))
      return {};
    return {find_original(std::max(late_frame - window,
                                   press.get_frame() - frame_rate_.count_frames(kGroupRetryWindow)),
                          late_frame + window)};
  }

  /// The last command of the group's other consoles, if `presses` may precede it.
  [[nodiscard]] const Press* find_uncopied(const std::vector<Press>& presses,
                                           const std::vector<Match>& matches,
                                           const std::vector<std::string>& group) const {
    if (presses.empty()) return nullptr;
    const Press& first = presses.front();
    for (const auto& last : std::views::reverse(originals_)) {
      if (last.is_followed && last.press.get_console() == first.get_console()) return nullptr;
      if (!last.is_followed || std::ranges::count(group, last.press.get_console()) == 0 ||
          (last.press.is_fade() && !std::ranges::all_of(presses, &Press::is_fade)))
        continue;
      const bool is_later =
          !last.expected_consoles.contains(first.get_console()) ||
          std::ranges::count(matches, &last, &Match::original) > 0 ||
          first.get_frame() - last.press.get_frame() > frame_rate_.count_frames(kGroupWindow);
      return is_later ? nullptr : &last.press;
    }
    return nullptr;
  }

  /// Whether `predicate` holds for a request that was waiting behind `logged`, from its console.
  [[nodiscard]] bool has_waiting_request(const LoggedRequest& logged, const auto& predicate) const {
    const auto& requests = interpreter_.get_requests();
    return std::any_of(
        requests.upper_bound(logged.position.index), requests.end(), [&](const auto& entry) {
          const LoggedRequest& later = entry.second;
          return later.stamped.request.console == logged.stamped.request.console &&
                 later.stamped.received_frame < logged.stamped.assigned_frame && predicate(later);
        });
  }

  /// A command that can wait is refused only if a later one is known to have run or to stop it.
  void check_refusal(const LoggedRequest& logged, const Press& uncopied, const Show& show) {
    const auto window = frame_rate_.count_frames(kGroupWindow);
    const auto frame = logged.stamped.received_frame;
    const auto precedes_stop = [&](const LoggedRequest& waiting) {
      return waiting.stamped.received_frame < stop_frame_ && is_undone_by_panic(waiting);
    };
    // The logged reason of `later` may differ, because a request before it can use up the match.
    const auto ends_wait = [&](const LoggedRequest& later) {
      return evaluate_request(later, show).reason == RefusalReason::kDuplicateGo ||
             has_verb(later.stamped.request, is_panic) || precedes_stop(later);
    };
    // A request with a panic never waits, even if that panic is a copy.
    if (can_wait_for_takeover(logged.stamped.request) &&
        !has_verb(logged.stamped.request, is_panic) && uncopied.get_frame() <= frame + window &&
        !precedes_stop(logged) && !has_waiting_request(logged, ends_wait))
      throw Violation("{} was refused although the followed console was silent",
                      describe_request(logged));
  }

  /// The followed console must have fallen silent in time, and have stayed so, unless a command
  /// takes over with the fades before it.
  void check_takeover(const std::vector<Press>& presses, const Press& uncopied, const Show& show) {
    const auto& logged = *presses.front().logged;
    const auto can_take_over = [&](const LoggedRequest& later) {
      return later.has_command<TransportCommand>() &&
             evaluate_request(later, show).reason == RefusalReason::kNone;
    };
    const bool may_be_early =
        std::ranges::all_of(presses, &Press::is_fade) && has_waiting_request(logged, can_take_over);
    const auto window = frame_rate_.count_frames(kGroupWindow);
    if (uncopied.get_frame() > logged.stamped.received_frame + window ||
        (logged.stamped.assigned_frame <= uncopied.get_frame() + window && !may_be_early)) {
      throw Violation("{} ran although it may precede {}", describe_request(logged),
                      describe_request(*uncopied.logged));
    }
    if (logged.stamped.received_frame < stop_frame_ && has_verb(logged.stamped.request, fires_cue))
      throw Violation("{} took over after a later Stop or panic", describe_request(logged));
  }

  /// Whether the copy of a panic runs: it stops another sender's playback, or undoes nothing.
  [[nodiscard]] bool does_copy_run(const Original& panic, const std::vector<std::string>& group,
                                   bool is_alone) const {
    bool has_own_playback = false;
    for (const auto* logged : playback_) {
      if (logged->position.index <= panic.press.logged->position.index) continue;
      if (std::ranges::count(group, logged->stamped.request.console) == 0) return true;
      has_own_playback = true;
    }
    return is_alone && !has_own_playback && !is_undone_by_panic(*panic.press.logged);
  }

  [[nodiscard]] RefusalReason compute_reason(const std::vector<Press>& presses,
                                             const std::vector<Match>& matches,
                                             const std::vector<std::string>& group,
                                             bool may_take_over) const {
    bool has_repeated_go = false;
    for (std::size_t index = 0; index < presses.size(); ++index) {
      const auto* original = matches[index].original;
      if (is_panic(presses[index].operation.verb) &&
          (original == nullptr || does_copy_run(*original, group, presses.size() == 1)))
        return RefusalReason::kNone;
      has_repeated_go |= matches[index].is_repeat() && presses[index].is_go();
    }
    if (has_repeated_go || (!presses.empty() && std::ranges::all_of(matches, &Match::is_repeat)))
      return RefusalReason::kDuplicateGo;
    return may_take_over ? RefusalReason::kNone : RefusalReason::kConsoleNotFollowed;
  }

  /// Applies to the first repeated GO of a duplicate.
  void check_ambiguity(const std::vector<Press>& presses, const std::vector<Match>& matches) const {
    for (std::size_t index = 0; index < presses.size(); ++index) {
      const Press& press = presses[index];
      if (!matches[index].is_repeat() || !press.is_go()) continue;
      if (press.logged->stamped.resolution || is_certain(press)) return;
      throw Violation("{} may be a lost GO, but its refusal names no cue",
                      describe_request(*press.logged));
    }
  }

  /// Whether `duplicate` names its cue, or another press of its verb arrived within 100 ms.
  [[nodiscard]] bool is_certain(const Press& duplicate) const {
    return !duplicate.operation.cue_number.empty() || std::ranges::any_of(gos_, [&](const Go& go) {
      return go.press.has_same_content(duplicate) &&
             is_within(go.press, duplicate, kDoublePressWindow);
    });
  }

  void add_original(Press press, std::size_t index, const std::vector<std::string>& group,
                    bool is_followed) {
    if (press.is_go()) gos_.push_back({press, press.logged});
    if (press.operation.verb == TransportVerb::kStartPerformance) skipped_.clear();
    if (group.empty()) return;
    if (!press.logged->get_operations().empty())
      press.operation.cue_number = press.logged->get_operations()[index].cue_number;
    auto& original = originals_.emplace_back(Original{press, {}, is_followed});
    for (const auto& console : group) {
      const auto early_copy = std::ranges::find_if(skipped_, [&](const Press& skipped) {
        return skipped.get_console() == console && is_same_command(skipped, press) &&
               is_within(skipped, press, kGroupWindow);
      });
      if (console == press.get_console()) continue;
      if (early_copy == skipped_.end()) {
        original.expected_consoles.insert(console);
      } else {
        skipped_.erase(early_copy);
      }
    }
  }

  const verify::LogInterpreter& interpreter_;
  FrameRate frame_rate_;
  std::int64_t lead_frames_;
  /// Of grouped consoles.
  std::list<Original> originals_;
  /// Of all consoles, copies included.
  std::vector<Go> gos_;
  std::vector<Press> skipped_;
  std::vector<const LoggedRequest*> playback_;
  /// The latest `received_frame` of an accepted Stop or panic.
  ShowFrame stop_frame_;
};

}  // namespace

bool can_wait_for_takeover(const Request& request) {
  return std::ranges::any_of(std::array{"osc-", "msc-", "dmx-"}, [&](const char* prefix) {
    return request.request_id.starts_with(prefix);
  });
}

void check_duplicate_gos(const verify::LogInterpreter& interpreter,
                         const std::map<LogIndex, Show>& shows, const Rig& rig) {
  using enum RefusalReason;
  DuplicateRules rules(rig, interpreter);
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const bool was_accepted = !logged.refused || logged.refusal_index != LogIndex();
    const auto reason = was_accepted ? kNone : logged.refusal_reason;
    if (!logged.stamped.request.request_id.empty() &&
        (was_accepted || reason == kDuplicateGo || reason == kConsoleNotFollowed))
      rules.check_request(logged, reason, std::prev(shows.upper_bound(index))->second);
  }
}

}  // namespace cuelock::sim
