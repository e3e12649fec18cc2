#include "transfer/secure_stream.h"

#include <sodium.h>

#include "base/invariant.h"

namespace cuelock {
namespace {

using Challenge = std::array<char, 32>;
using MessageSize = boost::endian::little_uint32_t;

unsigned char* get_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

ClusterKey derive_direction_key(const ClusterKey& key, bool from_server,
                                const Challenge& sender_challenge,
                                const Challenge& receiver_challenge) {
  std::string text = from_server ? "cuelock-maintenance-1 server" : "cuelock-maintenance-1 client";
  text.append(sender_challenge.begin(), sender_challenge.end());
  text.append(receiver_challenge.begin(), receiver_challenge.end());
  ClusterKey derived{};
  crypto_generichash(derived.data(), derived.size(), get_bytes(text), text.size(), key.data(),
                     key.size());
  return derived;
}

}  // namespace

SecureStream::SecureStream(Connection connection, const ClusterKey& key, Connection::Side side,
                           Duration timeout)
    : connection_(std::move(connection)), timeout_(timeout) {
  CUELOCK_INVARIANT(sodium_init() >= 0);
  Challenge local{};
  randombytes_buf(local.data(), local.size());
  connection_.set_timeout(timeout_);
  connection_.send_value(local);
  const auto remote = connection_.receive_value<Challenge>();
  const bool is_server = side == Connection::Side::kServer;
  outgoing_.key = derive_direction_key(key, is_server, local, remote);
  incoming_.key = derive_direction_key(key, !is_server, remote, local);
}

void SecureStream::send_message(std::string_view message) {
  std::string sealed(message);
  sealed.resize(message.size() + crypto_secretbox_MACBYTES);
  sodium_increment(outgoing_.nonce.data(), outgoing_.nonce.size());
  crypto_secretbox_easy(get_bytes(sealed), get_bytes(sealed), message.size(),
                        outgoing_.nonce.data(), outgoing_.key.data());
  connection_.set_timeout(timeout_);
  connection_.send_value(MessageSize(static_cast<std::uint32_t>(message.size())));
  connection_.send_bytes(sealed);
}

std::string SecureStream::receive_message(std::size_t max_bytes) {
  connection_.set_timeout(timeout_);
  const std::size_t size = connection_.receive_value<MessageSize>();
  if (size > max_bytes) {
    throw std::system_error(
        EMSGSIZE, std::generic_category(),
        fmt::format("a message has {} bytes; the limit is {}", size, max_bytes));
  }
  std::string message(size + crypto_secretbox_MACBYTES, '\0');
  connection_.receive_bytes(message);
  sodium_increment(incoming_.nonce.data(), incoming_.nonce.size());
  if (crypto_secretbox_open_easy(get_bytes(message), get_bytes(message), message.size(),
                                 incoming_.nonce.data(), incoming_.key.data()) != 0) {
    throw std::system_error(EACCES, std::generic_category(), "the peer has another cluster key");
  }
  message.resize(size);
  return message;
}

void SecureStream::send_unsealed(std::span<const char> bytes) {
  connection_.set_timeout(timeout_);
  connection_.send_bytes(bytes);
}

void SecureStream::receive_unsealed(std::span<char> bytes) {
  connection_.set_timeout(timeout_);
  connection_.receive_bulk(bytes);
}

}  // namespace cuelock
