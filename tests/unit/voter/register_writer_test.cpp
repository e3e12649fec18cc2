#include "model/register_writer.h"

#include "support/voter_state_machine_fixture.h"

namespace cuelock::fixtures {
namespace {

/// Commands that have waited through a stall of 1 s.
struct RegisterWriterTest : StateMachineFixture {
  void submit_command(SinkVerb verb, Duration min_age, std::uint64_t stream_id) {
    registers.merge_writes(writer.make_writes(
        verb, {}, {context.now - min_age, 1s - min_age, stream_id}, {.time = ShowTime(1h)}));
  }
  [[nodiscard]] bool is_muted() const {
    return registers.get_write(context.rig.get_mute_register()).is_set();
  }

  OutputRegisters registers;
  RegisterWriter writer{context, registers};
};

TEST_F(RegisterWriterTest, RestoreDoesNotEndAMuteOfAnotherStream) {
  submit_command(SinkVerb::kMute, 300ms, 1);
  submit_command(SinkVerb::kRestore, 0ms, 2);
  EXPECT_TRUE(is_muted());
}

TEST_F(RegisterWriterTest, EachStreamEndsItsOwnMute) {
  for (const std::uint64_t stream_id : {1, 2}) {
    submit_command(SinkVerb::kMute, 0ms, stream_id);
    submit_command(SinkVerb::kRestore, 0ms, stream_id);
    EXPECT_FALSE(is_muted());
  }
}

}  // namespace
}  // namespace cuelock::fixtures
