#pragma once

#include <boost/beast/http/basic_parser.hpp>

#include "http/http_router.h"
#include "showfile/show_file.h"

namespace cuelock {

/// Parses one request. Unlike Beast's own parser, it stores only the fields that the server uses.
class HttpRequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  HttpRequestParser() { header_limit(kMaxHeaderBytes); }

  [[nodiscard]] std::size_t get_max_body_bytes() const {
    return header.path == get_route(Endpoint::kLoadShow).path ? kMaxShowFileBytes : kMaxBodyBytes;
  }

  HttpHeader header;
  std::string body;

 private:
  using Text = boost::beast::string_view;
  using ErrorCode = boost::beast::error_code;
  using Field = boost::beast::http::field;

  void on_request_impl(boost::beast::http::verb, Text method, Text target, int,
                       ErrorCode&) override {
    header.method = method;
    header.path = target.substr(0, target.find('?'));
    body_limit(get_max_body_bytes());
  }

  void on_field_impl(Field field, Text, Text value, ErrorCode&) override {
    using boost::beast::iequals;
    if (field == Field::authorization) header.authorization = value;
    if (field == Field::origin) header.origin = value;
    if (field == Field::expect) header.expects_continue = iequals(value, "100-continue");
    if (field == Field::upgrade) header.requests_websocket = iequals(value, "websocket");
    if (field == Field::sec_websocket_key) header.websocket_key = value;
    if (field == Field::sec_websocket_version) header.websocket_version = value;
  }

  void on_body_init_impl(const boost::optional<std::uint64_t>& length, ErrorCode&) override {
    body.reserve(length.value_or(0));
  }

  std::size_t on_body_impl(Text part, ErrorCode&) override {
    body.append(part.data(), part.size());
    return part.size();
  }

  std::size_t on_chunk_body_impl(std::uint64_t, Text part, ErrorCode& error) override {
    return on_body_impl(part, error);
  }

  void on_response_impl(int, Text, int, ErrorCode&) override {}
  void on_header_impl(ErrorCode&) override {}
  void on_chunk_header_impl(std::uint64_t, Text, ErrorCode&) override {}
  void on_finish_impl(ErrorCode&) override {}
};

}  // namespace cuelock
