#include "media/manifest.h"

#include <fmt/format.h>
#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>
#endif

#include <algorithm>
#include <bit>

#include "base/invariant.h"
#include "parsing/unicode.h"

namespace cuelock {

MediaVersion Manifest::compute_version() const {
  std::string text = fmt::format("{} {}\n", chunk_table_hash, format_frame_rate(frame_rate));
  for (const MediaAsset& asset : assets) {
    text += fmt::format("{} {} {} {} {}\n", asset.name, asset.frame_count, asset.size,
                        asset.source_frame_count, format_frame_rate(asset.source_frame_rate));
  }
  return MediaVersion(XXH3_128bits(text.data(), text.size()).high64);
}

std::uint64_t Manifest::count_bytes() const {
  std::uint64_t total = 0;
  for (const MediaAsset& asset : assets) total += asset.size;
  return total;
}

FrameLocation Manifest::locate_frame(MediaPosition position) const {
  using Wide = __int128_t;
  const MediaAsset& asset = assets.at(position.asset.value);
  CUELOCK_INVARIANT(position.frame >= 0 && position.frame < asset.frame_count);
  const FrameRate source_rate = asset.source_frame_rate;
  const Wide source_frame =
      std::min<Wide>(Wide{position.frame} * source_rate.numerator * frame_rate.denominator /
                         (Wide{source_rate.denominator} * frame_rate.numerator),
                     asset.source_frame_count - 1);
  const std::uint64_t block_count = (asset.size + kMediaFrameBytes - 1) / kMediaFrameBytes;
  const auto block =
      static_cast<std::uint64_t>(source_frame * block_count / asset.source_frame_count);
  return {{position.asset, block / kFramesPerChunk}, block % kFramesPerChunk * kMediaFrameBytes};
}

Digest compute_digest(std::string_view bytes) {
  XXH128_canonical_t canonical{};
  XXH128_canonicalFromHash(&canonical, XXH3_128bits(bytes.data(), bytes.size()));
  return std::bit_cast<Digest>(canonical);
}

std::string format_digest(const Digest& digest) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, sizeof(Digest)>>(digest);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

Result<> validate_asset_name(const std::string& name) {
  if (name.empty() || name.size() > kMaxAssetNameBytes) {
    return make_error("has {} bytes; it must have 1 to {}", name.size(), kMaxAssetNameBytes);
  }
  if (remove_invalid_utf8(name) != name) return make_error("is not UTF-8");
  if (std::ranges::any_of(name, [](unsigned char byte) { return std::iscntrl(byte) != 0; })) {
    return make_error("contains a control character");
  }
  if (name.starts_with('/') || ("/" + name).find("/.") != std::string::npos) {
    return make_error("must be a relative path in which no component starts with a dot");
  }
  return {};
}

std::filesystem::path get_asset_path(const std::filesystem::path& media_directory,
                                     const Asset& asset) {
  return media_directory / (asset.name + ".media");
}

}  // namespace cuelock
