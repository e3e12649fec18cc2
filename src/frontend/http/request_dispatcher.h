#pragma once

#include <list>

#include "api/request_decoder.h"
#include "control/timecode_generator.h"
#include "http/document_service.h"

namespace cuelock {

/// The sender of one HTTP request or WebSocket message.
struct Caller {
  std::uint64_t connection_id = 0;
  std::string address;
  Arrival arrival{kDistantPast};
};

/// Executes permitted requests through the hub, and turns the answers into responses.
class RequestDispatcher {
 public:
  RequestDispatcher(ControlHub& hub, DocumentService& documents);
  ~RequestDispatcher();

  void dispatch_text(const Route& route, std::string body, const Caller& caller,
                     Responder responder);
  /// For any route with a JSON body. An unset `body` counts as an empty object.
  void dispatch_json(const Route& route, std::optional<JsonElement> body, const Caller& caller,
                     Responder responder);
  /// The control thread's parser. Sharing it keeps its buffers in the cache.
  [[nodiscard]] JsonParser& get_parser() { return parser_; }
  [[nodiscard]] ControlHub& get_hub() const { return hub_; }

 private:
  class PendingResponse;

  /// The thread that has decoded a body also encodes its requests, and frees their commands.
  struct EncodedBatch : RequestBatch {
    explicit EncodedBatch(RequestBatch batch);

    /// One for each valid element of `requests`.
    std::vector<EncodedRequest> encoded_requests;
  };

  void decode_large_body(const Route& route, std::string body, const Caller& caller,
                         Responder responder);
  [[nodiscard]] RequestDefaults make_defaults(const Route& route, const Caller& caller);
  /// For these two, `show` is the one with which the body was decoded.
  void submit_batch(const Route& route, EncodedBatch batch, const std::shared_ptr<const Show>& show,
                    const Caller& caller, Responder responder);
  /// Calls the request invalid only if no later show load was acknowledged before it.
  void refuse_unknown_surface(InvalidRequest request, std::shared_ptr<const Show> show,
                              Responder responder);
  void submit_sink_command(const Route& route, JsonElement body, const Caller& caller,
                           Responder responder);
  void submit_levels(JsonElement body, const Caller& caller, Responder responder);
  [[nodiscard]] HttpResponse start_timecode(JsonElement body, const Caller& caller);

  ControlHub& hub_;
  DocumentService& documents_;
  JsonParser parser_;
  TimecodeGenerator timecode_generator_{hub_};
  std::list<PendingResponse> responses_;
  BackgroundThread large_body_thread_;
};

}  // namespace cuelock
