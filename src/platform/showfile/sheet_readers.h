#pragma once

// One reader per kind of cue sheet. Each throws SheetError.

#include "showfile/list_builder.h"

namespace cuelock {

/// A spreadsheet with one row per action. Reaper's marker list is one with a "Start" column.
[[nodiscard]] SheetContent read_spreadsheet(const CsvTable& table, const Rig& rig,
                                            const ImportOptions& options);

/// Whether `row` is the header of a section of an Eos export.
[[nodiscard]] bool is_eos_header(const CsvRow& row);
[[nodiscard]] SheetContent read_eos_export(CsvTable table, const Rig& rig,
                                           const ImportOptions& options);

}  // namespace cuelock
