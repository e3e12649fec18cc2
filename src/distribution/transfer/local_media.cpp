#include "transfer/local_media.h"

#include <thread>

#include "config/endpoints.h"
#include "config/media_versions.h"

namespace cuelock {
namespace {

constexpr Duration kLocalLockTimeout = 10s;
constexpr Duration kLocalLockInterval = 20ms;

}  // namespace

double get_installed_fraction(const InstallProgress& progress) {
  return 1 - (static_cast<double>(progress.remaining_bytes) /
              static_cast<double>(std::max<std::uint64_t>(progress.required_bytes, 1)));
}

LocalMedia::LocalMedia(const ClusterConfig& config, NodeId local_player,
                       std::int64_t bytes_per_second, const StreamOpener& open_stream,
                       const MediaProgressHandler& report_progress)
    : config_(config),
      local_player_(local_player),
      open_stream_(open_stream),
      report_progress_(report_progress),
      bytes_per_second_(bytes_per_second) {
  apply_host_table(local_config_, {});
  // The two players of a surface are usually in different racks, which the chain joins once.
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    for (const SurfaceId surface : config.rig.get_surfaces(SurfaceState::kPresent).to_vector())
      media_endpoints_.push_back(config.rig.get_player(surface, slot));
  }
  for (const NodeConfig& spare : config.spares) media_endpoints_.push_back(spare.id);
}

bool LocalMedia::obtain_version(MediaVersion version) {
  const auto reader = open_media_version(local_config_, local_player_, version);
  if (reader && (*reader)->has_all_files()) return true;
  std::exception_ptr failure;
  for (const NodeId peer : media_endpoints_) {
    bool is_offered = false;
    try {
      SecureStream stream = open_stream_(peer, stop_);
      is_offered = std::ranges::any_of(fetch_pushed_versions(stream), [&](const auto& entry) {
        return entry.version == version.value && entry.is_installed != 0;
      });
      if (!is_offered) continue;
      stream.set_timeout(kBulkTransferTimeout);
      fetch_version(local_config_, local_player_, wait_for_lock(), stream, version,
                    {make_limiter(), stop_, [&](const InstallProgress& progress) {
                       report_progress_("Fetching", get_installed_fraction(progress));
                     }});
      return true;
    } catch (const std::runtime_error&) {
      if (is_offered) failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
  // The push may replace or remove the missing files.
  return reader.has_value();
}

FileDescriptor LocalMedia::wait_for_lock() const {
  for (auto count = kLocalLockTimeout / kLocalLockInterval; count > 0; --count) {
    if (auto lock = try_lock_media(config_); lock.is_open()) return lock;
    std::this_thread::sleep_for(kLocalLockInterval);
  }
  throw std::runtime_error(
      fmt::format("another process is installing media in {}", config_.directory.string()));
}

RateLimiter LocalMedia::make_limiter() {
  return {schedule_, budget_.get_schedules().pause_end, bytes_per_second_};
}

}  // namespace cuelock
