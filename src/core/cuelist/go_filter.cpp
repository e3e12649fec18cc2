#include "cuelist/go_filter.h"

namespace cuelock {
namespace {

constexpr Duration kBackupWindow = 500ms;
constexpr Duration kDoublePressWindow = 100ms;
/// Covers two attempts that time out.
constexpr Duration kRetriedCopyWindow = 5s;
/// A copy can be stamped long after its arrival, for example after an election.
constexpr Duration kRetentionTime = kRetriedCopyWindow + 5s;
constexpr std::size_t kMaxRecentCount = 1024;

/// The verbs that fire a cue or move the playhead by one chain.
bool is_go(TransportVerb verb) {
  return fires_cue(verb) || verb == TransportVerb::kNextPlayhead ||
         verb == TransportVerb::kPreviousPlayhead;
}

std::uint64_t compute_copy_key(std::uint64_t content_hash, const std::string& console) {
  return hash_bytes(console, content_hash);
}

/// The cue on which `operation` leaves the playhead, or empty.
std::string get_next_cue_number(const ResolvedOperation* operation) {
  return operation != nullptr && operation->playhead ? operation->playhead->next : "";
}

/// Calls `visit` with the actions of each step and their offset. A restored layer counts as a play.
void visit_actions(const ResolvedOperation& operation, const auto& visit) {
  for (const auto& restored : operation.layers)
    visit(std::vector<Action>{{ActionType::kPlay, restored.surfaces, restored.layer}}, 0);
  for (const auto& step : operation.steps) visit(step.actions, step.offset_frames);
}

}  // namespace

bool can_be_retried(const Request& request) {
  return std::ranges::none_of(std::array{"osc-", "msc-", "http-"}, [&](const char* prefix) {
    return request.request_id.starts_with(prefix);
  });
}

std::vector<GoFilter::RecentOperation> GoFilter::list_operations(const StampedRequest& stamped,
                                                                 const LoadedShow& show) {
  using enum TransportVerb;
  const auto& request = stamped.request;
  if (request.request_id.empty() || (!std::holds_alternative<TransportCommand>(request.command) &&
                                     show.find_console_group(request.console) == nullptr))
    return {};
  TransportCommand command;
  if (const auto* transport = std::get_if<TransportCommand>(&request.command)) command = *transport;
  if (const auto* cue = std::get_if<Cue>(&request.command);
      cue != nullptr && cue->move_times.empty())
    command = {{{.verb = kActions, .actions = cue->actions}}};

  std::vector<RecentOperation> operations;
  // By list, the cue on which the previous operation has set the playhead.
  std::map<std::string, std::string> selected_cues;
  for (auto& operation : command.operations) {
    const auto verb = operation.verb;
    auto cue_number = std::exchange(operation.cue_number, {});
    if (uses_list(verb)) {
      const auto* list = show.find_list(operation.list, cue_number);
      if (list == nullptr) return {};
      operation.list = list->name;
      if (verb == kSetPlayhead && cue_number.empty() && !list->cues.empty())
        cue_number = list->cues.front().number;
      const auto selected =
          std::exchange(selected_cues[list->name], verb == kSetPlayhead ? cue_number : "");
      if (verb == kGo && cue_number.empty()) cue_number = selected;
    }
    RecentOperation added{.verb = verb, .cue_number = cue_number, .list = operation.list};
    const auto add_layers = [&](const std::vector<Action>& actions) {
      for (const auto& action : actions) {
        if (action.type != ActionType::kPlay && action.type != ActionType::kStop) continue;
        added.surfaces = added.surfaces | action.surfaces;
        added.layers.set(action.layer);
      }
    };
    add_layers(operation.actions);
    if (stamped.resolution && operations.size() < stamped.resolution->operations.size()) {
      added.resolved = {stamped.resolution, &stamped.resolution->operations[operations.size()]};
      for (const auto& step : added.resolved->steps) add_layers(step.actions);
    }
    Request content{.command = TransportCommand{{std::move(operation)}}};
    if (verb == kActions) content.delay_frames = request.delay_frames;
    added.at_frame = request.at_frame;
    added.is_osc = request.request_id.starts_with("osc-");
    added.content_hash = compute_fingerprint(content);
    added.actions = std::move(std::get<TransportCommand>(content.command).operations[0].actions);
    added.senders = {{request.console, stamped.received_frame, stamped.requested_frame,
                      !cue_number.empty(), parse_broadcast_id(request.request_id),
                      can_be_retried(request)}};
    operations.push_back(std::move(added));
  }
  return operations;
}

const std::deque<GoFilter::RecentOperation>& GoFilter::get_recent(TransportVerb verb) const {
  if (is_panic(verb)) return recent_panics_;
  return is_go(verb) ? recent_gos_ : recent_commands_;
}

std::deque<GoFilter::RecentOperation>& GoFilter::get_recent(TransportVerb verb) {
  if (is_panic(verb)) return recent_panics_;
  return is_go(verb) ? recent_gos_ : recent_commands_;
}

bool GoFilter::is_within(ShowFrame first, ShowFrame second, Duration window) const {
  return std::abs(first - second) <= frame_rate_.count_frames(window);
}

GoFilter::MatchKind GoFilter::classify_match(const RecentOperation& operation,
                                             const RecentOperation& original,
                                             const ConsoleGroup* group,
                                             ShowFrame voter_failure_frame) const {
  using enum MatchKind;
  if (operation.content_hash != original.content_hash) return kNone;
  const auto& sender = operation.senders.front();
  const auto& first = original.senders.front();
  if (!sender.broadcast.datagram_hash.empty() &&
      sender.broadcast.datagram_hash == first.broadcast.datagram_hash &&
      std::ranges::count(original.senders, sender.broadcast, &Sender::broadcast) == 0 &&
      is_within(sender.received_frame, first.received_frame, kBackupWindow))
    return kCopy;
  const auto own = std::ranges::find(original.senders, sender.console, &Sender::console);
  if (own != original.senders.end()) {
    return operation.verb == TransportVerb::kGo && !sender.names_cue && !own->names_cue &&
                   is_within(sender.received_frame, own->received_frame, kDoublePressWindow) &&
                   is_within(sender.requested_frame, own->requested_frame, kDoublePressWindow)
               ? kDoublePress
               : kNone;
  }
  if (group == nullptr || std::ranges::count(group->consoles, first.console) == 0 ||
      (sender.names_cue && operation.cue_number != original.cue_number))
    return kNone;
  if (!is_go(operation.verb) && original.index < get_last_original_index(sender.console))
    return kNone;
  // The console has undone the original. Firing the named cue again restores what both intended.
  if (sender.names_cue && find_undo(original, sender) != nullptr) return kNone;
  // A console may schedule the same command for several frames.
  const auto is_copy = [&](Duration window) {
    return is_within(sender.received_frame, first.received_frame, window) &&
           (is_go(operation.verb) ||
            is_within(sender.requested_frame, first.requested_frame, window));
  };
  if (is_copy(kBackupWindow)) return kCopy;
  return !is_panic(operation.verb) && voter_failure_frame != ShowFrame() &&
                 is_within(first.received_frame, voter_failure_frame, kBackupWindow) &&
                 is_copy(kRetriedCopyWindow)
             ? kRetriedCopy
             : kNone;
}

std::optional<GoFilter::Match> GoFilter::match_actions(const RecentOperation& operation,
                                                       const Matches& earlier_matches,
                                                       ShowFrame voter_failure_frame) const {
  std::vector<ActionCopyTable::ExpectedCopy> excluded;
  for (const auto& match : earlier_matches) {
    if (match) excluded.push_back(match->action_copy);
  }
  const auto& sender = operation.senders.front();
  const auto frame = sender.received_frame;
  const auto key = compute_copy_key(operation.content_hash, sender.console);
  const auto after = find_last_conflict(operation);
  const auto find_copy = [&](const ActionCopyTable::Query& query) {
    return action_copies_.find_copy(query, after, excluded);
  };
  const auto window = frame_rate_.count_frames(kBackupWindow);
  const auto at_frame = operation.at_frame;
  auto copy = find_copy({key, at_frame, at_frame, frame - window, frame + window});
  // The wall clocks of two voters can put one time tag into adjacent frames.
  if (!copy && at_frame && operation.is_osc)
    copy = find_copy({key, *at_frame - 1, *at_frame + 1, frame - window, frame + window});
  // The OSC server drops a time tag that is due within the lead, so the later of two equal bundles
  // may be immediate. Either can be logged first.
  if (!copy && at_frame) {
    copy = find_copy(
        {key, {}, {}, std::max(frame - window, *at_frame - lead_frames_), frame + window});
  } else if (!copy) {
    copy = find_copy({key, frame - window, frame + lead_frames_, frame - window, frame + window});
  }
  if (!copy && voter_failure_frame != ShowFrame()) {
    const auto retry_window = frame_rate_.count_frames(kRetriedCopyWindow);
    copy = find_copy({key, at_frame, at_frame,
                      std::max(frame - retry_window, voter_failure_frame - window),
                      std::min(frame + retry_window, voter_failure_frame + window)});
  }
  if (!copy) return std::nullopt;
  return Match{.original_index = copy->index, .action_copy = *copy};
}

GoFilter::Matches GoFilter::match_operations(const std::vector<RecentOperation>& operations,
                                             const LoadedShow& show,
                                             ShowFrame voter_failure_frame) const {
  Matches matches;
  std::vector<const RecentOperation*> matched;
  for (const auto& operation : operations) {
    const auto* group = show.find_console_group(operation.senders.front().console);
    if (operation.verb == TransportVerb::kActions) {
      matches.push_back(group == nullptr ? std::nullopt
                                         : match_actions(operation, matches, voter_failure_frame));
      continue;
    }
    const auto& recent = get_recent(operation.verb);
    auto& match = matches.emplace_back();
    auto best_kind = MatchKind::kNone;
    for (std::size_t offset = 0; offset < recent.size(); ++offset) {
      const auto kind = classify_match(operation, recent[offset], group, voter_failure_frame);
      if (kind >= best_kind || std::ranges::count(matched, &recent[offset]) > 0) continue;
      best_kind = kind;
      match = {recent[offset].index, offset, {}, kind == MatchKind::kDoublePress};
    }
    if (match) matched.push_back(&recent[match->offset]);
  }
  return matches;
}

std::optional<GoFilter::Duplicate> GoFilter::find_original(const StampedRequest& stamped,
                                                           const LoadedShow& show,
                                                           ShowFrame voter_failure_frame,
                                                           std::int64_t uncertainty_frames) const {
  const auto operations = list_operations(stamped, show);
  const auto matches = match_operations(operations, show, voter_failure_frame);
  if (operations.size() == 1 && matches[0] && is_undone(operations[0], *matches[0], show))
    return Duplicate{matches[0]->original_index, {}, recent_gos_[matches[0]->offset].cue_number};
  // A request runs whole or not at all. No GO may fire twice, and no new panic may be lost.
  std::optional<Duplicate> go;
  std::optional<Duplicate> command;
  bool has_new_operation = false;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const auto verb = operations[index].verb;
    if (const auto& match = matches[index]; !match) {
      if (is_panic(verb)) return std::nullopt;
      has_new_operation = true;
    } else if (is_panic(verb) && operations.size() == 1 && is_last_original_panic_) {
      // This copy undoes nothing, and it mutes if the original cannot run.
      return std::nullopt;
    } else if (!is_go(verb)) {
      command = {match->original_index};
    } else if (!go) {
      // A stalled stream gives one time to GOs that were far apart.
      const bool may_be_apart = match->is_double_press &&
                                uncertainty_frames > frame_rate_.count_frames(kDoublePressWindow);
      go = {match->original_index,
            may_be_apart || is_ambiguous(operations[index]) ? std::optional(index) : std::nullopt};
    }
  }
  return go || has_new_operation ? go : command;
}

