#include "maintenance/recent_log.h"

#include <fcntl.h>
#include <spdlog/sinks/rotating_file_sink.h>

#include "maintenance/messages.h"
#include "system/files.h"

namespace cuelock {
namespace {

/// The current file and one older file fit a reply.
constexpr std::size_t kRecentLogFileBytes = kMaxMaintenanceReplyBytes / 2;

std::string get_recent_log_path(const ClusterConfig& config, const NodeConfig& endpoint) {
  return config.directory / "logs" / "recent" / (endpoint.name + ".log");
}

}  // namespace

spdlog::sink_ptr open_recent_log(const ClusterConfig& config, const NodeConfig& endpoint) {
  spdlog::file_event_handlers handlers;
  // A restart executes the program again.
  handlers.after_open = [](const std::string& /*path*/, std::FILE* file) {
    ::fcntl(::fileno(file), F_SETFD, FD_CLOEXEC);
  };
  return std::make_shared<spdlog::sinks::rotating_file_sink_mt>(
      get_recent_log_path(config, endpoint), kRecentLogFileBytes, 1, false, handlers);
}

void send_recent_log(SecureStream& stream, const ClusterConfig& config,
                     const NodeConfig& endpoint) {
  std::string text;
  for (const std::size_t index : {1, 0}) {
    const auto path = spdlog::sinks::rotating_file_sink_mt::calc_filename(
        get_recent_log_path(config, endpoint), index);
    text += read_file(path, kRecentLogFileBytes).value_or("");
  }
  stream.send_message(text);
}

}  // namespace cuelock
