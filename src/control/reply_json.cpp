#include "control/reply_json.h"

#include <array>

#include "base/invariant.h"
#include "control/json_reader.h"
#include "control/surface_json.h"

namespace cuelock {
namespace {

/// Indexed by ReplyStatus.
constexpr auto kStatusNames =
    std::to_array<std::string_view>({"unconfirmed", "acknowledged", "refused"});

constexpr std::string_view kFailedPlayersKey = "players_without_media";

struct ReasonDescription {
  RefusalReason reason;
  std::string_view code;
  unsigned http_status;
  /// {0} is the requested frame, {1} the dark surfaces and {2} the players without the media.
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
     "media stage` on its machine, then activate with a new request_id."},
    {RefusalReason::kUnknownAsset, "unknown_asset", 409,
     "An asset that the cue plays is not in the active media version, or ends before "
     "position_frames. Run `cuelock media activate`, or correct the cue; then send it with a new "
     "request_id."},
    {RefusalReason::kMediaSwitchRefused, "media_switch_refused", 409,
     "The request followed a media activation that was then refused. Check `cuelock media status`, "
     "then send the request with a new request_id."},
    {RefusalReason::kScheduleFull, "schedule_full", 409,
     "Too many actions are scheduled for future frames. Cancel some cues or wait until they have "
     "run, then send the cue with a new request_id."},
    {RefusalReason::kNoQuorum, "no_quorum", 503,
     "This voter cannot reach a leader. Retry on another voter with the same request_id."},
    {RefusalReason::kSinkUnavailable, "sink_unavailable", 503,
     "The sink is not answering. Check its process and network link, then retry with the same "
     "request_id."},
    {RefusalReason::kRecovering, "recovering", 503,
     "This voter is recovering its log. Retry on another voter with the same request_id."},
    {RefusalReason::kOverloaded, "overloaded", 503,
     "Too many requests are pending on this voter. Retry later with the same request_id."},
});

const ReasonDescription& describe_reason(RefusalReason reason) {
  const auto* description = std::ranges::find(kReasons, reason, &ReasonDescription::reason);
  CUELOCK_INVARIANT(description != kReasons.end());
  return *description;
}

std::string_view get_failed_surfaces_key(ReplyStatus status) {
  return status == ReplyStatus::kRefused ? "dark_surfaces" : "unconfirmed_surfaces";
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

std::string explain_reply(const Reply& reply, const Rig& rig) {
  const auto surfaces = format_surfaces(reply.failed_surfaces, rig);
  if (reply.status == ReplyStatus::kRefused) {
    return fmt::format(fmt::runtime(describe_reason(reply.reason).message_format),
                       reply.requested_frame.value, surfaces,
                       format_players(reply.failed_players, rig));
  }
  if (surfaces.empty()) {
    return "The outcome is not known yet. Retry on any voter with the same request_id; the "
           "request runs at most once.";
  }
  return fmt::format(
      "The cue was released for frame {}, but {} did not confirm it. Check those players; do not "
      "send the cue with a new request_id.",
      reply.assigned_frame.value, surfaces);
}

boost::json::object encode_reply(std::string_view request_id, const Reply& reply, const Rig& rig) {
  constexpr std::size_t kAcknowledgementFieldCount = 7;
  boost::json::object json(kAcknowledgementFieldCount);
  json.emplace("request_id", request_id);
  json.emplace("status", get_status_name(reply.status));
  const bool refused = reply.status == ReplyStatus::kRefused;
  if (refused) {
    json.emplace("reason", get_reason_code(reply.reason));
    json.emplace("final", is_final(reply.reason));
  }
  if (reply.status != ReplyStatus::kAcknowledged)
    json.emplace("message", explain_reply(reply, rig));
  if (reply.log_index != LogIndex()) json.emplace("log_index", reply.log_index.value);
  if (reply.received_frame != ShowFrame() || reply.requested_frame != ShowFrame()) {
    json.emplace("received_frame", reply.received_frame.value);
    json.emplace("requested_frame", reply.requested_frame.value);
  }
  if (!refused && reply.assigned_frame != ShowFrame()) {
    json.emplace("assigned_frame", reply.assigned_frame.value);
    json.emplace("skipped_surfaces", encode_surfaces(reply.skipped_surfaces, rig));
  }
  if (!reply.failed_surfaces.empty()) {
    json.emplace(get_failed_surfaces_key(reply.status),
                 encode_surfaces(reply.failed_surfaces, rig));
  }
  if (!reply.failed_players.empty()) {
    json.emplace(kFailedPlayersKey, encode_players(reply.failed_players, rig));
  }
  return json;
}

boost::json::object encode_refusal(std::string_view reason_code, std::string_view message,
                                   bool final) {
  return {{"status", get_status_name(ReplyStatus::kRefused)},
          {"reason", reason_code},
          {"final", final},
          {"message", message}};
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
  if (reader.has_field(kFailedPlayersKey)) {
    for (const auto& name : reader.read_array(kFailedPlayersKey)) {
      reply.failed_players.push_back(decode_player(reader, kFailedPlayersKey, name, names));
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
