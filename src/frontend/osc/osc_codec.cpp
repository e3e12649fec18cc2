#include "osc/osc_codec.h"

#include <lo/lo.h>

#include <boost/endian/conversion.hpp>
#include <cstring>
#include <memory>

#include "base/overloaded.h"

namespace cuelock {
namespace {

constexpr std::string_view kBundleMarker{"#bundle\0", 8};

using LibloMessage = std::unique_ptr<std::remove_pointer_t<lo_message>, decltype(&lo_message_free)>;

/// OSC aligns 8-byte values to only 4 bytes.
template <typename Value>
Value load_unaligned(const void* data) {
  Value value{};
  std::memcpy(&value, data, sizeof value);
  return value;
}

/// Removes a big-endian integer from the front of `bytes`.
template <typename Integer>
std::optional<Integer> take_integer(std::string_view& bytes) {
  if (bytes.size() < sizeof(Integer)) return std::nullopt;
  const auto value = load_unaligned<Integer>(bytes.begin());
  bytes.remove_prefix(sizeof(Integer));
  return boost::endian::big_to_native(value);
}

OscArgument convert_argument(char type, const void* data) {
  switch (type) {
    case LO_INT32:
      return load_unaligned<std::int32_t>(data);
    case LO_INT64:
      return static_cast<double>(load_unaligned<std::int64_t>(data));
    case LO_FLOAT:
      return load_unaligned<float>(data);
    case LO_DOUBLE:
      return load_unaligned<double>(data);
    case LO_STRING:
    case LO_SYMBOL:
      return std::string(static_cast<const char*>(data));
    case LO_TRUE:
      return 1;
    case LO_FALSE:
      return 0;
    default:
      return {};
  }
}

Result<OscMessage> decode_message(std::string bytes, OscTimeTag time_tag) {
  const auto address_bytes = bytes.find('\0');
  if (!bytes.starts_with('/') || address_bytes > kMaxOscAddressBytes || bytes.size() % 4 != 0) {
    return make_error(
        "a message must start with an address of at most {} bytes, and be padded to 4 bytes",
        kMaxOscAddressBytes);
  }
  OscMessage message{.address = bytes.substr(0, address_bytes), .time_tag = time_tag};
  const auto types_offset = (address_bytes / 4 * 4) + 4;
  // Old senders omit the type tags of a message without arguments.
  if (bytes.size() == types_offset) bytes.append(",\0\0\0", 4);
  // liblo 0.31 reads the size of a blob even if the message ends before it.
  if (std::strchr(&bytes[types_offset], LO_BLOB) != nullptr)
    return make_error("{} has a blob argument, which no address takes", message.address);

  const LibloMessage decoded(lo_message_deserialise(bytes.data(), bytes.size(), nullptr),
                             &lo_message_free);
  if (!decoded)
    return make_error("the arguments of {} do not match its type tags", message.address);
  const std::string_view types = lo_message_get_types(decoded.get());
  for (std::size_t index = 0; index < types.size(); ++index)
    message.arguments.push_back(
        convert_argument(types[index], lo_message_get_argv(decoded.get())[index]));
  return message;
}

Result<> decode_element(std::string_view bytes, OscTimeTag time_tag, int depth,
                        std::vector<OscMessage>& messages) {
  if (!bytes.starts_with(kBundleMarker)) {
    if (messages.size() == kMaxOscMessageCount)
      return make_error("a bundle may have at most {} messages", kMaxOscMessageCount);
    return decode_message(std::string(bytes), time_tag).map([&](OscMessage message) {
      messages.push_back(std::move(message));
    });
  }
  if (depth == kMaxOscBundleDepth)
    return make_error("bundles may be nested at most {} deep", kMaxOscBundleDepth);
  bytes.remove_prefix(kBundleMarker.size());
  const auto own_time_tag = take_integer<OscTimeTag>(bytes);
  if (!own_time_tag) return make_error("a bundle ends before its time tag");
  while (!bytes.empty()) {
    const auto element_bytes = take_integer<std::uint32_t>(bytes);
    if (!element_bytes || *element_bytes > bytes.size())
      return make_error("a bundle ends inside an element");
    // A nested bundle may not be earlier than its parent.
    auto result = decode_element(bytes.substr(0, *element_bytes), std::max(time_tag, *own_time_tag),
                                 depth + 1, messages);
    if (!result) return result;
    bytes.remove_prefix(*element_bytes);
  }
  return {};
}

}  // namespace

Result<std::vector<OscMessage>> decode_osc_packet(std::string_view packet) {
  std::vector<OscMessage> messages;
  return decode_element(packet, kImmediateTimeTag, 0, messages).map([&] {
    return std::move(messages);
  });
}

std::string encode_osc_message(const OscMessage& message) {
  const LibloMessage owner(lo_message_new(), &lo_message_free);
  lo_message encoded = owner.get();
  for (const auto& argument : message.arguments) {
    std::visit(
        Overloaded{[&](std::monostate) { lo_message_add_nil(encoded); },
                   [&](std::int32_t value) { lo_message_add_int32(encoded, value); },
                   [&](float value) { lo_message_add_float(encoded, value); },
                   [&](double value) { lo_message_add_double(encoded, value); },
                   [&](const std::string& text) { lo_message_add_string(encoded, text.c_str()); }},
        argument);
  }
  std::string bytes(lo_message_length(encoded, message.address.c_str()), '\0');
  lo_message_serialise(encoded, message.address.c_str(), bytes.data(), nullptr);
  return bytes;
}

std::optional<double> get_number(const OscArgument& argument) {
  return std::visit(
      []<typename Value>(const Value& value) -> std::optional<double> {
        if constexpr (std::is_arithmetic_v<Value>) return value;
        return std::nullopt;
      },
      argument);
}

Duration get_time_tag_delay(OscTimeTag time_tag, std::chrono::system_clock::time_point now) {
  constexpr std::uint64_t kSecondsFrom1900To1970 = 2'208'988'800;
  const auto seconds = time_tag >> 32U;
  if (seconds == 0) return {};
  const Duration unix_time = now.time_since_epoch();
  // The difference modulo 2^32 stays correct when the seconds wrap in 2036.
  const std::chrono::seconds whole(
      static_cast<std::int32_t>(seconds - kSecondsFrom1900To1970 - (unix_time / 1s)));
  const Duration fraction(((time_tag & UINT32_MAX) * std::nano::den) >> 32U);
  return std::max(whole + fraction - (unix_time % 1s), Duration::zero());
}

}  // namespace cuelock
