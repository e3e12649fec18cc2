#include "transfer/connection.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sodium.h>

#include "base/invariant.h"
#include "system/clock.h"
#include "system/socket.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

using Challenge = std::array<char, 32>;
using Proof = std::array<unsigned char, crypto_auth_BYTES>;

/// Covers the protocol version, and the side so that a proof cannot be reflected.
Proof compute_proof(const ClusterKey& key, bool is_server, const Challenge& prover_challenge,
                    const Challenge& verifier_challenge) {
  std::string text = is_server ? "cuelock-media-1 server" : "cuelock-media-1 client";
  text.append(prover_challenge.data(), prover_challenge.size());
  text.append(verifier_challenge.data(), verifier_challenge.size());
  Proof proof{};
  crypto_auth(proof.data(), reinterpret_cast<const unsigned char*>(text.data()), text.size(),
              key.data());
  return proof;
}

}  // namespace

FileDescriptor bind_tcp_socket(const sockaddr_in& address) {
  auto socket = open_socket(SOCK_STREAM);
  // Accepted sockets inherit these options.
  set_socket_option(socket.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket.get(), IPPROTO_IP, IP_TOS, IPTOS_CLASS_CS1);
  bind_socket(socket.get(), address);
  return socket;
}

Connection::Connection(FileDescriptor socket, const StopSignal& stop)
    : socket_(std::move(socket)), stop_(stop) {}

void Connection::set_timeout(Duration timeout) {
  deadline_ = read_monotonic_clock() + timeout;
}

void Connection::connect_to(const sockaddr_in& address) {
  const int result =
      ::connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
  // The first send waits for the connection and reports its failure.
  if (errno != EINPROGRESS) check_system_call(result, "connect");
}

void Connection::authenticate_peer(const ClusterKey& key, Side side) {
  CUELOCK_INVARIANT(sodium_init() >= 0);
  const bool is_server = side == Side::kServer;
  Challenge local{};
  randombytes_buf(local.data(), local.size());
  send_value(local);
  const auto remote = receive_value<Challenge>();
  send_value(compute_proof(key, is_server, local, remote));
  const Proof expected = compute_proof(key, !is_server, remote, local);
  if (crypto_verify_32(receive_value<Proof>().data(), expected.data()) != 0) {
    throw std::system_error(EACCES, std::generic_category(), "the peer has another cluster key");
  }
}

void Connection::send_bytes(std::span<const char> bytes) {
  while (!bytes.empty()) {
    wait_for_events(POLLOUT);
    bytes = bytes.subspan(
        check_system_call(::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), "send"));
  }
}

void Connection::receive_bytes(std::span<char> bytes) {
  while (!bytes.empty()) {
    wait_for_events(POLLIN);
    const auto byte_count =
        check_system_call(::recv(socket_.get(), bytes.data(), bytes.size(), 0), "recv");
    if (byte_count == 0) throw std::system_error(ECONNRESET, std::generic_category(), "recv");
    bytes = bytes.subspan(byte_count);
  }
}

void Connection::wait_for_events(std::int16_t events) const {
  if (!stop_.wait_for_events(socket_.get(), events, deadline_ - read_monotonic_clock())) {
    throw std::system_error(ETIMEDOUT, std::generic_category(), "poll");
  }
}

}  // namespace cuelock
