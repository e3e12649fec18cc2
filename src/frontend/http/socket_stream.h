#pragma once

#include <pthread.h>

#include <atomic>
#include <deque>
#include <optional>
#include <span>

#include "api/http_response.h"
#include "http/tls.h"

namespace cuelock {

/// The most that one connection reads or writes before the others have a turn.
inline constexpr std::size_t kBytesPerTurn = 64UL << 10;

/// Lends the priority of a waiting thread to the owner, so that a real-time thread waits only for
/// the critical section and not for the owner's next time slice.
class PriorityMutex {
 public:
  PriorityMutex();
  PriorityMutex(const PriorityMutex&) = delete;
  PriorityMutex& operator=(const PriorityMutex&) = delete;
  ~PriorityMutex() { ::pthread_mutex_destroy(&mutex_); }

  void lock() { ::pthread_mutex_lock(&mutex_); }
  void unlock() { ::pthread_mutex_unlock(&mutex_); }

 private:
  pthread_mutex_t mutex_{};
};

/// The output queue and the optional TLS session of one socket. It is thread-safe, so that replies
/// and background output can share a connection. No call blocks on the socket.
class SocketStream {
 public:
  /// `tls_context` may be null.
  SocketStream(int socket, SSL_CTX* tls_context);

  /// Must precede closing the socket. Discards the output.
  void detach_socket();
  [[nodiscard]] bool has_failed() const { return failed_; }

  [[nodiscard]] bool is_encrypted() const { return tls_.has_value(); }
  [[nodiscard]] bool is_in_handshake() const { return in_handshake_; }
  /// Takes the received `ciphertext`, and appends whatever can be decrypted to `plaintext`.
  void decrypt_input(std::string_view ciphertext, std::string& plaintext);
  /// Takes up to milliseconds, without the lock. Only detach_socket may run at the same time.
  void continue_handshake();

  /// Queues `parts`, `shared_text` (which may be null) and `suffix` with nothing between them.
  void append_output(std::initializer_list<std::string_view> parts,
                     const SharedText& shared_text = {}, std::string_view suffix = {});
  /// Sends `messages` and returns true, unless earlier output still waits here or in the kernel.
  bool offer_output(std::span<const SharedText> messages);
  /// Makes every later offer_output return false.
  void refuse_offers();
  /// Sends up to kBytesPerTurn. Returns whether the socket took any.
  bool send_output();
  void shut_down_output();

  [[nodiscard]] bool has_output() const;
  /// The size of the queued output that is not shared with other connections.
  [[nodiscard]] std::size_t get_private_bytes() const { return private_bytes_; }

 private:
  struct Chunk {
    std::string text;
    /// If set, `text` is empty.
    SharedText shared_text;

    [[nodiscard]] std::string_view get_bytes() const { return shared_text ? *shared_text : text; }
  };

  void append_text(std::string_view text);
  void consume_output(std::size_t byte_count);
  /// Returns the number of bytes that the socket took.
  std::size_t send_buffers(std::span<const std::string_view> buffers);
  bool send_ciphertext();

  mutable PriorityMutex mutex_;
  int socket_;
  std::optional<TlsSession> tls_;
  std::deque<Chunk> chunks_;
  /// How much of the first chunk has been sent.
  std::size_t sent_bytes_ = 0;
  std::string ciphertext_;
  bool accepts_offers_ = true;
  std::atomic<std::size_t> private_bytes_ = 0;
  std::atomic<bool> in_handshake_;
  std::atomic<bool> failed_ = false;
};

}  // namespace cuelock
