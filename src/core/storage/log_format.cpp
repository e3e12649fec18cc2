#include "storage/log_format.h"

#include <cstring>

#include "base/hash.h"
#include "storage/slice_combiner.h"
#include "wire/message_codec.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

constexpr std::array<char, 4> kMagic{'C', 'U', 'E', 'L'};
constexpr std::uint32_t kLogFormatVersion = 5;
/// Each later version has only added fields and operations.
constexpr std::uint32_t kOldestFormatVersion = 2;

/// The chain continues at the start of the next segment.
constexpr std::uint64_t kSealingFlag = 1;
/// The record replaces all records of its segment.
constexpr std::uint64_t kCompactedFlag = 2;

std::uint64_t round_up_to_block(std::uint64_t byte_count) {
  return (byte_count + kDiskBlockBytes - 1) / kDiskBlockBytes * kDiskBlockBytes;
}

/// A record is this header, an encoded LogRecord, and zeros up to a block boundary. No two records
/// share a block, so a torn write cannot damage an earlier one.
struct RecordHeader {
  /// Covers the rest of the header and the body.
  std::uint64_t hash;
  std::array<char, 4> magic;
  std::uint32_t format_version;
  std::uint64_t previous_hash;
  std::uint64_t body_bytes;
  std::uint64_t flags;
  /// With kCompactedFlag: the hash of the original sealing record, to which the next record links.
  std::uint64_t replaced_hash;

  [[nodiscard]] bool is_sealing() const { return (flags & kSealingFlag) != 0; }
  [[nodiscard]] bool is_compacted() const { return (flags & kCompactedFlag) != 0; }
  [[nodiscard]] std::uint64_t compute_hash(std::string_view record) const {
    return hash_bytes(record.substr(sizeof hash, sizeof(RecordHeader) - sizeof hash + body_bytes));
  }
  /// The tail after this record, which starts at `start`.
  [[nodiscard]] LogFileTail get_tail(LogAddress start) const {
    const auto end_offset = start.offset + round_up_to_block(sizeof(RecordHeader) + body_bytes);
    const auto next =
        is_sealing() ? LogAddress{start.segment + 1, 0} : LogAddress{start.segment, end_offset};
    return {next.pack_address(), is_compacted() ? replaced_hash : hash};
  }
};

/// Completes `header`, of which the caller sets the links and flags. Adds no padding.
std::string encode_record(RecordHeader& header, std::string_view body) {
  header.magic = kMagic;
  header.format_version = kLogFormatVersion;
  header.body_bytes = body.size();
  std::string record;
  record.reserve(round_up_to_block(sizeof header + body.size()));
  record.append(sizeof header, '\0').append(body);
  std::memcpy(record.data(), &header, sizeof header);
  header.hash = header.compute_hash(record);
  std::memcpy(record.data(), &header, sizeof header);
  return record;
}

std::optional<RecordHeader> read_valid_header(std::string_view file, std::uint64_t offset) {
  RecordHeader header{};
  if (offset + sizeof header > file.size()) return std::nullopt;
  const auto record = file.substr(offset);
  std::memcpy(&header, record.data(), sizeof header);
  if (header.magic != kMagic || header.body_bytes > record.size() - sizeof header ||
      header.hash != header.compute_hash(record)) {
    return std::nullopt;
  }
  return header;
}

std::optional<LogRecord> decode_body(std::string_view file, std::uint64_t offset,
                                     const RecordHeader& header) {
  return decode_log_record(file.substr(offset + sizeof header, header.body_bytes));
}

bool has_valid_record(std::string_view file, std::uint64_t first_offset) {
  for (auto offset = first_offset; offset < file.size(); offset += kDiskBlockBytes) {
    if (read_valid_header(file, offset)) return true;
  }
  return false;
}

/// Replays the records of `segment` that continue the chain. Any other valid record is damage.
Result<> replay_segment(const Segment& segment, StoredLog& stored,
                        std::optional<LogFileTail> stop_at) {
  const std::string_view bytes = segment.bytes;
  if (segment.number != stored.tail.get_address().segment) {
    stored.damaged = has_valid_record(bytes, 0);
  }
  while (stored.tail != stop_at && stored.tail.get_address().segment == segment.number) {
    const auto address = stored.tail.get_address();
    const auto header = read_valid_header(bytes, address.offset);
    if (header && (header->format_version < kOldestFormatVersion ||
                   header->format_version > kLogFormatVersion)) {
      return make_error(
          "log segment {} has format version {}; this program reads versions {} to {}",
          segment.number, header->format_version, kOldestFormatVersion, kLogFormatVersion);
    }
    const auto record = header ? decode_body(bytes, address.offset, *header) : std::nullopt;
    if (!header || !record || header->previous_hash != stored.tail.hash ||
        !stored.log.contains(record->slice.previous)) {
      stored.damaged = has_valid_record(bytes, address.offset);
      stored.damage_end_offset = round_up_to_block(bytes.find_last_not_of('\0') + 1);
      break;
    }
    stored.hard_state.apply_record(record->hard_state);
    auto& bounds = stored.clock_bounds;
    if (const auto& bound = record->hard_state.clock_bound; bound.wall_origin) {
      if (!bounds.empty() && bounds.back().era == bound.era &&
          bounds.back().wall_origin == bound.wall_origin)
        bounds.pop_back();
      bounds.push_back(bound);
    }
    stored.writer = record->writer;
    stored.log.truncate_after(record->slice.previous.index);
    stored.log.merge_slice(record->slice);
    stored.tail = header->get_tail(address);
    if (header->is_compacted()) ++stored.compacted_segment_count;
    if (header->is_sealing()) {
      stored.segment_start = {stored.tail, stored.hard_state, stored.writer,
                              stored.log.get_last_position()};
    }
  }
  return {};
}

}  // namespace

