#include "model/output_registers.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace cuelock {
namespace {

RegisterWrite make_write(std::int64_t generation, Duration era, Duration time, MuteState value) {
  return {NodeId(), {generation, ShowTime(era), ShowTime(time)}, value};
}

TEST(OutputRegisters, EveryOrderOfDeliveryEndsWithTheLatestWriteOfTheCurrentEra) {
  using enum MuteState;
  // The second is from a voter that has not heard of the sink's replacement.
  std::array writes{make_write(0, 0s, 9s, kRequested), make_write(0, 2s, 5s, kOff),
                    make_write(1, 2s, 3s, kRequested)};
  do {
    OutputRegisters registers;
    registers.merge_writes(writes);
    EXPECT_EQ(registers.get_write(NodeId()), make_write(1, 2s, 5s, kOff));
    EXPECT_TRUE(registers.merge_writes(writes).empty());
  } while (std::ranges::next_permutation(writes).found);
}

TEST(OutputRegisters, EraOfAReplacedSinkPrecedesThatOfItsSuccessor) {
  OutputRegisters registers;
  registers.merge_writes(std::array{make_write(1, 0s, 1s, MuteState::kOff),
                                    make_write(0, 7s, 8s, MuteState::kAfterRestart)});
  EXPECT_FALSE(registers.get_write(NodeId()).is_set());
}

TEST(OutputRegisters, MuteOfARestartHidesTheLastCommandOnlyUntilItsEraContinues) {
  using enum MuteState;
  std::array writes{make_write(0, 2s, 3s, kOff), make_write(0, 2s, 5s, kRequested),
                    make_write(0, 7s, 0s, kAfterRestart), make_write(0, 9s, 0s, kAfterRestart)};
  do {
    OutputRegisters registers;
    registers.merge_writes(writes);
    EXPECT_EQ(registers.get_write(NodeId()), make_write(0, 9s, 0s, kAfterRestart));
    EXPECT_TRUE(registers.merge_writes(writes).empty());

    OutputRegisters copy;
    copy.merge_writes(registers.list_writes());
    EXPECT_EQ(copy, registers);
    copy.merge_writes(std::array{make_write(1, 2s, 0s, kAfterRestart)});
    EXPECT_EQ(copy.list_writes(), std::vector{make_write(1, 2s, 5s, kRequested)});
  } while (std::ranges::next_permutation(writes).found);
}

}  // namespace
}  // namespace cuelock
