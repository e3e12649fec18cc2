#include "fuzz_target.h"
#include "http/websocket_frames.h"

void cuelock::fuzz_input(std::string_view bytes) {
  constexpr std::size_t kMaxMessageBytes = 300;
  WebSocketReader reader;
  while (const auto message = reader.read_message(bytes, kMaxMessageBytes).value_or(std::nullopt))
    CUELOCK_INVARIANT(message->payload.size() <= kMaxMessageBytes);
}
