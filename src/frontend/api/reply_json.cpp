#include "api/reply_json.h"

#include <fmt/format.h>

#include <array>
#include <boost/json/serialize.hpp>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/surface_json.h"
#include "base/invariant.h"
#include "parsing/unicode.h"
#include "showfile/action_fields.h"

namespace cuelock {
namespace {

/// Indexed by ReplyStatus.
constexpr auto kStatusNames =
    std::to_array<std::string_view>({"unconfirmed", "acknowledged", "refused"});

constexpr std::string_view kFailedPlayersKey = "players_without_media";
constexpr std::string_view kUnconfirmedSinksKey = "unconfirmed_sinks";

struct ReasonDescription {
  RefusalReason reason;
  std::string_view code;
  unsigned http_status;
  /// {0} is the requested frame, {1} the dark surfaces, {2} the players without the media, {3}
  /// the cue and {4} the dependent cue.
  std::string_view message_format;
};

constexpr auto kReasons = std::to_array<ReasonDescription>({
    {RefusalReason::kNone, "none", 500, "The request was refused without a reason."},
    {RefusalReason::kTooLate, "too_late", 409,
     "No frame from {0} to max_delay_frames later could be met. Send the request with a new "
     "request_id and a later frame or a larger max_delay_frames."},
    {RefusalReason::kSurfaceDark, "surface_dark", 409,
     "No player is working for {1}. Restart the players or run `cuelock surface disable NAME`, "
     "then send the cue with a new request_id."},
    {RefusalReason::kUnknownTarget, "unknown_target", 404,
     "target_request_id does not name a cue that can be cancelled. Check the cue's request_id."},
    {RefusalReason::kCancelTooLate, "cancel_too_late", 409,
     "The cancel could not take effect before its target's frame. Send a cue that undoes the "
     "target."},
    {RefusalReason::kRequestIdReused, "request_id_reused", 409,
     "This request_id belongs to a different request. Send this one with a new request_id."},
    {RefusalReason::kMediaMissing, "media_missing", 409,
     "The media version is not staged for {2}. Check that each player is running, run `cuelock "
     "media push`, then activate with a new request_id."},
    {RefusalReason::kUnknownAsset, "unknown_asset", 409,
     "{3} needs an asset, or a position in it, that the active media version lacks. For Go to and "
     "Back, an earlier cue may play it. Run `cuelock media activate`, or correct the cue that "
     "does."},
    {RefusalReason::kMediaSwitchRefused, "media_switch_refused", 409,
     "The request followed a media activation that was then refused. Check `cuelock media status`, "
     "then send the request with a new request_id."},
    {RefusalReason::kScheduleFull, "schedule_full", 409,
     "The limit of 2,500 scheduled cues on one frame or of 20,000 scheduled actions is reached, or "
     "this one command is too large. Choose another frame, cancel some cues, wait until they have "
     "run or split the command, then use a new request_id."},
    {RefusalReason::kUnknownCue, "unknown_cue", 404,
     "The loaded show has no such list or cue number. Check the request against "
     "`cuelock show export`, or run `cuelock show load FILE`."},
    {RefusalReason::kEndOfList, "end_of_list", 409,
     "The playhead is after the last cue of the list. Move it with `cuelock playhead`, or name a "
     "cue."},
    {RefusalReason::kDuplicateGo, "duplicate_go", 409,
     "The command repeats one that was accepted a moment earlier, from this console or its backup. "
     "Check the playhead before you send it again."},
    {RefusalReason::kConsoleNotFollowed, "console_not_followed", 409,
     "The console that this group follows has continued without this command. If that console does "
     "not send it either, send it again with a new request_id."},
    {RefusalReason::kEarlierGoRefused, "earlier_go_refused", 409,
     "The command followed one for the same list that was then refused. Check the playhead, then "
     "send it with a new request_id."},
    {RefusalReason::kShowLoadInterrupted, "show_load_interrupted", 409,
     "Another show load started during this one. Check which show is loaded with `cuelock status`, "
     "then load the file again."},
    {RefusalReason::kAssetInUse, "asset_in_use", 409,
     "The media version lacks an asset, or a position in it, that {4} needs. Cancel or stop it, or "
     "wait until the cue has run, then activate with a new request_id. To empty a layer, use "
     "`--force`."},
    {RefusalReason::kAmbiguousRetry, "ambiguous_retry", 409,
     "The same request was logged just before the performance changed, and its answer may have "
     "been lost, so it is not run again. If it is not a retry, use a new request_id."},
    {RefusalReason::kUnknownGroup, "unknown_group", 404,
     "A show load has removed a surface group that the request names. Check it against `cuelock "
     "show export`, then send it with a new request_id."},
    {RefusalReason::kPlayheadMoved, "playhead_moved", 409,
     "Another command has moved the playhead or loaded a show, so this one fired nothing."},
    {RefusalReason::kCancelledByPanic, "cancelled_by_panic", 409,
     "A panic arrived after this request and ran first. If you still need the request, send it "
     "with a new request_id."},
    {RefusalReason::kPanicSuperseded, "panic_superseded", 409,
     "The panic was delayed, and a later command has started playback. If you still need the "
     "panic, send it with a new request_id."},
    {RefusalReason::kAssetIndexConflict, "asset_index_conflict", 409,
     "A media version that was staged without the earlier ones gives another name to an asset "
     "index of the active version or the loaded show. Copy `versions/` to this voter from a "
     "machine that has the active version, then use a new request_id."},
    {RefusalReason::kShowChanged, "show_changed", 409,
     "The file was edited from an export of another show than the loaded one, whose changes it "
     "would discard. Repeat the edit in a new export, or load it with `--force` or without "
     "base_revision."},
    {RefusalReason::kBroadcastCopy, "broadcast_copy", 409,
     "Another voter has submitted the same broadcast datagram. See the result of that request."},
    {RefusalReason::kNoQuorum, "no_quorum", 503,
     "This voter cannot reach a leader. Retry on another voter with the same request_id."},
    {RefusalReason::kSinkUnavailable, "sink_unavailable", 503,
     "The sink is not answering. Check its process and network link, then retry with the same "
     "request_id."},
    {RefusalReason::kRecovering, "recovering", 503,
     "This voter is recovering its log. Retry on another voter with the same request_id."},
    {RefusalReason::kOverloaded, "overloaded", 503,
     "Too many requests are pending on this voter or from this console. Retry later with the same "
     "request_id."},
    {RefusalReason::kNoStandby, "no_standby", 409,
     "The player is not a ready standby, so it cannot take over. Check it with `cuelock status`."},
    {RefusalReason::kSuperseded, "superseded", 409,
     "A command or a restart that came later, or may have, overrides this command. Check `cuelock "
     "status`, and send it again if you still need it."},
});

const ReasonDescription& describe_reason(RefusalReason reason) {
  const auto* description = std::ranges::find(kReasons, reason, &ReasonDescription::reason);
  CUELOCK_INVARIANT(description != kReasons.end());
  return *description;
}

std::string_view get_failed_surfaces_key(ReplyStatus status) {
  return status == ReplyStatus::kRefused ? "dark_surfaces" : "unconfirmed_surfaces";
}

/// `prefix` is the JSON text before the value.
void append_field(std::string_view prefix, std::string_view text, std::string& output) {
  const auto is_plain = [](char byte) {
    return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\';
  };
  output += prefix;
  if (std::ranges::all_of(text, is_plain)) {
    output += '"';
    output += text;
    output += '"';
  } else {
    output += serialize(boost::json::string(remove_invalid_utf8(text)));
  }
}

void append_field(std::string_view prefix, std::int64_t integer, std::string& output) {
  const fmt::format_int digits(integer);
  output.append(prefix).append(digits.data(), digits.size());
}

void append_failure(const Reply& reply, const Rig& rig, std::string& output) {
  if (reply.status == ReplyStatus::kRefused) {
    append_field(R"(,"reason":)", get_reason_code(reply.reason), output);
    output += is_final(reply.reason) ? R"(,"final":true)" : R"(,"final":false)";
    if (reply.is_ambiguous_go) output += R"(,"ambiguous":true)";
  }
  append_field(R"(,"message":)", explain_reply(reply, rig), output);
  if (!reply.failed_surfaces.empty()) {
    output += fmt::format(R"(,"{}":{})", get_failed_surfaces_key(reply.status),
                          serialize(encode_surfaces(reply.failed_surfaces, rig)));
  }
  if (!reply.dependent_cue.empty())
    append_field(R"(,"dependent_cue":)", reply.dependent_cue, output);
  if (!reply.failed_players.empty()) {
    output += fmt::format(R"(,"{}":{})", kFailedPlayersKey,
                          serialize(encode_players(reply.failed_players, rig)));
  }
}

}  // namespace

std::string_view get_status_name(ReplyStatus status) {
  return kStatusNames.at(static_cast<std::size_t>(status));
}

std::string_view get_reason_code(RefusalReason reason) {
  return describe_reason(reason).code;
}

unsigned get_http_status(const Reply& reply) {
  if (reply.status == ReplyStatus::kRefused) return describe_reason(reply.reason).http_status;
  return reply.status == ReplyStatus::kAcknowledged ? 200 : 504;
}

std::string explain_ambiguous_go(std::string_view list, std::string_view cue_number) {
  return fmt::format(
      "A command for {}{} of {} was refused as a late copy of another console's. It had no cue "
      "number, so it may have been a new command. Check the playhead, then fire the right cue by "
      "its number or run `cuelock playhead CUE`.",
      cue_number.empty() ? "the end" : "cue ", cue_number, list);
}

std::string explain_reply(const Reply& reply, const Rig& rig) {
  const auto surfaces = format_surfaces(reply.failed_surfaces, rig);
  if (reply.is_ambiguous_go) {
    return explain_ambiguous_go(reply.list, reply.cue_number);
  }
  if (reply.status == ReplyStatus::kRefused) {
    return fmt::format(
        fmt::runtime(describe_reason(reply.reason).message_format), reply.requested_frame.value,
        surfaces, format_players(reply.failed_players, rig),
        reply.cue_number.empty() ? "The cue"
                                 : fmt::format("Cue {} of {}", reply.cue_number, reply.list),
        reply.dependent_cue);
  }
  if (surfaces.empty()) {
    return "The outcome is not known yet. Retry on any voter with the same request_id; the "
           "request runs at most once.";
  }
  return fmt::format(
      "The cue was released for frame {}, but {} did not confirm it. Check those players and the "
      "sink; do not send the cue with a new request_id.",
      reply.assigned_frame.value, surfaces);
}

void append_reply(std::string_view request_id, const Reply& reply, const Rig& rig,
                  std::string& output) {
  append_field(R"({"request_id":)", request_id, output);
  if (reply.status == ReplyStatus::kAcknowledged) {
    output += R"(,"status":"acknowledged")";
  } else {
    append_field(R"(,"status":)", get_status_name(reply.status), output);
    append_failure(reply, rig, output);
  }
  if (reply.log_index != LogIndex())
    append_field(R"(,"log_index":)", reply.log_index.value, output);
  if (reply.received_frame != ShowFrame() || reply.requested_frame != ShowFrame()) {
    append_field(R"(,"received_frame":)", reply.received_frame.value, output);
    append_field(R"(,"requested_frame":)", reply.requested_frame.value, output);
  }
  if (reply.status != ReplyStatus::kRefused && reply.assigned_frame != ShowFrame()) {
    append_field(R"(,"assigned_frame":)", reply.assigned_frame.value, output);
    if (reply.skipped_surfaces.empty()) {
      output += R"(,"skipped_surfaces":[])";
    } else {
      output += R"(,"skipped_surfaces":)" + serialize(encode_surfaces(reply.skipped_surfaces, rig));
    }
  }
  if (!reply.list.empty()) append_field(R"(,"list":)", reply.list, output);
  if (!reply.cue_number.empty()) append_field(R"(,"cue_number":)", reply.cue_number, output);
  output += '}';
}

boost::json::object encode_reply(std::string_view request_id, const Reply& reply, const Rig& rig) {
  std::string text;
  append_reply(request_id, reply, rig, text);
  return std::move(parse_json(text).value().as_object());
}

boost::json::object encode_decision(const Decision& decision, const Rig& rig) {
  auto json = encode_reply(decision.request_id, decision.reply, rig);
  json["console"] = remove_invalid_utf8(decision.console);
  json["verb"] = decision.verb ? boost::json::value(get_verb_name(*decision.verb)) : nullptr;
  if (decision.surfaces.empty()) return json;
  const auto action =
      decision.action_type
          ? std::string(kActionNames.at(static_cast<std::size_t>(*decision.action_type)))
          : fmt::format("{} service", decision.in_service == true ? "into" : "out of");
  json["description"] = fmt::format("{} {}", action,
                                    decision.surfaces == rig.get_all_surfaces()
                                        ? "all"
                                        : format_surfaces(decision.surfaces.to_vector(), rig));
  return json;
}

boost::json::object encode_sink_reply(SinkVerb verb, const Reply& reply, const Rig& rig) {
  if (reply.status == ReplyStatus::kRefused) {
    return encode_refusal(get_reason_code(reply.reason), explain_reply(reply, rig),
                          /*final=*/false);
  }
  boost::json::object json{{"status", get_status_name(reply.status)}};
  if (reply.status == ReplyStatus::kUnconfirmed) {
    json["message"] =
        "The sink has not confirmed the command, which may still take effect. Check the sink's "
        "process and network link, then retry.";
  } else if (verb == SinkVerb::kMute || verb == SinkVerb::kRestore) {
    json["muted"] = verb == SinkVerb::kMute;
  }
  if (!reply.unconfirmed_sinks.empty()) {
    json[kUnconfirmedSinksKey] = encode_players(reply.unconfirmed_sinks, rig);
    json["message"] = fmt::format(
        "The command is in effect, but {} did not confirm it. Check that sink, then repeat the "
        "command.",
        format_players(reply.unconfirmed_sinks, rig));
  }
  return json;
}

boost::json::object encode_refusal(std::string_view reason_code, std::string_view message,
                                   bool final) {
  return {{"status", get_status_name(ReplyStatus::kRefused)},
          {"reason", reason_code},
          {"final", final},
          {"message", remove_invalid_utf8(message)}};
}

boost::json::object encode_missing_manifest(MediaVersion version, const Error& error) {
  return encode_refusal(
      kManifestMissingCode,
      fmt::format("This voter has no manifest of media version {0} ({1}). Stage the version on its "
                  "machine, or copy versions/{0} to its cluster directory.",
                  format_media_version(version), error.message),
      /*final=*/false);
}

Result<Reply> decode_reply(const boost::json::value& json, const NameIndex& names) {
  ObjectReader reader(json);
  const auto read_integer = [&](std::string_view key) {
    return reader.read_optional_integer(key).value_or(0);
  };
  const auto read_surface_list = [&](std::string_view key) {
    return (reader.has_field(key) ? read_surfaces(reader, key, names) : SurfaceSet()).to_vector();
  };
  const auto status = static_cast<ReplyStatus>(reader.read_choice("status", kStatusNames));
  Reply reply{.status = status,
              .log_index = LogIndex(read_integer("log_index")),
              .received_frame = ShowFrame(read_integer("received_frame")),
              .requested_frame = ShowFrame(read_integer("requested_frame")),
              .assigned_frame = ShowFrame(read_integer("assigned_frame")),
              .skipped_surfaces = read_surface_list("skipped_surfaces"),
              .failed_surfaces = read_surface_list(get_failed_surfaces_key(status))};
  if (reader.has_field("dependent_cue")) reply.dependent_cue = reader.read_string("dependent_cue");
  reply.is_ambiguous_go = reader.has_field("ambiguous");
  if (reader.has_field("list")) reply.list = reader.read_string("list");
  if (reader.has_field("cue_number")) reply.cue_number = reader.read_string("cue_number");
  if (reader.has_field(kFailedPlayersKey)) {
    for (const auto& name : reader.read_array(kFailedPlayersKey)) {
      reply.failed_players.push_back(decode_player(reader, kFailedPlayersKey, name, names));
    }
  }
  if (reader.has_field(kUnconfirmedSinksKey)) {
    for (const auto& name : reader.read_array(kUnconfirmedSinksKey)) {
      const auto sink = name.is_string() ? names.find_node(name.get_string()) : std::nullopt;
      if (!sink) reader.reject_value(kUnconfirmedSinksKey, name, "a sink of the cluster");
      reply.unconfirmed_sinks.push_back(sink.value_or(NodeId()));
    }
  }
  if (status == ReplyStatus::kRefused) {
    const auto* description =
        std::ranges::find(kReasons, reader.read_string("reason"), &ReasonDescription::code);
    if (description == kReasons.end()) {
      reader.record_error(std::string(reader.read_string("message")));
    } else {
      reply.reason = description->reason;
    }
  }
  return reader.make_result(std::move(reply));
}

}  // namespace cuelock
