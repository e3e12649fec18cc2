#include "client/version_prefix.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

namespace cuelock {

Result<MediaVersion> resolve_version_prefix(std::string_view prefix,
                                            std::span<const MediaVersion> versions) {
  std::vector<std::string> names;
  std::vector<MediaVersion> matches;
  for (const MediaVersion version : versions) {
    names.push_back(format_media_version(version));
    if (!prefix.empty() && boost::istarts_with(names.back(), prefix)) matches.push_back(version);
  }
  if (matches.size() == 1) return matches.front();
  return make_error(
      "VERSION is {:?}; it must be a prefix of exactly one version on this machine: {}", prefix,
      fmt::join(names, ", "));
}

}  // namespace cuelock
