#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "http/http_fixture.h"
#include "http/websocket_frames.h"

namespace cuelock {
namespace {

using testing::HasSubstr;
using testing::Pair;
using enum WebSocketOpcode;

std::string format_client_frame(std::string_view payload, WebSocketOpcode opcode = kText,
                                bool is_final = true) {
  constexpr std::string_view kMask = "\x37\xfa\x21\x3d";
  auto frame = format_websocket_header(opcode, payload.size()).append(kMask);
  if (!is_final) frame[0] &= '\x7f';
  frame[1] |= '\x80';
  for (std::size_t index = 0; index < payload.size(); ++index) {
    frame += static_cast<char>(payload[index] ^ kMask[index % kMask.size()]);
  }
  return frame;
}

boost::json::value read_message(TestConnection& connection) {
  return parse_json(connection.read_frame().second).value();
}

TEST(WebSocketFrames, MatchesTheExamplesOfRfc6455) {
  EXPECT_EQ(format_client_frame("Hello"), "\x81\x85\x37\xfa\x21\x3d\x7f\x9f\x4d\x51\x58");
  EXPECT_EQ(format_websocket_header(kBinary, 256), std::string("\x82\x7e\x01\0", 4));
  EXPECT_EQ(format_websocket_header(kBinary, 65536), std::string("\x82\x7f\0\0\0\0\0\x01\0\0", 10));
}

TEST(WebSocketFrames, RejectsAViolationFromTheHeaderAlone) {
  using enum WebSocketCloseCode;
  const auto fragment = format_client_frame("12345678", kText, false);
  const std::map<std::string, WebSocketCloseCode> cases{
      {"\x81\x05", kProtocolError},          // No mask.
      {"\xc1\x85", kProtocolError},          // A reserved bit.
      {"\x83\x85", kProtocolError},          // A reserved opcode.
      {"\x80\x85", kProtocolError},          // A continuation without a start.
      {"\x09\x85", kProtocolError},          // A fragmented ping.
      {"\x89\xfe\x01\x01", kProtocolError},  // A long ping.
      {fragment + "\x81\x81", kProtocolError},
      {"\x82\x85", kUnsupportedData},
      {fragment + "\x80\x83", kMessageTooLarge},
      {"\x81" + std::string(9, '\xff'), kMessageTooLarge}};
  for (const auto& [bytes, expected] : cases) {
    std::string_view input = bytes;
    EXPECT_EQ(WebSocketReader().read_message(input, 10), tl::unexpected(expected));
  }
}

RC_GTEST_PROP(WebSocketFrames, ReassemblesFragmentsFromReadsOfAnySize,
              (const std::vector<std::string>& fragments)) {
  auto bytes = format_client_frame("", kText, false);
  std::string text;
  for (const auto& fragment : fragments) {
    bytes += format_client_frame(fragment + fragment, kContinuation, false);
    text += fragment + fragment;
  }
  bytes += format_client_frame("ping", kPing) + format_client_frame("", kContinuation);

  const auto read_size = *rc::gen::inRange<std::size_t>(1, 300);
  WebSocketReader reader;
  std::vector<WebSocketMessage> actual;
  std::string buffer;
  for (std::size_t offset = 0; offset < bytes.size(); offset += read_size) {
    std::string_view input = buffer.append(bytes, offset, read_size);
    while (const auto message = reader.read_message(input, text.size()).value())
      actual.push_back(*message);
    buffer.erase(0, buffer.size() - input.size());
  }
  const std::vector<WebSocketMessage> expected{{kPing, "ping"}, {kText, text}};
  RC_ASSERT(actual == expected);
}

class WebSocketTest : public HttpServerTest {
 public:
  /// Sends `first_message` in the same segment as the handshake.
  TestConnection open_websocket(std::string_view first_message) {
    auto connection = open_connection();
    connection.send_bytes(
        "GET /v1/websocket HTTP/1.1\r\nConnection: keep-alive, Upgrade\r\nUpgrade: websocket\r\n"
        "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n" +
        (first_message.empty() ? "" : format_client_frame(first_message)));
    EXPECT_THAT(connection.read_response().header, HasSubstr("s3pPLMBiTxaQ9kYGzzhZRbK+xOo="));
    return connection;
  }

