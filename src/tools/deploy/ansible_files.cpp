#include "deploy/ansible_files.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>

#include "config/endpoints.h"
#include "system/files.h"

namespace cuelock {
namespace {

constexpr auto kAnsibleFiles = std::to_array<std::pair<std::string_view, std::string_view>>({
#include "ansible_files.inc"
});

boost::json::object make_inventory(const RigPlan& plan,
                                   std::span<const NodeConfig> former_endpoints) {
  boost::json::object hosts;
  boost::json::object sink_hosts;
  boost::json::object former_hosts;
  for (const NodeConfig& endpoint : former_endpoints)
    former_hosts[endpoint.host] = {{"units", boost::json::array()}};
  for (const auto& [name, host] : plan.hosts) {
    boost::json::array units;
    for (const std::string& endpoint : host.endpoints) {
      const NodeId id = find_endpoint(plan.config, endpoint).value().id;
      units.emplace_back(format_unit_name(plan.config.get_process_name(id)));
      if (plan.config.rig.is_sink(id)) sink_hosts[name] = nullptr;
    }
    hosts[name] = {{"ansible_host", host.address}, {"units", std::move(units)}};
    former_hosts.erase(host.address);
    former_hosts.erase(host.second_address);
  }
  const boost::json::object variables{{"cluster_id", plan.config.cluster_id},
                                      {"rig_revision", plan.config.rig.revision},
                                      {"ansible_python_interpreter", "/usr/bin/python3"},
                                      {"ansible_pipelining", true}};
  return {{"all", {{"vars", variables}}},
          {"rig_hosts", {{"hosts", std::move(hosts)}}},
          {"sink_hosts", {{"hosts", std::move(sink_hosts)}}},
          {"former_hosts", {{"hosts", std::move(former_hosts)}}}};
}

}  // namespace

std::string format_unit_name(std::string_view endpoint_name) {
  return fmt::format("cuelock@{}.service", endpoint_name);
}

void write_ansible_files(const RigPlan& plan, std::span<const NodeConfig> former_endpoints,
                         const std::filesystem::path& directory) {
  write_file(directory / "inventory.json",
             serialize(make_inventory(plan, former_endpoints)) + "\n");
  for (const auto& [name, content] : kAnsibleFiles) write_file(directory / name, content);
}

}  // namespace cuelock
