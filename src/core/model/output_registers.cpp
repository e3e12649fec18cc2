#include "model/output_registers.h"

#include <algorithm>
#include <optional>

#include "base/hash.h"

namespace cuelock {
namespace {

RegisterWrite select_write(RegisterWrite first, RegisterWrite second) {
  if (first.version.era == second.version.era) {
    first.version.sink_generation = second.version.sink_generation =
        std::max(first.version.sink_generation, second.version.sink_generation);
  }
  auto winner = std::max(first, second);
  const auto& loser = std::min(first, second);
  const auto uncertainty = winner.uncertainty + loser.uncertainty;
  if (winner.value == MuteState::kRequested && !loser.is_set() && winner.writer != loser.writer &&
      winner.version < loser.version.add_duration(uncertainty)) {
    winner.value = MuteState::kOrderUnknown;
  }
  return winner;
}

/// Merges `write` into the `current` writes of its register. See OutputRegisters::Table.
std::vector<RegisterWrite> select_writes(std::span<const RegisterWrite> current,
                                         const RegisterWrite& write) {
  std::optional<RegisterWrite> restart;
  std::optional<RegisterWrite> command;
  const auto add_write = [&](const RegisterWrite& added) {
    auto& greatest = added.is_restart() ? restart : command;
    greatest = greatest ? select_write(*greatest, added) : added;
  };
  std::ranges::for_each(current, add_write);
  add_write(write);
  if (!restart) return {command.value()};
  if (!command) return {*restart};
  const auto winner = select_write(*restart, *command);
  return winner.is_restart() ? std::vector{winner, *command} : std::vector{winner};
}

}  // namespace

std::vector<RegisterWrite> OutputRegisters::merge_writes(std::span<const RegisterWrite> writes) {
  auto merged = list_writes();
  std::vector<RegisterWrite> changes;
  for (const auto& write : writes) {
    const auto current = std::ranges::equal_range(merged, write.target, {}, &RegisterWrite::target);
    const auto selected = select_writes(current, write);
    if (std::ranges::equal(selected, current)) continue;
    merged.insert(merged.erase(current.begin(), current.end()), selected.begin(), selected.end());
    changes.insert(changes.end(), selected.begin(), selected.end());
  }
  if (changes.empty()) return changes;
  digest = 0;
  for (const auto& [target, version, value, writer, uncertainty] : merged) {
    digest = hash_integers(
        digest, target.value, version.sink_generation, version.era.time_since_epoch().count(),
        version.time.time_since_epoch().count(), value, writer.value, uncertainty.count());
  }
  table = std::make_shared<const Table>(Table{std::move(merged)});
  return changes;
}

RegisterWrite OutputRegisters::get_write(NodeId target) const {
  if (!table) return {target};
  const auto found = std::ranges::lower_bound(table->writes, target, {}, &RegisterWrite::target);
  return found != table->writes.end() && found->target == target ? *found : RegisterWrite{target};
}

}  // namespace cuelock
