// Measures the roofline of the cue path: the latency of its messages and syncs on this host, with
// no protocol logic and no decode load. docs/results/comparison.md defines the terms.

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>
#include <future>
#include <thread>
#include <vector>

#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"
#include "system/temporary_directory.h"

namespace cuelock {
namespace {

constexpr std::size_t kOnAirPlayerCount = 48;
constexpr std::size_t kSampleCount = 500;
/// Every process and core is asleep again when the next sample starts.
constexpr Duration kSampleInterval = 3ms;
constexpr std::size_t kBlockBytes = 4096;
constexpr timeval kReceiveTimeout{.tv_sec = 5};

using Datagram = std::array<char, 256>;

double measure_median_ms(const std::function<void()>& operation) {
  std::vector<Duration> samples(kSampleCount);
  for (auto& sample : samples) {
    std::this_thread::sleep_for(kSampleInterval);
    const auto start = read_monotonic_clock();
    operation();
    sample = read_monotonic_clock() - start;
  }
  std::ranges::sort(samples);
  return samples[kSampleCount / 2] / 1.0ms;
}

/// Overwrites and syncs one block of a preallocated file, as a voter does.
double measure_sync_ms(const std::filesystem::path& path) {
  alignas(kBlockBytes) const std::array<char, kBlockBytes> block{1};
  write_file(path, std::string(kSampleCount * kBlockBytes, '\0'));
  const auto file = open_file(path, O_WRONLY | O_DIRECT);
  std::size_t block_index = 0;
  return measure_median_ms([&] {
    write_at(file, kBlockBytes * block_index++, {block.data(), block.size()});
    check_system_call(::fdatasync(file.get()), "fdatasync");
  });
}

/// The mean over one concurrent writer per voter.
double measure_voter_sync_ms(const std::filesystem::path& parent_directory) {
  const TemporaryDirectory directory(parent_directory);
  std::array<std::future<double>, kMaxVoterCount> writers;
  for (std::size_t index = 0; index < writers.size(); ++index) {
    writers[index] = std::async(std::launch::async, measure_sync_ms,
                                directory.get_path() / std::to_string(index));
  }
  double total_ms = 0;
  for (auto& writer : writers) total_ms += writer.get();
  return total_ms / kMaxVoterCount;
}

struct LoopbackSocket {
  LoopbackSocket() {
    socklen_t length = sizeof(address);
    auto* generic_address = reinterpret_cast<sockaddr*>(&address);
    check_system_call(::bind(descriptor.get(), generic_address, length), "bind");
    check_system_call(::getsockname(descriptor.get(), generic_address, &length), "getsockname");
  }

  void send_datagrams(const std::vector<sockaddr_in>& destinations) const {
    for (const auto& destination : destinations) {
      check_system_call(
          ::sendto(descriptor.get(), datagram.data(), datagram.size(), 0,
                   reinterpret_cast<const sockaddr*>(&destination), sizeof(destination)),
          "sendto");
    }
  }

  void receive_datagram() {
    check_system_call(::recv(descriptor.get(), datagram.data(), datagram.size(), 0), "recv");
  }

  FileDescriptor descriptor{check_system_call(::socket(AF_INET, SOCK_DGRAM, 0), "socket")};
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  Datagram datagram{};
};

/// Starts a process that forwards each datagram to all `destinations` until this process exits.
sockaddr_in start_relay(const std::vector<sockaddr_in>& destinations) {
  LoopbackSocket socket;
  if (check_system_call(::fork(), "fork") != 0) return socket.address;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (true) {
    socket.receive_datagram();
    socket.send_datagrams(destinations);
  }
}

/// The time to reach `player_count` processes and receive a datagram from each. With a nonzero
/// `voter_count`, that many intermediate processes share the fan-out.
double measure_round_trip_ms(std::size_t player_count, std::size_t voter_count = 0) {
  LoopbackSocket origin;
  check_system_call(::setsockopt(origin.descriptor.get(), SOL_SOCKET, SO_RCVTIMEO, &kReceiveTimeout,
                                 sizeof(kReceiveTimeout)),
                    "setsockopt");
  std::vector<sockaddr_in> destinations(player_count);
  std::ranges::generate(destinations, [&] { return start_relay({origin.address}); });
  if (voter_count > 0) {
    std::vector<std::vector<sockaddr_in>> players_by_voter(voter_count);
    for (std::size_t index = 0; index < player_count; ++index) {
      players_by_voter[index % voter_count].push_back(destinations[index]);
    }
    destinations.resize(voter_count);
    std::ranges::transform(players_by_voter, destinations.begin(), start_relay);
  }
  return measure_median_ms([&] {
    origin.send_datagrams(destinations);
    for (std::size_t index = 0; index < player_count; ++index) origin.receive_datagram();
  });
}

void print_roofline(const std::filesystem::path& directory) {
  set_thread_priority(Priority::kVoter);
  const auto hop = measure_round_trip_ms(1) / 2;
  const auto feed = measure_round_trip_ms(kOnAirPlayerCount, kMaxVoterCount);
  const auto release = measure_round_trip_ms(kOnAirPlayerCount);
  const auto sync = measure_voter_sync_ms(directory);

  const auto request = 2 * hop;                    // Client to voter to leader.
  const auto commit = hop + sync + hop;            // Leader to follower and back.
  const auto hold = std::max(commit + hop, feed);  // Both end at the sink.
  const auto outcome = hop + commit;               // Sink to leader, and a second commit.
  const auto reply = 2 * hop;                      // Leader to voter to client.
  fmt::print(R"({{"hop_ms":{},"sync_ms":{},"feed_ms":{},"release_ms":{},"path_ms":{}}})"
             "\n",
             hop, sync, feed, release, request + hold + release + outcome + reply);
}

}  // namespace
}  // namespace cuelock

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: roofline DIRECTORY\nDIRECTORY selects the disk for the syncs.\n");
    return 2;
  }
  try {
    cuelock::print_roofline(arguments[1]);
  } catch (const std::system_error& error) {
    fmt::print(stderr, "roofline: {}\n", error.what());
    return 1;
  }
}
