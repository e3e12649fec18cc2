#pragma once

#include <boost/json/value.hpp>
#include <string_view>

#include "api/name_index.h"
#include "model/request.h"

namespace cuelock {

/// The inverse of encode_request. It infers the type of command from the fields that are present.
/// The result has passed validate_request; an error names the field and its value.
[[nodiscard]] Result<Request> parse_request(std::string_view text, const NameIndex& names);
[[nodiscard]] Result<Request> decode_request(const boost::json::value& json,
                                             const NameIndex& names);
[[nodiscard]] Result<Request> decode_cue(const boost::json::value& json, const NameIndex& names);

/// The HTTP body of a valid request other than a ShowPart. It omits default values.
[[nodiscard]] boost::json::object encode_request(const Request& request, const Rig& rig);
[[nodiscard]] boost::json::array encode_actions(const Cue& cue, const Rig& rig);

}  // namespace cuelock
