// Forwards the packets of a TUN device back into it, as a network of separate hosts would.
// bench/emulate-network configures the device; docs/results/slow-network.md has the model.
//
// Each IPv4 address is a host with one queue, which spends `packet_cost` on every packet that it
// sends or receives; the two addresses of `cuelock init --networks 2` share one. Between two queues
// a packet takes `delay` plus an exponential jitter.

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <netinet/ip.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <condition_variable>
#include <cstring>
#include <map>
#include <mutex>
#include <numeric>
#include <optional>
#include <random>
#include <span>
#include <thread>

#include "system/files.h"
#include "system/notifier.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kDeviceQueueCount = 8;
constexpr std::size_t kMaxPacketBytes = 2048;
/// A host drops a packet that would wait longer in its queue.
constexpr Duration kMaxQueueDelay = 100ms;
/// Above every node and the stall probe, so that the network never waits for a core.
constexpr int kEmulatorPriority = 50;
/// The addresses of 127.0.0.0/8.
constexpr std::size_t kHostCount = std::size_t{1} << 24U;
/// The only bit in which the two addresses of a host differ.
constexpr std::uint32_t kNetworkBit = 1U << 16U;
/// A busy thread sleeps for this fraction of the delay. A wake-up per packet would take a third of
/// the cores for a rig of 128 surfaces.
constexpr std::int64_t kDelayPerBatchInterval = 10;
constexpr Duration kLatenessResolution = 10us;
constexpr std::size_t kLatenessBucketCount = 1s / kLatenessResolution;

struct NetworkModel {
  std::int64_t delay_us = 0;
  std::int64_t jitter_us = 0;
  double packet_us = 0;
  double loss_percent = 0;
  /// A further delay between the first addresses of nodes.
  std::int64_t lag_us = 0;
};

struct Packet {
  std::string bytes;
  bool has_left_destination_queue = false;

  [[nodiscard]] iphdr read_header() const {
    iphdr header{};
    std::memcpy(&header, bytes.data(), sizeof header);
    return header;
  }
};

/// The packets that one thread delivers, by the time of their next step.
struct DeliverySchedule {
  std::mutex mutex;
  std::condition_variable condition;
  std::multimap<Clock::time_point, Packet> packets;
};

Duration convert_microseconds(double microseconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double, std::micro>(microseconds));
}

/// Clients have addresses in 127.0.0.0/16.
bool is_first_node_address(in_addr_t address) {
  const std::uint32_t host = ntohl(address) % kHostCount;
  return host >= kNetworkBit && (host & kNetworkBit) == 0;
}

class NetworkEmulator {
 public:
  /// Its threads run until the process exits.
  void start_threads(const std::string& device, const NetworkModel& model) {
    model_ = model;
    for (auto& schedule : schedules_) {
      ifreq request{};
      device.copy(request.ifr_name, IFNAMSIZ - 1);
      request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
      const int descriptor =
          descriptors_.emplace_back(open_file("/dev/net/tun", O_RDWR | O_NONBLOCK)).get();
      check_system_call(::ioctl(descriptor, TUNSETIFF, &request), "TUNSETIFF");
      std::thread([this, descriptor] { read_packets(descriptor); }).detach();
      std::thread([this, descriptor, &schedule] { write_packets(descriptor, schedule); }).detach();
    }
  }

  [[nodiscard]] std::string format_figures() const {
    const std::vector<std::int64_t> counts(lateness_counts_.begin(), lateness_counts_.end());
    std::vector<std::int64_t> totals(counts.size());
    std::inclusive_scan(counts.begin(), counts.end(), totals.begin());
    const auto get_lateness_us = [&](std::int64_t per_mille) {
      const auto bucket = std::ranges::lower_bound(totals, totals.back() * per_mille / 1000);
      return (bucket - totals.begin() + 1) * kLatenessResolution / 1us;
    };
    return fmt::format(
        "packets={} overflows={} late_p50_us={} late_p99_us={} late_p999_us={} late_max_us={}",
        totals.back(), overflow_count_.load(), get_lateness_us(500), get_lateness_us(990),
        get_lateness_us(999), get_lateness_us(1000));
  }

 private:
  /// Returns when the host has handled a packet that reaches it at `time`, unless it drops it.
  std::optional<Clock::time_point> enqueue_packet(in_addr_t address, Clock::time_point time) {
    auto& idle_time = idle_times_[(ntohl(address) & ~kNetworkBit) % kHostCount];
    for (auto previous = idle_time.load(); previous < time + kMaxQueueDelay;) {
      const auto next = std::max(previous, time) + convert_microseconds(model_.packet_us);
      if (idle_time.compare_exchange_weak(previous, next)) return next;
    }
    ++overflow_count_;
    return std::nullopt;
  }

  [[nodiscard]] Duration get_batch_interval() const {
    return Duration(model_.delay_us * 1us) / kDelayPerBatchInterval;
  }

  [[nodiscard]] ssize_t read_packet(int descriptor, std::span<char> buffer) const {
    for (bool has_slept = false;; has_slept = true) {
      const auto size = ::read(descriptor, buffer.data(), buffer.size());
      if (size >= 0 || errno != EAGAIN) return check_system_call(size, "read");
      if (has_slept) {
        pollfd request{descriptor, POLLIN};
        check_system_call(TEMP_FAILURE_RETRY(::poll(&request, 1, -1)), "poll");
      } else {
        std::this_thread::sleep_for(get_batch_interval());
      }
    }
  }

