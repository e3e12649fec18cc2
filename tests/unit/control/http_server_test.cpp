#include "control/http_server.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>
#include <future>
#include <ranges>

#include "control/fixtures.h"
#include "control/request_json.h"
#include "control/test_connection.h"
#include "system/clock.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

const Rig kRig = make_control_rig();

std::string format_header(std::string_view method_and_path, std::string_view token,
                          std::string_view fields = "") {
  return fmt::format("{} HTTP/1.1\r\nauthorization: bearer {}\r\n{}\r\n", method_and_path, token,
                     fields);
}

std::string format_post_header(std::size_t byte_count, std::string_view path = kCuesPath,
                               std::string_view token = "operator") {
  return format_header(fmt::format("POST {}", path), token,
                       fmt::format("Content-Length: {}\r\n", byte_count));
}

std::string format_post(const std::string& body, std::string_view path = kCuesPath,
                        std::string_view token = "operator") {
  return format_post_header(body.size(), path, token) + body;
}

std::string format_cue(const std::string& request_id) {
  return serialize(encode_request(make_stop_cue(request_id), kRig));
}

void expect_refusal(TestConnection& connection, std::string_view request, int status,
                    std::string_view reason) {
  connection.send_bytes(request);
  const auto response = connection.read_response();
  EXPECT_EQ(response.status, status);
  EXPECT_EQ(response.body.at("status"), "refused");
  EXPECT_EQ(response.body.at("reason").as_string(), reason);
}

/// The test's thread takes the role of the protocol thread.
class HttpServerTest : public testing::Test {
 public:
  TestConnection open_connection() {
    if (!server) server = std::make_unique<HttpServer>(kRig, node, options);
    return TestConnection(server->get_port());
  }

  ControlInput wait_for_input() {
    if (!wait_until_readable(notifier.get_descriptor(), kTestTimeout)) {
      throw std::runtime_error("the server produced no input");
    }
    notifier.consume_notifications();
    return server->take_input();
  }

  std::vector<ControlAttempt> wait_for_attempts(std::size_t count) {
    std::vector<ControlAttempt> attempts;
    while (attempts.size() < count) {
      std::ranges::move(wait_for_input().attempts, std::back_inserter(attempts));
    }
    EXPECT_EQ(attempts.size(), count);
    return attempts;
  }

  /// Replies in reverse order, one batch per attempt.
  std::vector<ControlAttempt> acknowledge_attempts(std::size_t count) {
    auto attempts = wait_for_attempts(count);
    for (const auto& attempt : std::views::reverse(attempts)) {
      server->deliver_replies({{attempt.id, make_acknowledgement()}});
    }
    return attempts;
  }

  void expect_acknowledgement(TestConnection& connection) {
    connection.send_bytes(format_post(format_cue("a")));
    EXPECT_EQ(acknowledge_attempts(1).at(0).request, make_stop_cue("a"));
    const auto response = connection.read_response();
    EXPECT_EQ(response.status, 200);
    EXPECT_EQ(response.body.at("assigned_frame"), 4023);
  }

  Notifier notifier;
  NodeId node;
  HttpServerOptions options{.host = "127.0.0.1",
                            .operator_token = "operator",
                            .viewer_token = "viewer",
                            .on_input = [this] { notifier.notify(); }};
  std::unique_ptr<HttpServer> server;
};

TEST_F(HttpServerTest, KeepsTheConnectionAfterRefusals) {
  auto connection = open_connection();
  const auto cue = format_cue("refused");
  expect_refusal(connection, "GET /v1/status HTTP/1.1\r\n\r\n", 401, "unauthorized");
  expect_acknowledgement(connection);
  for (const auto* token : {"", "operato", "operatoR", "operator2"}) {
    expect_refusal(connection, format_post(cue, kCuesPath, token), 401, "unauthorized");
  }
  for (const auto path : {kCuesPath, kCancelPath, kServicePath, kRecoverPath}) {
    expect_refusal(connection, format_post(cue, path, "viewer"), 403, "forbidden");
  }
  expect_refusal(connection, format_post(cue, "/v1/cue"), 404, "not_found");
  expect_refusal(connection, format_header("GET /v1/recover", "operator"), 405,
                 "method_not_allowed");
  expect_refusal(connection, format_post("{"), 400, "invalid_json");
  expect_refusal(connection, format_post(cue, kCancelPath), 400, "invalid_request");
  EXPECT_FALSE(server->take_input().recovery_requested);
  expect_acknowledgement(connection);
}

