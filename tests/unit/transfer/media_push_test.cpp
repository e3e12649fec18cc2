#include "transfer/media_push.h"

#include <spdlog/spdlog.h>

#include "config/endpoint_resolver.h"
#include "config/endpoints.h"
#include "staging/staging_fixture.h"
#include "transfer/connection_acceptor.h"
#include "transfer/media_replica.h"
#include "transfer/push_reservation.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

/// The fixture's cluster directory is the operator's. Each host has a copy.
class MediaPushTest : public StagingFixture {
 protected:
  struct Host {
    Host(const ClusterConfig& host_config, NodeId endpoint, const sockaddr_in& address,
         const StreamOpener& open_stream)
        : config(host_config),
          replica(config, endpoint, open_stream),
          acceptor(
              "test", address, [](in_addr) { return true; },
              [this](Connection connection, const StopSignal& stop, std::atomic<bool>&) {
                SecureStream stream(std::move(connection), config.maintenance_key,
                                    Connection::Side::kServer, 60s);
                replica.serve_client(stream, stop);
              }) {}

    ClusterConfig config;
    MediaReplica replica;
    ConnectionAcceptor acceptor;
  };

  MediaPushTest() {
    spdlog::set_level(spdlog::level::off);
    for (const NodeId endpoint : list_endpoint_ids(config)) {
      const auto directory = root.get_path() / config.get_node(endpoint).name;
      std::filesystem::copy(config.directory, directory, std::filesystem::copy_options::recursive);
      start_host(endpoint);
    }
  }

  void start_host(NodeId endpoint) {
    hosts.erase(endpoint);
    hosts.try_emplace(endpoint,
                      load_cluster_config(root.get_path() / config.get_node(endpoint).name).value(),
                      endpoint, resolver.get_address(endpoint), open_stream);
  }

  PushRequest make_request() {
    return {.source_directory = source,
            .files = scan_source_directory(source, {}, config.rig.frame_rate).value().files,
            .activation = {config.rig.media_version}};
  }

  /// Adds a file to the source directory, and returns a request for only that asset.
  PushRequest make_asset_request(const std::string& name) {
    add_source(name + ".mov", 100);
    PushRequest request = make_request();
    std::erase_if(request.files, [&](const auto& entry) { return entry.first != name; });
    return request;
  }

  PushResult push_request(const PushRequest& request) {
    return push_media(config, players[0], request, open_stream, ignore_progress).value();
  }

  PushResult push_source() { return push_request(make_request()); }

  /// The names of the assets that have a file, indexed by AssetId; empty for the others.
  std::vector<std::string> list_asset_names(MediaVersion version) {
    const Manifest manifest = read_version_manifest(config, version).value();
    std::vector<std::string> names;
    for (const MediaAsset& asset : manifest.assets)
      names.push_back(asset.size > 0 ? asset.name : "");
    return names;
  }

  PushRecord make_record(const PushReservation& reservation) {
    PushRecord record =
        VersionBuilder(config, players[0], {}).build_version(ignore_progress).record;
    record.sequence = reservation.get_sequence();
    return record;
  }

  EndpointResolver resolver{config};
  const StreamOpener open_stream = [this](NodeId endpoint, const StopSignal& stop) {
    return SecureStream(open_connection({}, resolver.get_addresses(endpoint), 60s, stop),
                        config.maintenance_key, Connection::Side::kClient, 60s);
  };
  std::map<NodeId, Host> hosts;
};

TEST_F(MediaPushTest, ReceiverRejectsDamagedPiecesAndUsesAnEarlierHost) {
  const std::string bytes = add_source("clip.mov", 3 * kPieceBytes);
  const MediaVersion version = push_source().version;
  // The chain is players 0, 2, 1 and 3.
  const ClusterConfig& source_config = hosts.at(players[1]).config;
  flip_bit(open_media_version(source_config, players[1], version).value()->get_path(AssetId(2)),
           kPieceBytes);
  const ClusterConfig& receiver_config = hosts.at(players[3]).config;
  const auto path =
      open_media_version(receiver_config, players[3], version).value()->get_path(AssetId(2));
  std::filesystem::remove(path);

  const PushResult result = push_source();
  EXPECT_EQ(result.version, version);
  for (const PushHost& host : result.hosts) {
    EXPECT_EQ(host.state, PushState::kComplete) << host.error;
    EXPECT_EQ(host.progress.fetched_bytes, host.endpoint == players[3] ? bytes.size() : 0);
  }
  EXPECT_TRUE(read_file(path) == bytes);
}

