#pragma once

#include <openssl/types.h>

#include <chrono>
#include <filesystem>
#include <string>

#include "base/result.h"

namespace cuelock {

/// The certificates that `context` serves, as PEM. Unlike their file, it never contains the key.
[[nodiscard]] std::string encode_certificate_chain(SSL_CTX& context);

/// Fails unless a client that trusts only `authority` would accept `chain` from `host` at `time`.
[[nodiscard]] Result<> verify_certificate_chain(std::string_view chain,
                                                const std::filesystem::path& authority,
                                                const std::string& host,
                                                std::chrono::system_clock::time_point time);

}  // namespace cuelock
