#pragma once

// The file in which a node leaves its trace: a signature line, a line with the names of the message
// types, and then TraceRecords as they are in memory.

#include <fmt/format.h>

#include <cstring>
#include <ranges>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace cuelock {

inline constexpr std::string_view kTraceFileName = "trace";
inline constexpr std::string_view kTraceSignature = "cuelock-trace 1\n";

// NOLINTNEXTLINE(performance-enum-size): a TraceRecord is stored, so it has no padding.
enum class TraceEvent : std::uint32_t {
  // The value is a log index that is higher than the previous one of that event and subject.
  kStamped,
  kCommitted,
  kEntriesReceived,
  kHoldSent,
  kHoldReceived,  ///< The subject is the player.
  kReleased,
  kAdoptionReceived,  ///< The subject is the player.
  kDecided,
  // The value is a duration in nanoseconds. For the first three, the time is its start.
  kReceiving,
  kComputing,
  kSending,
  kRoundTrip,
  kSync,
  // The value is a count since the previous such record. The subject is the message type.
  kDatagramsReceived,
  kDatagramsSent,
  // The value is a log index again. Only a sink of a pair has these.
  kMemberHeld,
  kProposed,
  kAdopted,  ///< The value is the release index of a player.
};

struct TraceRecord {
  ShowTime time;
  std::int64_t value = 0;
  TraceEvent event{};
  std::uint32_t subject = 0;

  bool operator==(const TraceRecord&) const = default;
};

struct Trace {
  std::vector<std::string> message_types;
  std::vector<TraceRecord> records;
};

[[nodiscard]] std::string encode_trace(std::span<const std::string> message_types,
                                       const std::ranges::range auto& records) {
  auto bytes = fmt::format("{}{}\n", kTraceSignature, fmt::join(message_types, " "));
  for (const TraceRecord& record : records)
    bytes.append(reinterpret_cast<const char*>(&record), sizeof record);
  return bytes;
}

[[nodiscard]] inline Result<Trace> decode_trace(std::string_view bytes) {
  const auto header_end = bytes.find('\n', kTraceSignature.size());
  if (!bytes.starts_with(kTraceSignature) || header_end == std::string_view::npos)
    return make_error("the header is not that of a trace of version 1");
  const auto body = bytes.substr(header_end + 1);
  if (body.size() % sizeof(TraceRecord) != 0) return make_error("the last record is incomplete");
  Trace trace;
  for (const auto name :
       std::views::split(bytes.substr(0, header_end).substr(kTraceSignature.size()), ' '))
    trace.message_types.emplace_back(name.begin(), name.end());
  for (std::size_t offset = 0; offset < body.size(); offset += sizeof(TraceRecord))
    std::memcpy(&trace.records.emplace_back(), &body[offset], sizeof(TraceRecord));
  return trace;
}

}  // namespace cuelock
