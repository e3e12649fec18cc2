#include "benchmark/load/console.h"

#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/json/monotonic_resource.hpp>
#include <boost/json/serialize.hpp>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/reply_json.h"
#include "api/request_json.h"
#include "client/cluster_client.h"
#include "runtime/scheduling.h"
#include "system/clock.h"
#include "system/tcp_endpoint.h"

namespace cuelock {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using boost::system::error_code;

/// The timer expires this long before a send and the thread spins, which hides its wake-up latency.
constexpr Duration kSpinDuration = 200us;
/// A voter answers every request within 2 s.
constexpr Duration kAttemptTimeout = 2500ms;
/// From the intended send time to the last retry.
constexpr Duration kRetryTimeout = 10s;
/// The first retry is immediate. Later delays double, from the minimum to the maximum.
constexpr Duration kMinRetryDelay = 2ms;
constexpr Duration kMaxRetryDelay = 64ms;
/// Bounds the pause for decoding in a stream that always has an unanswered request.
constexpr std::size_t kMaxDeferredReplyCount = 128;
/// Idle connections to each voter other than the current one.
constexpr std::size_t kMaxSpareConnectionCount = 32;
constexpr int kReservedDescriptorCount = 128;
/// 127.0.2.1. The nodes of a local cluster are outside 127.0.0.0/16.
constexpr std::uint32_t kFirstLoopbackAddress = 0x7f000201;

/// Leaves the choice of the port to connect(2), which may reuse one for another destination.
using DeferPortSelection =
    asio::detail::socket_option::boolean<IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT>;

}  // namespace

struct Console::Connection {
  asio::ip::tcp::socket socket;
  boost::beast::flat_buffer buffer;
};

struct Console::Exchange {
  /// Its `cues` are those without a decided reply.
  Submission submission;
  /// Starts each attempt, and then limits its duration.
  asio::steady_timer timer;
  std::string request_bytes;
  LocalTime intended_at;
  Duration retry_delay{};

  // The current attempt.
  NodeId voter;
  LocalTime sent_at;
  LocalTime replied_at;
  std::unique_ptr<Connection> connection;
  http::response<http::string_body> response;
};

Console::Console(const ClusterConfig& config, std::size_t index, std::size_t network)
    : config_(config),
      names_(config.rig),
      name_(get_console_name(index)),
      loopback_address_(kFirstLoopbackAddress + index),
      current_voter_(index % config.rig.voter_count) {
  for (const auto voter : config.rig.list_nodes(Role::kVoter)) {
    const auto& node = config.get_node(voter);
    const auto host = network == 0 ? node.host : node.list_hosts().back();
    endpoints_.push_back(unwrap_result(resolve_endpoint(host, node.http_port)));
  }
  thread_result_ = std::async(std::launch::async, [this] {
    set_thread_priority(Priority::kLoadGenerator);
    const auto work_guard = asio::make_work_guard(context_);
    context_.run();
  });
}

Console::~Console() {
  context_.stop();
  thread_result_.wait();
}

void Console::open_connections(std::size_t connection_count, NodeId voter) {
  asio::post(context_, [this, voter] {
    current_voter_ = assigned_voter_ = voter;
    idle_connections_.clear();
  });
  std::vector<ExchangePointer> exchanges(connection_count);
  std::ranges::generate(exchanges, [this] { return prepare_exchange({}); });
  start_exchanges(std::move(exchanges), read_slewed_clock());
}

void Console::return_to_assigned_voter() {
  asio::post(context_, [this] { current_voter_ = assigned_voter_; });
}

Console::ExchangePointer Console::prepare_exchange(Submission submission) {
  for (auto& cue : submission.cues) cue.console = name_;
  auto request_bytes = serialize_request(submission.cues);
  return std::make_shared<Exchange>(std::move(submission), asio::steady_timer(context_),
                                    std::move(request_bytes));
}

