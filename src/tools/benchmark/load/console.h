#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "api/name_index.h"
#include "benchmark/load/schedule.h"
#include "config/cluster_config.h"
#include "verify/evidence.h"

namespace cuelock {

/// One thread of the load generator. It has one persistent connection per request in flight. After
/// a connection error, `unconfirmed` or a refusal that is not final, it moves to the next voter
/// and retries with the same request id. LoadGenerator documents the public methods.
class Console {
 public:
  /// A submission in progress.
  struct Exchange;
  using ExchangePointer = std::shared_ptr<Exchange>;

  /// It uses the last network of a voter that lacks `network`.
  Console(const ClusterConfig& config, std::size_t index, std::size_t network = 0);
  ~Console();

  void open_connections(std::size_t connection_count, NodeId voter);
  void return_to_assigned_voter();
  [[nodiscard]] ExchangePointer prepare_exchange(Submission submission);
  void start_exchanges(std::vector<ExchangePointer> exchanges, LocalTime start);

  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] std::deque<ClientAttempt> take_attempts();
  [[nodiscard]] std::size_t count_acknowledgements() const { return acknowledgement_count_; }

 private:
  struct Connection;

  [[nodiscard]] std::string serialize_request(const std::vector<Request>& cues) const;
  void schedule_attempt(const ExchangePointer& exchange, LocalTime send_at);
  void begin_attempt(const ExchangePointer& exchange);
  void send_request(const ExchangePointer& exchange);
  void finish_attempt(const ExchangePointer& exchange, bool answered);
  void decode_deferred_replies();
  /// Returns the cues that need a retry.
  [[nodiscard]] std::vector<Request> record_attempts(Exchange& exchange, bool answered);

  const ClusterConfig& config_;
  const NameIndex names_;
  const std::string name_;
  /// The source of connections to loopback addresses, so that each console is a host of its own.
  const boost::asio::ip::address_v4 loopback_address_;
  std::vector<boost::asio::ip::tcp::endpoint> endpoints_;  ///< Indexed by NodeId.
  std::atomic<std::size_t> pending_count_ = 0;
  std::atomic<std::size_t> acknowledgement_count_ = 0;
  std::mutex attempts_mutex_;
  std::deque<ClientAttempt> attempts_;
  boost::asio::io_context context_{1};

  // Only the console's thread uses these members while `pending_count_` is not 0.
  NodeId current_voter_;
  NodeId assigned_voter_ = current_voter_;
  std::map<NodeId, std::vector<std::unique_ptr<Connection>>> idle_connections_;
  std::size_t unanswered_count_ = 0;
  /// Acknowledged exchanges whose replies are not decoded yet.
  std::vector<ExchangePointer> deferred_exchanges_;

  std::shared_future<void> thread_result_;
};

}  // namespace cuelock