TEST_F(MediaPushTest, LaterReservationSeesACommittedRecordAndFencesAnUncommittedOne) {
  PushReservation first(config, open_stream);
  EXPECT_FALSE(first.get_latest_record());
  first.commit_record(make_record(first));
  PushReservation second(config, open_stream);
  EXPECT_EQ(second.get_latest_record().value().sequence, first.get_sequence());
  const PushReservation third(config, open_stream);
  EXPECT_THAT([&] { second.commit_record(make_record(second)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("another push has begun")));
  EXPECT_EQ(PushReservation(config, open_stream).get_latest_record().value().sequence,
            first.get_sequence());
}

TEST_F(MediaPushTest, RestartedVoterRefusesAReservationThatItHasForgotten) {
  PushReservation reservation(config, open_stream);
  start_host(NodeId(0));
  EXPECT_THAT([&] { reservation.commit_record(make_record(reservation)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("only 0 of 1 voters")));
}

TEST_F(MediaPushTest, RestartedVoterDoesNotGrantASequenceNumberTwice) {
  PushReservation first(config, open_stream);
  start_host(NodeId(0));
  PushReservation second(config, open_stream);
  EXPECT_GT(second.get_sequence(), first.get_sequence());
  second.commit_record(make_record(second));
  EXPECT_THROW(first.commit_record(make_record(first)), std::runtime_error);
}

TEST_F(MediaPushTest, PushFailsIfAnotherBeginsBeforeAnyHostHasItsVersion) {
  const auto second_directory = root.get_path() / "second-operator";
  std::filesystem::copy(config.directory, second_directory,
                        std::filesystem::copy_options::recursive);
  const ClusterConfig second_config = load_cluster_config(second_directory).value();
  const PushRequest first = make_asset_request("first");
  const PushRequest second = make_asset_request("second");
  std::once_flag second_push_flag;
  const StreamOpener open_after_second_push = [&](NodeId endpoint, const StopSignal& stop) {
    if (endpoint != NodeId(0)) {
      std::call_once(second_push_flag, [&] {
        EXPECT_TRUE(push_media(second_config, players[0], second, open_stream, ignore_progress));
      });
    }
    return open_stream(endpoint, stop);
  };
  EXPECT_THAT(
      [&] {
        return push_media(config, players[0], first, open_after_second_push, ignore_progress);
      },
      ThrowsMessage<std::runtime_error>(HasSubstr("another push has begun")));
  EXPECT_THAT(list_asset_names(push_request(first).version),
              ElementsAre("asset-0", "asset-1", "first", "second"));
}

TEST_F(MediaPushTest, VoterRestartDuringTheTransferDoesNotFailThePush) {
  std::once_flag restart_flag;
  const StreamOpener open_after_restart = [&](NodeId endpoint, const StopSignal& stop) {
    if (endpoint != NodeId(0)) std::call_once(restart_flag, [&] { start_host(NodeId(0)); });
    return open_stream(endpoint, stop);
  };
  EXPECT_TRUE(push_media(config, players[0], make_asset_request("clip"), open_after_restart,
                         ignore_progress));
}

TEST_F(MediaPushTest, PushFailsIfNoHostCanSupplyItsVersion) {
  for (const NodeId player : players) hosts.erase(player);
  EXPECT_THAT([&] { push_request(make_asset_request("clip")); },
              ThrowsMessage<std::runtime_error>(HasSubstr("no player or spare")));
}

TEST_F(MediaPushTest, RemovalCanBeRepeated) {
  PushRequest request{.removed_assets = {"asset-0"}, .activation = {config.rig.media_version}};
  const MediaVersion version = push_request(request).version;
  EXPECT_EQ(push_request(request).version, version);
  request.removed_assets = {"unknown"};
  EXPECT_FALSE(push_media(config, players[0], request, open_stream, ignore_progress));
}

TEST_F(MediaPushTest, UndoneAssetRollbackIsNotTheBaseOfTheNextPush) {
  const MediaVersion first = push_request(make_asset_request("song")).version;
  write_file(source / "song.mov", "new content");
  const MediaVersion second = push_source().version;
  // `media rollback` restores this state after the activation of the asset's rollback.
  const ActivationState activation{second, first};
  ASSERT_EQ(push_request({.restored_assets = {"song"}, .activation = activation}).version, first);
  EXPECT_EQ(push_request({.activation = activation}).base_version, second);
}

TEST_F(MediaPushTest, PushKeepsTheIndexOfADeletedStagedVersion) {
  add_source("staged.mov", 100);
  const MediaVersion staged = stage_source().value().manifest.compute_version();
  std::filesystem::remove_all(get_version_directory(config, config.directory, staged));
  EXPECT_THAT(list_asset_names(push_request(make_asset_request("pushed")).version),
              ElementsAre("asset-0", "asset-1", "", "pushed"));
}

}  // namespace
}  // namespace cuelock
