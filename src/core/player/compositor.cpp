#include "player/compositor.h"

#include <boost/container/static_vector.hpp>

#include "base/hash.h"

namespace cuelock {
namespace {

constexpr std::size_t kMaxClipCount = 2 * kLayerCount;
constexpr std::size_t kHashedWordsPerLayer = 5;
/// The far distance keeps steady playback loaded. The near one covers a layer that has just
/// started.
constexpr std::array<std::int64_t, 2> kPrefetchDistances{2, 8};

}  // namespace

std::optional<std::uint64_t> compose_frame(const PlaybackState& state, ShowFrame frame,
                                           MediaSource& media, Renderer& renderer) {
  boost::container::static_vector<std::string_view, kMaxClipCount> media_frames;
  boost::container::static_vector<std::string, kMaxClipCount> cropped_frames;
  boost::container::static_vector<std::uint64_t, (kMaxClipCount * kHashedWordsPerLayer) + 1> words;
  const auto master_level = state.get_master_level();
  bool complete = true;
  for (std::size_t index = 0; master_level > 0 && index < state.count_clips(); ++index) {
    const auto& layer = state.get_clip(index);
    if (get_opacity(layer, frame) == 0) continue;
    const auto position = get_position(layer, frame, state.media->version);
    const auto bytes = media.request_frame(position);
    if (!bytes) {
      complete = false;
      continue;
    }
    media_frames.push_back(layer.region.is_whole()
                               ? *bytes
                               : cropped_frames.emplace_back(crop_frame(*bytes, layer.region)));
    words.insert(words.end(),
                 {index, position.asset.value, static_cast<std::uint64_t>(position.frame),
                  static_cast<std::uint64_t>(get_opacity(layer, frame)), 0});
  }
  if (!complete) return std::nullopt;
  renderer.render_frame({media_frames.data(), media_frames.size()});
  // Hashing comes second because the renderer has then brought the bytes into the CPU cache.
  for (std::size_t index = 0; index < media_frames.size(); ++index) {
    words[((index + 1) * kHashedWordsPerLayer) - 1] = hash_bytes(media_frames[index]);
  }
  if (!words.empty() && master_level < kFullOpacity) words.push_back(master_level);
  return hash_words({words.data(), words.size()});
}

void prefetch_layers(const PlaybackState& state, ShowFrame frame, MediaSource& media) {
  for (const auto distance : kPrefetchDistances) {
    for (std::size_t index = 0; index < state.count_clips(); ++index) {
      if (!needs_media(state, index, frame)) continue;
      media.request_frame(
          get_position(state.get_clip(index), frame + distance, state.media->version));
    }
  }
}

std::vector<MediaPosition> list_following_frames(std::span<const MediaNeed> needs,
                                                 std::size_t max_count) {
  std::vector<MediaPosition> positions;
  for (std::int64_t distance = 1; distance < kPrefetchDistances.back(); ++distance) {
    for (const auto& need : needs) {
      if (positions.size() == max_count) return positions;
      positions.push_back(get_position(need.layer, need.frame + distance, need.position.version));
    }
  }
  return positions;
}

}  // namespace cuelock