std::vector<LogIndex> GoFilter::list_copied_gos(const StampedRequest& stamped, ShowFrame last_frame,
                                                const LoadedShow& show) const {
  const auto* group = show.find_console_group(stamped.request.console);
  auto operations = list_operations(stamped, show);
  std::vector<LogIndex> indexes;
  for (const auto& original : recent_gos_) {
    for (auto& operation : operations) {
      auto& sender = operation.senders.front();
      sender.received_frame =
          std::clamp(original.senders.front().received_frame, stamped.received_frame, last_frame);
      if (fires_cue(operation.verb) && find_undo(original, sender) == nullptr &&
          classify_match(operation, original, group, {}) == MatchKind::kCopy)
        indexes.push_back(original.index);
    }
  }
  return indexes;
}

LogIndex GoFilter::get_last_original_index(const std::string& console) const {
  const auto found = last_original_indexes_.find(console);
  return found == last_original_indexes_.end() ? LogIndex() : found->second;
}

LogIndex GoFilter::find_last_conflict(const RecentOperation& operation) const {
  const auto found = console_writes_.find(operation.senders.front().console);
  if (found == console_writes_.end()) return {};
  const auto& [last_command_index, actions] = found->second;
  return std::max(last_command_index,
                  actions.find_last_write(operation.actions, operation.at_frame));
}