void Console::start_exchanges(std::vector<ExchangePointer> exchanges, LocalTime start) {
  pending_count_ += exchanges.size();
  asio::post(context_, [this, exchanges = std::move(exchanges), start] {
    for (const auto& exchange : exchanges) {
      exchange->intended_at = start + exchange->submission.offset;
      schedule_attempt(exchange, exchange->intended_at);
    }
  });
}

bool Console::is_idle() const {
  if (thread_result_.wait_for(0s) == std::future_status::ready) thread_result_.get();
  return pending_count_ == 0;
}

std::deque<ClientAttempt> Console::take_attempts() {
  std::ignore = is_idle();  // Rethrows the exception of the thread.
  const std::scoped_lock lock(attempts_mutex_);
  return std::exchange(attempts_, {});
}

/// Without cues this is a status query, which only opens and authenticates a connection. The Host
/// header is constant so that the same bytes suit every voter.
std::string Console::serialize_request(const std::vector<Request>& cues) const {
  const auto header = fmt::format("HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\n",
                                  config_.operator_token);
  if (cues.empty()) return fmt::format("GET {} {}\r\n", kStatusPath, header);
  boost::json::array array;
  for (const auto& cue : cues) array.emplace_back(encode_request(cue, config_.rig));
  const auto body = cues.size() == 1 ? serialize(array.front()) : serialize(array);
  return fmt::format("POST {} {}Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{}",
                     get_request_path(cues.front()), header, body.size(), body);
}

void Console::schedule_attempt(const ExchangePointer& exchange, LocalTime send_at) {
  exchange->timer.expires_at(
      asio::steady_timer::time_point(send_at.time_since_epoch() - kSpinDuration));
  exchange->timer.async_wait([this, exchange, send_at](error_code) {
    while (read_slewed_clock() < send_at) {
    }
    begin_attempt(exchange);
  });
}

void Console::begin_attempt(const ExchangePointer& exchange) {
  exchange->voter = std::exchange(exchange->submission.first_voter, {}).value_or(current_voter_);
  if (unanswered_count_ >= exchange->submission.max_unanswered_count) {
    exchange->sent_at = exchange->replied_at = read_slewed_clock();
    std::ignore = record_attempts(*exchange, false);
    --pending_count_;
    return;
  }
  ++unanswered_count_;
  exchange->timer.expires_after(kAttemptTimeout);
  exchange->timer.async_wait([exchange](error_code error) {
    if (!error && exchange->connection) exchange->connection->socket.close();
  });
  if (auto& connections = idle_connections_[exchange->voter]; !connections.empty()) {
    exchange->connection = std::move(connections.back());
    connections.pop_back();
    send_request(exchange);
    return;
  }
  for (auto& [voter, connections] : idle_connections_) {
    if (voter != current_voter_ && connections.size() > kMaxSpareConnectionCount)
      connections.resize(kMaxSpareConnectionCount);
  }
  exchange->sent_at = read_slewed_clock();
  exchange->connection = std::make_unique<Connection>(asio::ip::tcp::socket(context_));
  auto& socket = exchange->connection->socket;
  // The connections to an overloaded rig must not take the descriptors that the rest needs.
  if (error_code error;
      socket.open(asio::ip::tcp::v4(), error) ||
      socket.native_handle() >= ::sysconf(_SC_OPEN_MAX) - kReservedDescriptorCount) {
    finish_attempt(exchange, false);
    return;
  }
  socket.set_option(asio::ip::tcp::no_delay(true));
  const auto& endpoint = endpoints_.at(exchange->voter.value);
  if (endpoint.address().is_loopback()) {
    socket.set_option(DeferPortSelection(true));
    socket.bind({loopback_address_, 0});
  }
  socket.async_connect(endpoint, [this, exchange](error_code error) {
    if (error) {
      finish_attempt(exchange, false);
    } else {
      send_request(exchange);
    }
  });
}

