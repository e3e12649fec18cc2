#include "media/simulated_renderer.h"

#include <gtest/gtest.h>

#include "media/manifest.h"

namespace cuelock {
namespace {

TEST(SimulatedRenderer, OutputDependsOnEveryLayer) {
  SimulatedRenderer renderer(5ms);
  const auto render_layers = [&](const std::vector<std::string_view>& layers) {
    renderer.render_frame(layers);
    return renderer.get_output();
  };
  const std::string frame(kMediaFrameBytes, 'a');
  const std::string changed_frame = frame.substr(1) + 'b';
  const std::uint64_t output = render_layers({frame, frame});
  EXPECT_EQ(render_layers({frame, frame}), output);
  EXPECT_NE(render_layers({changed_frame, frame}), output);
  EXPECT_NE(render_layers({frame, changed_frame}), output);
  EXPECT_EQ(render_layers({}), render_layers({std::string(kMediaFrameBytes, '\0')}));
}

TEST(SimulatedRenderer, DoesNoWorkForADecodeTimeOfZero) {
  EXPECT_EQ(SimulatedRenderer(0us).get_pass_count(), 0);
}

}  // namespace
}  // namespace cuelock
