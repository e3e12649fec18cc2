#pragma once

#include <boost/json/object.hpp>
#include <optional>

namespace cuelock {

/// The fields of `current` that differ from `previous`, in the format of the event `status_changes`
/// in docs/reference/websocket.md. Unset if an object has lost a field, which that format cannot
/// express.
[[nodiscard]] std::optional<boost::json::object> find_json_changes(
    const boost::json::object& previous, const boost::json::object& current);

}  // namespace cuelock
