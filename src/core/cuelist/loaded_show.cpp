#include "cuelist/loaded_show.h"

#include <ranges>

namespace cuelock {
namespace {

constexpr std::int64_t kMaxEntriesBetweenParts = 65'536;

}  // namespace

std::vector<Action> list_remaining_clips(const ShowCue& cue) {
  std::vector<Action> clips;
  LayerSurfaces replaced;
  for (const auto& action : std::views::reverse(cue.actions)) {
    if (action.type > ActionType::kStop) continue;
    auto& surfaces = replaced.at(action.layer);
    if (action.type == ActionType::kPlay && !(action.surfaces - surfaces).empty())
      clips.emplace_back(action).surfaces = action.surfaces - surfaces;
    surfaces = surfaces | action.surfaces;
  }
  std::ranges::reverse(clips);
  return clips;
}

Playhead make_playhead(const CueList& list, std::size_t index) {
  return {index > 0 ? list.cues[index - 1].number : "",
          index < list.cues.size() ? list.cues[index].number : ""};
}

void LoadedShow::ListIndex::add_cue(const ShowCue& cue) {
  cue_indexes.emplace(cue.number, cue_indexes.size());
  const bool by_timecode = in_timecode_chain || cue.timecode_frame;
  in_timecode_chain = by_timecode && cue.continuation != Continuation::kNone;
  for (const auto& action : cue.actions) {
    if (action.type != ActionType::kPlay) continue;
    played.at(action.layer) = played.at(action.layer) | action.surfaces;
    if (by_timecode)
      played_by_timecode.at(action.layer) = played_by_timecode.at(action.layer) | action.surfaces;
  }
}

const LayerSurfaces& LoadedShow::get_played_layers(const CueList& list, bool timecode_only) const {
  const auto& index = list_indexes_.at(&list - show_.lists.data());
  return timecode_only ? index.played_by_timecode : index.played;
}

void LoadedShow::append_fragment(Show fragment, LogIndex index) {
  auto lists = std::exchange(fragment.lists, {});
  if (std::exchange(index_, index) == LogIndex()) show_ = std::move(fragment);
  for (auto& list : lists) {
    auto cues = std::exchange(list.cues, {});
    if (show_.lists.empty() || show_.lists.back().name != list.name) {
      show_.lists.push_back(std::move(list));
      list_indexes_.emplace_back();
    }
    for (auto& cue : cues) {
      list_indexes_.back().add_cue(cue);
      show_.lists.back().cues.push_back(std::move(cue));
    }
  }
}

const CueList* LoadedShow::find_list(const std::string& name, const std::string& cue_number) const {
  for (const auto& list : show_.lists) {
    if ((name.empty() || list.name == name) && (cue_number.empty() || find_cue(list, cue_number)))
      return &list;
  }
  return nullptr;
}

std::optional<std::size_t> LoadedShow::find_cue(const CueList& list,
                                                const std::string& number) const {
  const auto& indexes = list_indexes_.at(&list - show_.lists.data()).cue_indexes;
  const auto found = indexes.find(number);
  return found == indexes.end() ? std::nullopt : std::optional(found->second);
}

std::size_t LoadedShow::find_playhead(const CueList& list, const Playhead& playhead) const {
  if (const auto next = find_cue(list, playhead.next)) return *next;
  const auto previous = find_cue(list, playhead.previous);
  return previous ? *previous + 1 : 0;
}

void LoadedShow::remap_playhead(const std::string& list_name, Playhead& playhead) const {
  // A playhead that no command has moved stays at the top.
  if (const auto* list = find_list(list_name); list != nullptr && playhead != Playhead())
    playhead = make_playhead(*list, find_playhead(*list, playhead));
}

const ConsoleGroup* LoadedShow::find_console_group(const std::string& console) const {
  for (const auto& group : show_.console_groups) {
    if (std::ranges::count(group.consoles, console) > 0) return &group;
  }
  return nullptr;
}

bool ShowLoader::can_accept(const ShowPart& part) const {
  return part.part_index == 0 ||
         (is_loading() && part.load_id == load_id_ && part.part_index == part_count_);
}

void ShowLoader::add_part(ShowPart part, LogIndex index) {
  for (const auto& list : part.fragment.lists) {
    for (const auto& cue : list.cues) {
      if (cue.continuation != Continuation::kAutoFollow) continue;
      // Which clip is the longest depends on the media version at the time of the GO.
      for (const auto& clip : list_remaining_clips(cue))
        followed_surfaces_.at(clip.layer).insert(clip.surfaces.get_first());
    }
  }
  if (part.part_index == 0) staged_ = std::make_shared<LoadedShow>();
  load_id_ = part.load_id;
  part_count_ = part.part_index + 1;
  staged_->append_fragment(std::move(part.fragment), index);
  if (part.is_last) loaded_ = std::move(staged_);
}

void ShowLoader::expire_load(LogIndex index) {
  if (is_loading() && index - staged_->get_index() > kMaxEntriesBetweenParts) staged_.reset();
}

bool ShowLoader::affects_follows(const Cue& cue) const {
  return std::ranges::any_of(cue.actions, [&](const Action& action) {
    return action.type <= ActionType::kSeek &&
           !(action.surfaces & followed_surfaces_.at(action.layer)).empty();
  });
}

}  // namespace cuelock
