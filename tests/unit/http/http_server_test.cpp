#include "http/http_server.h"

#include "http/http_fixture.h"
#include "showfile/show_file.h"
#include "system/clock.h"

namespace cuelock {
namespace {

using testing::HasSubstr;

TEST_F(HttpServerTest, KeepsTheConnectionAfterRefusals) {
  auto connection = open_connection();
  const auto cue = format_cue("refused");
  expect_refusal(connection, "GET /v1/status HTTP/1.1\r\n\r\n", 401, "unauthorized");
  expect_acknowledgement(connection);
  for (const auto* token : {"", "operato", "operatoR", "operator2"}) {
    expect_refusal(connection, format_post(cue, kCuesPath, token), 401, "unauthorized");
  }
  for (const auto& route : kRoutes | std::views::filter(&Route::changes_state)) {
    expect_refusal(connection, format_post(cue, route.path, "viewer"), 403, "forbidden");
  }
  expect_refusal(connection, format_post(cue, "/v1/cue"), 404, "not_found");
  expect_refusal(connection, format_header("GET /v1/recover", "operator"), 405,
                 "method_not_allowed");
  expect_refusal(connection, format_post("{"), 400, "invalid_json");
  expect_refusal(connection, format_post(cue, "/v1/cancel"), 400, "invalid_request");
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
      format_post(R"({"request_id": "a", "target_request_id": "t"})", "/v1/cancel") +
      format_post(R"({"request_id": "b", "surface": "surface-3", "in_service": false})",
                  "/v1/service"));
  const auto attempts = wait_for_attempts(2);
  EXPECT_EQ(attempts[0].request.to_request().command, Command(Cancel{"t"}));
  EXPECT_EQ(attempts[1].request.to_request().command, Command(ServiceChange{SurfaceId(3), false}));
  server->deliver_replies(
      {{attempts[0].id, Reply()}, {attempts[1].id, make_refusal(RefusalReason::kNoQuorum)}});
  connection.send_bytes(format_header("POST /v1/recover", "operator"));
  for (const int expected : {504, 503, 202}) EXPECT_EQ(connection.read_response().status, expected);
  EXPECT_TRUE(wait_for_input().recovery_requested);
}

TEST_F(HttpServerTest, ServesStatusButNoCuesOnTheSink) {
  node = kRig.get_first_sink();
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
  // While the first request is unanswered, no response can be sent.
  const auto first_window = wait_for_attempts(kMaxPipelineDepth);
  for (const auto& attempt : first_window | std::views::drop(1)) {
    server->deliver_replies({{attempt.id, make_acknowledgement()}});
  }
  EXPECT_EQ(first_window.back().request.to_request().request_id,
            std::to_string(kMaxPipelineDepth - 1));
  server->deliver_replies({{first_window[0].id, make_acknowledgement()}});
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    if (index == kMaxPipelineDepth) acknowledge_attempts(3);
    ASSERT_EQ(connection.read_response().body.at("request_id").as_string(), std::to_string(index));
  }
  EXPECT_TRUE(connection.wait_until_closed());
}

