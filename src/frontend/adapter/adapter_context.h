#pragma once

#include <atomic>
#include <map>

#include "adapter/console_command.h"
#include "adapter/ignored_gos.h"
#include "adapter/midi_parser.h"
#include "adapter/socket.h"
#include "adapter/throttled_log.h"
#include "control/control_hub.h"

namespace cuelock {

/// What the OSC, MSC and timecode adapters of one voter share: the filter on source addresses, the
/// ports and MIDI devices, which can carry several protocols at once, and the way to the hub. It
/// must outlive the ControlThread and, unless noted, is used on it or before it starts.
class AdapterContext {
 public:
  using DatagramHandler = std::function<void(const ReceivedBytes&, const std::string& console)>;
  using MidiHandler = std::function<void(const MidiMessage&, Arrival arrival)>;
  using ResultHandler = std::function<void(const std::string& request_id, const Reply&)>;

  struct CommandOrigin {
    /// The prefix of the request id.
    std::string_view protocol;
    std::string console;
    Arrival arrival;
  };

  /// `config` must outlive the context. Throws std::runtime_error if a host does not resolve.
  AdapterContext(ControlHub& hub, const ControlConfig& config,
                 const std::vector<std::string>& host_names);
  ~AdapterContext();

  [[nodiscard]] ControlHub& get_hub() const { return hub_; }
  [[nodiscard]] const ControlConfig& get_config() const { return config_; }
  [[nodiscard]] const std::vector<Ipv4Address>& get_addresses() const { return addresses_; }
  [[nodiscard]] IgnoredGos& get_ignored_gos() { return ignored_gos_; }

  /// Returns the sockets on this voter's addresses, and then those on the broadcast addresses if
  /// all voters have `endpoint`. `shared_addresses` are added to those. Throws std::system_error if
  /// it cannot bind.
  std::vector<const Socket*> listen_for_datagrams(const InputEndpoint& endpoint,
                                                  const DatagramHandler& handler,
                                                  std::vector<Ipv4Address> shared_addresses = {});
  void listen_for_midi(const std::filesystem::path& path, MidiHandler handler);
  /// The console at `address`. If that is not allowed, it logs a warning and returns nothing.
  [[nodiscard]] std::optional<std::string> admit_sender(Ipv4Address address);
  void report_ignored_input(std::string_view protocol, std::string_view console,
                            std::string_view reason);

  /// Validates and submits `command`, to run on the first frame from `due_time` or else at once.
  /// Any reply but an acknowledgement is logged. Faders and an empty command get no reply.
  [[nodiscard]] Result<> submit_command(ConsoleCommand command, const CommandOrigin& origin,
                                        std::optional<LocalTime> due_time = {},
                                        ResultHandler on_result = {});

  /// For the protocol thread: the show time minus the local time.
  void set_clock_offset(Duration offset) { clock_offset_.store(offset, std::memory_order_relaxed); }
  /// For the protocol thread.
  void set_leader(bool is_leader) { is_leader_.store(is_leader, std::memory_order_relaxed); }
  [[nodiscard]] bool is_leader() const { return is_leader_.load(std::memory_order_relaxed); }

 private:
  struct DatagramPort;
  struct MidiPort;

  void join_group(Socket& socket, Ipv4Address group);
  void receive_datagrams(DatagramPort& port);
  [[nodiscard]] Arrival get_level_arrival(const CommandOrigin& origin) const;

  ControlHub& hub_;
  const ControlConfig& config_;
  std::vector<Ipv4Address> addresses_;
  std::atomic<Duration> clock_offset_{Duration::min()};
  std::atomic<bool> is_leader_{false};
  std::vector<char> receive_buffer_;
  IgnoredGos ignored_gos_;
  /// A fader value behind this request in its stream must not count as older.
  Arrival last_request_arrival_{kDistantPast};
  // Separate, so that a flood of one kind cannot hide the others.
  ThrottledLog sender_log_;
  ThrottledLog input_log_;
  ThrottledLog failure_log_;
  /// By address and interface index.
  std::map<std::pair<SocketAddress, int>, std::unique_ptr<DatagramPort>> datagram_ports_;
  std::map<std::filesystem::path, std::unique_ptr<MidiPort>> midi_ports_;
};

}  // namespace cuelock
