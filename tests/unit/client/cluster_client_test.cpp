#include "client/cluster_client.h"

#include <gmock/gmock.h>

#include <climits>
#include <deque>
#include <mutex>
#include <ranges>

#include "api/fixtures.h"
#include "config/initialize_cluster.h"
#include "http/test_server.h"
#include "maintenance/maintenance_server.h"
#include "system/address.h"
#include "system/clock.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

using testing::ElementsAre;
using testing::Eq;
using testing::HasSubstr;
using testing::IsEmpty;
using ReplyMap = std::map<std::string, Reply>;

/// A node with this key in its ReplyMap never answers a sink command.
constexpr const char* kNoSinkReply = "no sink reply";

/// A real HTTP server with fixed answers. It never answers a request that `replies` lacks.
class FakeNode {
 public:
  FakeNode(const Rig& rig, NodeId node, ClusterStatus status, ReplyMap replies,
           const std::string& host = "127.0.0.1", const std::string& token = "operator")
      : status_(std::move(status)),
        replies_(std::move(replies)),
        server_(rig, node, {.host = host, .operator_token = token},
                {.on_input = [this] { answer_input(); }}) {}

  void start_answering() { server_.start_thread(); }
  [[nodiscard]] std::uint16_t get_port() const { return server_.get_port(); }

  /// Until `query_count` queries of its status, the node has a show that it cannot export.
  void delay_manifest(int query_count = 2) {
    const std::scoped_lock lock(mutex_);
    remaining_query_count_ = query_count;
    server_.deliver_show(std::make_shared<Show>(Show{.asset_name_hashes = {1}}));
  }

  /// The request ids received, and "recover" or "sink command" for the other inputs.
  std::vector<std::string> get_history() {
    const std::scoped_lock lock(mutex_);
    return history_;
  }

 private:
  void answer_input() {
    const std::scoped_lock lock(mutex_);
    const auto input = server_.take_input();
    if (input.status_requested && --remaining_query_count_ == 0)
      server_.deliver_show(std::make_shared<Show>());
    if (input.status_requested) server_.deliver_status(status_);
    if (input.recovery_requested) history_.emplace_back("recover");
    for (const auto& command : input.sink_commands) {
      history_.emplace_back("sink command");
      if (!replies_.contains(kNoSinkReply))
        server_.deliver_replies({{command.id, {ReplyStatus::kAcknowledged}}});
    }
    for (const auto& attempt : input.attempts) {
      history_.push_back(attempt.request.to_request().request_id);
      if (const auto reply = replies_.find(history_.back()); reply != replies_.end()) {
        server_.deliver_replies({{attempt.id, reply->second}});
      }
    }
  }

  ClusterStatus status_;
  ReplyMap replies_;
  std::mutex mutex_;
  std::vector<std::string> history_;
  int remaining_query_count_ = 0;
  TestServer server_;
};

class ClusterClientTest : public testing::Test {
 public:
  FakeNode& add_stalled_node(std::size_t index, const ReplyMap& replies = {}) {
    auto& node =
        nodes.emplace_back(config.rig, NodeId(index), status, replies, "127.0.0.1", server_token);
    config.nodes.at(index).http_port = node.get_port();
    return node;
  }

  FakeNode& add_node(std::size_t index, const ReplyMap& replies = {}) {
    auto& node = add_stalled_node(index, replies);
    node.start_answering();
    return node;
  }

  [[nodiscard]] Result<Reply> submit_to_each_voter_once() const {
    return client.submit_request(make_stop_cue("a"), 0s);
  }

  /// A node that was not added has port 0, on which nothing can listen.
  ClusterConfig config{.rig = make_control_rig(),
                       .nodes = std::vector<NodeConfig>(4, {.host = "127.0.0.1"}),
                       .operator_token = "operator"};
  ClusterStatus status = make_healthy_status(config.rig);
  std::string server_token = "operator";
  std::deque<FakeNode> nodes;
  /// Asks the voters strictly in order, whatever the timing.
  const ClusterClient client{config, 1h};
  const ClusterClient hedging_client{config};
};

TEST_F(ClusterClientTest, SkipsStalledAndStoppedVoters) {
  auto& stalled = add_stalled_node(0);
  add_node(2, {{"a", make_acknowledgement()}});
  EXPECT_EQ(client.submit_request(make_stop_cue("a")), make_acknowledgement());
  stalled.start_answering();
  EXPECT_TRUE(client.fetch_status(NodeId(0)));
  EXPECT_THAT(stalled.get_history(), IsEmpty());
}