bool GoFilter::is_ambiguous(const RecentOperation& operation) const {
  const auto coincides = [&](const Sender& other) {
    return is_within(operation.senders.front().received_frame, other.received_frame,
                     kDoublePressWindow);
  };
  return operation.cue_number.empty() &&
         std::ranges::none_of(recent_gos_, [&](const RecentOperation& recent) {
           return recent.content_hash == operation.content_hash &&
                  std::ranges::any_of(recent.senders, coincides);
         });
}

const GoFilter::Undo* GoFilter::find_undo(const RecentOperation& original, const Sender& copy) {
  const auto undo = std::ranges::find(original.undos, copy.console, &Undo::console);
  if (undo == original.undos.end() || (undo->is_forward && copy.may_be_retry)) return nullptr;
  return undo->received_frame <= copy.received_frame ? &*undo : nullptr;
}

bool GoFilter::is_undone(const RecentOperation& operation, const Match& match,
                         const LoadedShow& show) const {
  if (operation.verb != TransportVerb::kGo) return false;
  const auto& original = recent_gos_[match.offset];
  const auto& sender = operation.senders.front();
  const auto* undo = find_undo(original, sender);
  // A load may have removed the cue.
  return undo != nullptr && show.find_list(original.list, original.cue_number) != nullptr &&
         undo->permits_unnumbered &&
         std::ranges::count(original.senders, sender.console, &Sender::console) == 0 &&
         is_within(sender.received_frame, original.senders.front().received_frame, kBackupWindow);
}

