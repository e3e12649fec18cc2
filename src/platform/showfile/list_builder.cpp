#include "showfile/list_builder.h"

#include <fmt/format.h>

namespace cuelock {

ListBuilder::ListBuilder(std::string_view name, const ImportOptions& options)
    : options_(options), list_{.name = std::string(name)} {
  const auto base_list = std::ranges::find(options.base.lists, name, &CueList::name);
  if (base_list != options.base.lists.end()) base_list_ = &*base_list;
  if (base_list_ != nullptr && !base_list_->timecode_source.empty()) {
    timecode_source_ = base_list_->timecode_source;
    timecode_rate_ = base_list_->timecode_rate;
  }
  if (options.timecode_source) timecode_source_ = *options.timecode_source;
  if (options.timecode_rate) timecode_rate_ = options.timecode_rate;
}

ShowCue& ListBuilder::add_cue(const SheetCell& number_cell) {
  const auto [entry, is_new] = locations_.emplace(
      number_cell.read_cue_number(), CueLocation{list_.cues.size(), number_cell.get_row_number()});
  if (!is_new) {
    number_cell.reject_value(fmt::format(
        "row {} also has the cue number {:?}; trailing zeros do not count, so 1.10 equals 1.1",
        entry->second.row_number, entry->first));
  }
  return list_.cues.emplace_back(ShowCue{.number = entry->first});
}

ShowCue* ListBuilder::find_cue(const std::string& number) {
  const auto entry = locations_.find(number);
  return entry == locations_.end() ? nullptr : &list_.cues[entry->second.cue_index];
}

TimecodeRate ListBuilder::get_timecode_rate(const SheetCell& trigger_cell) const {
  if (!timecode_rate_) trigger_cell.reject_value("a timecode trigger requires --timecode-rate");
  return *timecode_rate_;
}

void ListBuilder::set_trigger(ShowCue& cue, const SheetCell& trigger_cell,
                              std::int64_t frame_number) {
  const TimecodeRate rate = get_timecode_rate(trigger_cell);
  const auto offset = parse_trigger(options_.timecode_offset, rate);
  if (!offset) throw SheetError("--timecode-offset: " + offset.error().message);
  const auto trigger =
      trigger_cell.require_value(make_timecode(Timecode{rate, frame_number}.get_label(), rate));
  offset_frames_ = *offset;
  cue.timecode_frame = trigger.add_frames(offset_frames_).frame_number;
  list_.timecode_source = timecode_source_;
  list_.timecode_rate = rate;
}

void ListBuilder::sort_by_trigger() {
  std::ranges::stable_sort(list_.cues, {}, [&](const ShowCue& cue) {
    const bool is_after_midnight = cue.timecode_frame && *cue.timecode_frame < offset_frames_;
    return std::pair(is_after_midnight, cue.timecode_frame);
  });
}

void ListBuilder::copy_base_cues() {
  if (base_list_ == nullptr) return;
  for (const ShowCue& base_cue : base_list_->cues) {
    locations_.emplace(base_cue.number, CueLocation{list_.cues.size(), 0});
    list_.cues.emplace_back(base_cue).timecode_frame.reset();
  }
}

void ListBuilder::copy_base_actions() {
  if (base_list_ == nullptr) return;
  for (const ShowCue& base_cue : base_list_->cues) {
    if (ShowCue* cue = find_cue(base_cue.number)) {
      cue->actions = base_cue.actions;
      cue->surface_names = base_cue.surface_names;
      cue->is_disabled = base_cue.is_disabled;
      cue->disabled_actions = base_cue.disabled_actions;
    }
  }
}

ListBuilder& SheetContent::select_list(const SheetCell& name_cell, const ImportOptions& options) {
  std::string name(name_cell.is_empty() ? options.list_name : name_cell.get_text());
  if (name.find_first_not_of("0123456789.") == std::string::npos) name = normalize_cue_number(name);
  const auto list = std::ranges::find(lists, name, &ListBuilder::get_name);
  if (list != lists.end()) return *list;
  if (lists.size() == kMaxListCount) {
    name_cell.reject_value(fmt::format("a show may have at most {} lists", kMaxListCount));
  }
  return lists.emplace_back(name, options);
}

void SheetContent::record_omission(std::string_view description, const SheetCell& cell) {
  ++omissions.emplace(description, Omission{cell.get_row_number()}).first->second.row_count;
}

}  // namespace cuelock
