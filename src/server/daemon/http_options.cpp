#include "daemon/http_options.h"

#include "config/endpoints.h"

namespace cuelock {

HttpServerOptions make_http_options(const ClusterConfig& config, const NodeConfig& node) {
  HttpServerOptions options{.host = node.host,
                            .second_host = node.second_host,
                            .port = node.http_port,
                            .operator_token = config.operator_token,
                            .viewer_token = config.viewer_token,
                            .tls = config.tls};
  for (const auto& peer : list_endpoints(config)) {
    if (peer.http_port != 0)
      options.node_urls.push_back({peer.name, peer.role, peer.list_http_urls()});
  }
  return options;
}

}  // namespace cuelock
