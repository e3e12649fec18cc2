#include "cuelist/console_filter.h"

#include <ranges>

#include "base/hash.h"

namespace cuelock {
namespace {

constexpr Duration kDoublePressWindow = 100ms;
/// A copy can be stamped long after its arrival, for example after an election.
constexpr Duration kRetentionTime = kRetriedCopyWindow + 5s;
constexpr Duration kSkipAlarmDuration = 60s;
constexpr std::size_t kMaxGoCount = 1024;
constexpr std::size_t kMaxCommandCount = 4096;
/// Bounds a lookup among equal operations that differ in their cue or frame. Copies arrive in
/// order, so only lost ones precede the match.
constexpr int kMaxCandidateCount = 256;

/// The verbs that fire a cue or move the playhead by one chain.
bool is_go(TransportVerb verb) {
  return fires_cue(verb) || verb == TransportVerb::kNextPlayhead ||
         verb == TransportVerb::kPreviousPlayhead;
}

std::uint64_t compute_console_key(std::uint64_t content_hash, const std::string& console) {
  return hash_bytes(console, content_hash);
}

std::uint64_t compute_broadcast_key(std::uint64_t content_hash, const BroadcastSource& source) {
  return hash_bytes(source.voter, hash_bytes(source.datagram_hash, content_hash + 1));
}

std::uint64_t hash_sender(const Request& request, const ConsoleGroup* group) {
  return group != nullptr ? hash_bytes(group->name, 1) : hash_bytes(request.console);
}

bool is_undone_by_panic(const Request& request) {
  if (const auto* cue = std::get_if<Cue>(&request.command)) {
    return !request.is_immediate() ||
           std::ranges::count(cue->actions, ActionType::kPlay, &Action::type) > 0;
  }
  return has_verb(request, [](TransportVerb verb) { return !is_panic(verb); });
}

}  // namespace

bool can_be_retried(const Request& request) {
  return std::ranges::none_of(std::array{"osc-", "msc-", "dmx-", "http-"}, [&](const char* prefix) {
    return request.request_id.starts_with(prefix);
  });
}

std::vector<ConsoleFilter::ConsoleOperation> ConsoleFilter::list_operations(
    const StampedRequest& stamped, const LoadedShow& show) {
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

  std::vector<ConsoleOperation> operations;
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
    const bool is_fade =
        verb == kActions && std::ranges::all_of(operation.actions, [](const Action& action) {
          return action.type == ActionType::kFade || action.type == ActionType::kLevel;
        });
    Request content{.command = TransportCommand{{std::move(operation)}}};
    if (verb == kActions) content.delay_frames = request.delay_frames;
    operations.push_back({verb, compute_fingerprint(content), cue_number, request.console,
                          parse_broadcast_id(request.request_id),
                          request.request_id.starts_with("osc-"), is_fade, stamped.received_frame,
                          stamped.requested_frame, request.at_frame});
  }
  return operations;
}

bool ConsoleFilter::is_within(ShowFrame first, ShowFrame second, Duration window) const {
  return std::abs(first - second) <= frame_rate_.count_frames(window);
}

ConsoleFilter::LastOperations ConsoleFilter::get_last_operations(const std::string& console) const {
  const auto found = last_operations_.find(console);
  return found == last_operations_.end() ? LastOperations() : found->second;
}

bool ConsoleFilter::is_same_command(const ConsoleOperation& copy,
                                    const ConsoleOperation& original) const {
  if (copy.content_hash != original.content_hash ||
      (!copy.cue_number.empty() && copy.cue_number != original.cue_number))
    return false;
  if (is_go(copy.verb) || copy.at_frame == original.at_frame) return true;
  // The OSC server drops a time tag that is due within the lead, so either may be immediate.
  if (!copy.at_frame) return original.at_frame <= copy.received_frame + lead_frames_;
  if (!original.at_frame) return copy.at_frame <= original.received_frame + lead_frames_;
  // The wall clocks of two voters can put one time tag into adjacent frames.
  return copy.is_osc && std::abs(*copy.at_frame - *original.at_frame) == 1;
}

