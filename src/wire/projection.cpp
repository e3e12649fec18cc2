#include "wire/projection.h"

#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// A projection is a series of varints, each a value and one of these. The first two set the term
/// and frame of the following entries. The others are an entry, followed by that many bytes.
enum ItemType : std::uint8_t { kTerm, kFrame, kCue, kUntimedEntry, kTimedEntry, kItemTypeCount };

constexpr std::size_t kMaxEntryOverheadBytes = 24;
/// Bounds the time for which a node projects before it reads its sockets again.
constexpr std::int64_t kMaxEntryCount = 1024;

void append_varint(std::string& output, std::uint64_t value) {
  protozero::add_varint_to_buffer(&output, value);
}

std::int64_t take_varint(std::string_view& input) {
  const char* next = input.begin();
  const auto value = protozero::decode_varint(&next, input.end());
  input = {next, input.end()};
  return static_cast<std::int64_t>(value);
}

void append_item(std::string& output, ItemType type, std::uint64_t value) {
  append_varint(output, (value * kItemTypeCount) + type);
}

/// One byte for the type, the layer and the loop flag, then only the fields that the type uses.
void append_action(std::string& output, const Action& action) {
  using enum ActionType;
  const auto type = action.type;
  output +=
      static_cast<char>((((static_cast<std::size_t>(type) * kLayerCount) + action.layer) * 2) +
                        (action.loop ? 1 : 0));
  if (type == kPlay) append_varint(output, action.asset.value);
  if (type == kPlay || type == kSeek) append_varint(output, action.position_frames);
  if (type == kFade || type == kLevel) append_varint(output, action.opacity);
  if (type == kFade) append_varint(output, action.duration_frames);
}

}  // namespace

Action take_projected_action(std::string_view& payload) {
  using enum ActionType;
  const std::size_t header = static_cast<std::uint8_t>(payload.front());
  payload.remove_prefix(1);
  const auto type = static_cast<ActionType>(header / 2 / kLayerCount);
  Action action{.type = type, .layer = header / 2 % kLayerCount, .loop = header % 2 == 1};
  if (type == kPlay) action.asset = AssetId(take_varint(payload));
  if (type == kPlay || type == kSeek) action.position_frames = take_varint(payload);
  if (type == kFade || type == kLevel) action.opacity = take_varint(payload);
  if (type == kFade) action.duration_frames = take_varint(payload);
  return action;
}

std::string project_actions(std::span<const Action> actions, SurfaceId surface) {
  std::string payload;
  for (const auto& action : actions) {
    if (action.surfaces.contains(surface)) append_action(payload, action);
  }
  return payload;
}

LogProjector::LogProjector(const Log& log, LogIndex after, LogIndex last)
    : log_(log), after_(after) {
  last = std::min(last, after + kMaxEntryCount);
  entries_.reserve(last - after);
  actions_.reserve(2 * (last - after));
  for (std::size_t byte_count = 0;
       get_last_index() < last && byte_count < kMaxTrainLength * kDatagramPayloadBudget;) {
    byte_count += add_entry(log.get_entry(get_last_index() + 1));
  }
}

std::size_t LogProjector::add_entry(const LogEntry& entry) {
  auto& added = entries_.emplace_back(
      Entry{entry.term, entry.timed, entry.cue_frame, actions_.size(), entry.payload.get_view()});
  auto byte_count = kMaxEntryOverheadBytes;
  if (entry.is_projected_cue()) return byte_count + added.payload.size();

  const auto operation = decode_entry(entry);
  const auto* stamped = std::get_if<StampedRequest>(&operation);
  if (const auto* cue = stamped != nullptr ? stamped->get_plain_cue() : nullptr) {
    for (const auto& action : cue->actions) {
      append_action(actions_.emplace_back(PackedAction{action.surfaces}).bytes, action);
      byte_count += actions_.back().bytes.size();
    }
    added = {entry.term, true, stamped->assigned_frame, actions_.size()};
  } else if (!entry.timed && !std::holds_alternative<Outcome>(operation)) {
    added.payload = {};
  }
  return byte_count + added.payload.size();
}

std::vector<ProjectedSlice> LogProjector::make_train(SurfaceId surface) const {
  std::vector<ProjectedSlice> train{{log_.get_position(after_)}};
  train.back().bytes.reserve(
      std::min(kDatagramPayloadBudget, entries_.size() * kMaxEntryOverheadBytes));
  Term term;
  ShowFrame frame;
  std::string own_actions;
  std::size_t action_index = 0;
  auto previous_index = after_;
  for (const auto& entry : entries_) {
    own_actions.clear();
    for (; action_index < entry.action_end; ++action_index) {
      if (actions_[action_index].surfaces.contains(surface))
        own_actions += actions_[action_index].bytes;
    }
    const auto payload = own_actions.empty() ? entry.payload : own_actions;
    if (const auto size = train.back().bytes.size();
        size > 0 && size + payload.size() + kMaxEntryOverheadBytes > kDatagramPayloadBudget) {
      train.push_back({log_.get_position(previous_index)});
      term = {};
      frame = {};
    }
    ++previous_index;

    auto& output = train.back().bytes;
    if (std::exchange(term, entry.term) != entry.term) append_item(output, kTerm, term.value);
    if (entry.cue_frame == ShowFrame()) {
      append_item(output, entry.timed ? kTimedEntry : kUntimedEntry, payload.size());
    } else {
      if (std::exchange(frame, entry.cue_frame) != entry.cue_frame)
        append_item(output, kFrame, frame.value);
      append_item(output, kCue, payload.size());
    }
    if (!payload.empty()) output += payload;
  }
  return train;
}

std::vector<LogEntry> expand_projection(const SharedBytes& bytes) {
  std::vector<LogEntry> entries;
  entries.reserve(std::min<std::size_t>(bytes.size(), kMaxEntryCount));
  Term term;
  ShowFrame frame;
  for (auto input = bytes.get_view(); !input.empty();) {
    const auto item = take_varint(input);
    const auto type = item % kItemTypeCount;
    const auto value = item / kItemTypeCount;
    if (type == kTerm) {
      term = Term(value);
    } else if (type == kFrame) {
      frame = ShowFrame(value);
    } else {
      const auto payload = input.substr(0, value);
      input.remove_prefix(payload.size());
      entries.push_back({term, type != kUntimedEntry, bytes.share_range(payload),
                         type == kCue ? frame : ShowFrame()});
    }
  }
  return entries;
}

}  // namespace cuelock
