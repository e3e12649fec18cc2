#include <algorithm>

#include "cli/commands.h"
#include "client/cluster_client.h"
#include "config/client_config.h"

namespace cuelock {
namespace {

/// A voter permits a forced election for 5 s.
constexpr Duration kElectionTimeout = 6s;

constexpr const char* kRisk =
    R"(Forced recovery lets a majority of voters elect a leader although their disks may be out of
date. Acknowledged cues that are stored only on the missing voters are then lost, and if those
voters are still running, two leaders can exist. With sink pairs, it also declares the sinks that
do not answer off air. First try to start or reconnect every node. If that is impossible, make
sure that the missing voters and sinks are stopped, then run:

  cuelock recover --force)";

struct RecoverArguments {
  std::filesystem::path directory;
  bool force = false;
};

/// The leader keeps the last member of a pair however long that is silent, because it may still be
/// presenting. Its partner then presents nothing.
ExitStatus recover_with_leader(const ClusterClient& client, const Rig& rig, NodeId leader) {
  const auto has_silent_member = [](const ClusterStatus& status) {
    return std::ranges::any_of(
        status.sinks, [](const SinkHealth& health) { return health.member && !health.reachable; });
  };
  if (const auto status = client.fetch_status(leader); !status || !has_silent_member(*status)) {
    fmt::print("{} is the leader; no recovery is needed.\n", rig.get_node_name(leader));
    return ExitStatus::kSuccess;
  }
  const auto recovered = client.force_recovery(leader).and_then([&] {
    return client.wait_until(
        [&](const ClusterStatus& status) {
          return status.presenting && !has_silent_member(status);
        },
        kElectionTimeout);
  });
  if (!recovered)
    return report_failure("recovery needs a running sink of each pair; " +
                          recovered.error().message);
  fmt::print("The sinks that do not answer are excluded, and their partners present.\n");
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_recover(const RecoverArguments& arguments) {
  if (!arguments.force) return make_error("recover needs --force\n{}", kRisk);
  const auto config = load_client_config(arguments.directory);
  if (!config) return tl::unexpected(config.error());
  const auto& rig = config->rig;
  const ClusterClient client(*config);

  std::vector<NodeId> reachable_voters;
  for (const auto voter : rig.list_nodes(Role::kVoter)) {
    const auto status = client.fetch_status(voter);
    if (!status) {
      fmt::print("{}: {}\n", rig.get_node_name(voter), status.error().message);
    } else if (const auto leader = status->leader) {
      return recover_with_leader(client, rig, *leader);
    } else {
      reachable_voters.push_back(voter);
    }
  }
  if (reachable_voters.size() <= rig.voter_count / 2) {
    return report_failure(fmt::format(
        "{} of {} voters are reachable; recovery needs a majority. Start more voters, with empty "
        "data directories if their disks are lost.",
        reachable_voters.size(), rig.voter_count));
  }
  for (const auto voter : reachable_voters) {
    const auto result = client.force_recovery(voter);
    fmt::print("{}: {}\n", rig.get_node_name(voter),
               result ? "forced election permitted" : result.error().message);
  }
  const auto elected = client.wait_until(
      [](const ClusterStatus& status) { return status.leader.has_value(); }, kElectionTimeout);
  if (!elected) {
    return report_failure(fmt::format(
        "no leader was elected within {} s. Recovery needs a running sink, and a cue log on a "
        "sink or on one voter; see `cuelock status`.",
        kElectionTimeout / 1s));
  }
  fmt::print("{} is the leader.\n", rig.get_node_name(elected->leader.value()));
  return ExitStatus::kSuccess;
}

}  // namespace

void add_recover_command(CLI::App& program) {
  auto arguments = std::make_shared<RecoverArguments>();
  CLI::App& command = add_command(program, "recover",
                                  "Continue without lost voters or sinks that cannot be restarted",
                                  [arguments] { return run_recover(*arguments); });
  add_cluster_option(command, arguments->directory);
  command.add_flag("--force", arguments->force, "Accept the risk described below");
  command.footer(kRisk);
}

}  // namespace cuelock
