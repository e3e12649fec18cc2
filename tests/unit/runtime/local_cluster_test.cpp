#include "runtime/local_cluster.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <fstream>

#include "config/cluster_file.h"
#include "runtime/child_process.h"
#include "system/files.h"
#include "system/notifier.h"
#include "system/system_call.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

/// Stands in for `cuelock node DIR NAME`, and reports to the FIFO DIR/events.
constexpr std::string_view kNodeScript = R"(#!/bin/bash
events=$2/events name=$3
trap 'echo "stop $name" >"$events"; exit 3' TERM
echo "log of $name" >&2
echo "start $name" >"$events"
while true; do read -r -t 0.1 <>"$2/idle"; done
)";

class LocalClusterTest : public testing::Test {
 protected:
  LocalClusterTest() {
    for (const NodeId node : config.rig.list_nodes()) {
      config.nodes.push_back(make_default_node(config.rig, node));
    }
    write_file(options.executable, kNodeScript, 0700);
    for (const char* name : {"events", "idle"}) {
      check_system_call(::mkfifo((config.directory / name).c_str(), 0600), "mkfifo");
    }
    events = open_file(config.directory / "events", O_RDWR);
  }

  std::vector<std::string> read_events(std::size_t count) const {
    std::vector<std::string> lines(count);
    for (std::string& line : lines) {
      char character = 0;
      while (wait_until_readable(events.get(), 30s) && ::read(events.get(), &character, 1) == 1 &&
             character != '\n') {
        line += character;
      }
    }
    return lines;
  }

  /// Does not reap the process.
  static siginfo_t wait_for_state(pid_t pid, int state) {
    siginfo_t information{};
    check_system_call(::waitid(P_PID, pid, &information, state | WNOWAIT), "waitid");
    return information;
  }

  TemporaryDirectory root;
  ClusterConfig config{.directory = root.get_path(),
                       .rig = {.voter_count = 1, .surfaces = {{"wall"}}}};
  LocalClusterOptions options{.executable = root.get_path() / "node"};
  NodeId voter{0};
  FileDescriptor events;
};

TEST_F(LocalClusterTest, DestructorStopsTheSinkFirstAndResumesStoppedNodes) {
  {
    LocalCluster cluster(config, options);
    cluster.start_all_nodes();
    EXPECT_THAT(read_events(4), UnorderedElementsAre("start voter-0", "start wall-a",
                                                     "start wall-b", "start sink"));
    cluster.signal_node(voter, SIGSTOP);
    wait_for_state(cluster.get_pid(voter).value(), WSTOPPED);
  }
  EXPECT_THAT(read_events(1), ElementsAre("stop sink"));
  EXPECT_THAT(read_events(3), UnorderedElementsAre("stop voter-0", "stop wall-a", "stop wall-b"));
  EXPECT_EQ(::waitpid(-1, nullptr, WNOHANG), -1);
}

TEST_F(LocalClusterTest, RestartAppendsToTheLogAndIsNotReportedAsAnExit) {
  LocalCluster cluster(config, options);
  for (int run = 0; run < 2; ++run) {
    cluster.restart_node(voter);
    EXPECT_THAT(read_events(1), ElementsAre("start voter-0"));
  }
  cluster.kill_node(voter);
  EXPECT_EQ(cluster.get_pid(voter), std::nullopt);
  EXPECT_TRUE(cluster.reap_exited_nodes().empty());
  EXPECT_EQ(read_file(root.get_path() / "logs/voter-0.log").value(),
            "log of voter-0\nlog of voter-0\n");
}

TEST_F(LocalClusterTest, NodeOutlivesItsStartingThreadAndDoesNotInheritBlockedSignals) {
  std::optional<LocalCluster> cluster;
  std::thread([&] {
    const TerminationSignal termination;
    cluster.emplace(config, options).start_node(voter);
  }).join();
  EXPECT_THAT(read_events(1), ElementsAre("start voter-0"));
  cluster->signal_node(voter, SIGTERM);
  ASSERT_THAT(read_events(1), ElementsAre("stop voter-0"));

  wait_for_state(cluster->get_pid(voter).value(), WEXITED);
  EXPECT_THAT(cluster->reap_exited_nodes(),
              ElementsAre(testing::FieldsAre(voter, "exited with status 3", 3)));
  EXPECT_EQ(cluster->get_pid(voter), std::nullopt);
}

TEST_F(LocalClusterTest, KernelKillsAChildWhenItsParentEnds) {
  pid_t pid = 0;
  std::thread([&] {
    pid = spawn_process(
        {{options.executable, "node", config.directory, "orphan"}, root.get_path() / "log"});
  }).join();
  EXPECT_EQ(wait_for_state(pid, WEXITED).si_status, SIGKILL);
  reap_process(pid, 0s);
}

TEST_F(LocalClusterTest, ReportsAFailedExec) {
  fs::remove(options.executable);
  LocalCluster cluster(config, options);
  EXPECT_THAT([&] { cluster.start_node(voter); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("exec: No such file")));
  EXPECT_EQ(cluster.get_pid(voter), std::nullopt);
}

TEST_F(LocalClusterTest, OffsetsTheMonotonicClock) {
  options.clock_offsets.assign(config.nodes.size(), -1250ms);
  LocalCluster cluster(config, options);
  try {
    cluster.start_node(voter);
  } catch (const std::system_error& error) {
    if (std::getenv("CI") != nullptr) throw;
    GTEST_SKIP() << error.what();
  }
  const fs::path process = fmt::format("/proc/{}", cluster.get_pid(voter).value());
  EXPECT_NE(fs::read_symlink(process / "ns/time"), fs::read_symlink("/proc/self/ns/time"));
  std::string line;
  std::getline(std::ifstream(process / "timens_offsets"), line);
  EXPECT_THAT(line, testing::MatchesRegex("monotonic +-2 +750000000"));
}

TEST_F(LocalClusterTest, RemovesMarkers) {
  config.nodes[0].marker_path = root.get_path() / "marker";
  write_file(config.nodes[0].marker_path, "");
  LocalCluster(config, options).remove_markers();
  EXPECT_FALSE(fs::exists(config.nodes[0].marker_path));
}

}  // namespace
}  // namespace cuelock