std::optional<ConsoleFilter::Match> ConsoleFilter::find_original(const ConsoleOperation& copy,
                                                                 ShowFrame first_frame,
                                                                 ShowFrame last_frame,
                                                                 const Matches& excluded) const {
  for (const auto key : {compute_broadcast_key(copy.content_hash, copy.broadcast),
                         compute_console_key(copy.content_hash, copy.console)}) {
    auto expected = expected_copies_.lower_bound({key, first_frame});
    for (int count = 0; count < kMaxCandidateCount && expected != expected_copies_.end() &&
                        expected->key == key && expected->received_frame <= last_frame;
         ++count, ++expected) {
      const auto id = expected->original_id;
      // A command that took over past this fade may have undone it, so the copy runs in its order.
      if (copy.is_fade && id < get_last_operations(copy.console).without_fades) continue;
      if (is_same_command(copy, originals_.at(id).operation) &&
          std::ranges::none_of(
              excluded, [&](const auto& match) { return match && match->original_id == id; }))
        return Match{id};
    }
  }
  return std::nullopt;
}

std::optional<ConsoleFilter::Match> ConsoleFilter::find_first_press(
    const ConsoleOperation& operation) const {
  if (operation.verb != TransportVerb::kGo || !operation.cue_number.empty()) return std::nullopt;
  for (const auto& press : presses_) {
    if (press.content_hash == operation.content_hash && press.console == operation.console &&
        press.cue_number.empty() &&
        is_within(press.received_frame, operation.received_frame, kDoublePressWindow) &&
        is_within(press.requested_frame, operation.requested_frame, kDoublePressWindow))
      return Match{{press.index, SIZE_MAX}, true};
  }
  return std::nullopt;
}

ConsoleFilter::Matches ConsoleFilter::match_operations(
    const std::vector<ConsoleOperation>& operations, ShowFrame first_send_frame) const {
  const auto window = frame_rate_.count_frames(kCopyWindow);
  Matches matches;
  for (const auto& operation : operations) {
    const auto frame = operation.received_frame;
    auto match = find_original(operation, frame - window, frame + window, matches);
    if (!match) match = find_first_press(operation);
    const auto first_frame =
        std::max(first_send_frame - window, frame - frame_rate_.count_frames(kRetriedCopyWindow));
    if (!match && first_send_frame != ShowFrame() && !is_panic(operation.verb))
      match = find_original(operation, first_frame, first_send_frame + window, matches);
    matches.push_back(match);
  }
  return matches;
}

std::optional<ConsoleFilter::OperationId> ConsoleFilter::find_uncopied_operation(
    const StampedRequest& stamped, const ConsoleGroup* group,
    const std::vector<ConsoleOperation>& operations, const Matches& matches) const {
  if (group == nullptr) return std::nullopt;
  const auto& console = stamped.request.console;
  const bool is_fade = std::ranges::all_of(operations, &ConsoleOperation::is_fade);
  OperationId id;
  for (const auto& other : group->consoles) {
    const auto last_ids = get_last_operations(other);
    if (other != console) id = std::max(id, is_fade ? last_ids.any : last_ids.without_fades);
  }
  const auto original = originals_.find(id);
  if (original == originals_.end() || id < get_last_operations(console).any) return std::nullopt;
  const auto& last = original->second.operation;
  const bool is_copied =
      !expected_copies_.contains(
          {compute_console_key(last.content_hash, console), last.received_frame, id}) ||
      std::ranges::any_of(matches,
                          [&](const auto& match) { return match && match->original_id == id; });
  const auto age_frames = stamped.received_frame - last.received_frame;
  if (is_copied || age_frames > frame_rate_.count_frames(kCopyWindow)) return std::nullopt;
  return id;
}

bool ConsoleFilter::is_ambiguous(const ConsoleOperation& operation) const {
  return operation.cue_number.empty() && std::ranges::none_of(presses_, [&](const auto& press) {
           return press.content_hash == operation.content_hash &&
                  is_within(press.received_frame, operation.received_frame, kDoublePressWindow);
         });
}

