#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "base/state_fields.h"
#include "model/request.h"
#include "model/resolution.h"

namespace cuelock {

/// For each layer, a set of surfaces.
using LayerSurfaces = std::array<SurfaceSet, kLayerCount>;

/// The `play` actions of `cue`, each with only the surfaces, if any, on which no later action of
/// the cue replaces or stops its clip.
[[nodiscard]] std::vector<Action> list_remaining_clips(const ShowCue& cue);
[[nodiscard]] Playhead make_playhead(const CueList& list, std::size_t index);

/// A show with an index of its cue numbers.
class LoadedShow {
 public:
  /// `index` is the entry of the part.
  void append_fragment(Show fragment, LogIndex index);

  [[nodiscard]] const Show& get_show() const { return show_; }
  /// The entry of the last part.
  [[nodiscard]] LogIndex get_index() const { return index_; }
  /// Resolves TransportOperation::list.
  [[nodiscard]] const CueList* find_list(const std::string& name,
                                         const std::string& cue_number = {}) const;
  /// These three require a list of this show.
  [[nodiscard]] const LayerSurfaces& get_played_layers(const CueList& list,
                                                       bool timecode_only) const;
  [[nodiscard]] std::optional<std::size_t> find_cue(const CueList& list,
                                                    const std::string& number) const;
  [[nodiscard]] std::size_t find_playhead(const CueList& list, const Playhead& playhead) const;
  /// Renames `playhead`, from an earlier show, by the cues of this one. Keeps it if the list is
  /// gone.
  void remap_playhead(const std::string& list_name, Playhead& playhead) const;
  [[nodiscard]] const ConsoleGroup* find_console_group(const std::string& console) const;

 private:
  struct ListIndex {
    boost::unordered_flat_map<std::string, std::size_t> cue_indexes;
    LayerSurfaces played;
    LayerSurfaces played_by_timecode;
    bool in_timecode_chain = false;

    void add_cue(const ShowCue& cue);
  };

  Show show_;
  LogIndex index_;
  std::vector<ListIndex> list_indexes_;

  CUELOCK_STATE_FIELDS(show_, index_, list_indexes_)
};

/// Assembles shows from their parts, so that no single entry costs a voter much time.
class ShowLoader {
 public:
  [[nodiscard]] bool can_accept(const ShowPart& part) const;
  /// Requires `can_accept(part)`.
  void add_part(ShowPart part, LogIndex index);
  /// Abandons a load whose last part is long before the entry `index`.
  void expire_load(LogIndex index);

  /// While this is true, copies of the loader share mutable state.
  [[nodiscard]] bool is_loading() const { return staged_ != nullptr; }
  [[nodiscard]] const std::shared_ptr<const LoadedShow>& get_loaded() const { return loaded_; }
  /// Whether `cue` changes a layer on which any show so far may have started an auto-follow.
  [[nodiscard]] bool affects_follows(const Cue& cue) const;

 private:
  std::shared_ptr<const LoadedShow> loaded_ = std::make_shared<LoadedShow>();
  std::shared_ptr<LoadedShow> staged_;
  std::uint64_t load_id_ = 0;
  std::size_t part_count_ = 0;
  LayerSurfaces followed_surfaces_;

  CUELOCK_STATE_FIELDS(loaded_, staged_, load_id_, part_count_, followed_surfaces_)
};

}  // namespace cuelock
