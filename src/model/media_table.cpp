#include "model/media_table.h"

#include <algorithm>

namespace cuelock {
namespace {

constexpr Duration kReportTimeout = 4 * kMediaReportInterval;
constexpr Duration kMaxReportGap = kMediaReportInterval * 3 / 2;
constexpr std::size_t kPagePlayerCount = 10;

}  // namespace

void MediaTable::merge_report(const MediaReport& report) {
  if (context_.now - last_report_time_ > kMaxReportGap) first_report_time_ = context_.now;
  last_report_time_ = context_.now;
  for (const auto& [player, status] : report.players)
    rows_.at(player.value) = {status, context_.now};
}

void MediaTable::send_to_voters() const {
  const auto voters = context_.rig.list_nodes(Role::kVoter);
  const auto players = list_players();
  for (std::span remaining(players); !remaining.empty();) {
    const auto page = remaining.first(std::min(remaining.size(), kPagePlayerCount));
    context_.multicast_message(voters, MediaReport{{page.begin(), page.end()}},
                               Delivery::kDeferred);
    remaining = remaining.subspan(page.size());
  }
}

std::vector<PlayerMedia> MediaTable::list_players() const {
  std::vector<PlayerMedia> players;
  for (NodeId player; player.value < rows_.size(); ++player) {
    if (is_running(player)) players.push_back({player, rows_[player.value].status});
  }
  return players;
}

std::vector<NodeId> MediaTable::list_players_without(MediaVersion version,
                                                     const SurfaceSet& surfaces) const {
  std::vector<NodeId> players;
  for (const auto player : context_.rig.list_nodes(Role::kPlayer)) {
    if (!surfaces.contains(context_.rig.get_surface(player))) continue;
    if (is_running(player)
            ? std::ranges::count(rows_[player.value].status.staged_versions, version) == 0
            : !is_running(context_.rig.get_partner(player))) {
      players.push_back(player);
    }
  }
  return players;
}

bool MediaTable::is_complete() const {
  return context_.now - last_report_time_ <= kMaxReportGap &&
         context_.now - first_report_time_ > kMaxReportGap;
}

bool MediaTable::is_running(NodeId player) const {
  return context_.now - rows_[player.value].report_time < kReportTimeout;
}

}  // namespace cuelock