TEST_F(ClusterClientTest, RetriesOnlyUndecidedCues) {
  const auto acknowledged = make_acknowledgement();
  const auto too_late = make_refusal(RefusalReason::kTooLate);
  const Reply surface_unconfirmed{.failed_surfaces = {SurfaceId(0)}};
  add_node(0, {{"a", acknowledged},
               {"b", too_late},
               {"c", Reply()},
               {"d", make_refusal(RefusalReason::kNoQuorum)},
               {"e", surface_unconfirmed}});
  auto& second = add_node(1, {{"c", too_late}, {"d", acknowledged}});
  std::vector<Request> cues;
  for (const auto* request_id : {"a", "b", "c", "d", "e"})
    cues.push_back(make_stop_cue(request_id));
  EXPECT_THAT(client.submit_cues(cues), ElementsAre(Eq(acknowledged), Eq(too_late), Eq(too_late),
                                                    Eq(acknowledged), Eq(surface_unconfirmed)));
  EXPECT_THAT(second.get_history(), ElementsAre("c", "d"));
}

TEST_F(ClusterClientTest, ReportsANonFinalRefusalOnlyIfNoAttemptMayHaveRun) {
  add_node(1, {{"a", make_refusal(RefusalReason::kNoQuorum)}});
  EXPECT_EQ(submit_to_each_voter_once(), make_refusal(RefusalReason::kNoQuorum));
  add_node(0, {{"a", Reply{.status = ReplyStatus::kUnconfirmed}}});
  EXPECT_EQ(submit_to_each_voter_once().value().status, ReplyStatus::kUnconfirmed);
}

TEST(ClusterClientWithSpare, KeepsAnAttemptUnconfirmedWhenItsVoterIsReplaced) {
  const TemporaryDirectory directory;
  auto config =
      initialize_cluster(directory.get_path(),
                         {.surface_count = 1, .voter_count = 1, .asset_count = 1, .spare_count = 1})
          .value();
  config.operator_token = "operator";
  NodeConfig& voter = config.nodes[0];
  NodeConfig& spare = config.spares[0];
  const ClusterStatus status = make_healthy_status(config.rig);
  FakeNode replaced(config.rig, voter.id, status, {}, voter.host);
  FakeNode successor(config.rig, voter.id, status,
                     {{"a", make_refusal(RefusalReason::kRecovering)}}, spare.host);
  voter.http_port = replaced.get_port();
  spare.http_port = successor.get_port();
  replaced.start_answering();
  successor.start_answering();
  const EndpointResolver resolver(config);
  const LocalEndpoint endpoint{config, spare, resolver};
  MaintenanceServer server(endpoint, Incarnation(1), [] {});
  HostTable hosts;
  hosts.merge_assignments(std::vector<HostAssignment>{{voter.id, 1, spare.name}});
  update_replacements_file(config, hosts);
  server.set_hosts(hosts);

  const ClusterClient client(config);
  EXPECT_EQ(client.submit_request(make_stop_cue("a"), 0s), Reply());
  EXPECT_EQ(client.submit_request(make_stop_cue("a"), 0s),
            make_refusal(RefusalReason::kRecovering));
}

TEST_F(ClusterClientTest, ReportsAStoppedClusterAndAWrongToken) {
  EXPECT_THAT(get_error_message(submit_to_each_voter_once()), HasSubstr("no voter is reachable"));
  EXPECT_THAT(get_error_message(client.fetch_status()), HasSubstr("sink: no response from"));
  add_node(0);
  config.operator_token = "wrong";
  EXPECT_THAT(get_error_message(submit_to_each_voter_once()), HasSubstr("operator.token"));
  EXPECT_THAT(get_error_message(client.force_recovery(NodeId(0))), HasSubstr("HTTP 401"));
}

TEST_F(ClusterClientTest, PrefersAVoterWithALeaderThenARecoveringVoter) {
  status.leader.reset();
  status.ready = false;
  add_node(0);
  EXPECT_EQ(client.fetch_status().value().node, NodeId(0));
  EXPECT_THAT(get_error_message(client.wait_until(&ClusterStatus::ready, 0s)),
              HasSubstr("voter-0 knows no leader"));
  status.recovery_state = RecoveryState::kEmpty;
  add_node(1);
  EXPECT_EQ(client.fetch_status().value().node, NodeId(1));
  status = make_healthy_status(config.rig);
  add_node(2);
  EXPECT_EQ(client.wait_until(&ClusterStatus::ready, 30s).value().node, NodeId(2));
}

