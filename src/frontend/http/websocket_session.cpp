#include "http/client_connection.h"
#include "http/event_broadcaster.h"
#include "http/websocket_frames.h"

namespace cuelock {
namespace {

enum class MessageType : std::uint8_t { kRequest, kSubscribe };
/// Indexed by MessageType.
constexpr auto kMessageTypeNames = std::to_array<std::string_view>({"request", "subscribe"});
constexpr std::string_view kNoId = "null";

/// The field `id` as JSON text.
std::string read_id(FieldReader& reader) {
  const auto id = reader.read_optional<JsonElement>("id");
  if (!id) return std::string(kNoId);
  if (id->is_int64() || (id->is_string() && std::string_view(*id).size() <= kMaxIdentifierBytes)) {
    return simdjson::minify(*id);
  }
  reader.reject_field("id",
                      fmt::format("an integer or a string of up to {} bytes", kMaxIdentifierBytes));
  return std::string(kNoId);
}

EventTopics read_topics(FieldReader& reader) {
  EventTopics topics;
  const auto names = reader.read_required<simdjson::dom::array>("topics");
  if (!names) return topics;
  for (const JsonElement json : *names) {
    const auto name = json.is_string() ? std::string_view(json) : std::string_view();
    if (name == "status") {
      topics.status = true;
    } else if (name == "status_changes") {
      topics.status_changes = true;
    } else if (name == "output_changes") {
      topics.status_changes = topics.outputs = true;
    } else if (name == "decisions") {
      topics.decisions = true;
    } else {
      reader.reject_value("a topic", json, "status, status_changes, output_changes or decisions");
    }
  }
  return topics;
}

bool needs_http(Endpoint endpoint) {
  using enum Endpoint;
  return endpoint == kLoadShow || endpoint == kShowFile || endpoint == kMetrics ||
         endpoint == kWebSocket;
}

class WebSocketSession final : public Session {
 public:
  WebSocketSession(ClientConnection& connection, Access access)
      : connection_(connection), context_(connection.get_context()), access_(access) {
    if (access_ != Access::kNone) send_welcome();
  }

  void consume_input(std::string_view& input) override {
    has_partial_message_ = false;
    while (!connection_.is_closing() && accepts_input()) {
      const auto message = reader_.read_message(
          input, access_ == Access::kOperator ? kMaxInlineBodyBytes : kMaxIgnoredBodyBytes);
      if (!message) return close_session(message.error());
      if (!*message) {
        has_partial_message_ = !input.empty();
        return;
      }
      connection_.observe_message(input);
      const auto& [opcode, payload] = **message;
      if (opcode == WebSocketOpcode::kText) handle_text(payload);
      if (opcode == WebSocketOpcode::kPing) send_control_frame(WebSocketOpcode::kPong, payload);
      if (opcode == WebSocketOpcode::kClose) close_session(WebSocketCloseCode::kNormal);
    }
  }

  [[nodiscard]] bool accepts_input() const override {
    return pending_document_count_ < kMaxPendingDocumentCount &&
           connection_.can_start_request(unanswered_count_);
  }
  [[nodiscard]] bool requires_input() const override {
    return access_ == Access::kNone || has_partial_message_ || reader_.has_fragments();
  }
  [[nodiscard]] bool owes_responses() const override { return false; }
  void handle_timeout() override { close_session(WebSocketCloseCode::kPolicyViolation); }

 private:
  void handle_text(std::string_view text) {
    connection_.reset_timeout();
    connection_.mark_used();
    const auto json = context_.dispatcher.get_parser().parse_document(text);
    if (!json && !simdjson::validate_utf8(text))
      return close_session(WebSocketCloseCode::kInvalidUtf8);
    if (access_ == Access::kNone) return authenticate_client(json);
    if (!json) {
      return send_response(kNoId, make_refusal_response(400, "invalid_json", json.error().message));
    }
    FieldReader reader(*json);
    const auto id = read_id(reader);
    const auto type = MessageType(reader.read_choice("type", kMessageTypeNames));
    const auto result = type == MessageType::kRequest ? handle_request(id, reader)
                                                      : handle_subscription(id, reader);
    if (!result)
      send_response(id, make_refusal_response(400, "invalid_message", result.error().message));
  }

