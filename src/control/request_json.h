#pragma once

#include <boost/json/value.hpp>
#include <string_view>

#include "control/name_index.h"
#include "model/request.h"

namespace cuelock {

// Each decoder refuses unknown fields and wrong types, then applies validate_request. An error
// names the field, such as actions[2].asset, and its value.
[[nodiscard]] Result<Request> decode_cue(const boost::json::value& json, const NameIndex& names);
[[nodiscard]] Result<Request> decode_cancel(const boost::json::value& json, const NameIndex& names);
[[nodiscard]] Result<Request> decode_service_change(const boost::json::value& json,
                                                    const NameIndex& names);
[[nodiscard]] Result<Request> decode_media_switch(const boost::json::value& json,
                                                  const NameIndex& names);
/// The inverse of encode_request. It selects the decoder by the fields that are present.
[[nodiscard]] Result<Request> decode_request(const boost::json::value& json,
                                             const NameIndex& names);

/// The HTTP body of a valid request. It lists surfaces by name and omits default values.
[[nodiscard]] boost::json::object encode_request(const Request& request, const Rig& rig);
[[nodiscard]] boost::json::array encode_actions(const Cue& cue, const Rig& rig);

}  // namespace cuelock
