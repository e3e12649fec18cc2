#include "http/request_dispatcher.h"

#include <boost/json/serialize.hpp>
#include <cstring>
#include <map>

#include "api/reply_json.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr const char* kAcceptedBody = R"({"status":"accepted"})";
constexpr const char* kUnconfirmedLevelsBody =
    R"({"status":"unconfirmed","message":"The levels are only in this voter's memory. )"
    R"(Send them to another voter."})";
constexpr const char* kStalledLevelsBody =
    R"({"status":"unconfirmed","message":"The levels waited through a stall of this voter, so )"
    R"(any level that was set during it overrides them. Send the current levels again."})";

HttpResponse make_invalid_response(const InvalidRequest& request,
                                   std::optional<MediaVersion> missing_version) {
  auto json = missing_version
                  ? encode_missing_manifest(*missing_version, request.error)
                  : encode_refusal("invalid_request", request.error.message, /*final=*/false);
  json["request_id"] =
      request.request_id.empty() ? nullptr : boost::json::value(request.request_id);
  return {missing_version ? 503U : 400U, serialize(json)};
}

/// Tells whether a JSON body that is not decoded yet may have a request of a console.
class ConsoleSearch {
 public:
  ConsoleSearch(std::shared_ptr<const std::string> body, const std::string& default_console)
      : body_(std::move(body)) {
    // Unnamed requests of different connections have no order.
    results_ = {{default_console, true}};
    results_[""] = false;
  }

  bool operator()(const std::string& console) {
    if (const auto found = results_.find(console); found != results_.end()) return found->second;
    if (results_.size() >= kMaxResultCount) return true;
    const auto quoted = '"' + console + '"';
    // An escape sequence can spell any name.
    return results_[console] =
               body_->find('\\') != std::string::npos ||
               ::memmem(body_->data(), body_->size(), quoted.data(), quoted.size()) != nullptr;
  }

 private:
  /// Each search reads the whole body on the control thread.
  static constexpr std::size_t kMaxResultCount = 16;

  std::shared_ptr<const std::string> body_;
  std::map<std::string, bool> results_;
};

}  // namespace

/// Collects the results of one body. All ids share one buffer and all results another, so a cue
/// needs no allocation of its own.
class RequestDispatcher::PendingResponse {
 public:
  PendingResponse(RequestDispatcher& dispatcher, Responder responder, const RequestBatch& batch)
      : dispatcher_(dispatcher),
        responder_(std::move(responder)),
        is_array_(batch.array_length.has_value()),
        missing_count_(batch.requests.size()),
        extents_(missing_count_) {
    constexpr std::size_t kTypicalResultBytes = 192;
    results_.reserve(missing_count_ * kTypicalResultBytes);
  }

  /// `response` is an iterator of the dispatcher's list. The handler fits in a std::function.
  static ReplyHandler make_handler(std::list<PendingResponse>::iterator response, std::size_t index,
                                   std::string_view request_id) {
    response->extents_[index] = {response->request_ids_.size(), request_id.size()};
    response->request_ids_ += request_id;
    return [response, index](const Reply& reply) {
      response->set_reply(index, reply);
      if (response->is_complete()) response->dispatcher_.responses_.erase(response);
    };
  }

  void set_refusal(std::size_t index, const HttpResponse& refusal) {
    const auto offset = results_.size();
    results_ += refusal.body;
    finish_result(index, offset, refusal.status);
  }

  [[nodiscard]] bool is_complete() const { return missing_count_ == 0; }

 private:
  struct Extent {
    std::size_t offset = 0;
    std::size_t size = 0;
  };

  void set_reply(std::size_t index, const Reply& reply) {
    const auto offset = results_.size();
    append_reply(
        std::string_view(request_ids_).substr(extents_[index].offset, extents_[index].size), reply,
        dispatcher_.hub_.get_rig(), results_);
    finish_result(index, offset, get_http_status(reply));
  }

  void finish_result(std::size_t index, std::size_t result_offset, unsigned http_status) {
    extents_[index] = {result_offset, results_.size() - result_offset};
    if (--missing_count_ > 0) return;
    if (!is_array_) return responder_({http_status, std::move(results_)});
    std::string body = "[";
    body.reserve(results_.size() + extents_.size() + 1);
    for (const auto& [offset, size] : extents_) body.append(results_, offset, size) += ',';
    body.back() = ']';
    responder_({200, std::move(body)});
  }

  RequestDispatcher& dispatcher_;
  Responder responder_;
  bool is_array_;
  std::size_t missing_count_;
  /// Of each request: its part of `request_ids_` until it has a result, then of `results_`.
  boost::container::small_vector<Extent, 1> extents_;
  std::string request_ids_;
  std::string results_;
};

