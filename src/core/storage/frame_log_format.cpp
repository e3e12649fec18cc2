#include "storage/frame_log_format.h"

#include <algorithm>
#include <cstring>

#include "base/hash.h"

namespace cuelock {
namespace {

constexpr std::string_view kFileMagic = "CUEFRAME";
constexpr std::uint32_t kFormatVersion = 4;
constexpr std::uint32_t kVersionWithoutDowntime = 2;
constexpr std::uint32_t kVersionWithoutMute = 1;
constexpr std::string_view kBlockMagic = "TICK";
constexpr std::size_t kBlockHeaderBytes = kBlockMagic.size() + sizeof(std::uint32_t);
constexpr std::size_t kBlockOverheadBytes = kBlockHeaderBytes + sizeof(std::uint64_t);
/// Enough for a million records in one tick.
constexpr std::size_t kMaxPayloadBytes = std::size_t{64} << 20U;
constexpr std::size_t kReadAheadBytes = std::size_t{1} << 20U;

/// The flags of a block. Before version 4, it has only the first.
constexpr std::uint64_t kMutedFlag = 1;
constexpr std::uint64_t kInDoubtFlag = 2;
constexpr std::uint64_t kSinkEpochFlag = 4;
constexpr std::uint64_t kAssertionFlag = 8;
constexpr std::uint64_t kHealthyVotersFlag = 16;

/// A record is stored as those of its fields that differ from a prediction.
enum Field : std::uint8_t {
  kPlayer,
  kVerdict,
  kEpoch,
  kShowFrame,
  kCueSequence,
  // From here on the values are random, so they are stored whole and not as differences.
  kIncarnation,
  kHistoryHash,
  kContentHash,
  kFieldCount,
};
/// In the field kVerdict.
constexpr std::uint64_t kSinkSilentFlag = 8;
using Fields = std::array<std::uint64_t, kFieldCount>;
using PlayerFields = decltype(FrameLogContext::players)::mapped_type;

Fields to_fields(const ClassifiedRecord& classified) {
  return {classified.player.value,
          static_cast<std::uint64_t>(classified.verdict) |
              (classified.record.is_sink_silent ? kSinkSilentFlag : 0),
          static_cast<std::uint64_t>(classified.record.epoch.value),
          static_cast<std::uint64_t>(classified.record.show_frame.value),
          static_cast<std::uint64_t>(classified.record.cue_sequence),
          classified.incarnation.value,
          classified.record.history_hash,
          classified.record.content_hash};
}

ClassifiedRecord to_record(const Fields& fields) {
  return {NodeId(fields[kPlayer]),
          Incarnation(fields[kIncarnation]),
          {ShowFrame(fields[kShowFrame]), Epoch(fields[kEpoch]),
           static_cast<std::int64_t>(fields[kCueSequence]), fields[kHistoryHash],
           fields[kContentHash], (fields[kVerdict] & kSinkSilentFlag) != 0},
          static_cast<Verdict>(fields[kVerdict] & ~kSinkSilentFlag)};
}

PlayerFields to_player_fields(const Fields& fields) {
  return {fields[kVerdict], fields[kEpoch], fields[kIncarnation]};
}

Fields predict_fields(const Fields& previous_record, const PlayerFields& player, ShowFrame tick) {
  Fields fields = previous_record;
  ++fields[kPlayer];
  fields[kVerdict] = player[0];
  fields[kEpoch] = player[1];
  fields[kIncarnation] = player[2];
  fields[kShowFrame] = tick.value;
  return fields;
}

template <typename Integer>
void append_fixed(std::string& output, Integer value) {
  output.resize(output.size() + sizeof(value));
  std::memcpy(&output[output.size() - sizeof(value)], &value, sizeof(value));
}

/// LEB128 of the zigzag encoding of `value`, which is taken as two's complement.
void append_varint(std::string& output, std::uint64_t value) {
  value = (value << 1U) ^ (0 - (value >> 63U));
  for (; value >= 0x80; value >>= 7U) output.push_back(static_cast<char>(value | 0x80U));
  output.push_back(static_cast<char>(value));
}

/// A read past the end returns 0 and sets `exhausted`.
struct ByteCursor {
  std::string_view bytes;
  bool exhausted = false;

  template <typename Integer>
  Integer read_fixed() {
    Integer value = 0;
    exhausted = exhausted || bytes.size() < sizeof(value);
    if (exhausted) return 0;
    std::memcpy(&value, &bytes.front(), sizeof(value));
    bytes.remove_prefix(sizeof(value));
    return value;
  }

