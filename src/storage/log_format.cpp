#include "storage/log_format.h"

#include <cstring>

#include "base/hash.h"
#include "model/devices.h"
#include "wire/message_codec.h"

namespace cuelock {
namespace {

constexpr std::array<char, 4> kMagic{'C', 'U', 'E', 'L'};
constexpr std::uint32_t kFormatVersion = 1;

/// A record is this header, an encoded LogRecord, and zeros up to a block boundary. No two records
/// share a block, so a torn write cannot damage an earlier one.
struct RecordHeader {
  /// Covers the rest of the header and the body.
  std::uint64_t hash;
  std::array<char, 4> magic;
  std::uint32_t format_version;
  std::uint64_t previous_hash;
  std::uint64_t body_bytes;

  [[nodiscard]] std::uint64_t get_padded_size() const {
    return (sizeof(RecordHeader) + body_bytes + kDiskBlockBytes - 1) / kDiskBlockBytes *
           kDiskBlockBytes;
  }
  [[nodiscard]] std::uint64_t compute_hash(std::string_view record) const {
    return hash_bytes(record.substr(sizeof hash, sizeof(RecordHeader) - sizeof hash + body_bytes));
  }
};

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

}  // namespace

std::string encode_log_blocks(const LogRecord& record, LogFileTail& tail) {
  const auto body = encode_log_record(record);
  RecordHeader header{0, kMagic, kFormatVersion, tail.hash, body.size()};
  std::string blocks(header.get_padded_size(), '\0');
  std::memcpy(blocks.data(), &header, sizeof header);
  body.copy(&blocks[sizeof header], body.size());
  header.hash = header.compute_hash(blocks);
  std::memcpy(blocks.data(), &header, sizeof header);
  tail = {tail.offset + blocks.size(), header.hash};
  return blocks;
}

Result<StoredLog> parse_log_file(std::string_view bytes, std::optional<LogFileTail> stop_at) {
  StoredLog stored;
  return replay_log_records(bytes, stored, stop_at).map([&] { return std::move(stored); });
}

Result<> replay_log_records(std::string_view bytes, StoredLog& stored,
                            std::optional<LogFileTail> stop_at) {
  stored.damaged = false;
  while (stored.tail != stop_at) {
    const auto offset = stored.tail.offset;
    const auto header = read_valid_header(bytes, offset);
    if (!header || header->previous_hash != stored.tail.hash) {
      for (auto later = offset; later < bytes.size() && !stored.damaged; later += kDiskBlockBytes) {
        stored.damaged = read_valid_header(bytes, later).has_value();
      }
      break;
    }
    if (header->format_version != kFormatVersion) {
      return make_error("{} has format version {}; this program reads version {}", kLogFileName,
                        header->format_version, kFormatVersion);
    }
    const auto record =
        decode_log_record(bytes.substr(offset + sizeof *header, header->body_bytes));
    if (!record || !stored.log.contains(record->slice.previous)) {
      stored.damaged = true;
      break;
    }
    stored.hard_state = record->hard_state;
    stored.writer = record->writer;
    stored.log.truncate_after(record->slice.previous.index);
    stored.log.merge_slice(record->slice);
    stored.tail = {offset + header->get_padded_size(), header->hash};
  }
  return {};
}

std::string make_initial_log_file() {
  LogFileTail tail;
  return encode_log_blocks({.hard_state = {.complete = true}}, tail);
}

}  // namespace cuelock
