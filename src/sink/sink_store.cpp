#include "sink/sink_store.h"

namespace cuelock {

SinkStore::SinkStore(NodeContext& context, Disk& disk)
    : disk_(disk),
      file_(context, disk, std::nullopt),
      release_(file_.get_log().get_last_position()) {
  if (const auto marker = disk.read_marker()) {
    const auto [term, index, tick] = *marker;
    release_ = {Term(term), LogIndex(index)};
    marked_tick_ = ShowFrame(tick);
  }
}

void SinkStore::write_marker(LogPosition release, ShowFrame tick) {
  release_ = release;
  marked_tick_ = tick;
  disk_.write_marker(Marker{static_cast<std::uint64_t>(release.term.value),
                            static_cast<std::uint64_t>(release.index.value),
                            static_cast<std::uint64_t>(tick.value)});
}

void SinkStore::store_released(const Log& log, const ClockBound& clock_bound) {
  const auto stored = file_.get_log().get_last_position();
  const auto after = log.can_attach(stored) ? stored.index : LogIndex();
  // After a snapshot the file cannot be continued. It stays a valid lower bound.
  if (stored < release_ && log.can_attach(release_) && after >= log.get_base().index) {
    file_.merge_slice(log.copy_slice(after, release_.index));
  }
  file_.get_hard_state().clock_bound = clock_bound;
  file_.finish_write();
  file_.start_write();
}

}  // namespace cuelock
