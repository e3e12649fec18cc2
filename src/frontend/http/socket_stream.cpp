#include "http/socket_stream.h"

#include <linux/sockios.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <array>
#include <mutex>

#include "base/invariant.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxBuffersPerSend = 8;
/// Responses alone leave the ciphertext of at most kBytesPerTurn unsent.
constexpr std::size_t kMaxCiphertextBytes = 2 * kBytesPerTurn;

}  // namespace

PriorityMutex::PriorityMutex() {
  pthread_mutexattr_t attributes{};
  ::pthread_mutexattr_init(&attributes);
  ::pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  CUELOCK_INVARIANT(::pthread_mutex_init(&mutex_, &attributes) == 0);
  ::pthread_mutexattr_destroy(&attributes);
}

SocketStream::SocketStream(int socket, SSL_CTX* tls_context)
    : socket_(socket), in_handshake_(tls_context != nullptr) {
  if (tls_context != nullptr) tls_.emplace(*tls_context);
}

void SocketStream::detach_socket() {
  const std::scoped_lock lock(mutex_);
  failed_ = true;
  chunks_.clear();
}

void SocketStream::decrypt_input(std::string_view ciphertext, std::string& plaintext) {
  const std::scoped_lock lock(mutex_);
  tls_->add_ciphertext(ciphertext);
  if (in_handshake_) return;
  if (!tls_->read_plaintext(plaintext)) failed_ = true;
  // Reading produces output too, such as an alert for each attempt to renegotiate.
  tls_->take_ciphertext(ciphertext_);
  if (ciphertext_.size() > kMaxCiphertextBytes) failed_ = true;
}

void SocketStream::continue_handshake() {
  const bool succeeded = tls_->continue_handshake();
  const std::scoped_lock lock(mutex_);
  send_ciphertext();
  in_handshake_ = !tls_->is_established();
  if (!succeeded) failed_ = true;
}

void SocketStream::append_output(std::initializer_list<std::string_view> parts,
                                 const SharedText& shared_text, std::string_view suffix) {
  const std::scoped_lock lock(mutex_);
  if (failed_) return;
  for (const auto part : parts) append_text(part);
  if (shared_text) chunks_.push_back({.shared_text = shared_text});
  append_text(suffix);
}

bool SocketStream::offer_output(std::span<const SharedText> messages) {
  {
    const std::scoped_lock lock(mutex_);
    if (failed_ || !accepts_offers_ || !chunks_.empty()) return false;
    int unsent_bytes = 0;
    if (::ioctl(socket_, SIOCOUTQNSD, &unsent_bytes) != 0 || unsent_bytes > 0) return false;
    for (const auto& message : messages) chunks_.push_back({.shared_text = message});
  }
  while (send_output()) {
  }
  return true;
}

void SocketStream::refuse_offers() {
  const std::scoped_lock lock(mutex_);
  accepts_offers_ = false;
}

bool SocketStream::send_output() {
  const std::scoped_lock lock(mutex_);
  if (!ciphertext_.empty()) return send_ciphertext();
  if (chunks_.empty()) return false;
  std::array<std::string_view, kMaxBuffersPerSend> storage;
  std::size_t buffer_count = 0;
  std::size_t byte_count = 0;
  for (const auto& chunk : chunks_) {
    const auto offset = buffer_count == 0 ? sent_bytes_ : 0;
    const auto buffer = chunk.get_bytes().substr(offset, kBytesPerTurn - byte_count);
    storage.at(buffer_count++) = buffer;
    byte_count += buffer.size();
    if (buffer_count == storage.size() || byte_count == kBytesPerTurn) break;
  }
  const auto buffers = std::span(storage).first(buffer_count);
  if (!tls_) {
    byte_count = send_buffers(buffers);
    consume_output(byte_count);
    return byte_count > 0;
  }
  for (const auto buffer : buffers) {
    if (!tls_->write_plaintext(buffer)) failed_ = true;
  }
  consume_output(byte_count);
  return send_ciphertext();
}

void SocketStream::shut_down_output() {
  const std::scoped_lock lock(mutex_);
  if (tls_) {
    tls_->write_close_alert();
    send_ciphertext();
  }
  ::shutdown(socket_, SHUT_WR);
}

bool SocketStream::has_output() const {
  const std::scoped_lock lock(mutex_);
  return !chunks_.empty() || !ciphertext_.empty();
}

void SocketStream::append_text(std::string_view text) {
  if (text.empty()) return;
  // A partly sent chunk is not extended, so that its memory is eventually released.
  if (chunks_.empty() || chunks_.back().shared_text || (chunks_.size() == 1 && sent_bytes_ > 0)) {
    chunks_.emplace_back();
  }
  chunks_.back().text += text;
  private_bytes_ += text.size();
}

void SocketStream::consume_output(std::size_t byte_count) {
  sent_bytes_ += byte_count;
  while (!chunks_.empty() && sent_bytes_ >= chunks_.front().get_bytes().size()) {
    sent_bytes_ -= chunks_.front().get_bytes().size();
    private_bytes_ -= chunks_.front().text.size();
    chunks_.pop_front();
  }
}

std::size_t SocketStream::send_buffers(std::span<const std::string_view> buffers) {
  if (failed_) return 0;
  std::array<iovec, kMaxBuffersPerSend> vectors{};
  for (std::size_t index = 0; const auto buffer : buffers) {
    vectors.at(index++) = {const_cast<char*>(buffer.data()), buffer.size()};
  }
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = buffers.size()};
  const auto byte_count = ::sendmsg(socket_, &message, MSG_DONTWAIT | MSG_NOSIGNAL);
  if (byte_count >= 0) return byte_count;
  if (errno != EAGAIN) failed_ = true;
  return 0;
}

bool SocketStream::send_ciphertext() {
  tls_->take_ciphertext(ciphertext_);
  const auto byte_count = send_buffers(std::array{std::string_view(ciphertext_)});
  ciphertext_.erase(0, byte_count).shrink_to_fit();
  return byte_count > 0;
}

}  // namespace cuelock
