#pragma once

#include <boost/json/object.hpp>

#include "model/show_status.h"

namespace cuelock {

/// The body of GET /v1/show.
[[nodiscard]] boost::json::object encode_show(const Show& show, const Rig& rig);

/// Adds the fields of GET /v1/status that only voters have.
void add_show_status(const ShowStatus& status, const Rig& rig, boost::json::object& json);

}  // namespace cuelock
