#pragma once

#include <span>
#include <string_view>

#include "base/result.h"
#include "model/media.h"

namespace cuelock {

/// The only element of `versions` whose digits start with `prefix`, in either letter case.
[[nodiscard]] Result<MediaVersion> resolve_version_prefix(std::string_view prefix,
                                                          std::span<const MediaVersion> versions);

}  // namespace cuelock
