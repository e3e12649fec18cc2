#include "transfer/media_push.h"

#include "config/endpoints.h"
#include "config/manifest_file.h"
#include "config/media_versions.h"
#include "transfer/local_media.h"
#include "transfer/push_reservation.h"
#include "transfer/version_sender.h"

namespace cuelock {
namespace {

/// The operator has no source but its own files.
class MissingSource final : public PieceSource {
 public:
  explicit MissingSource(const Manifest& manifest) : manifest_(manifest) {}

  void fetch_piece_list(AssetId asset, const ListHandler& /*accept_list*/) override {
    throw make_failure(asset);
  }
  void fetch_pieces(PieceBatch batch, const PieceHandler& /*accept_piece*/) override {
    throw make_failure(batch.asset);
  }

 private:
  [[nodiscard]] std::runtime_error make_failure(AssetId asset) const {
    return std::runtime_error(fmt::format("the file of {:?} has changed, or is missing or damaged",
                                          manifest_.assets[asset.value].name));
  }

  const Manifest& manifest_;
};

class Pusher : private LocalMedia {
 public:
  Pusher(const ClusterConfig& config, NodeId local_player, const PushRequest& request,
         const StreamOpener& open_stream, const MediaProgressHandler& report_progress)
      : LocalMedia(config, local_player, request.bytes_per_second, open_stream, report_progress),
        request_(request),
        reservation_(config, open_stream) {}

  Result<PushResult> push_version() {
    PushResult result{.base_version = select_base_version()};
    VersionBuilder builder(local_config_, local_player_, result.base_version);
    if (const auto& latest = reservation_.get_latest_record())
      builder.reserve_indexes(latest->manifest);
    const auto local_versions = list_media_versions(config_);
    if (const auto manifest = read_version_manifest(config_, local_versions.back()))
      builder.reserve_indexes(*manifest);
    // It has the indexes of staged versions that are deleted or not the newest.
    if (const auto catalogue = read_manifest_file(config_.directory / kVersionsDirectoryName))
      builder.reserve_indexes(*catalogue);
    for (const std::string& name : request_.removed_assets) {
      if (auto removal = builder.remove_asset(name); !removal)
        return tl::unexpected(removal.error());
    }
    for (const std::string& name : request_.restored_assets) {
      if (auto restoration = builder.restore_asset(name, list_earlier_versions()); !restoration)
        return tl::unexpected(restoration.error());
    }
    if (request_.replacement) builder.replace_assets(request_.replacement);
    result.superseded_files = builder.add_files(request_.files, request_.source_directory);

    BuiltVersion built = builder.build_version(report_progress_);
    built.record.sequence = reservation_.get_sequence();
    // `media rollback` can restore the state before an asset's rollback, which must not return.
    if (request_.restored_assets.empty()) built.record.activation = request_.activation;
    result.version = built.record.manifest.compute_version();
    result.changes = built.changes;
    if (result.version == config_.rig.media_version) {
      // Every host has the initial version.
      reservation_.commit_record(built.record);
      return result;
    }
    PieceStore store(std::move(built.record));
    result.hosts = distribute_version(store, built.source_paths);
    reservation_.check_is_latest();
    return result;
  }

 private:
  /// The latest pushed version while it waits for its activation, and otherwise the active one.
  MediaVersion select_base_version() {
    const auto& latest = reservation_.get_latest_record();
    if (latest && latest->activation == request_.activation && request_.restored_assets.empty()) {
      // An interrupted push may have reached no host.
      for (const MediaVersion version :
           {latest->manifest.compute_version(), latest->base_version}) {
        if (obtain_version(version)) return version;
      }
    }
    const MediaVersion version = request_.activation.active_version;
    if (obtain_version(version)) return version;
    throw std::runtime_error(
        fmt::format("neither this machine nor a reachable host can supply the active version {}; "
                    "push from a machine that has it",
                    format_media_version(version)));
  }

  /// The previously active version, then those that this machine had before the active one.
  std::vector<MediaVersion> list_earlier_versions() {
    auto versions = list_media_versions(config_);
    versions.erase(std::ranges::find(versions, request_.activation.active_version), versions.end());
    const MediaVersion previous = request_.activation.previous_version;
    if (previous != MediaVersion() && obtain_version(previous)) versions.push_back(previous);
    std::ranges::reverse(versions);
    return versions;
  }

  std::vector<PushHost> distribute_version(
      PieceStore& store, const std::map<AssetId, std::filesystem::path>& source_paths) {
    std::optional<VersionSender> sender;
    const auto report_installation = [&](const InstallProgress& progress) {
      if (!sender) return;
      report_progress_("Sending",
                       std::min(get_installed_fraction(progress), sender->get_fraction()));
    };
    VersionInstaller installer(local_config_, local_player_, wait_for_lock(), store,
                               {make_limiter(), stop_, report_installation, source_paths});
    reservation_.commit_record(store.get_record());
    sender.emplace(config_, open_stream_, store, media_endpoints_, request_.bytes_per_second);
    MissingSource source(store.get_record().manifest);
    installer.install_version(source);
    publish_media_version(config_, store.get_version());
    auto hosts = sender->wait_for_hosts(report_progress_);
    sender.reset();
    // Hosts catch up only from each other.
    if (std::ranges::count(hosts, PushState::kUnreachable, &PushHost::state) == std::ssize(hosts)) {
      throw std::runtime_error(
          fmt::format("no player or spare is reachable ({}); start one, and run it again",
                      hosts.front().error));
    }
    // These come last, because a player that shares their directory would find an incomplete
    // version.
    sender.emplace(config_, open_stream_, store, config_.rig.list_voters_and_sinks(), 0);
    std::ranges::copy(sender->wait_for_hosts([](std::string_view, double) {}),
                      std::back_inserter(hosts));
    return hosts;
  }

  const PushRequest& request_;
  PushReservation reservation_;
};

}  // namespace

Result<PushResult> push_media(const ClusterConfig& config, NodeId local_player,
                              const PushRequest& request, const StreamOpener& open_stream,
                              const MediaProgressHandler& report_progress) {
  return Pusher(config, local_player, request, open_stream, report_progress).push_version();
}

}  // namespace cuelock