RequestDispatcher::EncodedBatch::EncodedBatch(RequestBatch batch) : RequestBatch(std::move(batch)) {
  encoded_requests.reserve(requests.size());
  for (auto& request : requests) {
    if (!request) continue;
    encoded_requests.emplace_back(*request);
    request->command = Cue();
  }
}

RequestDispatcher::RequestDispatcher(ControlHub& hub, DocumentService& documents)
    : hub_(hub), documents_(documents), large_body_thread_(hub, "large-bodies") {}

RequestDispatcher::~RequestDispatcher() = default;

void RequestDispatcher::dispatch_text(const Route& route, std::string body, const Caller& caller,
                                      Responder responder) {
  using enum Endpoint;
  if (route.endpoint == kLoadShow) {
    documents_.load_show(std::move(body), route.path == kShowEditPath, caller.arrival,
                         std::move(responder));
  } else if (!route.reads_json() ||
             ((route.endpoint == kVerb || route.endpoint == kStopTimecode) && body.empty())) {
    dispatch_json(route, std::nullopt, caller, std::move(responder));
  } else if (body.size() > kMaxInlineBodyBytes) {
    decode_large_body(route, std::move(body), caller, std::move(responder));
  } else if (const auto json = parser_.parse_document(body)) {
    dispatch_json(route, *json, caller, std::move(responder));
  } else {
    responder(make_refusal_response(400, "invalid_json", json.error().message));
  }
}

void RequestDispatcher::dispatch_json(const Route& route, std::optional<JsonElement> body,
                                      const Caller& caller, Responder responder) {
  using enum Endpoint;
  if (!route.changes_state())
    return documents_.serve_document(route.endpoint, std::move(responder));
  const auto json = body ? *body : parser_.parse_document("{}").value();
  if (route.is_sink_command()) {
    submit_sink_command(route, json, caller, std::move(responder));
  } else if (route.endpoint == kRecover) {
    if (hub_.has_stalled_since(caller.arrival)) return responder(make_stall_response());
    hub_.force_recovery();
    responder({202, kAcceptedBody});
  } else if (route.endpoint == kStartTimecode) {
    responder(start_timecode(json, caller));
  } else if (route.endpoint == kStopTimecode) {
    timecode_generator_.stop_clock();
    responder({202, kAcceptedBody});
  } else if (route.endpoint == kLevels) {
    submit_levels(json, caller, std::move(responder));
  } else {
    const auto defaults = make_defaults(route, caller);
    auto batch = decode_batch(route, json, hub_.get_names(), defaults);
    // A request may name a newly staged version or asset. Valid requests never read the disk.
    if (batch.has_invalid_request && hub_.reload_media_names()) {
      batch = decode_batch(route, json, hub_.get_names(), defaults);
    }
    submit_batch(route, EncodedBatch(std::move(batch)), hub_.get_show(), caller,
                 std::move(responder));
  }
}

HttpResponse RequestDispatcher::start_timecode(JsonElement body, const Caller& caller) {
  const auto start = decode_timecode_start(body, *hub_.get_show());
  if (!start) return make_refusal_response(400, "invalid_request", start.error().message);
  if (hub_.has_stalled_since(caller.arrival)) return make_stall_response();
  timecode_generator_.start_clock(start->source, start->timecode);
  return {202, kAcceptedBody};
}

void RequestDispatcher::decode_large_body(const Route& route, std::string body,
                                          const Caller& caller, Responder responder) {
  if (!route.is_logged()) {
    return responder(make_oversize_response(kMaxInlineBodyBytes));
  }
  if (large_body_thread_.get_job_count() >= kMaxLargeBodyCount) {
    return responder(make_refusal_response(503, "overloaded",
                                           "Too many large bodies await decoding. Retry later."));
  }
  hub_.reload_media_names();
  const auto text = std::make_shared<const std::string>(std::move(body));
  const auto defaults = make_defaults(route, caller);
  hub_.begin_deferred_input(ConsoleSearch(text, defaults.console));
  large_body_thread_.post_computation(
      [&route, text, names = hub_.get_names(), defaults] {
        return JsonParser().parse_document(*text).map([&](JsonElement json) {
          return EncodedBatch(decode_batch(route, json, names, defaults));
        });
      },
      [this, &route, show = hub_.get_show(), caller,
       responder = std::move(responder)](Result<EncodedBatch> batch) {
        hub_.finish_deferred_input([&] {
          if (batch) return submit_batch(route, std::move(*batch), show, caller, responder);
          responder(make_refusal_response(400, "invalid_json", batch.error().message));
        });
      });
}

