// The reader translates the rig file to the root table of a cluster.toml and lets the reader of
// that file check it, so a setting has one definition for both files.

#include "deploy/rig_file.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <set>
#include <sstream>

#include "config/cluster_file.h"
#include "parsing/table_reader.h"
#include "showfile/show_names.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxHostCount = 2048;
constexpr std::array kRisks{kPlayersRisk, kVotersRisk, kSinksRisk};

/// A missing key gives an empty list.
std::vector<std::string> get_optional_strings(const TableReader& table, std::string_view key) {
  const auto* const array = table.get_toml_table().get_as<toml::array>(key);
  if (!table.contains(key) || (array != nullptr && array->empty())) return {};
  return table.get_strings(key);
}

class RigReader {
 public:
  RigReader(const TableReader& root, const std::string& cluster_id, RigFileUse use)
      : root_(root),
        is_new_cluster_(use == RigFileUse::kNewCluster),
        accepted_risks_(get_optional_strings(root, "accepted_risks")),
        cluster_{{"version", kClusterFileVersion},
                 {"cluster_id", cluster_id},
                 {"profile", get_profile_name(DirectoryProfile::kComplete)},
                 {"surfaces", toml::array()},
                 {"nodes", toml::table()},
                 {"spares", toml::table()}} {}

  RigPlan read_plan() && {
    for (const std::string& risk : accepted_risks_) {
      if (std::ranges::count(kRisks, risk) > 0) continue;
      root_.reject_key("accepted_risks",
                       fmt::format("has {:?}; expected one of {}", risk, fmt::join(kRisks, ", ")));
    }
    read_settings();
    read_hosts();
    read_voters();
    read_sinks();
    for (const TableReader& table : root_.get_tables("surfaces", kMaxSurfaceCount)) {
      read_surface(table);
    }
    read_spares();
    check_cluster_table();
    read_groups();
    format_cluster_files();
    return std::move(plan_);
  }

 private:
  void read_settings() {
    const TableReader settings = root_.get_table("settings");
    for (const auto& [key, value] : settings.get_toml_table()) {
      if (key == "rig_revision" || !cluster_.insert(key, value).second)
        settings.reject_key(key, "is not a setting");
    }
    // Every surface of a sink pair may have been removed.
    if (!is_new_cluster_) cluster_.insert("rig_revision", 1);
  }

  void read_hosts() {
    const TableReader hosts = root_.get_table("hosts");
    std::set<std::string> addresses;
    for (const std::string& name : hosts.list_names(kMaxHostCount)) {
      if (name == kOperatorDirectoryName) hosts.reject_key(name, "is a reserved name");
      const TableReader table = hosts.get_table(name);
      table.reject_unknown_keys({"address", "second_address", "rack"});
      RigHost& host = plan_.hosts[name];
      const auto read_address = [&](std::string_view key) {
        auto address = boost::to_lower_copy(boost::trim_copy(table.get_string(key)));
        check_host_address(table, key, address);
        if (!addresses.insert(address).second) table.reject_key(key, "is a duplicate");
        return address;
      };
      host.address = read_address("address");
      if (table.contains("second_address")) host.second_address = read_address("second_address");
      host.rack = boost::to_lower_copy(boost::trim_copy(table.get_text("rack")));
    }
  }

  RigHost& find_host(const TableReader& table, std::string_view key, const std::string& name) {
    const auto host = plan_.hosts.find(name);
    if (host == plan_.hosts.end()) {
      table.reject_key(key, fmt::format("has {:?}, which is not in the table hosts", name));
    }
    return host->second;
  }