TEST_F(HttpServerTest, UsesTheKernelReceiveTimeWhenItsThreadIsLate) {
  // Linux enables timestamping asynchronously for the first socket that asks for it. This server
  // keeps it enabled, and the loop repeats until it has taken effect.
  const TestServer first_server(kRig, node, options);
  const auto deadline = read_monotonic_clock() + kTestTimeout;
  while (read_monotonic_clock() < deadline) {
    create_server();
    auto connection = open_connection();
    const auto before_send = read_monotonic_clock();
    connection.send_bytes(format_post(format_cue("a")));
    const auto before_start = read_monotonic_clock();
    server->start_thread();
    const auto arrival = wait_for_attempts(1).at(0).arrival.latest;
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

TEST_F(HttpServerTest, LimitsTheArrayLength) {
  const boost::json::array cues(kMaxArrayLength + 1, encode_request(make_stop_cue("a"), kRig));
  auto connection = open_connection();
  expect_refusal(connection, format_post(serialize(cues)), 413, "too_large");
}

TEST_F(HttpServerTest, KeepsTheOrderOfRequestsAfterALargeBody) {
  auto connection = open_connection();
  connection.send_bytes(format_post(format_cue("a") + std::string(kMaxInlineBodyBytes, ' ')) +
                        format_post(format_cue("b")));
  for (const auto* expected : {"a", "b"})
    EXPECT_EQ(acknowledge_attempts(1).at(0).request.to_request().request_id, expected);
}

TEST_F(HttpServerTest, GivesEachGoWithoutABodyItsOwnIdAndTheClientAddress) {
  auto connection = open_connection();
  connection.send_bytes(format_header("POST /v1/go", "operator") + format_post("{}", "/v1/go"));
  const auto attempts = acknowledge_attempts(2);
  const Request& request = attempts[0].request.to_request();
  EXPECT_EQ(request.command, Command(TransportCommand{{{TransportVerb::kGo}}}));
  EXPECT_EQ(request.console, "127.0.0.1");
  EXPECT_NE(request.request_id, attempts[1].request.to_request().request_id);
  EXPECT_EQ(connection.read_response().body.at("request_id").as_string(), request.request_id);
}

TEST_F(HttpServerTest, GivesEveryCommandOfAGroupedAddressThatConsole) {
  auto connection = open_connection();
  server->deliver_show(
      std::make_shared<const Show>(Show{.console_groups = {{"desks", {"127.0.0.1", "backup"}}}}));
  connection.send_bytes(format_post("{}", "/v1/go"));
  acknowledge_attempts(1);
  connection.send_bytes(
      format_post(R"({"request_id": "a"})", "/v1/stop") +
      format_post(R"({"request_id": "b", "operations": [{"verb": "pause"}]})", "/v1/transport") +
      format_post(R"({"request_id": "c", "actions": [
                     {"type": "stop", "surfaces": "all", "layer": 0}]})"));
  for (const auto& attempt : acknowledge_attempts(3))
    EXPECT_EQ(attempt.request.to_request().console, "127.0.0.1");
}

TEST_F(HttpServerTest, ResolvesTheSurfaceGroupsOfTheLoadedShow) {
  auto connection = open_connection();
  const auto request =
      format_post(R"([{"surfaces": ["surface-0", "wall"], "layer": 1, "level": 1}])", "/v1/levels");
  connection.send_bytes(request);
  server->deliver_replies({{wait_for_input().show_attempts.at(0), {ReplyStatus::kAcknowledged}}});
  EXPECT_EQ(connection.read_response().body.at("reason"), "invalid_request");
  server->deliver_show(make_show_status().show);
  expect_acknowledgement(connection);
  connection.send_bytes(request);
  const auto input = wait_for_input();
  server->deliver_replies({{input.level_attempts.at(0), {ReplyStatus::kAcknowledged}}});
  EXPECT_EQ(connection.read_response().status, 202);
  ASSERT_EQ(input.levels.size(), 2);
  EXPECT_EQ(input.levels[0].group, "wall");
  EXPECT_EQ(input.levels[0].action.surfaces, SurfaceSet({SurfaceId(4), SurfaceId(5)}));
  EXPECT_EQ(input.levels[1].action.surfaces, SurfaceSet({SurfaceId(0)}));
}

TEST_F(HttpServerTest, SubmitsTheNextPartOfAShowOnlyAfterAnAcknowledgement) {
  Show show{.lists = {{"main"}}};
  for (int number = 1; number <= 400; ++number) {
    show.lists[0].cues.push_back({std::to_string(number), std::string(500, 'a')});
  }
  auto connection = open_connection();
  expect_refusal(connection, format_post("version = ", "/v1/show"), 400, "invalid_show");
  connection.send_bytes(format_post(format_show(show, kRig), "/v1/show"));
  acknowledge_attempts(1);
  const auto second_part = wait_for_attempts(1).at(0);
  EXPECT_EQ(std::get<ShowPart>(second_part.request.to_request().command).part_index, 1);
  auto second_connection = open_connection();
  expect_refusal(second_connection, format_post("", "/v1/show"), 503, "overloaded");
  server->deliver_replies({{second_part.id, make_refusal(RefusalReason::kShowLoadInterrupted)}});
  EXPECT_EQ(connection.read_response().body.at("reason"), "show_load_interrupted");
  expect_acknowledgement(connection);
}

TEST_F(HttpServerTest, PermitsExactlyTheOriginsOfTheCluster) {
  auto connection = open_connection();
  for (const auto* origin : {"null", "http://foh:81", "https://foh", "http://127.0.0.1:78110"}) {
    const auto field = fmt::format("Origin: {}\r\n", origin);
    for (const auto* request : {"POST /v1/go", "OPTIONS /v1/go", "GET /v1/websocket"}) {
      expect_refusal(connection, format_header(request, "operator", field), 403,
                     "forbidden_origin");
    }
  }
  connection.send_bytes("OPTIONS /v1/go HTTP/1.1\r\nOrigin: http://foh\r\n\r\n");
  const auto response = connection.read_response();
  EXPECT_EQ(response.status, 200);
  EXPECT_THAT(response.header, HasSubstr("Access-Control-Allow-Origin: http://foh\r\n"));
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

TEST_F(HttpServerTest, AnswersTheLastRequestOfAConnectionAfterTheReceiveTimeout) {
  options.receive_timeout = 50ms;
  auto console = open_connection();
  console.send_bytes(format_header("POST /v1/go", "operator", "Connection: close\r\n"));
  const auto attempts = wait_for_attempts(1);
  auto stalled = open_connection();
  expect_refusal(stalled, format_post_header(10), 408, "receive_timeout");
  server->deliver_replies({{attempts.at(0).id, make_acknowledgement()}});
  EXPECT_EQ(console.read_response().status, 200);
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
  EXPECT_THROW(TestServer(kRig, node, options), std::system_error);
  server.reset();
  EXPECT_TRUE(connection.wait_until_closed());
  connection = open_connection();
  expect_acknowledgement(connection);
}

}  // namespace
}  // namespace cuelock
