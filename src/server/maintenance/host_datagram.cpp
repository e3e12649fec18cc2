#include "maintenance/host_datagram.h"

#include <sodium.h>

#include <cstring>

#include "maintenance/messages.h"

namespace cuelock {
namespace {

/// A datagram is one of these prefixes, which end in the format version, a body and a tag.
constexpr std::string_view kAssignmentPrefix = "CUEHOST1";
constexpr std::string_view kProbePrefix = "CUELINK1";
constexpr std::size_t kTagBytes = 16;

std::string compute_tag(const ClusterKey& key, std::string_view content) {
  std::string tag(kTagBytes, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(tag.data()), tag.size(),
                     reinterpret_cast<const unsigned char*>(content.data()), content.size(),
                     key.data(), key.size());
  return tag;
}

}  // namespace

std::string seal_host_datagram(const ClusterKey& key, const HostDatagram& content,
                               std::size_t probe_bytes) {
  std::string datagram;
  if (const auto* probe = std::get_if<LinkProbe>(&content)) {
    datagram.append(kProbePrefix).append(reinterpret_cast<const char*>(probe), sizeof *probe);
    datagram.resize(probe_bytes - kTagBytes);
  } else {
    datagram.append(kAssignmentPrefix)
        .append(encode_maintenance_message(std::get<HostAssignment>(content)));
  }
  return datagram + compute_tag(key, datagram);
}

std::optional<HostDatagram> open_host_datagram(const ClusterKey& key, std::string_view datagram) {
  if (datagram.size() < kTagBytes || datagram.size() > kMaxDatagramBytes) return std::nullopt;
  const auto content = datagram.substr(0, datagram.size() - kTagBytes);
  const bool is_probe = content.starts_with(kProbePrefix) &&
                        content.size() >= kProbePrefix.size() + sizeof(LinkProbe);
  if (!is_probe && !content.starts_with(kAssignmentPrefix)) return std::nullopt;
  if (sodium_memcmp(compute_tag(key, content).data(), &datagram[content.size()], kTagBytes) != 0) {
    return std::nullopt;
  }
  if (is_probe) {
    LinkProbe probe;
    std::memcpy(&probe, &content[kProbePrefix.size()], sizeof probe);
    return probe;
  }
  const auto assignment =
      decode_maintenance_message<HostAssignment>(content.substr(kAssignmentPrefix.size()));
  return assignment ? std::optional<HostDatagram>(*assignment) : std::nullopt;
}

}  // namespace cuelock
