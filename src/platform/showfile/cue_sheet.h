#pragma once

// Imports spreadsheets, Eos exports and Reaper markers; docs/operating/cue-sheets.md describes
// each.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/show.h"

namespace cuelock {

inline constexpr std::size_t kMaxCueSheetBytes = 32U << 20U;

struct ImportOptions {
  /// Supplies the groups and the other lists. An imported list replaces the one with its name.
  Show base;
  /// An iconv name. A UTF-16 byte-order mark overrides it.
  std::string encoding = "UTF-8";
  /// For cues whose row names no list.
  std::string list_name = "main";
  /// Both default to those of the replaced list, and the source then to "main".
  std::optional<std::string> timecode_source;
  std::optional<TimecodeRate> timecode_rate;
  /// HH:MM:SS:FF, added to every trigger.
  std::string timecode_offset = "00:00:00:00";
};

struct ImportedShow {
  /// Has passed validate_show.
  Show show;
  /// One line for each kind of column or row that was not imported.
  std::vector<std::string> notices;
};

/// An error names the row and the column.
[[nodiscard]] Result<ImportedShow> import_cue_sheet(std::string_view bytes, const Rig& rig,
                                                    const ImportOptions& options);

}  // namespace cuelock
