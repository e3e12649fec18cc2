#include "osc/osc_translator.h"

#include "osc/osc_command_reader.h"

namespace cuelock {
namespace {

/// A sender whose clock is ahead gives a future time tag to a command that it means at once.
constexpr Duration kMaxSenderClockLead = 500ms;

std::optional<OscSessionMessage> read_session_message(OscMessageReader& reader,
                                                      const std::string& address,
                                                      const NameIndex& names) {
  using enum OscSessionMessage::Type;
  if (reader.take_path("/thump")) return {{address, kThump}};
  if (reader.take_path("/version")) return {{address, kVersion}};
  if (reader.take_path("/connect")) return {{address, kConnect}};
  if (reader.take_path("/disconnect")) return {{address, kDisconnect}};
  if (reader.take_path("/updates/surface")) {
    const auto surface = names.find_surface(reader.take_segment());
    if (!surface) reader.record_error("it needs the name of a surface");
    return {{address, kUpdates, 1, surface}};
  }
  if (reader.take_path("/updates"))
    return {{address, kUpdates, reader.require_integer("enabled", 1)}};
  if (reader.take_path("/alwaysReply"))
    return {{address, kAlwaysReply, reader.require_integer("enabled", 1)}};
  if (reader.take_path("/udpReplyPort"))
    return {{address, kReplyPort, reader.require_integer("port", UINT16_MAX)}};
  return std::nullopt;
}

Result<> merge_batch(OscBatch addition, bool is_shared, std::vector<OscBatch>& batches) {
  if (addition.delay > kTimeTagHorizon) {
    return make_error("the time tag is {} s ahead of this voter's clock; the limit is {} s",
                      addition.delay / 1s, kTimeTagHorizon / 1s);
  }
  auto batch = is_shared ? std::ranges::find(batches, addition.time_tag, &OscBatch::time_tag)
                         : std::ranges::find(batches, addition.delay, &OscBatch::delay);
  if (batch == batches.end())
    batch = batches.insert(batch, {addition.address, addition.delay, {}, addition.time_tag});
  auto& [operations, muted, group_references] = batch->command;
  for (auto& reference : addition.command.group_references) {
    for (const auto& operation : operations) reference.action_index += operation.actions.size();
    group_references.push_back(std::move(reference));
  }
  if (addition.command.muted) muted = addition.command.muted;
  for (auto& operation : addition.command.operations) {
    if (operation.verb == TransportVerb::kActions && !operations.empty() &&
        operations.back().verb == operation.verb) {
      std::ranges::move(operation.actions, std::back_inserter(operations.back().actions));
    } else {
      operations.push_back(std::move(operation));
    }
  }
  if (muted && (!operations.empty() || batch->delay > kMaxSenderClockLead))
    return make_error(
        "mute and restore bypass the cue log, so they take no time tag and share no bundle");
  return {};
}

}  // namespace

Result<OscTranslation> translate_osc_messages(const std::vector<OscMessage>& messages,
                                              const Show& show, const NameIndex& names,
                                              std::chrono::system_clock::time_point now,
                                              bool is_shared) {
  OscTranslation translation;
  std::int64_t work_budget = kOscWorkBudget;
  for (const auto& message : messages) {
    OscMessageReader reader(message);
    // An error reply to a reply or to feedback could start an endless exchange.
    if (reader.take_path("/reply") || reader.take_path("/update") || reader.take_path("/cuelock"))
      continue;
    if (reader.take_path("/workspace")) reader.take_segment();

    ConsoleCommand command;
    if (auto session_message = read_session_message(reader, message.address, names)) {
      translation.session_messages.push_back(*std::move(session_message));
    } else {
      command = read_osc_command(reader, show, names, work_budget);
    }
    if (reader.get_error()) return make_error("{}: {}", message.address, *reader.get_error());
    if (command == ConsoleCommand()) continue;
    const auto result = merge_batch({message.address, get_time_tag_delay(message.time_tag, now),
                                     std::move(command), message.time_tag},
                                    is_shared, translation.batches);
    if (!result) return tl::unexpected(result.error());
  }
  for (auto& [address, delay, command, time_tag] : translation.batches) {
    const bool cannot_wait = command.muted || std::ranges::any_of(command.operations, is_panic,
                                                                  &TransportOperation::verb);
    if (cannot_wait && delay <= kMaxSenderClockLead) delay = {};
  }
  return translation;
}

}  // namespace cuelock
