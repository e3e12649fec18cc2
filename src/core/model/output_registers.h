#pragma once

// The mute and the drains are last-writer-wins registers. The sink and every voter store a copy and
// merge any other copy by maximum, so they converge without a quorum and in any order of delivery.
// journal/output-registers.md has the design.

#include <memory>
#include <span>
#include <vector>

#include "model/status.h"

namespace cuelock {

/// The show time of a command. Eras are ordered as by ClockBound::precedes.
struct RegisterVersion {
  std::int64_t sink_generation = 0;
  ShowTime era;
  ShowTime time = ShowTime::min();

  /// A sink that inherits an era continues it, so within one the generation does not count.
  [[nodiscard]] bool precedes(const RegisterVersion& other) const {
    return era == other.era ? time < other.time : *this < other;
  }
  [[nodiscard]] RegisterVersion add_duration(Duration duration) const {
    return {sink_generation, era, time + duration};
  }
  auto operator<=>(const RegisterVersion&) const = default;
};

struct RegisterWrite {
  /// The sink for the mute, or a player for its drain.
  NodeId target;
  RegisterVersion version;
  /// A drain is kOff or kRequested.
  MuteState value = MuteState::kOff;
  NodeId writer;
  /// The length of the interval in which the command arrived. A mute has the version of its end and
  /// a restore that of its start, so the outputs are black where the order is unknown.
  Duration uncertainty{};

  [[nodiscard]] bool is_set() const { return value != MuteState::kOff; }
  [[nodiscard]] bool is_restart() const { return value == MuteState::kAfterRestart; }
  auto operator<=>(const RegisterWrite&) const = default;
};

/// The greatest known write of each register. Copies and comparisons take constant time.
struct OutputRegisters {
  /// In ascending order of target. Null if there is none. The mute of a restart is followed by the
  /// greatest other write of its register, which applies again if a new host continues its era.
  struct Table {
    std::vector<RegisterWrite> writes;
  };
  std::shared_ptr<const Table> table;
  std::uint64_t digest = 0;

  /// Returns the new writes of the registers that changed.
  std::vector<RegisterWrite> merge_writes(std::span<const RegisterWrite> writes);

  [[nodiscard]] RegisterWrite get_write(NodeId target) const;
  [[nodiscard]] std::vector<RegisterWrite> list_writes() const {
    return table ? table->writes : std::vector<RegisterWrite>();
  }
  bool operator==(const OutputRegisters& other) const { return digest == other.digest; }
};

}  // namespace cuelock
