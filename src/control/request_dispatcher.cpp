#include "control/request_dispatcher.h"

#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>
#include <utility>

#include "base/invariant.h"
#include "control/http_api.h"
#include "control/json_reader.h"
#include "control/reply_json.h"
#include "control/request_json.h"
#include "control/status_json.h"

namespace cuelock {
namespace {

Result<Request> decode_element(Route route, const boost::json::value& json,
                               const NameIndex& names) {
  if (route == Route::kCues) return decode_cue(json, names);
  if (route == Route::kMedia) return decode_media_switch(json, names);
  return route == Route::kCancel ? decode_cancel(json, names) : decode_service_change(json, names);
}

/// Not final, because another voter may have the manifest.
boost::json::object encode_missing_manifest(MediaVersion version, const Error& error) {
  return encode_refusal(
      kManifestMissingCode,
      fmt::format("This voter has no manifest of media version {0} ({1}). Stage the version on its "
                  "machine, or copy versions/{0} to its cluster directory.",
                  format_media_version(version), error.message),
      /*final=*/false);
}

boost::json::object encode_decoding_error(const boost::json::value& element, const Error& error,
                                          std::optional<MediaVersion> missing_version) {
  auto json = missing_version ? encode_missing_manifest(*missing_version, error)
                              : encode_refusal("invalid_request", error.message, /*final=*/true);
  const auto request_id = ObjectReader(element).read_string("request_id");
  const bool has_valid_id = !request_id.empty() && request_id.size() <= kMaxIdentifierBytes;
  json["request_id"] = has_valid_id ? boost::json::value(request_id) : nullptr;
  return json;
}

}  // namespace

/// Collects the results of one HTTP request, and responds when it has them all.
class RequestDispatcher::PendingResponse {
 public:
  PendingResponse(Responder responder, bool is_array, std::size_t result_count)
      : responder_(std::move(responder)),
        is_array_(is_array),
        missing_count_(result_count),
        results_(result_count) {
    if (result_count == 0) responder_({200, serialize(results_)});
  }

  void set_result(std::size_t index, unsigned http_status, boost::json::object result) {
    if (!is_array_) {
      responder_({http_status, serialize(result)});
      return;
    }
    results_[index] = std::move(result);
    if (--missing_count_ == 0) responder_({200, serialize(results_)});
  }

 private:
  Responder responder_;
  bool is_array_;
  std::size_t missing_count_;
  boost::json::array results_;
};

RequestDispatcher::RequestDispatcher(const Rig& rig, NodeId node, std::function<void()> on_input,
                                     std::function<void(NameIndex&)> add_staged_media)
    : names_(rig),
      node_(node),
      on_input_(std::move(on_input)),
      add_staged_media_(std::move(add_staged_media)) {
  deliver_media_version(rig.media_version);
}

void RequestDispatcher::dispatch_request(Route route, std::string_view body, LocalTime arrival,
                                         Responder responder) {
  if (route == Route::kStatus) {
    status_responders_.push_back(std::move(responder));
    add_input({.status_requested = true});
  } else if (route == Route::kRecover) {
    add_input({.recovery_requested = true});
    responder({202, R"({"status":"accepted"})"});
  } else {
    submit_requests(route, body, arrival, std::move(responder));
  }
}

ControlInput RequestDispatcher::take_input() {
  const std::scoped_lock lock(input_mutex_);
  return std::exchange(input_, {});
}

void RequestDispatcher::deliver_replies(std::span<const AttemptReply> replies) {
  for (const auto& [attempt, reply] : replies) {
    const auto pending = pending_replies_.find(attempt.value);
    CUELOCK_INVARIANT(pending != pending_replies_.end());
    const auto& [response, result_index, request_id] = pending->second;
    response->set_result(result_index, get_http_status(reply),
                         encode_reply(request_id, reply, names_.get_rig()));
    pending_replies_.erase(pending);
  }
}

void RequestDispatcher::deliver_status(const ClusterStatus& status) {
  const auto body = serialize(encode_status(status, node_, names_.get_rig()));
  for (const auto& responder : std::exchange(status_responders_, {})) responder({200, body});
}

void RequestDispatcher::deliver_media_version(MediaVersion version) {
  if (!logged_versions_.insert(version).second) return;
  add_staged_media_(names_);
}

void RequestDispatcher::submit_requests(Route route, std::string_view body, LocalTime arrival,
                                        Responder responder) {
  boost::json::monotonic_resource arena;
  const auto json = parse_json(body, &arena);
  if (!json) {
    responder(make_refusal_response(400, "invalid_json", json.error().message));
    return;
  }
  const bool is_array = route == Route::kCues && json->is_array();
  const auto elements = is_array ? std::span(json->get_array()) : std::span(&*json, 1);
  if (elements.size() > kMaxArrayLength) {
    responder(make_refusal_response(
        413, "too_large",
        fmt::format("The array has {} cues; the limit is {}.", elements.size(), kMaxArrayLength)));
    return;
  }
  const auto response =
      std::make_shared<PendingResponse>(std::move(responder), is_array, elements.size());
  add_input({.attempts = make_attempts(route, elements, arrival, response)});
}

std::vector<ControlAttempt> RequestDispatcher::make_attempts(
    Route route, std::span<const boost::json::value> elements, LocalTime arrival,
    const std::shared_ptr<PendingResponse>& response) {
  std::vector<ControlAttempt> attempts;
  attempts.reserve(elements.size());
  bool media_reloaded = false;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    auto request = decode_element(route, elements[index], names_);
    // The element may name a newly staged version or asset. Valid requests never read the disk.
    if (!request && !std::exchange(media_reloaded, true)) {
      add_staged_media_(names_);
      request = decode_element(route, elements[index], names_);
    }
    if (!request) {
      const auto missing_version = find_missing_manifest(route, elements[index]);
      response->set_result(
          index, missing_version ? 503 : 400,
          encode_decoding_error(elements[index], request.error(), missing_version));
    } else if (pending_replies_.size() >= kMaxPendingReplyCount) {
      const Reply reply{.status = ReplyStatus::kRefused, .reason = RefusalReason::kOverloaded};
      response->set_result(index, get_http_status(reply),
                           encode_reply(request->request_id, reply, names_.get_rig()));
    } else {
      ++last_attempt_;
      pending_replies_.emplace(last_attempt_.value,
                               PendingReply{response, index, request->request_id});
      attempts.push_back({last_attempt_, std::move(*request), arrival});
    }
  }
  return attempts;
}

std::optional<MediaVersion> RequestDispatcher::find_missing_manifest(
    Route route, const boost::json::value& element) const {
  std::optional<MediaVersion> version;
  for (const auto logged : logged_versions_) {
    if (route == Route::kCues && names_.find_media_switch(logged) == nullptr) return logged;
  }
  if (route == Route::kMedia) {
    version = parse_media_version(ObjectReader(element).read_string("media_version"));
  }
  return version && names_.find_media_switch(*version) == nullptr ? version : std::nullopt;
}

void RequestDispatcher::add_input(ControlInput addition) {
  {
    const std::scoped_lock lock(input_mutex_);
    input_.attempts.insert(input_.attempts.end(), std::move_iterator(addition.attempts.begin()),
                           std::move_iterator(addition.attempts.end()));
    input_.status_requested |= addition.status_requested;
    input_.recovery_requested |= addition.recovery_requested;
  }
  on_input_();
}

}  // namespace cuelock
