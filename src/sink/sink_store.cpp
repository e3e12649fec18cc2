#include "sink/sink_store.h"

namespace cuelock {
namespace {

/// The marker's last integer holds the MuteState above the tick.
constexpr std::uint64_t kMuteUnit = std::uint64_t{1} << 56U;

}  // namespace

SinkStore::SinkStore(NodeContext& context, Disk& disk)
    : disk_(disk),
      file_(context, disk, std::nullopt),
      release_(file_.get_log().get_last_position()) {
  if (const auto marker = disk.read_marker()) {
    const auto [term, index, tick] = *marker;
    release_ = {Term(term), LogIndex(index)};
    marked_tick_ = ShowFrame(tick % kMuteUnit);
    file_.get_hard_state().mute = static_cast<MuteState>(tick / kMuteUnit);
  }
}

void SinkStore::write_marker(LogPosition release, ShowFrame tick) {
  release_ = release;
  marked_tick_ = tick;
  disk_.write_marker(Marker{static_cast<std::uint64_t>(release.term.value),
                            static_cast<std::uint64_t>(release.index.value),
                            tick.value + (static_cast<std::uint64_t>(get_mute()) * kMuteUnit)});
}

void SinkStore::set_mute(MuteState mute) {
  file_.get_hard_state().mute = mute;
  if (marked_tick_) write_marker(release_, *marked_tick_);
}

void SinkStore::store_released(const Log* log, LogPosition last, const ClockBound& clock_bound) {
  const auto stored = file_.get_log().get_last_position();
  if (log != nullptr && stored < last && log->can_attach(last)) {
    file_.merge_slice(
        log->copy_slice(log->can_attach(stored) ? stored.index : LogIndex(), last.index));
  }
  file_.get_hard_state().clock_bound = clock_bound;
  file_.finish_write();
  file_.start_write();
}

}  // namespace cuelock
