#include "wire/operation_codec.h"

#include "base/invariant.h"
#include "wire/stored_schema.h"

namespace cuelock {
namespace wire {

CUELOCK_SCHEMA(Reply, status, reason, log_index, received_frame, requested_frame, assigned_frame,
               skipped_surfaces, failed_surfaces, failed_players, list, cue_number, dependent_cue,
               is_ambiguous_go)

}  // namespace wire

namespace {

constexpr std::size_t kBytesPerCostUnit = 128;

std::size_t compute_request_cost(const Request& request, std::size_t byte_count) {
  const auto* cue = std::get_if<Cue>(&request.command);
  return std::max(
      {std::size_t{1}, cue != nullptr ? cue->actions.size() : 0, byte_count / kBytesPerCostUnit});
}

bool has_level_action(const std::vector<Action>& actions) {
  return std::ranges::count(actions, ActionType::kLevel, &Action::type) > 0;
}

bool has_level_change(const Request& request) {
  if (const auto* cue = std::get_if<Cue>(&request.command)) return has_level_action(cue->actions);
  const auto* command = std::get_if<TransportCommand>(&request.command);
  return command != nullptr && std::ranges::any_of(command->operations, [](const auto& operation) {
           return operation.verb == TransportVerb::kStartPerformance ||
                  has_level_action(operation.actions);
         });
}

}  // namespace

EncodedRequest::EncodedRequest(const Request& request)
    : bytes(wire::encode_fields(request)),
      id_hash(hash_bytes_wide(request.request_id)),
      console_hash(hash_bytes(request.console)),
      fingerprint(compute_fingerprint(request)),
      expanded_fingerprint(
          request.group_references.empty() ? fingerprint : compute_expanded_fingerprint(request)),
      fires_cue(has_verb(request, cuelock::fires_cue)),
      is_panic(has_verb(request, cuelock::is_panic)),
      changes_performance(has_verb(request, cuelock::changes_performance)),
      sets_levels(has_level_change(request)),
      cost(compute_request_cost(request, bytes.size())) {}

Request EncodedRequest::to_request() const {
  return decode_request_bytes(bytes);
}

Request decode_request_bytes(std::string_view bytes) {
  Request request;
  CUELOCK_INVARIANT(wire::decode_fields(bytes, request));
  return request;
}

std::string encode_reply(const Reply& reply) {
  return wire::encode_fields(reply);
}

Reply decode_reply(std::string_view bytes) {
  Reply reply;
  CUELOCK_INVARIANT(wire::decode_fields(bytes, reply));
  return reply;
}

LogEntry encode_entry(Term term, const Operation& operation) {
  return {term, is_timed(operation), SharedBytes(wire::encode_fields(operation))};
}

bool affects_timeline(const LogEntry& entry) {
  const auto payload = entry.payload.get_view();
  protozero::pbf_reader reader(payload.data(), payload.size());
  return entry.timed ||
         (reader.next() && reader.tag() == boost::mp11::mp_find<Operation, Outcome>::value + 1);
}

Operation decode_entry(const LogEntry& entry) {
  Operation operation;
  CUELOCK_INVARIANT(!entry.is_projected_cue() &&
                    wire::decode_fields(entry.payload.get_view(), operation));
  return operation;
}

}  // namespace cuelock