  void authenticate_client(const Result<JsonElement>& json) {
    std::string id(kNoId);
    if (json) {
      FieldReader reader(*json);
      id = read_id(reader);
      if (reader.read_string("type") == "authenticate") {
        access_ = context_.router.authenticate_token(reader.read_string("token"));
      }
    }
    connection_.record_request(access_);
    if (access_ != Access::kNone) return send_welcome();
    send_response(id,
                  make_refusal_response(
                      401, "unauthorized",
                      "The token is missing or wrong. The first message must be `authenticate`, "
                      "with the contents of this cluster's operator.token or viewer.token."));
    close_session(WebSocketCloseCode::kPolicyViolation);
  }

  Result<> handle_request(const std::string& id, FieldReader& reader) {
    const auto method = reader.read_optional<std::string_view>("method").value_or("POST");
    const auto route = context_.router.find_route(method, reader.read_string("path"), access_);
    const auto body = reader.read_optional<JsonElement>("body");
    const auto deadline_ms = reader.read_optional<std::int64_t>("deadline_ms");
    const auto issued_ms = reader.read_optional<std::int64_t>("issued_ms");
    const auto time_ms = read_event_time_ms();
    if (auto result = reader.finish_reading(); !result) return result;
    if (!route) {
      send_response(id, route.error());
      return {};
    }
    if (deadline_ms && time_ms > *deadline_ms) {
      send_response(
          id, make_refusal_response(408, "expired", "The request arrived after its deadline_ms."));
      return {};
    }
    if (needs_http((*route)->endpoint)) {
      return make_error("{} {} is available only over HTTP", method, (*route)->path);
    }
    auto caller = connection_.get_caller();
    if (issued_ms && *issued_ms < time_ms) {
      caller.arrival.issue_time =
          LocalTime(std::max(*issued_ms, time_ms - (kRetryWindow / 1ms)) * 1ms);
    }
    const bool is_document = !(*route)->changes_state();
    ++unanswered_count_;
    if (is_document) ++pending_document_count_;
    context_.dispatcher.dispatch_json(**route, body, caller,
                                      [this, owner = connection_.shared_from_this(), id,
                                       is_document](const HttpResponse& response) {
                                        --unanswered_count_;
                                        if (is_document) --pending_document_count_;
                                        send_response(id, response);
                                      });
    return {};
  }

  Result<> handle_subscription(std::string_view id, FieldReader& reader) {
    const auto topics = read_topics(reader);
    if (auto result = reader.finish_reading(); !result) return result;
    context_.broadcaster.set_topics(connection_.shared_from_this(), topics);
    send_response(id, {200, "{}"});
    return {};
  }

  void send_welcome() {
    send_object(fmt::format(R"({{"type":"welcome","access":"{}","rig":)",
                            access_ == Access::kOperator ? "operator" : "viewer"),
                {.shared_body = context_.rig_json});
  }

  void send_response(std::string_view id, const HttpResponse& response) {
    // The turn resumes reading if the connection was at its limit of unanswered requests.
    if (id == kNoId && response.status < 400) return connection_.request_turn();
    send_object(fmt::format(R"({{"type":"response","time_ms":{},"id":{},"status":{},"body":)",
                            read_event_time_ms(), id, response.status),
                response);
  }

  /// `prefix` is a JSON object up to its last value, which is the body of `response`.
  void send_object(std::string_view prefix, const HttpResponse& response) {
    if (connection_.is_closing()) return;
    const auto header = format_websocket_header(WebSocketOpcode::kText,
                                                prefix.size() + response.get_body_size() + 1);
    connection_.get_stream().append_output({header, prefix, response.body}, response.shared_body,
                                           "}");
    connection_.request_turn();
  }

  void send_control_frame(WebSocketOpcode opcode, std::string_view payload) {
    connection_.get_stream().append_output(
        {format_websocket_header(opcode, payload.size()), payload});
    connection_.request_turn();
  }

  void close_session(WebSocketCloseCode code) {
    connection_.begin_closing();
    connection_.get_stream().refuse_offers();
    const auto value = static_cast<unsigned>(code);
    send_control_frame(WebSocketOpcode::kClose,
                       std::string{static_cast<char>(value >> 8U), static_cast<char>(value)});
  }

  ClientConnection& connection_;
  ConnectionContext& context_;
  Access access_;
  WebSocketReader reader_;
  bool has_partial_message_ = false;
  std::size_t unanswered_count_ = 0;
  std::size_t pending_document_count_ = 0;
};

}  // namespace

std::unique_ptr<Session> make_websocket_session(ClientConnection& connection, Access access) {
  return std::make_unique<WebSocketSession>(connection, access);
}

}  // namespace cuelock