  TestConnection authenticate_as(std::string_view token) {
    auto connection =
        open_websocket(fmt::format(R"({{"type": "authenticate", "token": "{}"}})", token));
    EXPECT_EQ(read_message(connection).at("access").as_string(), token);
    return connection;
  }
};

TEST_F(WebSocketTest, AnswersRequestsAsTheyComplete) {
  auto connection = authenticate_as("operator");
  connection.send_bytes(
      format_client_frame(R"({"type": "request", "id": 1, "path": "/v1/go"})") +
      format_client_frame(R"({"type": "request", "path": "/v1/pause"})") +
      format_client_frame(R"({"type": "request", "id": "b", "path": "/v1/stop"})"));
  acknowledge_attempts(3);
  EXPECT_EQ(read_message(connection).at("id"), "b");
  const auto response = read_message(connection);
  EXPECT_EQ(response.at("id"), 1);
  EXPECT_EQ(response.at("body").at("assigned_frame"), 4023);
}

TEST_F(WebSocketTest, PausesReadingWhileFourDocumentsArePending) {
  constexpr int kRequestCount = 40;
  auto connection = authenticate_as("operator");
  std::string frames;
  for (int count = 0; count < kRequestCount; ++count)
    frames += format_client_frame(R"({"type": "request", "method": "GET", "path": "/v1/status"})");
  connection.send_bytes(frames + format_client_frame(R"({"type": "request", "path": "/v1/go"})"));
  int status_count = 0;
  for (auto input = wait_for_input(); input.attempts.empty(); input = wait_for_input()) {
    if (!input.status_requested) continue;
    ++status_count;
    server->deliver_status({.surfaces = std::vector<SurfaceStatus>(kRig.surfaces.size())});
  }
  EXPECT_GE(status_count, kRequestCount / 4);
}

TEST_F(WebSocketTest, StaysOpenAfterARefusal) {
  auto connection = authenticate_as("operator");
  const std::map<std::string, std::string> cases{
      {"{", "invalid_json"},
      {"[]", "invalid_message"},
      {R"({"type": "subscribe", "topics": ["frames"]})", "invalid_message"},
      {R"({"type": "request", "method": "GET", "path": "/metrics"})", "invalid_message"},
      {R"({"type": "request", "method": "GET", "path": "/v1/go"})", "method_not_allowed"},
      {R"({"type": "request", "path": "/v1/go", "deadline_ms": 1})", "expired"},
      {R"({"type": "request", "path": "/v1/cues"})", "invalid_request"}};
  for (const auto& [message, expected] : cases) {
    connection.send_bytes(format_client_frame(message));
    EXPECT_EQ(read_message(connection).at("body").at("reason").as_string(), expected) << message;
  }
  connection.send_bytes(format_client_frame("abc", kPing) + format_client_frame("", kClose));
  EXPECT_THAT(connection.read_frame(), Pair(0x8a, "abc"));
  EXPECT_THAT(connection.read_frame(), Pair(0x88, "\x03\xe8"));
  EXPECT_TRUE(connection.wait_until_closed());
  EXPECT_TRUE(server->take_input().attempts.empty());
}

TEST_F(WebSocketTest, ClosesAConnectionThatDoesNotAuthenticateInTime) {
  options.receive_timeout = 200ms;
  auto connection = open_websocket("");
  EXPECT_THAT(connection.read_frame(), Pair(0x88, "\x03\xf0"));
}

TEST_F(WebSocketTest, SendsEachDecisionOnceBeforeTheStatus) {
  auto connection = authenticate_as("viewer");
  connection.send_bytes(
      format_client_frame(R"({"type": "subscribe", "topics": ["status", "decisions"]})"));
  std::vector<Decision> decisions;
  for (const LogIndex index : {LogIndex(0), LogIndex(1)}) {
    EXPECT_EQ(wait_for_input().last_decision_index, index);
    decisions.push_back({"a", "foh", TransportVerb::kGo, {.log_index = index + 1}});
    server->deliver_status(make_healthy_status(kRig), decisions);
    const auto received = read_message(connection).at("decisions").as_array();
    ASSERT_EQ(received.size(), 1);
    EXPECT_EQ(received[0].at("log_index"), index.value + 1);
    EXPECT_EQ(read_message(connection).at("status").at("leader"), "voter-2");
  }
}

TEST_F(WebSocketTest, SendsChangesAfterTheFirstStatusOfEachSubscription) {
  auto connection = authenticate_as("viewer");
  auto status = make_healthy_status(kRig);
  const auto read_next_event = [&] {
    while (!wait_for_input().status_requested) {
    }
    ++status.last_index;
    server->deliver_status(status);
    return read_message(connection);
  };
  for (const std::string topic : {"status_changes", "output_changes"}) {
    connection.send_bytes(
        format_client_frame(R"({"type": "subscribe", "id": 1, "topics": [")" + topic + R"("]})"));
    ASSERT_EQ(read_message(connection).at("status"), 200);
    const auto surface = read_next_event().at("status").at("surfaces").at(0).as_object();
    EXPECT_EQ(surface.contains("output"), topic == "output_changes");
    const auto changes = read_next_event().at("status_changes");
    EXPECT_EQ(changes, (boost::json::object{{"last_index", status.last_index.value}}));
  }
}

}  // namespace
}  // namespace cuelock
