#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

#include "control/http_response.h"
#include "model/rig.h"

namespace cuelock {

/// In ascending order of privilege.
enum class Access : std::uint8_t { kNone, kViewer, kOperator };
inline constexpr std::size_t kAccessLevelCount = 3;

enum class Route : std::uint8_t { kStatus, kCues, kCancel, kService, kMedia, kRecover };

/// Decides from the header alone whether a request is permitted.
struct HttpRouter {
  Role role;
  std::string operator_token;
  std::string viewer_token;

  /// `authorization` is the value of the Authorization header.
  [[nodiscard]] Access authenticate_client(std::string_view authorization) const;
  /// The route, or the refusal to send.
  [[nodiscard]] tl::expected<Route, HttpResponse> find_route(std::string_view method,
                                                             std::string_view target,
                                                             Access access) const;
};

}  // namespace cuelock
