#pragma once

// show.toml; docs/reference/show-file.md lists its keys. Each `rig` must have the assets of every
// media version that the show may use.

#include <string>
#include <string_view>

#include "model/show.h"

namespace cuelock {

inline constexpr std::string_view kShowFileName = "show.toml";
inline constexpr std::int64_t kShowFileVersion = 1;
inline constexpr std::size_t kMaxShowFileBytes = 64U << 20U;

struct ShowFile {
  Show show;
  /// The revision of the export from which the file was edited, or empty.
  std::string base_revision;
};

/// The result has passed validate_show. An error starts with `source_name` and the line. It takes
/// about 10 µs per cue, so a thread that forwards cues must not call it.
[[nodiscard]] Result<ShowFile> parse_show_file(std::string_view text, const Rig& rig,
                                               std::string_view source_name = kShowFileName);
[[nodiscard]] Result<Show> parse_show(std::string_view text, const Rig& rig,
                                      std::string_view source_name = kShowFileName);

/// The inverse of parse_show. `show` must have passed validate_show.
[[nodiscard]] std::string format_show(const Show& show, const Rig& rig,
                                      std::string_view base_revision = {});

/// A hash of the formatted show, so an export that is loaded again keeps its revision.
[[nodiscard]] std::string compute_revision(const Show& show, const Rig& rig);

/// The show of a new cluster: the list "main", with the manual cues 1 to 40.
[[nodiscard]] Show make_sample_show(const Rig& rig);

}  // namespace cuelock
