#pragma once

#include <fmt/core.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <stdexcept>
#include <string>

#include "api/json_reader.h"
#include "system/address.h"
#include "system/notifier.h"
#include "system/system_call.h"

namespace cuelock {

/// Reached only when a test fails.
inline constexpr Duration kTestTimeout = 30s;

struct TestResponse {
  int status = 0;
  std::string header;
  boost::json::value body;
};

/// A loopback client that sends exactly the bytes it is given.
class TestConnection {
 public:
  explicit TestConnection(std::uint16_t port)
      : socket_(check_system_call(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket")) {
    const auto address = resolve_address("127.0.0.1", port).value();
    const int enabled = 1;
    ::setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    check_system_call(
        ::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
        "connect");
  }

  void send_bytes(std::string_view bytes) {
    check_system_call(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "send");
  }

  void shut_down_sending() { ::shutdown(socket_.get(), SHUT_WR); }

  TestResponse read_response() {
    constexpr std::string_view kHeaderEnd = "\r\n\r\n";
    constexpr std::string_view kLengthField = "Content-Length: ";
    while (input_.find(kHeaderEnd) == std::string::npos) require_input();
    TestResponse response{.header = take_input(input_.find(kHeaderEnd) + kHeaderEnd.size())};
    response.status = std::stoi(response.header.substr(response.header.find(' ')));
    if (const auto offset = response.header.find(kLengthField); offset != std::string::npos) {
      const auto body =
          take_input(std::stoul(response.header.substr(offset + kLengthField.size())));
      if (!body.empty()) response.body = parse_json(body).value();
    }
    return response;
  }

  /// The first byte and the payload of a WebSocket frame.
  std::pair<int, std::string> read_frame() {
    const auto read_integer = [&](std::size_t byte_count) {
      std::size_t value = 0;
      for (const unsigned char byte : take_input(byte_count)) value = (value << 8U) | byte;
      return value;
    };
    const auto first_byte = static_cast<int>(read_integer(1));
    const auto length = read_integer(1);
    return {first_byte, take_input(length < 126 ? length : read_integer(length == 126 ? 2 : 8))};
  }

  /// Returns false if the server sends anything before it closes the connection.
  [[nodiscard]] bool wait_until_closed() { return input_.empty() && !receive_input(); }

 private:
  bool receive_input() {
    if (!wait_until_readable(socket_.get(), kTestTimeout)) throw std::runtime_error("timeout");
    std::array<char, 16384> buffer{};
    const auto byte_count = ::recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (byte_count > 0) input_.append(buffer.data(), byte_count);
    return byte_count > 0;
  }

  void require_input() {
    if (!receive_input()) throw std::runtime_error("the server closed the connection");
  }

  std::string take_input(std::size_t byte_count) {
    while (input_.size() < byte_count) require_input();
    auto bytes = input_.substr(0, byte_count);
    input_.erase(0, byte_count);
    return bytes;
  }

  FileDescriptor socket_;
  std::string input_;
};

}  // namespace cuelock
