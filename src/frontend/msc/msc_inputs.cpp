#include "msc/msc_inputs.h"

#include "model/broadcast_id.h"
#include "msc/msc_translator.h"

namespace cuelock {
namespace {

/// One Ethernet frame.
constexpr std::size_t kMaxMscDatagramBytes = 1500;

Result<> submit_message(AdapterContext& context, const MscInputConfig& input, MscProfile profile,
                        const MscMessage& message, const AdapterContext::CommandOrigin& origin) {
  const auto& hub = context.get_hub();
  return translate_msc_message(message, input, profile, *hub.get_show(), hub.get_names())
      .and_then([&](ConsoleCommand command) {
        return context.submit_command(std::move(command), origin);
      });
}

void handle_message(AdapterContext& context, const MscInputConfig& input, MscProfile profile,
                    const MidiMessage& midi_message, const AdapterContext::CommandOrigin& origin) {
  const auto message = decode_msc_message(midi_message);
  if (!message) return;
  const auto result = submit_message(context, input, profile, *message, origin);
  if (result) return;
  context.report_ignored_input("MSC", origin.console, result.error().message);
  if (message->command != MscCommand::kGo && message->command != MscCommand::kTimedGo) return;
  context.get_ignored_gos().add_go(origin.arrival, [&context, &input, profile, go = *message,
                                                    prefix = std::string(origin.protocol),
                                                    console = origin.console](Arrival arrival) {
    return submit_message(context, input, profile, go, {prefix, console, arrival}).has_value();
  });
}

void handle_datagram(AdapterContext& context, const MscInputConfig& input,
                     const ReceivedBytes& datagram, const std::string& sender_console) {
  const auto& console = input.console.empty() ? sender_console : input.console;
  auto bytes = datagram.bytes;
  if (bytes.size() > kMaxMscDatagramBytes) {
    return context.report_ignored_input(
        "MSC", console, fmt::format("a datagram may have at most {} bytes", kMaxMscDatagramBytes));
  }
  const auto profile = remove_grandma_header(bytes) ? MscProfile::kGrandMa : input.profile;
  const auto voter = context.get_hub().get_node();
  auto prefix = input.endpoint.broadcast_address
                    ? format_broadcast_prefix(sender_console, datagram.bytes, voter)
                    : "msc";
  for (std::size_t index = 0; const auto& message : MidiParser().parse_bytes(bytes)) {
    // Another voter may ignore one of the messages, or read two ports in the other order.
    if (datagram.is_shared) {
      const auto key = fmt::format("{} {} {}", input.endpoint.port, index++, datagram.bytes);
      prefix = format_broadcast_prefix(sender_console, key, voter, kSharedMscIdPrefix);
    }
    handle_message(context, input, profile, message,
                   {prefix, console, datagram.get_datagram_arrival()});
  }
}

}  // namespace

void open_msc_inputs(AdapterContext& context) {
  for (const auto& input : context.get_config().msc_inputs) {
    if (!input.endpoint.is_on_voter(context.get_hub().get_node())) continue;
    if (input.endpoint.path.empty()) {
      context.listen_for_datagrams(input.endpoint, [&](const auto& datagram, const auto& console) {
        handle_datagram(context, input, datagram, console);
      });
    } else {
      context.listen_for_midi(
          input.endpoint.path, [&](const MidiMessage& message, Arrival arrival) {
            handle_message(context, input, input.profile, message, {"msc", input.console, arrival});
          });
    }
  }
}

}  // namespace cuelock
