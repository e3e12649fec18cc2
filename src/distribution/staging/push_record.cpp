#include "staging/push_record.h"

#include <boost/endian/arithmetic.hpp>
#include <charconv>

#include "config/directory_listing.h"
#include "config/manifest_file.h"
#include "config/media_versions.h"
#include "parsing/table_reader.h"

namespace cuelock {
namespace {

constexpr std::array<char, 16> kRecordMagic{"cuelock-push-1\n"};
constexpr std::int64_t kGrantFileVersion = 1;

/// The ContentId of each asset follows, then the text of manifest.toml, then the SHA-256 digest of
/// all that.
struct RecordHeader {
  std::array<char, 16> magic = kRecordMagic;
  boost::endian::little_uint64_t sequence{};
  boost::endian::little_uint64_t active_version{};
  boost::endian::little_uint64_t previous_version{};
  boost::endian::little_uint64_t base_version{};
  boost::endian::little_uint32_t asset_count{};
};

std::filesystem::path get_records_directory(const ClusterConfig& config) {
  return config.directory / kVersionsDirectoryName / "pushed";
}

std::filesystem::path get_record_path(const ClusterConfig& config, std::uint64_t sequence,
                                      MediaVersion version) {
  return get_records_directory(config) /
         fmt::format("{}.{}", format_media_version(version), sequence);
}

/// The voters of one machine share the directory.
std::filesystem::path get_grant_path(const ClusterConfig& config, NodeId endpoint) {
  return get_records_directory(config) / (config.get_process_name(endpoint) + ".toml");
}

void write_records_file(const std::filesystem::path& path, std::string_view bytes) {
  std::filesystem::create_directories(path.parent_path());
  write_file(path, bytes);
  for (const auto& directory : {path.parent_path(), path.parent_path().parent_path()})
    sync_parent_directory(directory);
}

std::string compute_checksum(std::string_view bytes) {
  const Sha256Digest digest = compute_sha256(bytes);
  return {digest.begin(), digest.end()};
}

}  // namespace

std::string encode_push_record(const PushRecord& record) {
  const RecordHeader header{.sequence = record.sequence,
                            .active_version = record.activation.active_version.value,
                            .previous_version = record.activation.previous_version.value,
                            .base_version = record.base_version.value,
                            .asset_count = static_cast<std::uint32_t>(record.files.size())};
  std::string bytes(reinterpret_cast<const char*>(&header), sizeof(header));
  bytes += view_content_ids(record.files);
  bytes += format_manifest(record.manifest);
  return bytes + compute_checksum(bytes);
}

Result<PushRecord> decode_push_record(std::string_view bytes) {
  RecordHeader header;
  if (bytes.size() < sizeof(header) + sizeof(Sha256Digest))
    return make_error("the push record has only {} bytes", bytes.size());
  const std::string_view checked = bytes.substr(0, bytes.size() - sizeof(Sha256Digest));
  checked.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.magic != kRecordMagic) return make_error("the push record has an unknown format");
  const std::string_view body = checked.substr(sizeof(header));
  const std::size_t id_bytes = header.asset_count * sizeof(ContentId);
  if (!bytes.ends_with(compute_checksum(checked)) || body.size() < id_bytes)
    return make_error("the push record is damaged");
  auto manifest = parse_manifest(body.substr(id_bytes), "the push record's manifest");
  if (!manifest) return tl::unexpected(manifest.error());
  if (manifest->assets.size() != header.asset_count || manifest->count_bytes() > kMaxMediaBytes) {
    return make_error("the push record has {} files, and a manifest of {} assets and {} bytes",
                      header.asset_count.value(), manifest->assets.size(), manifest->count_bytes());
  }
  return PushRecord{
      header.sequence,
      {MediaVersion(header.active_version.value()), MediaVersion(header.previous_version.value())},
      MediaVersion(header.base_version.value()),
      *std::move(manifest),
      copy_content_ids(body.substr(0, id_bytes))};
}

std::map<std::uint64_t, MediaVersion> list_push_records(const ClusterConfig& config) {
  std::map<std::uint64_t, MediaVersion> records;
  for (const auto& path : list_readable_entries(get_records_directory(config))) {
    const auto version = parse_media_version(path.stem().string());
    const std::string suffix = path.extension();
    if (!version || suffix.empty()) continue;
    std::uint64_t sequence = 0;
    std::from_chars(suffix.data() + 1, suffix.data() + suffix.size(), sequence);
    if (path == get_record_path(config, sequence, *version)) records[sequence] = *version;
  }
  return records;
}

Result<PushRecord> read_push_record(const ClusterConfig& config, MediaVersion version) {
  std::filesystem::path path;
  for (const auto& [sequence, recorded_version] : list_push_records(config)) {
    if (recorded_version == version) path = get_record_path(config, sequence, version);
  }
  if (path.empty()) return make_error("version {} was not pushed", format_media_version(version));
  return read_file(path, kMaxPushRecordBytes).and_then(decode_push_record);
}

void write_push_record(const ClusterConfig& config, const PushRecord& record) {
  const MediaVersion version = record.manifest.compute_version();
  const auto path = get_record_path(config, record.sequence, version);
  const std::string bytes = encode_push_record(record);
  if (read_file(path, kMaxPushRecordBytes) == bytes) return;
  write_records_file(path, bytes);
  for (const auto& [sequence, recorded_version] : list_push_records(config)) {
    if (recorded_version == version && sequence < record.sequence)
      std::filesystem::remove(get_record_path(config, sequence, version));
  }
}

std::uint64_t read_highest_sequence(const ClusterConfig& config, NodeId endpoint) {
  std::uint64_t granted = 0;
  std::ignore = read_toml_file(
      get_grant_path(config, endpoint), kGrantFileVersion,
      [&](const TableReader& root) { granted = root.get_integer("sequence", {1, INT64_MAX}); });
  const auto records = list_push_records(config);
  return std::max(granted, records.empty() ? 0 : records.rbegin()->first);
}

void write_granted_sequence(const ClusterConfig& config, NodeId endpoint, std::uint64_t sequence) {
  write_records_file(get_grant_path(config, endpoint),
                     fmt::format("version = {}\nsequence = {}\n", kGrantFileVersion, sequence));
}

}  // namespace cuelock
