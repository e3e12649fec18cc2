#pragma once

// The reply to MaintenanceVerb::kCollect. Each file is its path within the data directory, its
// content in chunks, and an empty message. An empty path ends the reply. The client names no path.

#include "media/host_budget.h"
#include "transfer/secure_stream.h"

namespace cuelock {

inline constexpr std::int64_t kCollectBytesPerSecond = 20 * kMegabyte;

/// Sends the frame logs and then the cue log, so that the copy has every entry that a copied tick
/// presents. The node may be writing them. The frame logs that say nothing about the ticks from
/// `first_tick` on count as rotated in the copy. Throws std::system_error.
void send_logs(SecureStream& stream, const std::filesystem::path& data_directory,
               ShowFrame first_tick, const RateLimiter& limiter, const StopSignal& stop);

void send_frame_logs(SecureStream& stream, const std::filesystem::path& data_directory,
                     const RateLimiter& limiter, const StopSignal& stop);

/// Returns the number of bytes written under `data_directory`. Throws std::system_error.
std::uint64_t receive_logs(SecureStream& stream, const std::filesystem::path& data_directory);

}  // namespace cuelock
