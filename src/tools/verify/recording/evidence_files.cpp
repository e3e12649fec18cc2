#include "verify/recording/evidence_files.h"

#include <fcntl.h>

#include <boost/json/serialize.hpp>
#include <fstream>

#include "api/http_api.h"
#include "api/json_reader.h"
#include "api/reply_json.h"
#include "api/request_json.h"
#include "system/files.h"
#include "system/system_call.h"

namespace cuelock {
namespace {

namespace json = boost::json;

constexpr std::int64_t kFormatVersion = 1;
constexpr std::string_view kHistoryFormat = "cuelock-history";
constexpr std::string_view kStallsFormat = "cuelock-stalls";
constexpr std::string_view kAttemptType = "attempt";
constexpr std::string_view kCutOffType = "cut_off";

/// Reports errors through its argument.
using LineDecoder = std::function<void(ObjectReader&)>;

Result<> decode_line(std::string_view line, const LineDecoder& decode) {
  const auto value = parse_json(line);
  if (!value) return tl::unexpected(value.error());
  ObjectReader reader(*value);
  decode(reader);
  reader.reject_unknown_fields();
  return reader.make_result(true).map([](bool /*unused*/) {});
}

/// Passes the first line to `decode_header` and the others to `decode_entry`. Skips blank lines.
Result<> read_json_lines(const std::filesystem::path& path, const LineDecoder& decode_header,
                         const LineDecoder& decode_entry) {
  std::ifstream input(path);
  bool has_header = false;
  std::string line;
  for (std::size_t line_number = 1; std::getline(input, line); ++line_number) {
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    if (const auto result = decode_line(line, has_header ? decode_entry : decode_header); !result) {
      return make_error("{}:{}: {}", path.string(), line_number, result.error().message);
    }
    has_header = true;
  }
  if (!input.eof()) return make_error("cannot read {}: {}", path.string(), describe_errno());
  if (!has_header) return make_error("{} is empty; it must start with a header", path.string());
  return {};
}

std::string format_line(const json::object& object) {
  return json::serialize(object) + "\n";
}

void check_format(ObjectReader& reader, std::string_view format) {
  reader.read_choice("format", std::array{format});
  if (const auto version = reader.read_integer("version"); version != kFormatVersion) {
    reader.reject_value("version", version, std::to_string(kFormatVersion));
  }
}

std::int64_t to_nanoseconds(LocalTime time) {
  return time.time_since_epoch().count();
}

LocalTime read_time(ObjectReader& reader, std::string_view key) {
  return LocalTime(Duration(reader.read_integer(key)));
}

TimeInterval read_interval(ObjectReader& reader, std::string_view start_key = "start_ns",
                           std::string_view end_key = "end_ns") {
  const TimeInterval interval{read_time(reader, start_key), read_time(reader, end_key)};
  if (interval.end < interval.start) {
    reader.reject_value(end_key, to_nanoseconds(interval.end),
                        fmt::format("at least {}", start_key));
  }
  return interval;
}

NodeId decode_voter(ObjectReader& reader, std::string_view key, const json::value& value,
                    const NameIndex& names) {
  const auto node = value.is_string() ? names.find_node(value.get_string()) : std::nullopt;
  if (node && names.get_rig().get_role(*node) == Role::kVoter) return *node;
  reader.reject_value(key, value, "the name of a voter");
  return {};
}

template <typename Value>
Value unwrap_field(ObjectReader& reader, std::string_view key, Result<Value> result) {
  if (!result) reader.record_error(fmt::format("{}: {}", key, result.error().message));
  return std::move(result).value_or(Value());
}

ClientAttempt decode_attempt(ObjectReader& reader, const NameIndex& names) {
  ClientAttempt attempt{
      unwrap_field(reader, "request", decode_request(reader.read_value("request"), names)),
      decode_voter(reader, "voter", reader.read_value("voter"), names)};
  attempt.sent_at = read_time(reader, "sent_at_ns");
  attempt.intended_at =
      reader.has_field("intended_at_ns") ? read_time(reader, "intended_at_ns") : attempt.sent_at;
  if (reader.has_field("reply") || reader.has_field("replied_at_ns")) {
    attempt.replied_at = read_interval(reader, "sent_at_ns", "replied_at_ns").end;
    // That refusal never reaches the log and, like a missing reply, claims nothing about the
    // request.
    if (ObjectReader(reader.read_value("reply")).read_string("reason") == kManifestMissingCode)
      return attempt;

    attempt.reply = unwrap_field(reader, "reply", decode_reply(reader.read_value("reply"), names));
  }
  return attempt;
}

CutOff decode_cut_off(ObjectReader& reader, const NameIndex& names) {
  CutOff cut_off{.interval = read_interval(reader)};
  for (const json::value& voter : reader.read_array("voters")) {
    cut_off.voters.set(decode_voter(reader, "an element of voters", voter, names).value);
  }
  return cut_off;
}

json::object encode_attempt(const ClientAttempt& attempt, const Rig& rig) {
  json::object object{{"type", kAttemptType},
                      {"voter", rig.get_node_name(attempt.voter)},
                      {"intended_at_ns", to_nanoseconds(attempt.intended_at)},
                      {"sent_at_ns", to_nanoseconds(attempt.sent_at)},
                      {"request", encode_request(attempt.request, rig)}};
  if (attempt.reply) {
    object["replied_at_ns"] = to_nanoseconds(attempt.replied_at);
    object["reply"] = encode_reply(attempt.request.request_id, *attempt.reply, rig);
  }
  return object;
}

json::object encode_cut_off(const CutOff& cut_off, const Rig& rig) {
  json::array voters;
  for (const NodeId voter : rig.list_nodes(Role::kVoter)) {
    if (cut_off.voters.test(voter.value)) voters.emplace_back(rig.get_node_name(voter));
  }
  return {{"type", kCutOffType},
          {"voters", voters},
          {"start_ns", to_nanoseconds(cut_off.interval.start)},
          {"end_ns", to_nanoseconds(cut_off.interval.end)}};
}

}  // namespace

Result<ClientHistory> read_history_file(const std::filesystem::path& path, const NameIndex& names) {
  ClientHistory history;
  const auto decode_header = [&](ObjectReader& reader) {
    check_format(reader, kHistoryFormat);
    history.complete = reader.has_field("complete") && reader.read_boolean("complete");
  };
  const auto decode_entry = [&](ObjectReader& reader) {
    if (reader.read_choice("type", std::array{kAttemptType, kCutOffType}) == 0) {
      history.attempts.push_back(decode_attempt(reader, names));
    } else {
      history.cut_offs.push_back(decode_cut_off(reader, names));
    }
  };
  return read_json_lines(path, decode_header, decode_entry).map([&] { return std::move(history); });
}

void write_history_file(const std::filesystem::path& path, const ClientHistory& history,
                        const Rig& rig) {
  write_file(path, format_line({{"format", kHistoryFormat},
                                {"version", kFormatVersion},
                                {"complete", history.complete}}));
  append_history_file(path, history, rig);
}

void append_history_file(const std::filesystem::path& path, const ClientHistory& history,
                         const Rig& rig) {
  std::string text;
  for (const CutOff& cut_off : history.cut_offs) text += format_line(encode_cut_off(cut_off, rig));
  for (const auto& attempt : history.attempts) text += format_line(encode_attempt(attempt, rig));
  write_at(open_file(path, O_WRONLY), std::filesystem::file_size(path), text);
}

Result<std::vector<TimeInterval>> read_stalls_file(const std::filesystem::path& path) {
  std::vector<TimeInterval> stalls;
  const auto decode_header = [](ObjectReader& reader) { check_format(reader, kStallsFormat); };
  const auto decode_entry = [&](ObjectReader& reader) { stalls.push_back(read_interval(reader)); };
  return read_json_lines(path, decode_header, decode_entry).map([&] { return std::move(stalls); });
}

void write_stalls_file(const std::filesystem::path& path, const std::vector<TimeInterval>& stalls) {
  std::string text = format_line({{"format", kStallsFormat}, {"version", kFormatVersion}});
  for (const auto& [start, end] : stalls) {
    text += format_line({{"start_ns", to_nanoseconds(start)}, {"end_ns", to_nanoseconds(end)}});
  }
  write_file(path, text);
}

}  // namespace cuelock