void GoFilter::add_senders(const std::vector<RecentOperation>& operations, const Matches& matches) {
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const auto& match = matches[index];
    if (!match) continue;
    const auto& sender = operations[index].senders.front();
    for (auto& go : recent_gos_) {
      for (auto& undo : go.undos) {
        if (undo.index != match->original_index || go.senders.front().console != sender.console)
          continue;
        undo.permits_unnumbered = false;
        undo.is_confirmed = true;
      }
    }
    if (operations[index].verb == TransportVerb::kActions) {
      action_copies_.remove_copy(match->action_copy);
      continue;
    }
    auto& senders = get_recent(operations[index].verb)[match->offset].senders;
    if (std::ranges::none_of(senders, [&](const Sender& other) {
          return other.console == sender.console && other.broadcast == sender.broadcast;
        }))
      senders.push_back(sender);
  }
}

void GoFilter::expect_copies(const RecentOperation& operation, std::size_t operation_index,
                             const LoadedShow& show) {
  const auto& sender = operation.senders.front();
  const auto* group = show.find_console_group(sender.console);
  if (group == nullptr) return;
  // This original replaces any equal copy that is overdue.
  action_copies_.remove_copies(compute_copy_key(operation.content_hash, sender.console),
                               sender.requested_frame);
  for (const auto& console : group->consoles) {
    if (console == sender.console) continue;
    action_copies_.add_copy({compute_copy_key(operation.content_hash, console), operation.at_frame,
                             sender.received_frame, operation.index, operation_index});
  }
}

void GoFilter::record_writes(const RecentOperation& operation, LogIndex index,
                             ShowFrame assigned_frame) {
  const auto& sender = operation.senders.front();
  auto& own = console_writes_[sender.console];
  const auto record_actions = [&](const std::vector<Action>& actions, std::int64_t offset_frames) {
    const auto frame = assigned_frame + offset_frames;
    own.actions.add_writes(actions, index, frame);
    // Actions that are scheduled far ahead leave the other consoles' writes visible until then.
    if (!is_within(frame, sender.received_frame, kBackupWindow)) return;
    for (auto& [console, other] : console_writes_) {
      if (console != sender.console) other.actions.remove_writes(actions, frame);
    }
  };
  if (operation.verb == TransportVerb::kActions) return record_actions(operation.actions, 0);
  own.last_command_index = index;
  if (operation.resolved) visit_actions(*operation.resolved, record_actions);
}

void GoFilter::remove_repaired_undos(RecentOperation& go, const RecentOperation& operation) const {
  if (operation.verb != TransportVerb::kStart) {
    for (auto& undo : go.undos) undo.has_moved_playhead = false;
  }
  // Repeating a GO that needs no repair would undo `operation`, and so on without end.
  std::erase_if(go.undos, [&](const Undo& undo) {
    if (undo.is_confirmed) return true;
    if (undo.permits_unnumbered || undo.has_stop || undo.has_moved_playhead) return false;
    const auto& writes = console_writes_.at(undo.console).actions;
    bool is_repaired = true;
    visit_actions(*go.resolved, [&](const std::vector<Action>& actions, std::int64_t /*offset*/) {
      if (writes.find_last_write(actions, {}) > go.index) is_repaired = false;
    });
    return is_repaired;
  });
}