TEST_F(ClusterClientTest, SendsRecoveryAndCancelToTheirPaths) {
  auto& node = add_node(0, {{"a", make_acknowledgement()}});
  EXPECT_TRUE(client.force_recovery(NodeId(0)));
  EXPECT_EQ(client.submit_request({.request_id = "a", .command = Cancel{"b"}}),
            make_acknowledgement());
  EXPECT_THAT(node.get_history(), ElementsAre("recover", "a"));
}

TEST_F(ClusterClientTest, PrefersAVoterThatHearsTheSink) {
  status.presenting = false;
  auto& disconnected = add_node(0);
  status.presenting = true;
  auto& connected = add_node(1);
  EXPECT_EQ(client.fetch_status().value().node, NodeId(1));
  EXPECT_TRUE(is_acknowledged(client.send_sink_command(SinkVerb::kMute)));
  EXPECT_THAT(disconnected.get_history(), IsEmpty());
  EXPECT_THAT(connected.get_history(), ElementsAre("sink command"));
}

TEST_F(ClusterClientTest, SkipsAVoterWithAnotherToken) {
  add_node(1, {{"a", make_acknowledgement()}});
  server_token = "another";
  add_node(0);
  EXPECT_EQ(submit_to_each_voter_once(), make_acknowledgement());
}

TEST_F(ClusterClientTest, DoesNotRetryAfterMaxDelayFrames) {
  auto& silent = add_node(0);
  auto& second = add_node(1, {{"a", make_acknowledgement()}});
  Request request = make_stop_cue("a");
  request.max_delay_frames = 59;
  EXPECT_EQ(client.submit_request(request).value().status, ReplyStatus::kUnconfirmed);
  EXPECT_THAT(silent.get_history(), ElementsAre("a"));
  EXPECT_THAT(second.get_history(), IsEmpty());
}

TEST_F(ClusterClientTest, RetriesTheExportWhileTheVoterReadsAManifest) {
  status.leader = NodeId(0);
  add_node(0).delay_manifest();
  add_node(1);
  EXPECT_TRUE(client.export_show());
}

TEST_F(ClusterClientTest, ExportsFromACurrentFollowerIfTheLeaderLacksAManifest) {
  status.leader = NodeId(0);
  status.last_index = LogIndex(9);
  add_node(0).delay_manifest(INT_MAX);
  status.last_index = LogIndex(8);
  add_node(1);
  EXPECT_THAT(get_error_message(client.export_show()), HasSubstr("lacks a media manifest"));
  status.last_index = LogIndex(9);
  add_node(2);
  EXPECT_TRUE(client.export_show());
}

TEST_F(ClusterClientTest, DoesNotRetryAfterTheDefaultMaxDelayFrames) {
  add_node(0);
  auto& second = add_node(1, {{"a", make_acknowledgement()}});
  EXPECT_EQ(client.submit_request(make_stop_cue("a")).value().status, ReplyStatus::kUnconfirmed);
  EXPECT_THAT(second.get_history(), IsEmpty());
}

TEST_F(ClusterClientTest, RetriesAPanicAfterTheDefaultMaxDelayFrames) {
  add_node(0);
  add_node(1, {{"a", make_acknowledgement()}});
  const TransportCommand panic{.operations = {{.verb = TransportVerb::kPanic}}};
  EXPECT_TRUE(is_acknowledged(client.submit_request({.request_id = "a", .command = panic})));
}

TEST_F(ClusterClientTest, RetriesInTimeIfTheVoterWasJustCutOff) {
  add_node(0);
  status.leader = NodeId(1);
  status.healthy_voters.reset(0);
  add_node(1, {{"a", make_acknowledgement()}});
  // The limit is below the 2 s after which voter-0 replies. A stall of the host can spoil a call.
  Request request = make_stop_cue("a");
  request.max_delay_frames = 100;
  EXPECT_TRUE(is_acknowledged(client.submit_request(request)) ||
              is_acknowledged(client.submit_request(request)));
}