  /// A spare has the ports of a voter.
  void add_endpoint(std::string_view table_name, const std::string& name, RigHost& host,
                    Role role) {
    const auto offset = kPortStride * std::ssize(host.endpoints);
    toml::table table{{"host", host.address}, {"cluster_port", kDefaultClusterPort + offset}};
    if (!host.second_address.empty()) table.insert("second_host", host.second_address);
    table.insert("rack", host.rack);
    if (role != Role::kPlayer) table.insert("http_port", kDefaultHttpPort + offset);
    if (role == Role::kVoter) table.insert("osc_port", kDefaultOscPort + offset);
    cluster_[table_name].as_table()->insert(name, std::move(table));
    host.endpoints.push_back(name);
    if (role != Role::kPlayer) host.profile = DirectoryProfile::kComplete;
  }

  void require_accepted_risk(const TableReader& table, std::string_view key, std::string_view risk,
                             const std::string& description) {
    if (std::ranges::find(accepted_risks_, risk) == accepted_risks_.end()) {
      table.reject_key(key, fmt::format("is unsafe: {}. Use another rack, or add \"{}\" to "
                                        "accepted_risks",
                                        description, risk));
    }
    plan_.risks.push_back(description);
  }

  void read_voters() {
    const auto names = root_.get_strings("voters");
    if (!is_valid_voter_count(names.size())) {
      root_.reject_key("voters", fmt::format("has {} hosts; it must have 1, 3 or 5", names.size()));
    }
    const Rig rig{.voter_count = names.size()};
    std::map<std::string, std::size_t> rack_counts;
    for (const NodeId voter : rig.list_nodes(Role::kVoter)) {
      RigHost& host = find_host(root_, "voters", names[voter.value]);
      add_endpoint("nodes", rig.get_node_name(voter), host, Role::kVoter);
      if (++rack_counts[host.rack] != (names.size() / 2) + 1) continue;
      require_accepted_risk(root_, "voters", kVotersRisk,
                            fmt::format("rack {:?} holds a majority of the voters", host.rack));
    }
  }

  void read_sinks() {
    const bool has_list = root_.contains("sinks");
    if (has_list && root_.contains("sink"))
      root_.reject_key("sink", "must not be given with sinks");
    const std::string_view key = has_list ? "sinks" : "sink";
    const auto names = has_list ? root_.get_strings(key) : std::vector{root_.get_string(key)};
    if (!is_valid_sink_count(names.size())) {
      root_.reject_key(key, fmt::format("has {} hosts; it must have 1, or an even number up to {}",
                                        names.size(), kMaxSinkCount));
    }
    const Rig rig{.sink_count = names.size()};
    for (std::size_t index = 0; index < names.size(); ++index) {
      RigHost& host = find_host(root_, key, names[index]);
      const auto name = rig.get_node_name(rig.get_sink(index));
      add_endpoint("nodes", name, host, Role::kSink);
      if (index % 2 == 0 || plan_.hosts.at(names[index - 1]).rack != host.rack) continue;
      require_accepted_risk(root_, key, kSinksRisk,
                            fmt::format("rack {:?} holds both {} and {}", host.rack,
                                        rig.get_node_name(rig.get_sink(index - 1)), name));
    }
  }

  void read_surface(const TableReader& table) {
    table.reject_unknown_keys({"name", "players", "optional", "output_delay_frames", "pair"});
    if (table.contains("pair"))
      plan_.paired_surfaces.insert(SurfaceId(cluster_["surfaces"].as_array()->size()));
    const Rig rig{.surfaces = {{table.get_name("name")}}};
    const auto names = table.get_strings("players");
    if (names.size() != kSlotCount) {
      table.reject_key("players", fmt::format("has {} hosts; it must have 2", names.size()));
    }
    std::set<std::string> racks;
    for (const NodeId player : rig.list_nodes(Role::kPlayer)) {
      RigHost& host = find_host(table, "players", names[rig.get_slot(player)]);
      add_endpoint("nodes", rig.get_node_name(player), host, Role::kPlayer);
      if (racks.insert(host.rack).second) continue;
      require_accepted_risk(
          table, "players", kPlayersRisk,
          fmt::format("rack {:?} holds both players of {}", host.rack, rig.surfaces[0].name));
    }
    toml::table surface = table.get_toml_table();
    surface.erase("players");
    cluster_["surfaces"].as_array()->push_back(std::move(surface));
  }

