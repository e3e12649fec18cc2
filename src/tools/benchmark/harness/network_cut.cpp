#include "benchmark/harness/network_cut.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include "base/invariant.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

using Pipe = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

/// Guards the host's own firewall.
bool has_private_network = false;

void write_process_file(const std::string& name, std::string_view text) {
  const auto file = open_file("/proc/self/" + name, O_WRONLY);
  check_system_call(::write(file.get(), text.data(), text.size()), name);
}

/// nft keeps the capabilities of the namespace only as its root user.
void become_namespace_root() {
  const auto user_map = fmt::format("0 {} 1", ::geteuid());
  const auto group_map = fmt::format("0 {} 1", ::getegid());
  check_system_call(::unshare(CLONE_NEWUSER), "cannot create a user namespace");
  write_process_file("setgroups", "deny");
  write_process_file("uid_map", user_map);
  write_process_file("gid_map", group_map);
}

Pipe start_nft() {
  CUELOCK_INVARIANT(has_private_network);
  Pipe input(::popen("exec /usr/sbin/nft -f -", "we"), ::pclose);
  check_system_call(input ? 0 : -1, "cannot start nft");
  return input;
}

void run_nft_script(Pipe input, const std::string& script) {
  if (std::fputs(script.c_str(), input.get()) < 0 || ::pclose(input.release()) != 0) {
    throw std::runtime_error("/usr/sbin/nft failed; this scenario needs a kernel with nftables");
  }
}

}  // namespace

void enter_private_network() {
  check_system_call(::access("/usr/sbin/nft", X_OK),
                    "this scenario needs /usr/sbin/nft from the package nftables");
  // The namespace of bench/emulate-network is private already, and a new one would bypass it.
  if (::if_nametoindex("cuelock-emu") == 0) {
    if (::geteuid() != 0) become_namespace_root();
    check_system_call(::unshare(CLONE_NEWNET), "cannot create a network namespace");
  }
  const FileDescriptor socket(check_system_call(::socket(AF_INET, SOCK_DGRAM, 0), "socket"));
  ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
  check_system_call(::ioctl(socket.get(), SIOCSIFFLAGS, &request), "cannot enable interface lo");
  has_private_network = true;
  // Fails now, and not at the first cut, if the kernel lacks nftables.
  run_nft_script(start_nft(), "add table ip cut\n");
  NetworkCut::end_cut();
}

NetworkCut::NetworkCut(const ClusterConfig& config, const std::vector<NodeId>& nodes,
                       CutDirection direction, int loss_percent)
    : nft_input_(start_nft()) {
  const auto drop = fmt::format("numgen random mod 100 <= {} drop", loss_percent - 1);
  std::vector<std::string> cut_hosts;
  std::vector<std::string> other_hosts;
  for (const auto& node : config.nodes) {
    const bool is_cut = std::ranges::count(nodes, node.id) > 0;
    std::ranges::move(node.list_hosts(), std::back_inserter(is_cut ? cut_hosts : other_hosts));
  }
  rules_ = fmt::format(
      "ip saddr {{ {0} }} ip daddr {{ {1} }} {2}\n"
      "ip daddr {{ {0} }} ip saddr {{ {1} }} {3}",
      fmt::join(cut_hosts, ","), fmt::join(other_hosts, ","),
      direction == CutDirection::kIncoming ? "accept" : drop,
      direction == CutDirection::kOutgoing ? "accept" : drop);
}

NetworkCut::NetworkCut(const ClusterConfig& config, std::size_t network) : nft_input_(start_nft()) {
  std::vector<std::string> hosts;
  for (const auto& node : config.nodes) hosts.push_back(node.list_hosts().at(network));
  rules_ = fmt::format("ip saddr {{ {0} }} drop\nip daddr {{ {0} }} drop", fmt::join(hosts, ","));
}

void start_packet_loss(const ClusterConfig& config, SurfaceId surface, int loss_percent) {
  std::vector<std::string> hosts;
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    std::ranges::copy(config.get_node(config.rig.get_player(surface, slot)).list_hosts(),
                      std::back_inserter(hosts));
  }
  run_nft_script(start_nft(), fmt::format(R"(table ip cut {{
    chain input {{
      type filter hook input priority raw
      ip saddr {{ {0} }} numgen random mod 100 < {1} drop
      ip daddr {{ {0} }} numgen random mod 100 < {1} drop
    }}
  }}
)",
                                          fmt::join(hosts, ","), loss_percent));
}

void NetworkCut::start_cut() {
  // A drop on input gives the sender no error, as on a real network.
  run_nft_script(
      std::move(nft_input_),
      fmt::format(
          "table ip cut {{\nchain input {{\ntype filter hook input priority raw\n{}\n}}\n}}\n",
          rules_));
}

void NetworkCut::end_cut() {
  run_nft_script(start_nft(), "delete table ip cut\n");
}

}  // namespace cuelock