TEST_F(HttpServerTest, RefusesOneBadElementOfAnArrayAlone) {
  auto connection = open_connection();
  connection.send_bytes(format_post(
      fmt::format(R"([{}, {{"request_id": "b"}}, 7, {}])", format_cue("a"), format_cue("d"))));
  const auto attempts = wait_for_attempts(2);
  server->deliver_replies({{attempts[1].id, make_refusal(RefusalReason::kTooLate)},
                           {attempts[0].id, make_acknowledgement()}});
  const auto [status, header, results] = connection.read_response();
  EXPECT_EQ(status, 200);
  EXPECT_EQ(results.at(0).at("status"), "acknowledged");
  EXPECT_EQ(results.at(1).at("request_id"), "b");
  EXPECT_EQ(results.at(1).at("message"), "actions is missing");
  EXPECT_EQ(results.at(2).at("request_id"), nullptr);
  EXPECT_EQ(results.at(3).at("reason"), "too_late");

  connection.send_bytes(format_post("[]"));
  EXPECT_EQ(connection.read_response().body, boost::json::array());
}

TEST_F(HttpServerTest, RoutesCancelServiceAndRecover) {
  auto connection = open_connection();
  connection.send_bytes(
      format_post(R"({"request_id": "a", "target_request_id": "t"})", kCancelPath) +
      format_post(R"({"request_id": "b", "surface": "surface-3", "in_service": false})",
                  kServicePath));
  const auto attempts = wait_for_attempts(2);
  EXPECT_EQ(attempts[0].request.command, Command(Cancel{"t"}));
  EXPECT_EQ(attempts[1].request.command, Command(ServiceChange{SurfaceId(3), false}));
  server->deliver_replies(
      {{attempts[0].id, Reply()}, {attempts[1].id, make_refusal(RefusalReason::kNoQuorum)}});
  connection.send_bytes(format_header("POST /v1/recover", "operator"));
  for (const int expected : {504, 503, 202}) EXPECT_EQ(connection.read_response().status, expected);
  EXPECT_TRUE(wait_for_input().recovery_requested);
}

TEST_F(HttpServerTest, ServesOnlyStatusOnTheSink) {
  node = kRig.get_sink();
  auto connection = open_connection();
  expect_refusal(connection, format_post(format_cue("a")), 404, "not_found");
  connection.send_bytes(format_header("GET /v1/status?time=1", "viewer"));
  EXPECT_TRUE(wait_for_input().status_requested);
  server->deliver_status(make_healthy_status(kRig));
  EXPECT_EQ(connection.read_response().body.at("node"), "sink");
}

TEST_F(HttpServerTest, PipelinesUpToTheLimitAndRespondsInOrder) {
  constexpr std::size_t kRequestCount = kMaxPipelineDepth + 3;
  auto connection = open_connection();
  std::string requests;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    requests += format_post(format_cue(std::to_string(index))) + "\r\n";
  }
  connection.send_bytes(requests);
  connection.shut_down_sending();
  acknowledge_attempts(kMaxPipelineDepth);
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    if (index == kMaxPipelineDepth) acknowledge_attempts(3);
    ASSERT_EQ(connection.read_response().body.at("request_id").as_string(), std::to_string(index));
  }
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(HttpServerTest, UsesTheKernelReceiveTimeWhenItsThreadIsLate) {
  // Linux enables timestamping asynchronously for the first socket that asks for it. This server
  // keeps it enabled, and the loop repeats until it has taken effect.
  const HttpServer first_server(kRig, node, options);
  const auto deadline = read_monotonic_clock() + kTestTimeout;
  while (read_monotonic_clock() < deadline) {
    std::promise<void> start;
    options.on_thread_start = [started = start.get_future().share()] { started.wait(); };
    server.reset();
    auto connection = open_connection();
    const auto before_send = read_monotonic_clock();
    connection.send_bytes(format_post(format_cue("a")));
    const auto before_start = read_monotonic_clock();
    start.set_value();
    const auto arrival = wait_for_attempts(1).at(0).arrival;
    ASSERT_GE(arrival, before_send);
    if (arrival <= before_start) return;
  }
  FAIL() << "every arrival time was after the start of the server's thread";
}

