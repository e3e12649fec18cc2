#include "base/hash.h"
#include "model/request.h"

namespace cuelock {
namespace {

/// A part takes each voter about as long as a burst of cues, so a load delays no cue by more.
constexpr std::size_t kPartBytes = 48U << 10U;
constexpr std::size_t kCueOverheadBytes = 12;
constexpr std::size_t kActionOverheadBytes = 18;

std::uint64_t hash_show(const Show& show) {
  auto hash = hash_bytes(show.name);
  for (const auto& group : show.surface_groups)
    hash = hash_bytes(group.surfaces.get_bitmap(), hash_bytes(group.name, hash));
  for (const auto& group : show.console_groups) {
    for (const auto& console : group.consoles)
      hash = hash_bytes(console, hash_bytes(group.name, hash));
  }
  for (const auto& list : show.lists) {
    hash = hash_integers(hash, hash_bytes(list.name), hash_bytes(list.timecode_source),
                         list.timecode_rate);
    for (const auto& cue : list.cues) {
      hash = hash_integers(hash_actions(cue.actions, hash), hash_bytes(cue.number),
                           hash_bytes(cue.label), cue.pre_wait_frames, cue.continuation,
                           cue.post_wait_frames, cue.timecode_frame.value_or(-1));
      if (cue.is_disabled) hash = hash_actions(cue.disabled_actions, hash + 1);
    }
  }
  return hash;
}

std::vector<Show> make_fragments(const Show& show) {
  std::vector<Show> fragments{
      {show.name, {}, show.surface_groups, show.console_groups, show.asset_name_hashes}};
  std::size_t byte_count = show.asset_name_hashes.size() * sizeof(std::uint32_t);
  for (const auto& list : show.lists) {
    const CueList empty_list{list.name, {}, list.timecode_source, list.timecode_rate};
    fragments.back().lists.push_back(empty_list);
    for (const auto& cue : list.cues) {
      if (byte_count >= kPartBytes) {
        fragments.push_back({.lists = {empty_list}});
        byte_count = 0;
      }
      fragments.back().lists.back().cues.push_back(cue);
      byte_count += kCueOverheadBytes + cue.number.size() + cue.label.size();
      for (const auto& action : cue.get_authored_actions())
        byte_count += kActionOverheadBytes + action.surfaces.get_bitmap().size();
      for (const auto& names : cue.surface_names) byte_count += 2 + names.size();
    }
  }
  // The leader checks them again, because another version may be activated during the load.
  fragments.back().asset_name_hashes = show.asset_name_hashes;
  return fragments;
}

}  // namespace

std::vector<Request> split_show(const Show& show, const std::string& request_id,
                                const std::string& console) {
  const auto load_id = hash_bytes(request_id, hash_show(show));
  auto fragments = make_fragments(show);
  std::vector<Request> requests;
  for (std::size_t index = 0; index < fragments.size(); ++index) {
    const bool is_last = index + 1 == fragments.size();
    requests.push_back({is_last ? request_id : fmt::format("show-{:016x}-{}", load_id, index),
                        console, ShowPart{load_id, index, is_last, std::move(fragments[index])}});
  }
  return requests;
}

}  // namespace cuelock
