#include "wire/projection.h"

#include <protozero/buffer_string.hpp>
#include <protozero/varint.hpp>

#include "model/hold_rule.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// A projection is a series of varints, each a value and one of these. The first two set the term
/// and frame of the following entries. The others are an entry, followed by that many bytes.
enum ItemType : std::uint8_t { kTerm, kFrame, kCue, kUntimedEntry, kTimedEntry, kItemTypeCount };

/// Bounds the time for which a node projects before it reads its sockets again.
constexpr std::int64_t kMaxEntryCount = 2048;

/// Precedes the fields that few actions have. No action starts with this byte.
constexpr char kExtensionByte = '\xff';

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

void append_entry(std::string& output, ItemType type, std::string_view payload) {
  append_item(output, type, payload.size());
  output += payload;
}

/// One byte for the type, the layer and the loop flag, then only the fields that the type uses.
void append_action(std::string& output, const Action& action) {
  using enum ActionType;
  const auto type = action.type;
  const auto& region = action.region;
  if (action.layer == kMasterLayer || !region.is_whole() ||
      (action.replaces_clip() && action.duration_frames > 0)) {
    output += kExtensionByte;
    append_varint(output, action.layer);
    append_varint(output, action.duration_frames);
    for (const auto edge : {region.left, region.top, region.right, region.bottom})
      append_varint(output, edge);
  }
  const auto layer = action.layer % kLayerCount;
  output += static_cast<char>((((static_cast<std::size_t>(type) * kLayerCount) + layer) * 2) +
                              (action.loop ? 1 : 0));
  if (type == kPlay) append_varint(output, action.asset.value);
  if (type == kPlay || type == kSeek) append_varint(output, action.position_frames);
  if (type == kFade || type == kLevel) append_varint(output, action.opacity);
  if (type == kFade) append_varint(output, action.duration_frames);
}

}  // namespace

Action take_projected_action(std::string_view& payload) {
  using enum ActionType;
  Action action;
  auto& region = action.region;
  if (payload.front() == kExtensionByte) {
    payload.remove_prefix(1);
    action.layer = take_varint(payload);
    action.duration_frames = take_varint(payload);
    for (auto* edge : {&region.left, &region.top, &region.right, &region.bottom})
      *edge = static_cast<std::int32_t>(take_varint(payload));
  }
  const std::size_t header = static_cast<std::uint8_t>(payload.front());
  payload.remove_prefix(1);
  const auto type = static_cast<ActionType>(header / 2 / kLayerCount);
  action.type = type;
  action.layer = std::max(action.layer, header / 2 % kLayerCount);
  action.loop = header % 2 == 1;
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

LogProjector::LogProjector(const Rig& rig, const Log& log, LogIndex after, LogIndex last,
                           std::size_t max_bytes)
    : all_surfaces_(rig.get_all_surfaces()),
      max_bytes_(max_bytes),
      previous_(log.get_position(after)),
      last_(previous_),
      extra_bytes_(rig.surfaces.size()) {
  const auto count = std::min(last - after, kMaxEntryCount);
  partial_cues_.reserve(count);
  partial_surfaces_.reserve(count);
  actions_.reserve(2 * count);
  add_entries(log, last);
}

void LogProjector::add_entries(const Log& log, LogIndex last) {
  last = std::min(last, previous_.index + kMaxEntryCount);
  while (!is_full_ && last_.index < last) {
    const auto common_size = common_.size();
    const auto partial_count = partial_cues_.size();
    const auto max_extra_bytes = max_extra_bytes_;
    const auto& entry = log.get_entry(last_.index + 1);
    if (last_.term != entry.term || common_.empty()) append_item(common_, kTerm, entry.term.value);
    add_entry(entry);
    is_full_ = get_max_size() > max_bytes_;
    if (is_full_ && last_ != previous_) {
      common_.resize(common_size);
      partial_cues_.resize(partial_count);
      max_extra_bytes_ = max_extra_bytes;
    } else {
      last_ = {entry.term, last_.index + 1};
    }
  }
}

void LogProjector::add_entry(const LogEntry& entry) {
  if (entry.is_projected_cue()) {
    select_frame(entry.cue_frame);
    append_entry(common_, kCue, entry.payload.get_view());
    return;
  }
  if (!affects_timeline(entry)) {
    append_entry(common_, kUntimedEntry, {});
    return;
  }
  const auto operation = decode_entry(entry);
  const auto* stamped = std::get_if<StampedRequest>(&operation);
  if (entry.timed) {
    // A Reschedule gives earlier cues other frames, for which they must be held again.
    hold_surfaces_ = stamped != nullptr
                         ? hold_surfaces_ | find_hold_surfaces(*stamped, all_surfaces_)
                         : all_surfaces_;
  }
  if (const auto* cue = stamped != nullptr ? stamped->get_plain_cue() : nullptr) {
    select_frame(stamped->assigned_frame);
    add_cue(cue->actions);
  } else {
    append_entry(common_, entry.timed ? kTimedEntry : kUntimedEntry, entry.payload.get_view());
  }
}

void LogProjector::add_cue(const std::vector<Action>& actions) {
  std::string shared_actions;
  SurfaceSet surfaces;
  for (const auto& action : actions) {
    auto& packed = actions_.emplace_back(PackedAction{action.surfaces}).bytes;
    append_action(packed, action);
    if (action.surfaces == all_surfaces_) {
      shared_actions += packed;
    } else {
      surfaces = surfaces | action.surfaces;
      // A node with an earlier layout may lack an id.
      (action.surfaces & all_surfaces_).visit_members([&](SurfaceId surface) {
        max_extra_bytes_ = std::max(max_extra_bytes_, extra_bytes_[surface.value] += packed.size());
      });
    }
  }
  const auto begin_offset = common_.size();
  append_entry(common_, kCue, shared_actions);
  if (surfaces.empty()) return;
  partial_cues_.push_back(
      {begin_offset, common_.size(), actions_.size() - actions.size(), actions.size()});
  partial_surfaces_.push_back(surfaces);
}

void LogProjector::select_frame(ShowFrame frame) {
  if (std::exchange(frame_, frame) != frame) append_item(common_, kFrame, frame.value);
}

std::string LogProjector::project_entries(SurfaceId surface) const {
  std::string output;
  output.reserve(2 * common_.size());
  std::string own_actions;
  std::size_t offset = 0;
  for (std::size_t index = 0; index < partial_cues_.size(); ++index) {
    if (!partial_surfaces_[index].contains(surface)) continue;
    const auto& cue = partial_cues_[index];
    own_actions.clear();
    for (const auto& action : std::span(actions_).subspan(cue.first_action, cue.action_count)) {
      if (action.surfaces.contains(surface)) own_actions += action.bytes;
    }
    output.append(common_, offset, cue.begin_offset - offset);
    append_entry(output, kCue, own_actions);
    offset = cue.end_offset;
  }
  output.append(common_, offset);
  return output;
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
