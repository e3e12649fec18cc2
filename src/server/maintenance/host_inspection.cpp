#include "maintenance/host_inspection.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "base/hash.h"
#include "config/media_versions.h"
#include "config/secrets.h"
#include "http/certificate_chain.h"
#include "http/tls.h"
#include "maintenance/link_measurement.h"
#include "model/disk.h"
#include "runtime/scheduling.h"
#include "runtime/udp_socket.h"
#include "system/clock.h"
#include "system/files.h"
#include "system/system_call.h"
#include "system/volatile_directory.h"
#include "wire/secure_channel.h"

namespace cuelock {
namespace {

constexpr std::size_t kSyncSampleCount = 9;

/// Overwrites and syncs one block, as a voter does for a cue.
Duration measure_median_sync(const std::filesystem::path& directory) {
  const auto file = open_file(directory, O_WRONLY | O_TMPFILE, kPrivateFileMode);
  const std::string block(kDiskBlockBytes, 'x');
  std::array<Duration, kSyncSampleCount> durations{};
  for (Duration& duration : durations) {
    const LocalTime start = read_monotonic_clock();
    write_at(file, 0, block);
    check_system_call(::fdatasync(file.get()), "fdatasync");
    duration = read_monotonic_clock() - start;
  }
  std::ranges::sort(durations);
  return durations[kSyncSampleCount / 2];
}

void inspect_disk(const std::filesystem::path& directory, HostInspection& inspection) {
  try {
    std::filesystem::create_directories(directory);
    inspection.free_disk_bytes =
        static_cast<std::int64_t>(std::filesystem::space(directory).available);
    inspection.median_sync_us = measure_median_sync(directory) / 1us;
  } catch (const std::system_error& error) {
    inspection.disk_error = error.what();
  }
}

std::int64_t get_buffer_bytes(const UdpSocket& socket, int option_name) {
  int byte_count = 0;
  socklen_t size = sizeof byte_count;
  check_system_call(
      ::getsockopt(socket.get_descriptor(), SOL_SOCKET, option_name, &byte_count, &size),
      "getsockopt");
  // The kernel reports twice the requested size; see socket(7).
  return byte_count / 2;
}

std::optional<std::int64_t> read_max_neighbour_count() {
  std::ifstream file("/proc/sys/net/ipv4/neigh/default/gc_thresh3");
  std::int64_t count = 0;
  return file >> count ? std::optional(count) : std::nullopt;
}

/// Empty if access(2) permits `mode`.
std::string describe_access_error(const std::filesystem::path& path, int mode) {
  if (::access(path.c_str(), mode) == 0) return {};
  const std::string cause = std::generic_category().message(errno);
  return fmt::format("{}: {}", path.string(), cause);
}

std::vector<std::string> list_input_errors(const LocalEndpoint& endpoint) {
  std::vector<std::string> errors;
  const auto check_broadcast_address = [&](Ipv4Address address) {
    if (!is_multicast_address(address) && !is_local_address({htonl(address.value)}))
      errors.push_back("has no interface with the broadcast address " +
                       format_ipv4_address(address));
  };
  if (endpoint.node && endpoint.config.rig.get_role(*endpoint.node) == Role::kVoter)
    std::ranges::for_each(endpoint.config.control.broadcast_addresses, check_broadcast_address);
  for (const InputEndpoint& input : endpoint.config.control.list_endpoints()) {
    if (!endpoint.node || !input.is_on_voter(*endpoint.node)) continue;
    if (!input.path.empty()) {
      const auto error = describe_access_error(input.path, R_OK);
      if (!error.empty()) errors.push_back("cannot read " + error);
    } else if (input.broadcast_address) {
      check_broadcast_address(*input.broadcast_address);
    }
  }
  return errors;
}

std::vector<std::string> list_complete_versions(const LocalEndpoint& endpoint) {
  ClusterConfig config = endpoint.config;
  apply_host_table(config, {});
  std::vector<std::string> versions;
  for (const MediaVersion version : list_media_versions(config)) {
    if (endpoint.settings.media_directory.empty()) {
      if (read_version_manifest(config, version)) versions.push_back(format_media_version(version));
      continue;
    }
    const auto reader = open_media_version(config, endpoint.settings.id, version);
    if (reader && (*reader)->has_all_files()) versions.push_back(format_media_version(version));
  }
  return versions;
}

/// A path may be relative to the cluster directory, which differs between machines.
std::string format_input(const InputEndpoint& input) {
  return fmt::format("\n{} {:?} {} {}",
                     input.is_on_all_voters ? "all" : std::to_string(input.voter.value),
                     input.path.filename().string(), input.port,
                     input.broadcast_address.value_or(Ipv4Address()).value);
}

}  // namespace

std::string_view get_program_version() {
  return CUELOCK_VERSION;
}

std::uint64_t hash_settings(const ClusterConfig& config) {
  const Rig& rig = config.rig;
  std::string text =
      fmt::format("{} {} {} {} {} {} {}", config.cluster_id, format_frame_rate(rig.frame_rate),
                  rig.lead_frames, rig.render_window.count(), rig.media_version.value,
                  config.decode_us, config.frame_log_budget_bytes);
  for (const Surface& surface : rig.surfaces) {
    text += fmt::format("\n{} {} {}", surface.get_original_name(), surface.optional,
                        surface.output_delay_frames);
  }
  if (rig.has_sink_pairs()) {
    text += fmt::format("\n{}\n", fmt::join(rig.racks, " "));
    for (const Surface& surface : rig.surfaces) text += fmt::format("{} ", surface.pair);
  }
  for (const NodeConfig& endpoint : list_endpoints(config)) {
    text += fmt::format("\n{} {} {} {} {}", config.get_process_name(endpoint.id),
                        fmt::join(endpoint.list_hosts(), ","), endpoint.cluster_port,
                        endpoint.http_port, endpoint.osc_port);
  }
  return hash_bytes(text);
}

std::uint64_t hash_control(const ClusterConfig& config) {
  const ControlConfig& control = config.control;
  std::string text = std::to_string(control.osc_reply_port);
  for (const auto address : control.floating_addresses) text += fmt::format(" {}", address.value);
  for (const auto address : control.broadcast_addresses) text += fmt::format(",{}", address.value);
  for (const auto& [address, mask] : control.allowed_sources) {
    text += fmt::format("\n{}/{}", address.value, mask);
  }
  for (const auto& [address, name] : control.console_names) {
    text += fmt::format("\n{} {:?}", address.value, name);
  }
  for (const auto& [input, console, profile, device_id, group_id, faders] : control.msc_inputs) {
    text += fmt::format("{} {:?} {} {} {}", format_input(input), console, static_cast<int>(profile),
                        device_id, group_id.value_or(0));
    for (const auto& [control_number, surfaces, layer] : faders) {
      text += fmt::format(" {} {:?} {}", control_number, surfaces, layer);
    }
  }
  for (const auto& [input, protocol, source, rank, stream_id, audio] : control.timecode_readers) {
    text +=
        fmt::format("{} {} {:?} {} {} {} {}", format_input(input), static_cast<int>(protocol),
                    source, stream_id, audio.sample_rate, audio.channel_count, audio.channel_index);
  }
  for (const auto& [protocol, number, fixtures] : control.dmx_universes) {
    text += fmt::format("\ndmx {} {}", static_cast<int>(protocol), number);
    for (const auto& [offset, surfaces, layer] : fixtures)
      text += fmt::format(" {} {:?} {}", offset, surfaces, layer);
  }
  return hash_bytes(text);
}

std::uint64_t hash_tokens(const ClusterConfig& config) {
  return hash_bytes(config.operator_token + "\n" + config.viewer_token);
}

HostInspection inspect_host(const LocalEndpoint& endpoint, const HostTable& hosts) {
  const UdpSocket socket(endpoint.get_source_addresses().front(), kMaxDatagramBytes);
  HostInspection inspection{.program_version = std::string(get_program_version()),
                            .settings_hash = hash_settings(endpoint.config),
                            .receive_buffer_bytes = get_buffer_bytes(socket, SO_RCVBUF),
                            .send_buffer_bytes = get_buffer_bytes(socket, SO_SNDBUF),
                            .max_neighbour_count = read_max_neighbour_count(),
                            .links = measure_links(endpoint, hosts),
                            .media_versions = list_complete_versions(endpoint),
                            .exposed_secrets = list_exposed_secrets(endpoint.config),
                            .loses_markers_at_logout = !find_volatile_directory(),
                            .input_errors = list_input_errors(endpoint)};
  inspection.has_real_time_priority = set_thread_priority(Priority::kSink);
  set_thread_priority(Priority::kNormal);
  if (endpoint.settings.osc_port != 0) inspection.control_hash = hash_control(endpoint.config);
  if (endpoint.settings.http_port != 0) {
    inspection.token_hash = hash_tokens(endpoint.config);
    inspect_disk(endpoint.settings.data_directory, inspection);
    inspection.foreign_directories = list_foreign_directories(endpoint.config, endpoint.settings);
  }
  if (!endpoint.settings.media_directory.empty()) {
    inspection.media_error = describe_access_error(endpoint.settings.media_directory, W_OK);
  }
  return inspection;
}

TlsInspection inspect_tls(const ClusterConfig& config) {
  if (!config.tls) return {.error = "it started without [tls] in its cluster.toml"};
  try {
    return {.certificate_chain = encode_certificate_chain(*make_tls_context(*config.tls))};
  } catch (const std::runtime_error& error) {
    return {.error = error.what()};
  }
}

}  // namespace cuelock
