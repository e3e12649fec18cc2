#pragma once

// The paths and limits of the HTTP interface. docs/reference/http.md documents each of them.

#include <array>
#include <string_view>

#include "base/time.h"
#include "model/request.h"

namespace cuelock {

/// The first ones are in the order of Command, and the predicates of Route compare the others.
enum class Endpoint : std::uint8_t {
  kCues,
  kCancel,
  kService,
  kMedia,
  kTransport,
  kVerb,  ///< A TransportCommand with the one operation Route::verb.
  kLevels,
  kStartTimecode,
  kStopTimecode,
  kTakeover,
  kDrain,
  kMute,
  kRestore,
  kRecover,
  kLoadShow,
  kStatus,
  kMetrics,
  kShow,
  kShowFile,
  kLayers,
  kRig,
  kOpenApi,
  kWebSocket,
};

struct Route {
  std::string_view path;
  Endpoint endpoint;
  TransportVerb verb = TransportVerb::kGo;

  [[nodiscard]] bool changes_state() const { return endpoint <= Endpoint::kLoadShow; }
  [[nodiscard]] bool is_logged() const { return endpoint <= Endpoint::kVerb; }
  [[nodiscard]] bool reads_json() const { return endpoint <= Endpoint::kDrain; }
  [[nodiscard]] bool is_sink_command() const {
    return endpoint >= Endpoint::kTakeover && endpoint <= Endpoint::kRestore;
  }
  [[nodiscard]] std::string_view get_method() const { return changes_state() ? "POST" : "GET"; }
};

inline constexpr std::string_view kCuesPath = "/v1/cues";
inline constexpr std::string_view kShowEditPath = "/v1/show/edit";
inline constexpr std::string_view kStatusPath = "/v1/status";
inline constexpr std::string_view kMetricsPath = "/metrics";

inline constexpr auto kRoutes = std::to_array<Route>({
    {kCuesPath, Endpoint::kCues},
    {"/v1/go", Endpoint::kVerb, TransportVerb::kGo},
    {"/v1/start", Endpoint::kVerb, TransportVerb::kStart},
    {"/v1/goto", Endpoint::kVerb, TransportVerb::kGoto},
    {"/v1/back", Endpoint::kVerb, TransportVerb::kBack},
    {"/v1/playhead", Endpoint::kVerb, TransportVerb::kSetPlayhead},
    {"/v1/playhead/next", Endpoint::kVerb, TransportVerb::kNextPlayhead},
    {"/v1/playhead/previous", Endpoint::kVerb, TransportVerb::kPreviousPlayhead},
    {"/v1/stop-cue", Endpoint::kVerb, TransportVerb::kStopCue},
    {"/v1/pause", Endpoint::kVerb, TransportVerb::kPause},
    {"/v1/resume", Endpoint::kVerb, TransportVerb::kResume},
    {"/v1/stop", Endpoint::kVerb, TransportVerb::kStop},
    {"/v1/panic", Endpoint::kVerb, TransportVerb::kPanic},
    {"/v1/chase/arm", Endpoint::kVerb, TransportVerb::kArmChase},
    {"/v1/chase/disarm", Endpoint::kVerb, TransportVerb::kDisarmChase},
    {"/v1/performance/start", Endpoint::kVerb, TransportVerb::kStartPerformance},
    {"/v1/performance/end", Endpoint::kVerb, TransportVerb::kEndPerformance},
    {"/v1/transport", Endpoint::kTransport},
    {"/v1/levels", Endpoint::kLevels},
    {"/v1/timecode/start", Endpoint::kStartTimecode},
    {"/v1/timecode/stop", Endpoint::kStopTimecode},
    {"/v1/mute", Endpoint::kMute},
    {"/v1/restore", Endpoint::kRestore},
    {"/v1/takeover", Endpoint::kTakeover},
    {"/v1/drain", Endpoint::kDrain},
    {"/v1/cancel", Endpoint::kCancel},
    {"/v1/service", Endpoint::kService},
    {"/v1/media", Endpoint::kMedia},
    {"/v1/recover", Endpoint::kRecover},
    {"/v1/show", Endpoint::kLoadShow},
    {kShowEditPath, Endpoint::kLoadShow},
    {"/v1/show", Endpoint::kShow},
    {"/v1/show.toml", Endpoint::kShowFile},
    {"/v1/layers", Endpoint::kLayers},
    {kStatusPath, Endpoint::kStatus},
    {"/v1/rig", Endpoint::kRig},
    {"/v1/openapi.json", Endpoint::kOpenApi},
    {"/v1/websocket", Endpoint::kWebSocket},
    {kMetricsPath, Endpoint::kMetrics},
});

[[nodiscard]] constexpr const Route& get_route(Endpoint endpoint) {
  return *std::ranges::find(kRoutes, endpoint, &Route::endpoint);
}

/// The `reason` with which a voter refuses a request that needs a manifest that it lacks.
inline constexpr std::string_view kManifestMissingCode = "manifest_missing";

/// `request` is not a ShowPart.
[[nodiscard]] inline std::string_view get_request_path(const Request& request) {
  if (std::holds_alternative<RigChange>(request.command)) return get_route(Endpoint::kService).path;
  return get_route(static_cast<Endpoint>(request.command.index())).path;
}

inline constexpr std::size_t kMaxHeaderBytes = 16UL << 10;
inline constexpr std::size_t kMaxBodyBytes = 16UL << 20;
/// The body of a GET or of a refused request is read up to this size, to keep the connection open.
inline constexpr std::size_t kMaxIgnoredBodyBytes = 16UL << 10;
/// The sum over all bodies that are partly received.
inline constexpr std::size_t kMaxBufferedBodyBytes = 256UL << 20;
/// Cues in one array.
inline constexpr std::size_t kMaxArrayLength = 10'000;
/// The control thread decodes a body up to this size, which also limits a WebSocket message.
inline constexpr std::size_t kMaxInlineBodyBytes = 1UL << 20;
/// Larger bodies that await decoding in the background.
inline constexpr std::size_t kMaxLargeBodyCount = 16;
/// Applies separately to operator, viewer and unauthenticated connections.
inline constexpr std::size_t kMaxConnectionCount = 4096;
/// A connection is not read while it has this many unanswered requests or unsent bytes.
inline constexpr std::size_t kMaxPipelineDepth = 4096;
inline constexpr std::size_t kMaxUnsentBytes = 16UL << 10;
/// From the first to the last byte of a request. An idle connection has no timeout.
inline constexpr Duration kReceiveTimeout = 10s;

}  // namespace cuelock
