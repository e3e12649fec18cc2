#include "http/tls.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>
#include <system_error>

#include "base/invariant.h"
#include "system/files.h"

namespace cuelock {
namespace {

void check_file(int result, std::string_view key, const std::filesystem::path& path) {
  if (result == 1) return;
  const auto error = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_reason_error_string(error);
  throw std::runtime_error(fmt::format(
      "cannot use tls.{} {}: {}", key, path.string(),
      reason != nullptr ? reason : std::generic_category().message(ERR_GET_REASON(error))));
}

}  // namespace

std::shared_ptr<SSL_CTX> make_tls_context(const TlsFiles& files) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), &SSL_CTX_free);
  CUELOCK_INVARIANT(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  // A renegotiation would run on the control thread.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  // The default would prompt on the terminal for the password of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  check_file(SSL_CTX_use_certificate_chain_file(context.get(), files.certificate.c_str()),
             "certificate", files.certificate);
  check_file(SSL_CTX_use_PrivateKey_file(context.get(), files.key.c_str(), SSL_FILETYPE_PEM), "key",
             files.key);
  check_file(SSL_CTX_check_private_key(context.get()), "key", files.key);
  if (is_accessible_to_others(files.key)) {
    throw std::runtime_error(
        fmt::format("other users can access tls.key; run `chmod 600 {}`", files.key.string()));
  }
  return context;
}

TlsSession::TlsSession(SSL_CTX& context) : ssl_(SSL_new(&context), &SSL_free) {
  CUELOCK_INVARIANT(ssl_ != nullptr);
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_accept_state(ssl_.get());
}

void TlsSession::add_ciphertext(std::string_view bytes) {
  BIO_write(SSL_get_rbio(ssl_.get()), bytes.data(), static_cast<int>(bytes.size()));
}

bool TlsSession::is_established() const {
  return SSL_is_init_finished(ssl_.get()) == 1;
}

bool TlsSession::continue_handshake() {
  return check_result(SSL_do_handshake(ssl_.get()));
}

bool TlsSession::read_plaintext(std::string& output) {
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> buffer;  // NOLINT(*-member-init)
  while (true) {
    const int byte_count = SSL_read(ssl_.get(), buffer.data(), buffer.size());
    if (byte_count <= 0) return check_result(byte_count);
    output.append(buffer.data(), byte_count);
  }
}

bool TlsSession::write_plaintext(std::string_view bytes) {
  return check_result(SSL_write(ssl_.get(), bytes.data(), static_cast<int>(bytes.size())));
}

void TlsSession::write_close_alert() {
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

void TlsSession::take_ciphertext(std::string& output) {
  BIO* bio = SSL_get_wbio(ssl_.get());
  const auto offset = output.size();
  output.resize(offset + BIO_ctrl_pending(bio));
  BIO_read(bio, output.data() + offset, static_cast<int>(output.size() - offset));
}

bool TlsSession::check_result(int result) const {
  if (result > 0 || SSL_get_error(ssl_.get(), result) == SSL_ERROR_WANT_READ) return true;
  // All connections share this thread's error queue, and SSL_get_error requires an empty one.
  ERR_clear_error();
  return false;
}

}  // namespace cuelock