RequestDefaults RequestDispatcher::make_defaults(const Route& route, const Caller& caller) {
  if (route.endpoint == Endpoint::kVerb || route.endpoint == Endpoint::kTransport)
    return {hub_.generate_request_id("http"), caller.address};
  // Other unnamed requests count toward the rate limit of their connection, but a group must
  // recognise every request of a member.
  const bool is_grouped =
      std::ranges::any_of(hub_.get_show()->console_groups, [&](const ConsoleGroup& group) {
        return std::ranges::count(group.consoles, caller.address) > 0;
      });
  return {.console = is_grouped ? caller.address : ""};
}

void RequestDispatcher::submit_batch(const Route& route, EncodedBatch batch,
                                     const std::shared_ptr<const Show>& show, const Caller& caller,
                                     Responder responder) {
  if (batch.array_length > kMaxArrayLength) {
    return responder(make_refusal_response(413, "too_large",
                                           fmt::format("The array has {} cues; the limit is {}.",
                                                       *batch.array_length, kMaxArrayLength)));
  }
  if (batch.requests.empty()) return responder({200, "[]"});
  const auto response = responses_.emplace(responses_.end(), *this, std::move(responder), batch);
  auto encoded_request = batch.encoded_requests.begin();
  for (std::size_t index = 0; index < batch.requests.size(); ++index) {
    if (auto& request = batch.requests[index]) {
      auto handler = PendingResponse::make_handler(response, index, request->request_id);
      hub_.submit_encoded_request(std::move(*encoded_request++), request->console, caller.arrival,
                                  std::move(handler), caller.connection_id);
    } else if (may_name_new_group(request.error().error)) {
      refuse_unknown_surface(request.error(), show,
                             [this, response, index](const HttpResponse& refusal) {
                               response->set_refusal(index, refusal);
                               if (response->is_complete()) responses_.erase(response);
                             });
    } else {
      auto version =
          route.endpoint == Endpoint::kMedia ? request.error().missing_version : std::nullopt;
      if (route.endpoint == Endpoint::kCues || route.endpoint == Endpoint::kTransport) {
        version = hub_.find_missing_manifest();
      }
      response->set_refusal(index, make_invalid_response(request.error(), version));
    }
  }
  if (response->is_complete()) responses_.erase(response);
}

void RequestDispatcher::refuse_unknown_surface(InvalidRequest request,
                                               std::shared_ptr<const Show> show,
                                               Responder responder) {
  hub_.confirm_show([this, request = std::move(request), show = std::move(show),
                     responder = std::move(responder)](Reply reply) {
    if (reply.status == ReplyStatus::kAcknowledged) {
      if (hub_.get_show() == show) return responder(make_invalid_response(request, std::nullopt));
      reply = {ReplyStatus::kRefused, RefusalReason::kRecovering};
    }
    auto json = encode_refusal(
        get_reason_code(reply.reason),
        fmt::format("This voter may lack the last show load, so retry. With its show, {}",
                    request.error.message),
        /*final=*/false);
    json["request_id"] =
        request.request_id.empty() ? nullptr : boost::json::value(request.request_id);
    responder({get_http_status(reply), serialize(json)});
  });
}

void RequestDispatcher::submit_sink_command(const Route& route, JsonElement body,
                                            const Caller& caller, Responder responder) {
  const auto command = decode_sink_command(route, body, hub_.get_names());
  if (!command) return responder(make_invalid_response({command.error()}, std::nullopt));
  auto on_reply = [this, verb = command->verb,
                   responder = std::move(responder)](const Reply& reply) {
    responder({get_http_status(reply), serialize(encode_sink_reply(verb, reply, hub_.get_rig()))});
  };
  hub_.submit_sink_command(command->verb, command->player, caller.arrival.date_from_issue(),
                           std::move(on_reply));
}

void RequestDispatcher::submit_levels(JsonElement body, const Caller& caller, Responder responder) {
  const auto levels = decode_levels(body, hub_.get_names());
  if (!levels && may_name_new_group(levels.error()))
    return refuse_unknown_surface({levels.error()}, hub_.get_show(), std::move(responder));
  if (!levels) return responder(make_invalid_response({levels.error()}, std::nullopt));
  hub_.submit_levels(levels->actions, levels->group_references, caller.arrival);
  const bool has_stalled = caller.arrival.is_expired(read_monotonic_clock());
  hub_.confirm_levels([has_stalled, responder = std::move(responder)](const Reply& reply) {
    if (has_stalled) return responder({504, kStalledLevelsBody});
    if (reply.status == ReplyStatus::kAcknowledged) return responder({202, kAcceptedBody});
    responder({504, kUnconfirmedLevelsBody});
  });
}

}  // namespace cuelock
