#include "media/simulated_renderer.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "media/manifest.h"
#include "system/clock.h"

namespace cuelock {
namespace {

constexpr std::size_t kCalibrationSampleCount = 9;
constexpr std::array<char, kMediaFrameBytes> kBlackFrame{};

/// Each step depends on the previous one, so the compiler can neither skip nor vectorize any.
std::uint64_t mix_bytes(std::uint64_t state, std::string_view bytes) {
  constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  constexpr int kRotation = 29;
  for (; bytes.size() >= sizeof(state); bytes.remove_prefix(sizeof(state))) {
    std::uint64_t word = 0;
    std::memcpy(&word, bytes.data(), sizeof(word));
    state = std::rotl((state ^ word) * kMultiplier, kRotation);
  }
  return state;
}

}  // namespace

SimulatedRenderer::SimulatedRenderer(Duration decode_time) {
  std::array<Duration, kCalibrationSampleCount> samples{};
  for (Duration& sample : samples) {
    const Duration start = read_thread_cpu_time();
    render_frame({});
    sample = std::max<Duration>(read_thread_cpu_time() - start, 1us);
  }
  std::ranges::sort(samples);
  pass_count_ = decode_time * kCalibrationPassCount / samples[samples.size() / 2];
}

void SimulatedRenderer::render_frame(std::span<const std::string_view> layers) {
  const std::string_view black_frame(kBlackFrame.data(), kBlackFrame.size());
  if (layers.empty()) layers = {&black_frame, 1};
  std::uint64_t state = 1;
  for (std::size_t pass = 0; pass < pass_count_; ++pass) {
    state = mix_bytes(state, layers[pass % layers.size()]);
  }
  output_ = state;
}

}  // namespace cuelock
