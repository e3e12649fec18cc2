#include "http/certificate_chain.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>

namespace cuelock {
namespace {

template <typename Object>
using Owner = std::unique_ptr<Object, void (*)(Object*)>;

Owner<STACK_OF(X509)> decode_certificates(std::string_view pem) {
  const Owner<BIO> input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_vfree);
  Owner<STACK_OF(X509)> certificates(
      sk_X509_new_null(), [](STACK_OF(X509) * stack) { sk_X509_pop_free(stack, X509_free); });
  while (X509* certificate = PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr)) {
    sk_X509_push(certificates.get(), certificate);
  }
  ERR_clear_error();  // The end of the input is reported as an error.
  return certificates;
}

}  // namespace

std::string encode_certificate_chain(SSL_CTX& context) {
  const Owner<BIO> output(BIO_new(BIO_s_mem()), BIO_vfree);
  PEM_write_bio_X509(output.get(), SSL_CTX_get0_certificate(&context));
  STACK_OF(X509)* issuers = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&issuers));
  for (int index = 0; index < sk_X509_num(issuers); ++index) {
    PEM_write_bio_X509(output.get(), sk_X509_value(issuers, index));
  }
  std::string pem(BIO_ctrl_pending(output.get()), '\0');
  BIO_read(output.get(), pem.data(), static_cast<int>(pem.size()));
  return pem;
}

Result<> verify_certificate_chain(std::string_view chain, const std::filesystem::path& authority,
                                  const std::string& host,
                                  std::chrono::system_clock::time_point time) {
  const Owner<X509_STORE> store(X509_STORE_new(), X509_STORE_free);
  if (X509_STORE_load_file(store.get(), authority.c_str()) != 1) {
    return make_error("this command cannot read tls.authority {}", authority.string());
  }
  const auto certificates = decode_certificates(chain);
  const Owner<X509_STORE_CTX> context(X509_STORE_CTX_new(), X509_STORE_CTX_free);
  X509_STORE_CTX_init(context.get(), store.get(), sk_X509_value(certificates.get(), 0),
                      certificates.get());
  X509_STORE_CTX_set_default(context.get(), "ssl_server");
  X509_VERIFY_PARAM* parameters = X509_STORE_CTX_get0_param(context.get());
  X509_VERIFY_PARAM_set_time(parameters, std::chrono::system_clock::to_time_t(time));
  if (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) != 1) {
    X509_VERIFY_PARAM_set1_host(parameters, host.c_str(), host.size());
  }
  if (X509_verify_cert(context.get()) == 1) return {};
  return make_error("tls.certificate is not valid for {}: {}", host,
                    X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
}

}  // namespace cuelock
