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
  for (const Ipv4Address address : config.control.floating_addresses) {
    const auto host = format_ipv4_address(address);
    if (node.role == Role::kVoter) options.floating_hosts.push_back(host);
    for (const NodeId id : config.rig.list_nodes(Role::kVoter)) {
      NodeConfig voter = config.get_node(id);
      voter.host = host;
      if (auto url = voter.get_http_url(); std::ranges::count(options.floating_urls, url) == 0)
        options.floating_urls.push_back(std::move(url));
    }
  }
  return options;
}

}  // namespace cuelock
