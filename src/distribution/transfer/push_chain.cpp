#include "transfer/push_chain.h"

#include <algorithm>

namespace cuelock {
namespace {

/// A host that has not answered yet counts, so that all hosts can choose their sources at once.
bool can_supply(PushState state) {
  return state == PushState::kConnecting || state == PushState::kInstalling ||
         state == PushState::kComplete;
}

}  // namespace

std::string_view get_push_state_name(PushState state) {
  constexpr std::array kNames{"connecting", "waiting", "installing",
                              "complete",   "failed",  "unreachable"};
  return kNames.at(static_cast<std::size_t>(state));
}

PushChain::PushChain(const std::vector<NodeId>& endpoints) {
  for (const NodeId endpoint : endpoints) hosts_.push_back({endpoint});
}

void PushChain::update_host(NodeId endpoint, PushState state, const InstallProgress& progress,
                            std::string error) {
  const std::scoped_lock lock(mutex_);
  const auto host = std::ranges::find(hosts_, endpoint, &PushHost::endpoint);
  const bool has_changed_role = can_supply(host->state) != can_supply(state);
  *host = {endpoint, state, progress, std::move(error),
           state == PushState::kUnreachable ? host->failure_count + 1 : 0};
  if (host->is_finished()) changed_.notify_all();
  if (has_changed_role) std::rotate(host, host + 1, hosts_.end());
}

std::optional<NodeId> PushChain::select_source(NodeId endpoint, bool has_source_failed) {
  const std::scoped_lock lock(mutex_);
  std::optional<NodeId>& source = sources_[endpoint];
  if (has_source_failed && source) failed_links_.emplace(endpoint, *source);
  source.reset();
  for (const PushHost& host : hosts_) {
    if (host.endpoint == endpoint) break;
    if (can_supply(host.state) && !failed_links_.contains({endpoint, host.endpoint}))
      source = host.endpoint;
  }
  return source;
}

std::vector<PushHost> PushChain::wait_for_hosts(Duration timeout) const {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, timeout,
                    [&] { return std::ranges::all_of(hosts_, &PushHost::is_finished); });
  return hosts_;
}

}  // namespace cuelock
