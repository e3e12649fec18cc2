#include "report/cue_labels.h"

#include "wire/operation_codec.h"

namespace cuelock::report {

CueLabels::CueLabels(const Log& log) {
  std::map<CueKey, std::string> loading_labels;
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    const Operation operation = decode_entry(log.get_entry(index));
    const auto* stamped = std::get_if<StampedRequest>(&operation);
    if (stamped == nullptr) continue;
    const auto* part = std::get_if<ShowPart>(&stamped->request.command);
    if (part == nullptr) continue;

    if (part->part_index == 0) loading_labels.clear();
    for (const CueList& list : part->fragment.lists) {
      for (const ShowCue& cue : list.cues) loading_labels[{list.name, cue.number}] = cue.label;
    }
    if (!part->is_last) continue;
    for (const auto& [key, label] : loading_labels) {
      if (find_label(key.first, key.second, index) != label) labels_[key][index] = label;
    }
  }
}

std::string CueLabels::find_label(const std::string& list, const std::string& cue_number,
                                  LogIndex index) const {
  const auto cue = labels_.find({list, cue_number});
  if (cue == labels_.end()) return {};
  const auto label = cue->second.lower_bound(index);
  return label == cue->second.end() ? std::string() : label->second;
}

}  // namespace cuelock::report