TEST_F(ClusterClientTest, CountsThePriorDelayAgainstMaxDelayFrames) {
  auto& voter = add_node(0, {{"a", make_acknowledgement()}});
  Request request = make_stop_cue("a");
  request.max_delay_frames = 6;
  EXPECT_THAT(get_error_message(client.submit_cues({&request, 1}, 0s, 1s).front()),
              HasSubstr("max_delay_frames"));
  EXPECT_THAT(voter.get_history(), IsEmpty());
}

/// A stall of the host can spoil one call, whereas a wait for the stalled voter delays every call.
bool succeeds_before_probe_timeout(const std::function<bool()>& call) {
  return std::ranges::any_of(std::views::iota(0, 5), [&](int /*attempt_index*/) {
    const LocalTime start_time = read_monotonic_clock();
    return call() && read_monotonic_clock() - start_time < 450ms;
  });
}

TEST_F(ClusterClientTest, DoesNotWaitForAStalledVoter) {
  status.leader = NodeId(2);
  add_stalled_node(0);
  add_node(1, {{"a", make_acknowledgement()}});
  add_node(2, {{"a", make_acknowledgement()}});
  Request request = make_stop_cue("a");
  request.max_delay_frames = 6;
  EXPECT_TRUE(succeeds_before_probe_timeout(
      [&] { return is_acknowledged(hedging_client.submit_request(request)); }));
  EXPECT_TRUE(succeeds_before_probe_timeout(
      [&] { return is_acknowledged(hedging_client.send_sink_command(SinkVerb::kMute)); }));
  EXPECT_TRUE(succeeds_before_probe_timeout(
      [&] { return hedging_client.wait_for_leader(1s).has_value(); }));
  EXPECT_TRUE(
      succeeds_before_probe_timeout([&] { return hedging_client.fetch_status().has_value(); }));
}

TEST_F(ClusterClientTest, PrefersAVoterThatTheLeaderHears) {
  status.leader = NodeId(1);
  status.healthy_voters.reset(0);
  auto& unheard = add_node(0, {{"a", make_acknowledgement()}});
  add_node(1, {{"a", make_acknowledgement()}});
  EXPECT_EQ(client.fetch_status().value().node, NodeId(1));
  EXPECT_EQ(submit_to_each_voter_once(), make_acknowledgement());
  EXPECT_THAT(unheard.get_history(), IsEmpty());
}

TEST_F(ClusterClientTest, DoesNotRetryASupersededRequest) {
  add_node(0, {{"a", make_refusal(RefusalReason::kSuperseded)}});
  add_node(1, {{"a", make_acknowledgement()}});
  EXPECT_EQ(submit_to_each_voter_once(), make_refusal(RefusalReason::kSuperseded));
}

TEST_F(ClusterClientTest, TrustsOnlyTheLeaderOfTheLatestTermOfAMajority) {
  status.term = Term(1);
  status.leader = NodeId(0);
  add_node(0);
  EXPECT_FALSE(client.wait_for_leader(0s));
  status.term = Term(2);
  status.leader = NodeId(2);
  add_node(1);
  EXPECT_FALSE(client.wait_for_leader(0s));
  add_node(2);
  EXPECT_EQ(client.wait_for_leader(30s).value().node, NodeId(2));
}

TEST_F(ClusterClientTest, SendsNoSecondCopyOfARestore) {
  auto& voter = add_node(0);
  EXPECT_TRUE(is_acknowledged(client.send_sink_command(SinkVerb::kRestore)));
  status.recovery_state.reset();
  auto& sink = add_node(config.rig.get_first_sink().value, {{kNoSinkReply, Reply()}});
  EXPECT_EQ(client.send_sink_command(SinkVerb::kRestore).value().status, ReplyStatus::kUnconfirmed);
  EXPECT_THAT(sink.get_history(), ElementsAre("sink command"));
  EXPECT_THAT(voter.get_history(), ElementsAre("sink command"));
}

TEST_F(ClusterClientTest, MutesThroughAVoterOnlyIfTheSinkIsUnreachable) {
  auto& voter = add_node(1);
  EXPECT_TRUE(is_acknowledged(client.send_sink_command(SinkVerb::kMute)));
  auto& sink = add_node(config.rig.get_first_sink().value);
  EXPECT_TRUE(is_acknowledged(client.send_sink_command(SinkVerb::kMute)));
  EXPECT_THAT(voter.get_history(), ElementsAre("sink command"));
  EXPECT_THAT(sink.get_history(), ElementsAre("sink command"));
}

}  // namespace
}  // namespace cuelock
