#include "model/media_table.h"

#include <algorithm>
#include <map>

namespace cuelock {
namespace {

constexpr Duration kReportTimeout = 4 * kMediaReportInterval;
constexpr Duration kMaxReportGap = kMediaReportInterval * 3 / 2;
/// A page with up to 40 versions fits one datagram. The channel fragments a longer one.
constexpr std::size_t kPagePlayerCount = 16;

}  // namespace

void MediaTable::merge_report(const MediaReport& report) {
  if (context_.now - last_report_time_ > kMaxReportGap) first_report_time_ = context_.now;
  last_report_time_ = context_.now;
  for (const auto& [player, status] : report.players) {
    Row& row = rows_.at(player.value);
    row = {status, context_.now};
    row.status.staged_versions = report.players.front().status.staged_versions;
  }
}

void MediaTable::send_pages(std::vector<NodeId> nodes, std::size_t pair) const {
  const Rig& rig = context_.rig;
  std::erase_if(nodes,
                [&](NodeId node) { return rig.is_sink(node) && rig.get_pair(node) == pair; });
  std::map<std::vector<MediaVersion>, std::vector<MediaReport>> pages_by_versions;
  for (PlayerMedia& row : list_players()) {
    if (rig.surfaces[rig.get_surface(row.player).value].pair != pair) continue;
    auto& pages = pages_by_versions[row.status.staged_versions];
    if (pages.empty() || pages.back().players.size() == kPagePlayerCount) {
      pages.emplace_back();
    } else {
      row.status.staged_versions.clear();
    }
    pages.back().players.push_back(std::move(row));
  }
  for (auto& [versions, pages] : pages_by_versions) {
    for (auto& page : pages)
      context_.multicast_message(nodes, std::move(page), Delivery::kDeferred);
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

bool MediaTable::has_reports(std::span<const NodeId> players) const {
  return std::ranges::all_of(players, [&](NodeId player) {
    return is_running(player) && rows_[player.value].status.is_known();
  });
}

bool MediaTable::is_running(NodeId player) const {
  return context_.now - rows_[player.value].report_time < kReportTimeout;
}

}  // namespace cuelock
