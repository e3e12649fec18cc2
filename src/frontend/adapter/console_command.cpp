#include "adapter/console_command.h"

namespace cuelock {

std::optional<TransportOperation> find_console_operation(const Show& show, TransportVerb verb,
                                                         std::string_view list_number,
                                                         std::string_view cue_number) {
  TransportOperation operation{.verb = verb, .cue_number = normalize_cue_number(cue_number)};
  const bool is_default_list = list_number.empty() || list_number == "1";
  // This voter may be recovering its log, so it must refuse the cue visibly and not ignore it.
  if (show.lists.empty()) {
    if (!is_default_list) operation.list = list_number;
    return operation;
  }
  auto list = std::ranges::find(show.lists, list_number, &CueList::name);
  if (list == show.lists.end()) {
    if (!is_default_list) return std::nullopt;
    list = show.lists.begin();
  }
  if (!operation.cue_number.empty() &&
      std::ranges::find(list->cues, operation.cue_number, &ShowCue::number) == list->cues.end()) {
    return std::nullopt;
  }
  operation.list = list->name;
  return operation;
}

std::vector<TransportOperation> make_reset_operations(const Show& show) {
  std::vector<TransportOperation> operations{{TransportVerb::kStop}};
  for (const auto& list : show.lists)
    operations.push_back({TransportVerb::kSetPlayhead, list.name});
  return operations;
}

}  // namespace cuelock