std::optional<ConsoleFilter::Rejection> ConsoleFilter::find_rejection(
    const StampedRequest& stamped, const LoadedShow& show, ShowFrame first_send_frame,
    std::int64_t uncertainty_frames) const {
  const auto operations = list_operations(stamped, show);
  if (operations.empty()) return std::nullopt;
  const auto matches = match_operations(operations, first_send_frame);
  const auto* group = show.find_console_group(stamped.request.console);
  // A request runs whole or not at all. No GO may fire twice, and no new panic may be lost.
  std::optional<Rejection> duplicate_go;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const auto& operation = operations[index];
    const auto& match = matches[index];
    if (is_panic(operation.verb)) {
      if (!match) return std::nullopt;
      // A copy that undoes nothing runs too, so that it mutes if the original cannot run.
      const auto panic_index = match->original_id.first;
      const bool is_own = last_playback_.sender_hash == hash_sender(stamped.request, group);
      if ((is_own ? other_playback_ : last_playback_).index > panic_index ||
          (operations.size() == 1 && last_playback_.index < panic_index))
        return std::nullopt;
    } else if (match && is_go(operation.verb) && !duplicate_go) {
      // A stalled stream gives one time to GOs that were far apart.
      const bool may_be_apart = match->is_double_press &&
                                uncertainty_frames > frame_rate_.count_frames(kDoublePressWindow);
      duplicate_go = {.index = match->original_id.first};
      if (may_be_apart || is_ambiguous(operation)) duplicate_go->ambiguous_operation_index = index;
    }
  }
  if (duplicate_go) return duplicate_go;
  if (std::ranges::all_of(matches, &std::optional<Match>::has_value))
    return Rejection{.index = matches.back().value().original_id.first};
  const auto uncopied = find_uncopied_operation(stamped, group, operations, matches);
  if (!uncopied) return std::nullopt;
  return Rejection{RefusalReason::kConsoleNotFollowed, uncopied->first, std::nullopt,
                   originals_.at(*uncopied).operation.received_frame,
                   std::ranges::all_of(operations, &ConsoleOperation::is_fade)};
}

std::vector<LogIndex> ConsoleFilter::list_copied_gos(const StampedRequest& stamped,
                                                     ShowFrame last_frame,
                                                     const LoadedShow& show) const {
  const auto window = frame_rate_.count_frames(kCopyWindow);
  Matches matches;
  std::vector<LogIndex> indexes;
  for (const auto& operation : list_operations(stamped, show)) {
    if (!fires_cue(operation.verb)) continue;
    while (const auto match = find_original(operation, stamped.received_frame - window,
                                            last_frame + window, matches)) {
      matches.push_back(match);
      indexes.push_back(match->original_id.first);
    }
  }
  return indexes;
}

std::optional<LogIndex> ConsoleFilter::find_skipped_request(ShowFrame frame) const {
  for (const auto& operation : std::views::reverse(skipped_)) {
    if (!is_within(operation.received_frame, frame, kCopyWindow) &&
        is_within(operation.received_frame, frame, kSkipAlarmDuration))
      return operation.index;
  }
  return std::nullopt;
}

bool ConsoleFilter::add_accepted(LogIndex index, const StampedRequest& stamped,
                                 const LoadedShow& show) {
  const auto& request = stamped.request;
  const auto* group = show.find_console_group(request.console);
  if (!request.request_id.empty() && is_undone_by_panic(request)) {
    const auto previous = std::exchange(last_playback_, {hash_sender(request, group), index});
    if (previous.sender_hash != last_playback_.sender_hash) other_playback_ = previous;
  }
  auto operations = list_operations(stamped, show);
  const auto matches = match_operations(operations, {});
  // A panic runs even if its console cannot take over.
  const bool is_followed =
      group != nullptr && !(has_verb(request, is_panic) &&
                            find_uncopied_operation(stamped, group, operations, matches));
  bool has_original = false;
  for (std::size_t offset = 0; offset < operations.size(); ++offset) {
    auto& operation = operations[offset];
    if (operation.verb == TransportVerb::kStartPerformance) skipped_.clear();
    if (operation.verb == TransportVerb::kStop || is_panic(operation.verb))
      stop_frame_ = std::max(stop_frame_, operation.received_frame);
    if (const auto& match = matches[offset]) {
      add_copy(std::move(operation), *match);
      continue;
    }
    has_original = true;
    operation.index = index;
    add_press(operation);
    if (stamped.resolution)
      operation.cue_number = stamped.resolution->operations.at(offset).cue_number;
    if (is_followed) {
      auto& last_ids = last_operations_[request.console];
      last_ids.any = {index, offset};
      if (!operation.is_fade) last_ids.without_fades = last_ids.any;
    }
    add_original({index, offset}, {std::move(operation)}, group);
  }
  const auto oldest_frame = stamped.received_frame - frame_rate_.count_frames(kRetentionTime);
  for (const auto& [ids, max_count] :
       {std::pair(&go_ids_, kMaxGoCount), std::pair(&command_ids_, kMaxCommandCount)}) {
    for (; !ids->empty(); ids->pop_front()) {
      const auto oldest = originals_.find(ids->front());
      if (oldest != originals_.end() && ids->size() <= max_count &&
          oldest->second.operation.received_frame >= oldest_frame)
        break;
      remove_original(ids->front());
    }
  }
  return has_original && is_followed &&
         std::exchange(followed_consoles_[group->name], request.console) != request.console;
}

