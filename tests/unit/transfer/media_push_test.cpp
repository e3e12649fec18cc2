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

  PushResult push_source() {
    const PushRequest request{
        .source_directory = source,
        .files = scan_source_directory(source, {}, config.rig.frame_rate).value().files,
        .activation = {config.rig.media_version}};
    return push_media(config, players[0], request, open_stream, ignore_progress).value();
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

}  // namespace
}  // namespace cuelock
