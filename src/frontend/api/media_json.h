#pragma once

#include "api/json_reader.h"
#include "api/name_index.h"
#include "model/status.h"

namespace cuelock {

/// The verified fraction of the bytes, from 0 to 1.
[[nodiscard]] double compute_progress(const MediaStatus& status);

/// The fields media_version, previous_media_version and players of GET /v1/status.
[[nodiscard]] boost::json::object encode_media_fields(const ClusterStatus& status, const Rig& rig);
void read_media_fields(ObjectReader& reader, const NameIndex& names, ClusterStatus& status);

}  // namespace cuelock