TEST_F(HttpServerTest, ParsesAChunkedRequestSentByteByByte) {
  auto connection = open_connection();
  const auto cue = format_cue("a");
  const auto request = format_header("POST /v1/cues", "operator",
                                     "Transfer-Encoding: chunked\r\nConnection: close\r\n") +
                       fmt::format("1\r\n[\r\n{:x}\r\n{}]\r\n0\r\n\r\n", cue.size() + 1, cue);
  for (const char byte : request) connection.send_bytes({&byte, 1});
  acknowledge_attempts(1);
  EXPECT_THAT(connection.read_response().header, HasSubstr("Connection: close"));
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(HttpServerTest, AcceptsFourThousandCuesForAllSurfacesAfterContinue) {
  auto request = make_stop_cue("a");
  std::get<Cue>(request.command).actions[0].surfaces = kRig.get_all_surfaces();
  const auto body = serialize(boost::json::array(4000, encode_request(request, kRig)));
  auto connection = open_connection();
  connection.send_bytes(
      format_header("POST /v1/cues", "operator",
                    fmt::format("Expect: 100-continue\r\nContent-Length: {}\r\n", body.size())));
  EXPECT_EQ(connection.read_response().status, 100);
  connection.send_bytes(body);
  acknowledge_attempts(4000);
  EXPECT_EQ(connection.read_response().body.as_array().size(), 4000);
}

TEST_F(HttpServerTest, RefusesAndClosesWithoutWaitingForTheBody) {
  const auto check_refusal = [&](const std::string& request, int status, std::string_view reason) {
    auto connection = open_connection();
    expect_refusal(connection, request, status, reason);
    EXPECT_TRUE(connection.wait_until_closed());
  };
  const std::string filler(kMaxHeaderBytes + 1, '0');
  check_refusal(format_post_header(kMaxBodyBytes, kCuesPath, "wrong"), 401, "unauthorized");
  check_refusal(format_post(std::string(kMaxBodyBytes, ' '), kCuesPath, "viewer"), 403,
                "forbidden");
  check_refusal(format_post_header(kMaxBodyBytes + 1), 413, "too_large");
  check_refusal(format_header("GET /v1/status", "viewer", "Content-Length: 1000000\r\n"), 413,
                "too_large");
  check_refusal("GET /v1/status HTTP/1.1\r\nCookie: " + filler, 431, "too_large");
  check_refusal(
      format_header("POST /v1/cues", "operator", "Transfer-Encoding: chunked\r\n") + filler, 431,
      "too_large");
  check_refusal("GO 17\r\n\r\n", 400, "invalid_http");
}

TEST_F(HttpServerTest, LimitsArrayLengthAndPendingCues) {
  const auto format_array = [](std::size_t length) {
    return format_post(
        serialize(boost::json::array(length, encode_request(make_stop_cue("a"), kRig))));
  };
  auto connection = open_connection();
  expect_refusal(connection, format_array(kMaxArrayLength + 1), 413, "too_large");
  for (std::size_t count = 0; count < kMaxPendingReplyCount; count += kMaxArrayLength) {
    connection.send_bytes(format_array(kMaxArrayLength));
  }
  wait_for_attempts(kMaxPendingReplyCount);
  auto second_connection = open_connection();
  expect_refusal(second_connection, format_post(format_cue("b")), 503, "overloaded");
}

TEST_F(HttpServerTest, LimitsTheSumOfPartlyReceivedBodies) {
  std::vector<TestConnection> connections;
  const auto partial_request = format_post_header(kMaxBodyBytes - 1024) + "[";
  while (connections.size() < kMaxBufferedBodyBytes / kMaxBodyBytes) {
    // The refusal of the first request shows that the server has read the second.
    expect_refusal(connections.emplace_back(open_connection()), format_post("{") + partial_request,
                   400, "invalid_json");
  }
  auto connection = open_connection();
  expect_acknowledgement(connection);
  expect_refusal(connection, partial_request, 503, "overloaded");
}

TEST_F(HttpServerTest, TimesOutAPartialRequestButNotAnIdleConnection) {
  options.receive_timeout = 1ms;
  auto console = open_connection();
  expect_acknowledgement(console);
  auto stalled = open_connection();
  expect_refusal(stalled, format_post_header(10), 408, "receive_timeout");
  expect_acknowledgement(console);
}

TEST_F(HttpServerTest, EvictsTheLeastRecentlyUsedConnectionOfTheSameAccessLevel) {
  options.max_connection_count = 2;
  auto console = open_connection();
  auto abandoned = open_connection();
  expect_acknowledgement(console);
  expect_acknowledgement(abandoned);
  std::array anonymous{open_connection(), open_connection(), open_connection()};
  EXPECT_TRUE(anonymous[0].wait_until_closed());
  expect_acknowledgement(console);

  auto new_console = open_connection();
  expect_acknowledgement(new_console);
  EXPECT_TRUE(abandoned.wait_until_closed());
  expect_acknowledgement(console);
}

TEST_F(HttpServerTest, DiscardsRepliesForAClosedConnection) {
  open_connection().send_bytes(format_post(format_cue("a")) + format_post(format_cue("b")));
  acknowledge_attempts(2);
  auto connection = open_connection();
  expect_acknowledgement(connection);
}

TEST_F(HttpServerTest, RebindsItsPortOnlyAfterStopping) {
  auto connection = open_connection();
  connection.send_bytes(format_post(format_cue("unanswered")));
  wait_for_attempts(1);
  options.port = server->get_port();
  EXPECT_THROW(HttpServer(kRig, node, options), std::system_error);
  server.reset();
  EXPECT_TRUE(connection.wait_until_closed());
  connection = open_connection();
  expect_acknowledgement(connection);
}

}  // namespace
}  // namespace cuelock
