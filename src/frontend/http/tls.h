#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

#include "config/tls_files.h"

namespace cuelock {

/// Throws std::runtime_error, naming the file, if the certificate or the key cannot be used.
[[nodiscard]] std::shared_ptr<SSL_CTX> make_tls_context(const TlsFiles& files);

/// The server's side of one TLS connection. It works on memory and not on the socket, so that the
/// caller can read with kernel timestamps.
class TlsSession {
 public:
  explicit TlsSession(SSL_CTX& context);

  void add_ciphertext(std::string_view bytes);
  [[nodiscard]] bool is_established() const;
  /// These three return false after a protocol error.
  [[nodiscard]] bool continue_handshake();
  [[nodiscard]] bool read_plaintext(std::string& output);
  [[nodiscard]] bool write_plaintext(std::string_view bytes);
  void write_close_alert();
  /// Appends the bytes to send.
  void take_ciphertext(std::string& output);

 private:
  [[nodiscard]] bool check_result(int result) const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
};

}  // namespace cuelock