void Console::send_request(const ExchangePointer& exchange) {
  auto& connection = *exchange->connection;
  exchange->sent_at = read_slewed_clock();
  // The read starts in the handler, that is, after the other writes of a burst. A failed write also
  // fails the read.
  asio::async_write(connection.socket, asio::buffer(exchange->request_bytes),
                    [this, exchange, &connection](error_code, std::size_t) {
                      exchange->response = {};
                      http::async_read(connection.socket, connection.buffer, exchange->response,
                                       [this, exchange](error_code error, std::size_t) {
                                         finish_attempt(exchange, !error);
                                       });
                    });
}

void Console::finish_attempt(const ExchangePointer& exchange, bool answered) {
  exchange->replied_at = read_slewed_clock();
  exchange->timer.cancel();
  auto& cues = exchange->submission.cues;
  // Status 200 means that a single cue needs no retry. Decoding its reply now would delay the
  // receive times of the rest of a burst.
  const bool deferred =
      answered && cues.size() == 1 && exchange->response.result() == http::status::ok;
  if (deferred) {
    deferred_exchanges_.push_back(exchange);
  } else {
    cues = record_attempts(*exchange, answered);
  }
  const bool needs_retry = !deferred && !cues.empty() && exchange->submission.max_retry_count > 0;
  if (needs_retry && exchange->voter == current_voter_)
    current_voter_ = NodeId((current_voter_.value + 1) % endpoints_.size());
  // A new connection for each refusal would multiply the load on an overloaded voter.
  auto connection = std::move(exchange->connection);
  if (!answered) {
    idle_connections_.erase(exchange->voter);
  } else if (exchange->response.keep_alive() && connection->socket.is_open()) {
    idle_connections_[exchange->voter].push_back(std::move(connection));
  }
  if (--unanswered_count_ == 0 || deferred_exchanges_.size() >= kMaxDeferredReplyCount) {
    decode_deferred_replies();
  }
  if (deferred) return;

  const auto retry_at = read_slewed_clock() + exchange->retry_delay;
  if (!needs_retry || retry_at > exchange->intended_at + kRetryTimeout) {
    --pending_count_;
    return;
  }
  --exchange->submission.max_retry_count;
  exchange->request_bytes = serialize_request(cues);
  exchange->retry_delay = std::clamp(2 * exchange->retry_delay, kMinRetryDelay, kMaxRetryDelay);
  schedule_attempt(exchange, retry_at);
}

void Console::decode_deferred_replies() {
  const auto exchanges = std::exchange(deferred_exchanges_, {});
  for (const auto& exchange : exchanges) {
    if (!record_attempts(*exchange, true).empty()) {
      throw std::runtime_error("an undecided reply has status 200: " + exchange->response.body());
    }
  }
  pending_count_ -= exchanges.size();
}

std::vector<Request> Console::record_attempts(Exchange& exchange, bool answered) {
  if (exchange.submission.cues.empty()) return {};
  boost::json::monotonic_resource arena;
  const auto json =
      answered ? unwrap_result(parse_json(exchange.response.body(), &arena)) : nullptr;
  std::vector<Request> undecided_cues;
  for (std::size_t index = 0; index < exchange.submission.cues.size(); ++index) {
    auto& cue = exchange.submission.cues[index];
    std::optional<Reply> reply;
    if (answered) {
      reply = unwrap_result(decode_reply(json.is_array() ? json.at(index) : json, names_));
      if (reply->status == ReplyStatus::kAcknowledged) ++acknowledgement_count_;
    }
    if (!reply || !is_decided(*reply)) undecided_cues.push_back(cue);
    const std::scoped_lock lock(attempts_mutex_);
    attempts_.push_back({.request = std::move(cue),
                         .voter = exchange.voter,
                         .intended_at = exchange.intended_at,
                         .sent_at = exchange.sent_at,
                         .replied_at = exchange.replied_at,
                         .reply = std::move(reply)});
  }
  return undecided_cues;
}

}  // namespace cuelock
