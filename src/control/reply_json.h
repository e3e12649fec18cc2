#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>

#include "control/name_index.h"
#include "model/reply.h"

namespace cuelock {

/// The `status` field, such as "acknowledged".
[[nodiscard]] std::string_view get_status_name(ReplyStatus status);
/// The `reason` field, such as "too_late".
[[nodiscard]] std::string_view get_reason_code(RefusalReason reason);
[[nodiscard]] unsigned get_http_status(const Reply& reply);
/// The `message` field of a reply that is not acknowledged: what happened and what to do.
[[nodiscard]] std::string explain_reply(const Reply& reply, const Rig& rig);

[[nodiscard]] boost::json::object encode_reply(std::string_view request_id, const Reply& reply,
                                               const Rig& rig);
/// A refusal by the HTTP server itself, of a request that never reached the voter.
[[nodiscard]] boost::json::object encode_refusal(std::string_view reason_code,
                                                 std::string_view message, bool final);
/// A refusal that has no RefusalReason, such as `invalid_request` or `unauthorized`, is returned
/// as an error with the server's message.
[[nodiscard]] Result<Reply> decode_reply(const boost::json::value& json, const NameIndex& names);

}  // namespace cuelock
