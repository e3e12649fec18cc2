#pragma once

// Each decoder refuses unknown fields and wrong types, then validates its result. An error names
// the field, such as actions[2].asset, and its value.

#include "api/field_reader.h"
#include "api/http_api.h"
#include "api/name_index.h"
#include "model/message.h"
#include "model/timecode_reading.h"

namespace cuelock {

/// For a request that omits these fields. If `request_id` is empty, that field is required.
struct RequestDefaults {
  std::string request_id;
  std::string console;
};

/// Its refusal is not final: a voter with a newer show or manifest may accept the request.
struct InvalidRequest {
  Error error;
  /// Empty unless the request has a valid one.
  std::string request_id;
  /// The version to activate, if it is not staged.
  std::optional<MediaVersion> missing_version;
};

/// The independent requests of one body.
struct RequestBatch {
  /// Set if the body is an array of cues. Above kMaxArrayLength, none of them is decoded.
  std::optional<std::size_t> array_length;
  std::vector<tl::expected<Request, InvalidRequest>> requests;
  bool has_invalid_request = false;
};

struct LevelBatch {
  std::vector<Action> actions;
  std::vector<GroupReference> group_references;
};

/// Decodes the body of `route`, which must be one that submits a Request.
[[nodiscard]] Result<Request> decode_body(const Route& route, JsonElement json,
                                          const NameIndex& names,
                                          const RequestDefaults& defaults = {});
/// The same for a body that may be an array of cues.
[[nodiscard]] RequestBatch decode_batch(const Route& route, JsonElement json,
                                        const NameIndex& names, const RequestDefaults& defaults);
/// The route to which `json` belongs, judged by the fields that are present.
[[nodiscard]] const Route& infer_route(JsonElement json);

/// `route` is a sink command.
[[nodiscard]] Result<SinkCommand> decode_sink_command(const Route& route, JsonElement json,
                                                      const NameIndex& names);
/// Decodes the body of POST /v1/levels.
[[nodiscard]] Result<LevelBatch> decode_levels(JsonElement json, const NameIndex& names);
/// Whether a decoder's `error` is about a name that a later show may define as a surface group.
[[nodiscard]] bool may_name_new_group(const Error& error);

/// The source of a list of `show`, and the position at which its internal clock starts.
[[nodiscard]] Result<TimecodeReading> decode_timecode_start(JsonElement json, const Show& show);

}  // namespace cuelock
