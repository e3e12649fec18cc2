#pragma once

#include <boost/json/value.hpp>
#include <string>
#include <string_view>

#include "api/name_index.h"
#include "model/message.h"
#include "model/show_status.h"

namespace cuelock {

/// The `status` field, such as "acknowledged".
[[nodiscard]] std::string_view get_status_name(ReplyStatus status);
/// The `reason` field, such as "too_late".
[[nodiscard]] std::string_view get_reason_code(RefusalReason reason);
[[nodiscard]] unsigned get_http_status(const Reply& reply);
/// The `message` field of a reply that is not acknowledged: what happened and what to do.
[[nodiscard]] std::string explain_reply(const Reply& reply, const Rig& rig);

/// Appends the JSON result of a request. It allocates nothing for an acknowledgement.
void append_reply(std::string_view request_id, const Reply& reply, const Rig& rig,
                  std::string& output);
[[nodiscard]] boost::json::object encode_reply(std::string_view request_id, const Reply& reply,
                                               const Rig& rig);
/// The result, with `console` and `verb`.
[[nodiscard]] boost::json::object encode_decision(const Decision& decision, const Rig& rig);
/// The result of a sink command, which has no request_id.
[[nodiscard]] boost::json::object encode_sink_reply(SinkVerb verb, const Reply& reply,
                                                    const Rig& rig);
/// A refusal by the HTTP server itself, of a request that never reached the voter.
[[nodiscard]] boost::json::object encode_refusal(std::string_view reason_code,
                                                 std::string_view message, bool final);
/// Not final, because another voter may have the manifest.
[[nodiscard]] boost::json::object encode_missing_manifest(MediaVersion version, const Error& error);
/// A refusal that has no RefusalReason, such as `invalid_request` or `unauthorized`, is returned
/// as an error with the server's message.
[[nodiscard]] Result<Reply> decode_reply(const boost::json::value& json, const NameIndex& names);

/// The message of a reply with `is_ambiguous_go`, and of its alarm.
[[nodiscard]] std::string explain_ambiguous_go(std::string_view list, std::string_view cue_number);

}  // namespace cuelock
