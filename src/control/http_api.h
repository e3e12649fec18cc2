#pragma once

// The paths and limits of the HTTP interface. docs/http.md documents each of them.

#include <array>
#include <string_view>

#include "base/time.h"
#include "model/request.h"

namespace cuelock {

inline constexpr std::string_view kCuesPath = "/v1/cues";
inline constexpr std::string_view kCancelPath = "/v1/cancel";
inline constexpr std::string_view kServicePath = "/v1/service";
inline constexpr std::string_view kMediaPath = "/v1/media";
inline constexpr std::string_view kRecoverPath = "/v1/recover";
inline constexpr std::string_view kStatusPath = "/v1/status";

/// The `reason` with which a voter refuses a request that needs a manifest that it lacks.
inline constexpr std::string_view kManifestMissingCode = "manifest_missing";

[[nodiscard]] inline std::string_view get_request_path(const Request& request) {
  return std::array{kCuesPath, kCancelPath, kServicePath, kMediaPath}.at(request.command.index());
}

inline constexpr std::size_t kMaxHeaderBytes = 16UL << 10;
inline constexpr std::size_t kMaxBodyBytes = 16UL << 20;
/// The body of a GET or of a refused request is read up to this size, to keep the connection open.
inline constexpr std::size_t kMaxIgnoredBodyBytes = 16UL << 10;
/// The sum over all bodies that are partly received.
inline constexpr std::size_t kMaxBufferedBodyBytes = 256UL << 20;
/// Cues in one array.
inline constexpr std::size_t kMaxArrayLength = 10'000;
/// Cues that await a reply, over all connections.
inline constexpr std::size_t kMaxPendingReplyCount = 50'000;
/// Applies separately to operator, viewer and unauthenticated connections.
inline constexpr std::size_t kMaxConnectionCount = 4096;
/// A connection is not read while it has this many unanswered requests or unsent bytes.
inline constexpr std::size_t kMaxPipelineDepth = 4096;
inline constexpr std::size_t kMaxUnsentBytes = 16UL << 10;
/// From the first to the last byte of a request. An idle connection has no timeout.
inline constexpr Duration kReceiveTimeout = 10s;

}  // namespace cuelock