void GoFilter::mark_undone_gos(const RecentOperation& operation) {
  using enum TransportVerb;
  const auto verb = operation.verb;
  const auto& console = operation.senders.front().console;
  for (auto& go : recent_gos_) {
    const bool uses_playhead = (is_go(verb) || verb == kSetPlayhead) && operation.list == go.list;
    if (uses_playhead && fires_cue(verb) && go.senders.front().console == console)
      remove_repaired_undos(go, operation);
    const bool replaces_clip =
        (operation.layers & go.layers).any() && !(operation.surfaces & go.surfaces).empty();
    if (!(verb == kStop || is_panic(verb) || uses_playhead || replaces_clip) ||
        !fires_cue(go.verb) || std::ranges::count(go.senders, console, &Sender::console) > 0)
      continue;
    auto undo = std::ranges::find(go.undos, console, &Undo::console);
    if (undo == go.undos.end())
      undo =
          go.undos.insert(undo, {console, operation.index, operation.senders.front().received_frame,
                                 get_next_cue_number(go.resolved.get())});
    undo->permits_unnumbered &= !uses_playhead;
    const bool moves_playhead = uses_playhead && verb != kStart && go.verb != kStart;
    undo->is_forward &=
        moves_playhead && fires_cue(verb) && operation.cue_number == undo->next_cue_number;
    undo->next_cue_number = get_next_cue_number(operation.resolved.get());
    undo->has_stop |= verb == kStop || is_panic(verb);
    undo->has_moved_playhead |= moves_playhead;
  }
}

void GoFilter::forget_outdated_panics(const StampedRequest& stamped) {
  const auto& request = stamped.request;
  const auto* cue = std::get_if<Cue>(&request.command);
  const bool may_start_playback =
      cue == nullptr ? stamped.resolution != nullptr
                     : !request.is_immediate() ||
                           std::ranges::count(cue->actions, ActionType::kPlay, &Action::type) > 0;
  if (request.request_id.empty() || !may_start_playback) return;
  // After another console's command, the next panic has something new to stop.
  std::erase_if(recent_panics_, [&](const RecentOperation& panic) {
    return std::ranges::count(panic.senders, request.console, &Sender::console) == 0 ||
           !is_within(stamped.received_frame, panic.senders.front().received_frame, kRetentionTime);
  });
}

void GoFilter::add_original(LogIndex index, const StampedRequest& stamped, const LoadedShow& show) {
  auto operations = list_operations(stamped, show);
  const auto matches = match_operations(operations, show, {});
  add_senders(operations, matches);
  forget_outdated_panics(stamped);
  const bool is_grouped = show.find_console_group(stamped.request.console) != nullptr;
  for (std::size_t offset = 0; offset < operations.size(); ++offset) {
    // A copy in an accepted request runs too.
    if (is_grouped) record_writes(operations[offset], index, stamped.assigned_frame);
    if (matches[offset]) continue;
    const auto verb = operations[offset].verb;
    is_last_original_panic_ = is_panic(verb);
    operations[offset].index = index;
    if (stamped.resolution)
      operations[offset].cue_number = stamped.resolution->operations.at(offset).cue_number;
    if (is_grouped) {
      last_original_indexes_[stamped.request.console] = index;
      mark_undone_gos(operations[offset]);
    }
    if (verb == TransportVerb::kActions) {
      expect_copies(operations[offset], offset, show);
      continue;
    }
    auto& recent = get_recent(verb);
    recent.push_back(std::move(operations[offset]));
    const auto oldest_frame = stamped.received_frame - frame_rate_.count_frames(kRetentionTime);
    while (recent.size() > kMaxRecentCount ||
           recent.front().senders.front().received_frame < oldest_frame)
      recent.pop_front();
  }
}

void GoFilter::add_duplicate(const StampedRequest& stamped, const LoadedShow& show) {
  const auto operations = list_operations(stamped, show);
  add_senders(operations, match_operations(operations, show, stamped.target_frame));
}

void GoFilter::remove_original(LogIndex index) {
  action_copies_.remove_original(index);
  for (auto& go : recent_gos_)
    std::erase_if(go.undos, [&](const Undo& undo) { return undo.index == index; });
  for (auto* recent : {&recent_gos_, &recent_panics_, &recent_commands_})
    std::erase_if(*recent, [&](const auto& operation) { return operation.index == index; });
}

}  // namespace cuelock
