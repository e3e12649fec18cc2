#include "runtime/scheduling.h"

#include <pthread.h>
#include <sched.h>

#include "system/system_call.h"

namespace cuelock {
namespace {

Priority get_priority(Role role) {
  if (role == Role::kSink) return Priority::kSink;
  return role == Role::kVoter ? Priority::kVoter : Priority::kPlayer;
}

}  // namespace

bool set_thread_priority(Priority priority) {
  const sched_param parameters{.sched_priority = static_cast<int>(priority)};
  const int policy = priority == Priority::kNormal ? SCHED_OTHER : SCHED_FIFO;
  return ::pthread_setschedparam(::pthread_self(), policy, &parameters) == 0;
}

std::vector<int> list_allowed_cores() {
  cpu_set_t mask{};
  check_system_call(::sched_getaffinity(0, sizeof(mask), &mask), "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) cores.push_back(core);
  }
  return cores;
}

void set_thread_cores(std::span<const int> cores) {
  cpu_set_t mask{};
  for (const int core : cores) CPU_SET(core, &mask);
  check_system_call(::sched_setaffinity(0, sizeof(mask), &mask), "sched_setaffinity");
}

std::optional<int> find_disk_core(const ClusterConfig& config) {
  constexpr std::size_t kMinCoreCount = 8;
  const auto cores = list_allowed_cores();
  return config.split_player_cores && cores.size() >= kMinCoreCount ? std::optional(cores.back())
                                                                    : std::nullopt;
}

void apply_node_scheduling(const ClusterConfig& config, NodeId node) {
  const Role role = config.rig.get_role(node);
  std::vector<int> cores = list_allowed_cores();
  if (find_disk_core(config)) cores.pop_back();
  if (role == Role::kPlayer && config.split_player_cores && cores.size() >= kSlotCount) {
    const std::size_t middle = cores.size() / 2;
    // Alternating by surface spreads the on-air players, which the cue path wakes, over all cores.
    const auto half = (config.rig.get_slot(node) + config.rig.get_surface(node).value) % 2;
    set_thread_cores(half == 0 ? std::span(cores).first(middle) : std::span(cores).subspan(middle));
  }
  set_thread_priority(get_priority(role));
}

}  // namespace cuelock