  void read_spares() {
    std::map<std::string, int> counts;
    for (const std::string& host_name : get_optional_strings(root_, "spares")) {
      const int count = ++counts[host_name];
      const auto name = count == 1 ? host_name : fmt::format("{}_{}", host_name, count);
      if (cluster_["spares"][name] || cluster_["nodes"][name]) {
        root_.reject_key("spares", fmt::format("has {:?}, which names another process", name));
      }
      add_endpoint("spares", name, find_host(root_, "spares", host_name), Role::kVoter);
    }
    for (const auto& [name, host] : plan_.hosts) {
      if (is_new_cluster_ && host.endpoints.empty()) {
        root_.get_table("hosts").reject_key(name, "runs nothing; remove it or add it to spares");
      }
    }
  }

  void check_cluster_table() {
    try {
      read_cluster_table(TableReader(cluster_), plan_.config);
    } catch (const toml::parse_error& error) {
      // A copied value has no line, but each message starts with the path of its key.
      const std::string message(error.description());
      const std::string path = message.substr(0, message.find(' '));
      const toml::table& root = root_.get_toml_table();
      for (const auto& candidate :
           {"settings." + path, path, path.substr(0, path.find('.')), std::string("settings")}) {
        if (const auto* node = root.at_path(candidate).node()) {
          throw toml::parse_error(message.c_str(), node->source());
        }
      }
    }
  }

  void read_groups() {
    ShowNames names(plan_.config.rig);
    if (root_.contains("groups")) plan_.group_definitions.emplace();
    for (const TableReader& table : root_.get_optional_tables("groups", kMaxGroupCount)) {
      table.reject_unknown_keys({"name", "surfaces"});
      plan_.group_definitions.value().push_back(
          {table.get_name("name"), table.get_strings("surfaces")});
      if (!is_new_cluster_) continue;
      plan_.groups.push_back(
          {table.get_name("name"),
           table.require_value("surfaces", names.find_surfaces(table.get_strings("surfaces")))});
      if (const auto added = names.add_group(plan_.groups.back()); !added) {
        table.reject_key("name", added.error().message);
      }
    }
  }

  void format_cluster_files() {
    const auto format_file = [&](DirectoryProfile profile) {
      cluster_.insert_or_assign("profile", get_profile_name(profile));
      std::ostringstream text;
      text << "# Generated by `cuelock rig generate`. Change the rig file instead.\n"
           << toml::toml_formatter(cluster_, toml::format_flags::none) << '\n';
      plan_.cluster_files[profile] = text.str();
    };
    format_file(DirectoryProfile::kComplete);
    format_file(DirectoryProfile::kPlayer);
    for (const NodeId player : plan_.config.rig.list_nodes(Role::kPlayer)) {
      cluster_["nodes"][plan_.config.get_node(player).name].as_table()->insert(
          "media_directory", kOperatorMediaDirectoryName);
    }
    format_file(DirectoryProfile::kOperator);
  }

  const TableReader& root_;
  const bool is_new_cluster_;
  const std::vector<std::string> accepted_risks_;
  toml::table cluster_;
  RigPlan plan_;
};

}  // namespace

Result<RigPlan> read_rig_file(const std::filesystem::path& path, const std::string& cluster_id,
                              RigFileUse use) {
  RigPlan plan;
  const auto read_root = [&](const TableReader& root) {
    root.reject_unknown_keys({"version", "voters", "sink", "sinks", "spares", "accepted_risks",
                              "settings", "hosts", "surfaces", "groups"});
    plan = RigReader(root, cluster_id, use).read_plan();
  };
  return read_toml_file(path, kRigFileVersion, read_root).map([&] { return std::move(plan); });
}

}  // namespace cuelock