  [[noreturn]] void read_packets(int descriptor) {
    std::mt19937_64 generator(std::random_device{}());
    std::exponential_distribution<double> jitter_factor;
    std::bernoulli_distribution is_lost(model_.loss_percent / 100);
    std::map<std::pair<in_addr_t, in_addr_t>, Clock::time_point> arrival_times;
    for (std::array<char, kMaxPacketBytes> buffer{};;) {
      const auto size = read_packet(descriptor, buffer);
      if (size < static_cast<ssize_t>(sizeof(iphdr))) continue;
      Packet packet{std::string(buffer.data(), size)};
      const auto header = packet.read_header();
      if (header.version != IPVERSION) continue;
      const auto sent_time = enqueue_packet(header.saddr, Clock::now());
      if (!sent_time || is_lost(generator)) continue;
      // Jitter delays a link's packets without reordering them.
      auto& arrival_time = arrival_times[{header.saddr, header.daddr}];
      const auto jitter =
          convert_microseconds(static_cast<double>(model_.jitter_us) * jitter_factor(generator));
      const bool lags = is_first_node_address(header.saddr) && is_first_node_address(header.daddr);
      const auto delay = (model_.delay_us + (lags ? model_.lag_us : 0)) * 1us;
      arrival_time = std::max(arrival_time, *sent_time + delay + jitter);
      auto& schedule = schedules_[ntohl(header.daddr) % kDeviceQueueCount];
      const std::scoped_lock lock(schedule.mutex);
      const auto entry = schedule.packets.emplace(arrival_time, std::move(packet));
      if (entry == schedule.packets.begin()) schedule.condition.notify_one();
    }
  }

  [[noreturn]] void write_packets(int descriptor, DeliverySchedule& schedule) {
    auto& [mutex, condition, packets] = schedule;
    for (std::unique_lock lock(mutex);;) {
      if (packets.empty()) {
        condition.wait(lock);
        continue;
      }
      const auto due_time = packets.begin()->first;
      if (due_time > Clock::now()) {
        condition.wait_until(lock, std::max(due_time, Clock::now() + get_batch_interval()));
        continue;
      }
      auto entry = packets.extract(packets.begin());
      auto& packet = entry.mapped();
      if (std::exchange(packet.has_left_destination_queue, true)) {
        lock.unlock();
        const std::size_t bucket = (Clock::now() - due_time) / kLatenessResolution;
        ++lateness_counts_[std::min(bucket, kLatenessBucketCount - 1)];
        check_system_call(::write(descriptor, packet.bytes.data(), packet.bytes.size()), "write");
        lock.lock();
      } else if (const auto time = enqueue_packet(packet.read_header().daddr, due_time)) {
        entry.key() = *time;
        packets.insert(std::move(entry));
      }
    }
  }

  NetworkModel model_;
  std::vector<FileDescriptor> descriptors_;
  std::array<DeliverySchedule, kDeviceQueueCount> schedules_;
  /// When the queue of each host becomes empty.
  std::array<std::atomic<Clock::time_point>, kHostCount> idle_times_;
  /// A histogram of the time by which each delivery followed the time in the model.
  std::array<std::atomic<std::int64_t>, kLatenessBucketCount> lateness_counts_;
  std::atomic<std::int64_t> overflow_count_ = 0;
};

int run_emulator(int argument_count, char** arguments) {
  CLI::App program("Emulates separate hosts on a TUN device until SIGTERM, then prints figures");
  std::string device;
  NetworkModel model;
  program.add_option("DEVICE", device)->required();
  program.add_option("DELAY_US", model.delay_us)->required()->check(CLI::Range(0, 1'000'000));
  program.add_option("JITTER_US", model.jitter_us)->required()->check(CLI::Range(0, 1'000'000));
  program.add_option("PACKET_US", model.packet_us)->required()->check(CLI::Range(0, 10'000));
  program.add_option("LOSS_PERCENT", model.loss_percent)->required()->check(CLI::Range(0, 100));
  program.add_option("LAG_US", model.lag_us)->check(CLI::Range(0, 1'000'000));
  CLI11_PARSE(program, argument_count, arguments);

  const TerminationSignal termination;
  const auto emulator = std::make_unique<NetworkEmulator>();
  const sched_param parameters{.sched_priority = kEmulatorPriority};
  const bool is_real_time = ::pthread_setschedparam(::pthread_self(), SCHED_FIFO, &parameters) == 0;
  emulator->start_threads(device, model);
  // bench/emulate-network waits for this line.
  fmt::print("ready\n");
  std::ignore = std::fflush(stdout);
  while (!termination.wait_for(1h)) {
  }
  fmt::print(stderr,
             "network delay_us={} jitter_us={} packet_us={} loss_pct={} real_time={:d} {}\n",
             model.delay_us, model.jitter_us, model.packet_us, model.loss_percent, is_real_time,
             emulator->format_figures());
  // The threads still use `emulator`.
  std::_Exit(0);
}

}  // namespace
}  // namespace cuelock

int main(int argument_count, char** arguments) try {
  return cuelock::run_emulator(argument_count, arguments);
} catch (const std::exception& error) {
  std::cerr << "network_emulator: " << error.what() << '\n';
  return 1;
}