void ConsoleFilter::add_rejected(LogIndex index, const StampedRequest& stamped,
                                 const LoadedShow& show) {
  auto operations = list_operations(stamped, show);
  const auto matches = match_operations(operations, stamped.target_frame);
  const bool is_double_press = std::ranges::any_of(
      matches, [](const auto& match) { return match && match->is_double_press; });
  for (std::size_t offset = 0; offset < operations.size(); ++offset) {
    if (const auto& match = matches[offset]) {
      add_copy(std::move(operations[offset]), *match);
    } else if (!is_double_press) {
      skipped_.emplace_back(std::move(operations[offset])).index = index;
      if (skipped_.size() > kMaxGoCount) skipped_.pop_front();
    }
  }
}

void ConsoleFilter::remove_accepted(LogIndex index) {
  std::erase_if(presses_, [&](const auto& press) { return press.index == index; });
  for (auto original = originals_.lower_bound({index, 0});
       original != originals_.end() && original->first.first == index;)
    remove_original((original++)->first);
}

void ConsoleFilter::add_original(OperationId id, Original original, const ConsoleGroup* group) {
  if (group == nullptr && original.operation.broadcast.datagram_hash.empty()) return;
  const auto& operation = originals_.emplace(id, std::move(original)).first->second.operation;
  (is_go(operation.verb) || is_panic(operation.verb) ? go_ids_ : command_ids_).push_back(id);
  expect_broadcast_copies(id, operation);
  if (group == nullptr) return;
  for (const auto& console : group->consoles) {
    if (console == operation.console) continue;
    auto early_copy = std::ranges::find_if(skipped_, [&](const ConsoleOperation& skipped) {
      return is_same_command(skipped, operation) && skipped.console == console &&
             is_within(skipped.received_frame, operation.received_frame, kCopyWindow);
    });
    if (early_copy == skipped_.end()) {
      expect_copy(id, compute_console_key(operation.content_hash, console));
    } else {
      skipped_.erase(early_copy);
    }
  }
}

void ConsoleFilter::add_copy(ConsoleOperation copy, const Match& match) {
  if (match.is_double_press) return;
  const auto id = match.original_id;
  const auto frame = originals_.at(id).operation.received_frame;
  expected_copies_.erase({compute_console_key(copy.content_hash, copy.console), frame, id});
  const auto key = compute_broadcast_key(copy.content_hash, copy.broadcast);
  // A backup console's own broadcast reaches the other voters too.
  if (expected_copies_.erase({key, frame, id}) == 0) expect_broadcast_copies(id, copy);
  copy.index = id.first;
  add_press(copy);
}

void ConsoleFilter::add_press(const ConsoleOperation& operation) {
  if (!is_go(operation.verb)) return;
  presses_.push_back(operation);
  const auto oldest_frame = operation.received_frame - frame_rate_.count_frames(kRetentionTime);
  while (presses_.size() > kMaxGoCount || presses_.front().received_frame < oldest_frame)
    presses_.pop_front();
}

void ConsoleFilter::expect_copy(OperationId id, std::uint64_t key) {
  auto& original = originals_.at(id);
  original.copy_keys.push_back(key);
  expected_copies_.insert({key, original.operation.received_frame, id});
}

void ConsoleFilter::expect_broadcast_copies(OperationId id, const ConsoleOperation& operation) {
  auto source = operation.broadcast;
  if (source.datagram_hash.empty()) return;
  for (std::size_t voter = 0; voter < voter_count_; ++voter) {
    source.voter = std::to_string(voter);
    if (source != operation.broadcast)
      expect_copy(id, compute_broadcast_key(operation.content_hash, source));
  }
}

void ConsoleFilter::remove_original(OperationId id) {
  const auto original = originals_.extract(id);
  if (!original) return;
  for (const auto key : original.mapped().copy_keys)
    expected_copies_.erase({key, original.mapped().operation.received_frame, id});
}

}  // namespace cuelock