  std::int64_t read_varint() {
    std::uint64_t value = 0;
    for (unsigned shift = 0; shift < 64; shift += 7) {
      const std::uint64_t byte = read_fixed<std::uint8_t>();
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) break;
    }
    return static_cast<std::int64_t>((value >> 1U) ^ (0 - (value & 1U)));
  }
};

void encode_record(const Fields& fields, const Fields& predicted, std::string& output) {
  const auto mask_offset = output.size();
  output.push_back(0);
  unsigned mask = 0;
  for (unsigned field = 0; field < kFieldCount; ++field) {
    if (fields[field] == predicted[field]) continue;
    mask |= 1U << field;
    if (field >= kIncarnation) {
      append_fixed(output, fields[field]);
    } else {
      append_varint(output, fields[field] - predicted[field]);
    }
  }
  output[mask_offset] = static_cast<char>(mask);
}

Fields decode_record(ByteCursor& cursor, const Fields& previous_record, ShowFrame tick,
                     FrameLogContext& context) {
  const unsigned mask = cursor.read_fixed<std::uint8_t>();
  const auto is_stored = [mask](unsigned field) { return (mask & (1U << field)) != 0; };
  const auto player_step = is_stored(kPlayer) ? cursor.read_varint() : 0;
  PlayerFields& player = context.players[previous_record[kPlayer] + 1 + player_step];
  Fields fields = predict_fields(previous_record, player, tick);
  fields[kPlayer] += player_step;
  for (unsigned field = kVerdict; field < kFieldCount; ++field) {
    if (!is_stored(field)) continue;
    fields[field] = field >= kIncarnation ? cursor.read_fixed<std::uint64_t>()
                                          : fields[field] + cursor.read_varint();
  }
  player = to_player_fields(fields);
  return fields;
}

/// Returns nothing if `payload` is malformed or does not follow the last block of `context`.
std::optional<RecordedTick> decode_payload(std::string_view payload, std::uint32_t version,
                                           FrameLogContext& context) {
  ByteCursor cursor{payload};
  const std::uint64_t block_number = cursor.read_varint();
  if (block_number == 0) context = {};
  if (block_number != context.block_count++) return std::nullopt;

  RecordedTick recorded{.dropped_count = cursor.read_varint()};
  ClosedTick& tick = recorded.tick;
  tick.tick = ShowFrame(cursor.read_varint());
  tick.presented_at = LocalTime(Duration(cursor.read_varint()));
  tick.lateness = Duration(cursor.read_varint());
  tick.release_index = LogIndex(cursor.read_varint());
  const std::uint64_t flags = version == kVersionWithoutMute ? 0 : cursor.read_varint();
  tick.muted = (flags & kMutedFlag) != 0;
  tick.is_in_doubt = (flags & kInDoubtFlag) != 0;
  if (version > kVersionWithoutDowntime)
    tick.downtime = {cursor.read_varint(), cursor.read_varint() != 0};
  if ((flags & kSinkEpochFlag) != 0)
    tick.sink_epoch = {Term(cursor.read_varint()), LogIndex(cursor.read_varint())};
  if ((flags & kHealthyVotersFlag) != 0) tick.healthy_voters = cursor.read_varint();
  tick.records.reserve(context.players.size());
  for (Fields fields{}; !cursor.bytes.empty() && !cursor.exhausted;) {
    fields = decode_record(cursor, fields, tick.tick, context);
    if ((fields[kVerdict] & ~kSinkSilentFlag) > static_cast<std::uint64_t>(Verdict::kStaleEpoch))
      return std::nullopt;
    tick.records.push_back(to_record(fields));
  }
  if (cursor.exhausted) return std::nullopt;
  if ((flags & kAssertionFlag) != 0)
    return RecordedTick{.assertion = EpochAssertion{tick.sink_epoch, tick.tick}};
  return recorded;
}

/// Covers `version`, so that damage to the file header cannot select another layout.
std::uint64_t hash_tick_payload(std::string_view payload, std::uint32_t version) {
  return hash_bytes(payload) ^ (version > kVersionWithoutDowntime ? version : 0);
}

/// The payload size in a block header, or 0 if `header` is not one.
std::size_t parse_block_header(std::string_view header) {
  if (!header.starts_with(kBlockMagic)) return 0;
  const auto size = ByteCursor{header.substr(kBlockMagic.size())}.read_fixed<std::uint32_t>();
  return size <= kMaxPayloadBytes ? size : 0;
}

}  // namespace

std::string make_frame_log_header() {
  std::string header(kFileMagic);
  append_fixed(header, kFormatVersion);
  return header;
}

