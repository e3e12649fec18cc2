#pragma once

#include "config/cluster_config.h"
#include "http/http_server.h"

namespace cuelock {

[[nodiscard]] HttpServerOptions make_http_options(const ClusterConfig& config,
                                                  const NodeConfig& node);

}  // namespace cuelock
