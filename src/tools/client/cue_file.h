#pragma once

#include <boost/json/object.hpp>
#include <filesystem>
#include <string>
#include <vector>

#include "api/name_index.h"
#include "model/request.h"

namespace cuelock {

/// An id with 64 random bits.
[[nodiscard]] std::string generate_request_id();

/// Reads cues and arrays of cues from a file or pipe in UTF-8 or UTF-16. `overrides` replace fields
/// of every cue, and a cue without a request_id gets a random one. One bad cue fails the whole
/// file.
[[nodiscard]] Result<std::vector<Request>> read_cue_file(const std::filesystem::path& path,
                                                         const boost::json::object& overrides,
                                                         const NameIndex& names);

}  // namespace cuelock