void encode_tick(const RecordedTick& recorded, FrameLogContext& context, std::string& output) {
  if (context.block_count == kKeyBlockInterval) context = {};
  const auto [epoch, first_tick] = recorded.assertion.value_or(EpochAssertion());
  const ClosedTick asserted{.tick = first_tick, .sink_epoch = epoch};
  const ClosedTick& tick = recorded.assertion ? asserted : recorded.tick;
  const bool has_sink_epoch = tick.sink_epoch != SinkEpoch();
  std::string payload;
  append_varint(payload, context.block_count++);
  append_varint(payload, recorded.dropped_count);
  append_varint(payload, tick.tick.value);
  append_varint(payload, tick.presented_at.time_since_epoch().count());
  append_varint(payload, tick.lateness.count());
  append_varint(payload, tick.release_index.value);
  append_varint(payload, (tick.muted ? kMutedFlag : 0) | (tick.is_in_doubt ? kInDoubtFlag : 0) |
                             (has_sink_epoch ? kSinkEpochFlag : 0) |
                             (recorded.assertion ? kAssertionFlag : 0) |
                             (tick.healthy_voters ? kHealthyVotersFlag : 0));
  append_varint(payload, tick.downtime.tick_count);
  append_varint(payload, tick.downtime.clock_skipped ? 1 : 0);
  if (has_sink_epoch) {
    append_varint(payload, tick.sink_epoch.term.value);
    append_varint(payload, tick.sink_epoch.index.value);
  }
  if (tick.healthy_voters) append_varint(payload, *tick.healthy_voters);
  Fields previous_record{};
  for (const ClassifiedRecord& classified : tick.records) {
    const Fields fields = to_fields(classified);
    PlayerFields& player = context.players[fields[kPlayer]];
    encode_record(fields, predict_fields(previous_record, player, tick.tick), payload);
    player = to_player_fields(fields);
    previous_record = fields;
  }
  output += kBlockMagic;
  append_fixed(output, static_cast<std::uint32_t>(payload.size()));
  output += payload;
  append_fixed(output, hash_tick_payload(payload, kFormatVersion));
}

Result<std::optional<RecordedTick>> FrameLogDecoder::read_tick() {
  if (finished_) return std::nullopt;
  if (offset_ == 0) {
    const auto header = read_header();
    finished_ = !header;
    if (!header) return tl::unexpected(header.error());
  }
  if (const auto payload = peek_payload()) {
    if (auto recorded = decode_payload(*payload, version_, context_)) {
      offset_ += payload->size() + kBlockOverheadBytes;
      return recorded;
    }
  }
  return skip_to_key_block().map([] { return std::optional<RecordedTick>(); });
}

Result<> FrameLogDecoder::read_header() {
  const std::string expected = make_frame_log_header();
  const auto header = peek_bytes(expected.size());
  offset_ = header.size();
  version_ = kFormatVersion;
  if (expected.starts_with(header)) return {};
  if (!header.starts_with(kFileMagic)) return make_error("the file is not a frame log");
  version_ = ByteCursor{header.substr(kFileMagic.size())}.read_fixed<std::uint32_t>();
  if (version_ >= kVersionWithoutMute && version_ < kFormatVersion) return {};
  return make_error("the format version is {}; this program reads versions {} to {}", version_,
                    kVersionWithoutMute, kFormatVersion);
}

/// The next `byte_count` bytes, or fewer at the end of the input. Valid until the next call.
std::string_view FrameLogDecoder::peek_bytes(std::size_t byte_count) {
  if (offset_ + byte_count > buffer_offset_ + buffer_.size() && input_) {
    buffer_.erase(0, offset_ - buffer_offset_);
    buffer_offset_ = offset_;
    const auto kept_bytes = buffer_.size();
    buffer_.resize(byte_count + kReadAheadBytes);
    input_.read(&buffer_[kept_bytes], static_cast<std::streamsize>(buffer_.size() - kept_bytes));
    buffer_.resize(kept_bytes + input_.gcount());
  }
  return std::string_view(buffer_).substr(offset_ - buffer_offset_, byte_count);
}

/// The payload of the block at `offset_`, if a whole block with a valid checksum starts there.
std::optional<std::string_view> FrameLogDecoder::peek_payload() {
  const auto payload_bytes = parse_block_header(peek_bytes(kBlockHeaderBytes));
  if (payload_bytes == 0) return std::nullopt;
  const auto block = peek_bytes(payload_bytes + kBlockOverheadBytes);
  if (block.size() < payload_bytes + kBlockOverheadBytes) return std::nullopt;
  const auto payload = block.substr(kBlockHeaderBytes, payload_bytes);
  ByteCursor checksum{block.substr(kBlockHeaderBytes + payload_bytes)};
  if (checksum.read_fixed<std::uint64_t>() != hash_tick_payload(payload, version_))
    return std::nullopt;
  return payload;
}

/// Succeeds only if the rest of the input is a torn tail: a part of one block, then only zeros.
Result<> FrameLogDecoder::skip_to_key_block() {
  const auto start = offset_;
  const auto last_block_byte =
      start + parse_block_header(peek_bytes(kBlockHeaderBytes)) + kBlockOverheadBytes - 1;
  bool damaged = false;
  for (; !peek_bytes(1).empty(); ++offset_) {
    damaged = damaged || (offset_ >= last_block_byte && peek_bytes(1).front() != 0);
    if (const auto payload = peek_payload()) {
      damaged = true;
      if (offset_ > start && ByteCursor{*payload}.read_varint() == 0) break;
    }
  }
  finished_ = peek_bytes(1).empty();
  if (finished_ && !input_.eof()) return make_error("cannot read past byte {}", offset_);
  if (damaged) return make_error("bytes {} to {} are damaged", start, offset_ - 1);
  return {};
}

}  // namespace cuelock