std::filesystem::path get_segment_path(const std::filesystem::path& data_directory,
                                       SegmentNumber number) {
  return data_directory / kLogDirectoryName / fmt::format("{:08}.log", number);
}

std::string encode_log_blocks(const LogRecord& record, LogFileTail& tail,
                              std::uint64_t segment_bytes) {
  const auto body = encode_log_record(record);
  const auto padded_bytes = round_up_to_block(sizeof(RecordHeader) + body.size());
  const auto start = tail.get_address();
  RecordHeader header{.previous_hash = tail.hash,
                      .flags = start.offset + padded_bytes >= segment_bytes ? kSealingFlag : 0};
  auto blocks = encode_record(header, body);
  blocks.resize(padded_bytes);
  tail = header.get_tail(start);
  return blocks;
}

Result<StoredLog> load_log(const SegmentReader& segments, std::optional<LogFileTail> stop_at) {
  StoredLog stored;
  return replay_log_records(segments, stored, stop_at).map([&] { return std::move(stored); });
}

Result<> replay_log_records(const SegmentReader& segments, StoredLog& stored,
                            std::optional<LogFileTail> stop_at) {
  stored.damaged = false;
  stored.damage_end_offset = 0;
  auto minimum = stored.tail.get_address().segment;
  while (stored.tail != stop_at && !stored.damaged) {
    const auto next = segments.read_next_segment(minimum);
    if (!next) return tl::unexpected(next.error());
    const std::optional<Segment>& segment = *next;
    if (!segment) break;
    if (auto result = replay_segment(*segment, stored, stop_at); !result) return result;
    minimum = segment->number + 1;
  }
  return {};
}

Result<ChainSummary> verify_segments(const SegmentReader& segments, SegmentNumber end) {
  ChainSummary summary;
  auto& tail = summary.tail;
  for (SegmentNumber number = 0; number < end; ++number) {
    const auto next = segments.read_next_segment(number);
    if (!next) return tl::unexpected(next.error());
    const std::optional<Segment>& segment = *next;
    if (!segment || segment->number != number) break;
    while (tail.get_address().segment == number) {
      const auto header = read_valid_header(segment->bytes, tail.get_address().offset);
      if (!header || header->previous_hash != tail.hash) return summary;
      tail = header->get_tail(tail.get_address());
      if (header->is_compacted()) ++summary.compacted_segment_count;
    }
  }
  return summary;
}

bool is_compacted_segment(std::string_view first_block) {
  RecordHeader header{};
  first_block.copy(reinterpret_cast<char*>(&header), sizeof header);
  return header.is_compacted();
}

std::optional<std::string> compact_segment(std::string_view bytes) {
  const auto first = read_valid_header(bytes, 0);
  if (!first || first->is_compacted()) return std::nullopt;
  LogRecord merged;
  SliceCombiner combiner(bytes.size());
  LogFileTail tail{.hash = first->previous_hash};
  while (tail.get_address().segment == 0) {
    const auto header = read_valid_header(bytes, tail.get_address().offset);
    if (!header || header->previous_hash != tail.hash) return std::nullopt;
    const auto record = decode_body(bytes, tail.get_address().offset, *header);
    if (!record || !combiner.add_slice(record->slice)) return std::nullopt;
    merged.hard_state.apply_record(record->hard_state);
    merged.writer = record->writer;
    tail = header->get_tail(tail.get_address());
  }
  merged.slice = combiner.take_slice();
  RecordHeader header{.previous_hash = first->previous_hash,
                      .flags = kSealingFlag | kCompactedFlag,
                      .replaced_hash = tail.hash};
  return encode_record(header, encode_log_record(merged));
}

std::string make_initial_log_file(const Show& show) {
  LogRecord record{.hard_state = {.complete = true}};
  // Every voter starts with these entries, so they need no term.
  if (!show.lists.empty()) {
    for (auto& request : split_show(show, "initial-show", "init"))
      record.slice.entries.push_back(encode_entry(Term(), StampedRequest{std::move(request)}));
  }
  LogFileTail tail;
  return encode_log_blocks(record, tail);
}

}  // namespace cuelock
