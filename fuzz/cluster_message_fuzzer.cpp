#include "fuzz_target.h"
#include "wire/message_bundle.h"
#include "wire/message_codec.h"

void cuelock::fuzz_input(std::string_view bytes) {
  std::ignore = decode_log_record(bytes);
  const auto message = decode_message(bytes);
  if (!message) return;
  if (const auto* bundle = std::get_if<MessageBundle>(&*message))
    std::ignore = expand_bundle(*bundle);
  const auto encoded = encode_message(*message);
  CUELOCK_INVARIANT(encode_message(decode_message(encoded).value()) == encoded);
}
