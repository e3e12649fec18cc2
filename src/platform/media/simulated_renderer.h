#pragma once

#include <cstdint>

#include "base/time.h"
#include "model/devices.h"

namespace cuelock {

/// Stands in for a decoder: every frame costs the same number of passes over its media bytes.
class SimulatedRenderer final : public Renderer {
 public:
  /// Measures this core for about 1 ms, to find the number of passes that takes `decode_time`.
  explicit SimulatedRenderer(Duration decode_time);

  void render_frame(std::span<const std::string_view> layers) override;

  [[nodiscard]] std::size_t get_pass_count() const { return pass_count_; }
  /// The result of the last frame's work. It depends on the pass count, so records do not use it.
  [[nodiscard]] std::uint64_t get_output() const { return output_; }

 private:
  static constexpr std::int64_t kCalibrationPassCount = 128;
  std::size_t pass_count_ = kCalibrationPassCount;
  volatile std::uint64_t output_ = 0;
};

}  // namespace cuelock
