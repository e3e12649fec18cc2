#include "sim/show_scenario.h"

namespace cuelock::sim {
namespace {

/// The parameter is the number of sinks. Host::create_node compares each restored node with a
/// replay of its log.
class StoredSnapshotTest : public ShowScenario, public testing::WithParamInterface<std::size_t> {
 protected:
  struct EventCounter final : sim::Observer {
    std::map<std::string_view, std::size_t> counts;
    void observe_event(NodeId /*node*/, std::string_view name) override { ++counts[name]; }
  };

  /// Leaves a list after its first GO, a scheduled cue, and a snapshot on each disk.
  void SetUp() override {
    auto rig = make_rig(3, 2, GetParam());
    rig.snapshot_interval = 1;
    start_cluster(rig);
    cluster_->add_observer(events_);
    stateful_nodes_ = rig.list_voters_and_sinks();
    load_list(make_list(3));
    EXPECT_THAT(send_transport(TransportVerb::kGo), is_acknowledged());
    EXPECT_THAT(send_request(make_scheduled_cue(600)), is_acknowledged());
    send_cues(10);
    early_log_ = get_disk(voters_[0]).read_log();
    send_cues(300);
  }

  void send_cues(int cue_count) {
    for (int count = 0; count < cue_count; ++count) {
      const auto cue = make_cue();
      answers_.emplace_back(cue, send_request(cue));
      // A busy voter postpones folding its playback state.
      advance_time(10ms);
    }
  }

  /// Returns the number of nodes that have loaded their snapshots.
  std::size_t start_stateful_nodes() {
    events_.counts.clear();
    start_nodes(stateful_nodes_);
    const auto is_redundant = [&](NodeId node) { return get_status(node).redundant; };
    advance_until([&] { return std::ranges::all_of(stateful_nodes_, is_redundant); }, 5s);
    return events_.counts["stored_snapshot_loaded"];
  }

  void expect_previous_answers() {
    for (std::size_t index = 0; index < answers_.size(); ++index) {
      const auto& [request, reply] = answers_[index];
      ASSERT_EQ(send_request(request, voters_[index % voters_.size()]), reply);
    }
    EXPECT_EQ(get_playhead(), 1);
  }

  [[nodiscard]] MemoryPageStore& get_page_store(NodeId node) const {
    return get_disk(node).get_page_store();
  }

  EventCounter events_;
  NodeList stateful_nodes_;
  MemorySegments early_log_;
  std::vector<std::pair<Request, Reply>> answers_;
};

INSTANTIATE_TEST_SUITE_P(SinkCounts, StoredSnapshotTest, testing::Values(1, 2));

TEST_P(StoredSnapshotTest, RigRestartsRepeatedlyAndRetriesGetTheirAnswers) {
  for (int round = 0; round < 2; ++round) {
    kill_nodes(nodes_);
    advance_time(100ms);
    start_nodes(players_);
    EXPECT_EQ(start_stateful_nodes(), stateful_nodes_.size());
    expect_previous_answers();
    send_cues(150);
  }
}

TEST_P(StoredSnapshotTest, RigSurvivesAPowerLoss) {
  cut_power(nodes_);
  advance_time(100ms);
  start_nodes(players_);
  EXPECT_GT(start_stateful_nodes(), 0);
  expect_previous_answers();
}

TEST_P(StoredSnapshotTest, DamagedAndForeignSnapshotsAreIgnored) {
  kill_nodes(stateful_nodes_);
  get_page_store(voters_[0]).snapshot_file.back() ^= 1;
  std::ranges::fill(get_page_store(voters_[1]).pages, SharedBytes("other"));
  for (const auto sink : sinks_) get_page_store(sink) = get_page_store(voters_[2]);
  EXPECT_EQ(start_stateful_nodes(), 1);
  expect_previous_answers();
}

TEST_P(StoredSnapshotTest, SnapshotThatIsNewerThanTheLogIsIgnored) {
  kill_nodes(stateful_nodes_);
  get_disk(voters_[0]).replace_content(early_log_);
  get_disk(sink_).replace_content({});
  EXPECT_EQ(start_stateful_nodes(), stateful_nodes_.size() - 2);
  EXPECT_EQ(events_.counts["stored_snapshot_ignored"], 2);
  expect_previous_answers();
}

TEST_P(StoredSnapshotTest, SinkStoresNoStateFromAPlayersProjection) {
  EXPECT_THAT(send_request(make_scheduled_cue(6000)), is_acknowledged());
  send_cues(50);
  cut_links({sink_}, exclude_nodes(stateful_nodes_, {sink_}), 500ms);
  kill_nodes({sink_});
  get_disk(sink_).replace_content({});
  start_nodes({sink_});
  advance_time(3s);
  ASSERT_GT(events_.counts["log_backfilled"], 0);
  send_cues(300);
  kill_nodes(stateful_nodes_);
  EXPECT_EQ(start_stateful_nodes(), stateful_nodes_.size() - 1);
  expect_previous_answers();
}

TEST_P(StoredSnapshotTest, DamageBeneathASnapshotIsRepaired) {
  kill_nodes(stateful_nodes_);
  auto segments = get_disk(voters_[0]).read_log();
  segments.files.at(0).front() ^= 1;
  get_disk(voters_[0]).replace_content(segments);
  EXPECT_EQ(start_stateful_nodes(), stateful_nodes_.size() - 1);
  EXPECT_EQ(events_.counts["log_file_damaged"], 1);
  expect_previous_answers();
}

}  // namespace
}  // namespace cuelock::sim
