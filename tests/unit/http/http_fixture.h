#pragma once

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>
#include <ranges>

#include "api/fixtures.h"
#include "api/request_json.h"
#include "http/test_connection.h"
#include "http/test_server.h"

namespace cuelock {

inline const Rig kRig = make_control_rig();

inline std::string format_header(std::string_view method_and_path, std::string_view token,
                                 std::string_view fields = "") {
  return fmt::format("{} HTTP/1.1\r\nauthorization: bearer {}\r\n{}\r\n", method_and_path, token,
                     fields);
}

inline std::string format_post_header(std::size_t byte_count, std::string_view path = kCuesPath,
                                      std::string_view token = "operator") {
  return format_header(fmt::format("POST {}", path), token,
                       fmt::format("Content-Length: {}\r\n", byte_count));
}

inline std::string format_post(const std::string& body, std::string_view path = kCuesPath,
                               std::string_view token = "operator") {
  return format_post_header(body.size(), path, token) + body;
}

inline std::string format_cue(const std::string& request_id) {
  return serialize(encode_request(make_stop_cue(request_id), kRig));
}

inline void expect_refusal(TestConnection& connection, std::string_view request, int status,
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
  TestServer& create_server() {
    return server.emplace(kRig, node, options, ControlHubOptions{[this] { notifier.notify(); }});
  }

  TestConnection open_connection() {
    if (!server) create_server().start_thread();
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
    EXPECT_EQ(acknowledge_attempts(1).at(0).request.to_request(), make_stop_cue("a"));
    const auto response = connection.read_response();
    EXPECT_EQ(response.status, 200);
    EXPECT_EQ(response.body.at("assigned_frame"), 4023);
  }

  Notifier notifier;
  NodeId node;
  HttpServerOptions options{.host = "127.0.0.1",
                            .operator_token = "operator",
                            .viewer_token = "viewer",
                            .node_urls = {{"voter-0", Role::kVoter, {"http://FOH:80"}},
                                          {"sink", Role::kSink, {"http://127.0.0.1:7811"}}}};
  std::optional<TestServer> server;
};

}  // namespace cuelock
