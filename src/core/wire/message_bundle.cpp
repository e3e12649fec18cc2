#include "wire/message_bundle.h"

#include <zstd.h>

#include <memory>

#include "base/invariant.h"
#include "wire/message_codec.h"

namespace cuelock {
namespace {

constexpr std::size_t kMinBundledMessageBytes = 200;
constexpr std::size_t kMaxBundledMessageBytes = 1500;
constexpr int kBundleCompressionLevel = 1;

}  // namespace

bool can_bundle(std::string_view encoded_message) {
  return encoded_message.size() >= kMinBundledMessageBytes &&
         encoded_message.size() <= kMaxBundledMessageBytes;
}

MessageBundle make_bundle(std::span<const std::string_view> encoded_messages) {
  // Creating a context takes longer than compressing a bundle.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> kContext(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  MessageBundle bundle;
  std::string bytes;
  for (const auto message : encoded_messages) {
    bundle.sizes.push_back(message.size());
    bytes += message;
  }
  auto& compressed = bundle.compressed_bytes;
  compressed.resize(ZSTD_compressBound(bytes.size()));
  const auto size = ZSTD_compressCCtx(kContext.get(), compressed.data(), compressed.size(),
                                      bytes.data(), bytes.size(), kBundleCompressionLevel);
  CUELOCK_INVARIANT(ZSTD_isError(size) == 0);
  compressed.resize(size);
  return bundle;
}

std::optional<std::vector<Message>> expand_bundle(const MessageBundle& bundle) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> kContext(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  std::array<char, kMaxBundleMessageCount * kMaxBundledMessageBytes> buffer{};
  const auto& compressed = bundle.compressed_bytes;
  const auto size = ZSTD_decompressDCtx(kContext.get(), buffer.data(), buffer.size(),
                                        compressed.data(), compressed.size());
  if (ZSTD_isError(size) != 0) return std::nullopt;
  std::string_view bytes(buffer.data(), size);
  std::vector<Message> messages;
  for (const auto message_size : bundle.sizes) {
    auto message =
        message_size <= bytes.size() ? decode_message(bytes.substr(0, message_size)) : std::nullopt;
    if (!message) return std::nullopt;
    messages.push_back(*std::move(message));
    bytes.remove_prefix(message_size);
  }
  return messages;
}

}  // namespace cuelock
