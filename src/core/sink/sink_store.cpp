#include "sink/sink_store.h"

#include "wire/message_codec.h"
#include "wire/operation_codec.h"

namespace cuelock {
namespace {

/// The marker's third integer has the tick in its low bits and the MuteState in its top byte.
constexpr std::uint64_t kTickLimit = std::uint64_t{1} << 40U;
constexpr std::uint64_t kMuteUnit = std::uint64_t{1} << 56U;
/// In snapshot intervals. One write of a whole show would delay ticks, so a longer backlog than
/// the first value is stored in steps of the second.
constexpr std::int64_t kMaxIntervalsPerWrite = 64;
constexpr std::int64_t kIntervalsPerStep = 16;
/// A slow disk delays acknowledgements by at most this time.
constexpr Duration kReleaseStoreTimeout = 20ms;

/// The last entry of the next write, which needs no disk read. It is `after` while entries load.
LogIndex find_write_end(const Log& log, LogIndex after, LogIndex release, const Rig& rig) {
  auto readable = log.prefetch_entries(after);
  if (readable >= release && release - after <= kMaxIntervalsPerWrite * rig.snapshot_interval)
    return release;
  auto end = after;
  LogIndex reschedule_index;
  for (auto index = after; index < release;) {
    if (index == readable) readable = log.prefetch_entries(index);
    if (index == readable || end - after >= kIntervalsPerStep * rig.snapshot_interval) return end;
    const auto entry = log.get_entry(++index);
    if (!affects_timeline(entry)) continue;
    const auto operation = decode_entry(entry);
    if (std::holds_alternative<Reschedule>(operation)) reschedule_index = index;
    const auto* outcome = std::get_if<Outcome>(&operation);
    if (outcome != nullptr && outcome->last_index >= reschedule_index)
      end = std::max(end, outcome->last_index);
  }
  return release;
}

}  // namespace

SinkStore::SinkStore(NodeContext& context, Disk& disk)
    : context_(context),
      rig_(context.rig),
      disk_(disk),
      file_(context, disk, std::nullopt),
      release_(file_.get_log().get_last_position()) {
  auto& state = file_.get_hard_state();
  // An earlier format has no version for its mute. It precedes every command of the stored era.
  RegisterWrite mute{rig_.get_mute_register(),
                     {state.clock_bound.sink_generation, state.clock_bound.era, ShowTime()},
                     std::exchange(state.unversioned_mute, MuteState::kOff),
                     context.id};
  bool has_mute = !state.registers.table && (mute.is_set() || mute.version.era > ShowTime());
  if (const auto marker = disk.read_marker()) {
    const auto [term, index, tick, generation, era, time] = *marker;
    release_ = {Term(term), LogIndex(index)};
    marked_tick_ = ShowFrame(tick % kTickLimit);
    mute.value = static_cast<MuteState>(tick / kMuteUnit);
    if (time != 0) {
      mute.version = {static_cast<std::int64_t>(generation), ShowTime(Duration(era)),
                      ShowTime(Duration(time))};
    }
    has_mute = true;
  }
  if (has_mute) state.registers.merge_writes({&mute, 1});
  member_.state.id = context.incarnation;
  // A marker from the time before a replacement belongs to a member that is off air for good.
  if (auto member = decode_member_marker(disk.read_member_marker());
      member && member->state.id != Incarnation() &&
      !context.hosts.is_replaced(context.id, member->state.id)) {
    member_ = *std::move(member);
    release_ = marked_tick_ ? std::max(release_, member_.state.release) : member_.state.release;
  }
  if (release_ < file_.get_log().get_last_position()) {
    context.record_event("stale_marker_discarded");
    discard_marker();
  }
  member_.state.release = release_;
}

void SinkStore::discard_marker() {
  release_ = file_.get_log().get_last_position();
  marked_tick_.reset();
  member_ = {.state = {.id = context_.incarnation, .release = release_}};
  stored_member_.reset();
  disk_.write_marker(std::nullopt);
}

void SinkStore::write_member_marker() {
  if (!rig_.has_sink_pairs() || stored_member_ == member_) return;
  stored_member_ = member_;
  disk_.write_member_marker(encode_member_marker(member_));
}

void SinkStore::write_marker(LogPosition release, std::optional<ShowFrame> tick) {
  const bool has_long_backlog = release_.index - file_.get_log().get_last_index() >
                                kMaxIntervalsPerWrite * rig_.snapshot_interval;
  if (release != release_ && !is_failing() && !has_long_backlog)
    pending_releases_.push_back(
        {release_.index, release.index, context_.now + kReleaseStoreTimeout});
  release_ = release;
  write_member_marker();
  if (tick) marked_tick_ = tick;
  if (!marked_tick_) return;
  const auto mute = get_registers().get_write(rig_.get_mute_register());
  const auto to_word = [](auto integer) { return static_cast<std::uint64_t>(integer); };
  disk_.write_marker(Marker{to_word(release.term.value), to_word(release.index.value),
                            marked_tick_->value + (to_word(mute.value) * kMuteUnit),
                            to_word(mute.version.sink_generation),
                            to_word(mute.version.era.time_since_epoch().count()),
                            to_word(mute.version.time.time_since_epoch().count())});
}

LogIndex SinkStore::find_stored_release() {
  for (; has_pending_release(); pending_releases_.pop_front()) {
    const auto& [previous_index, index, deadline] = pending_releases_.front();
    if (file_.get_durable().last_index < index && !context_.check_deadline(deadline))
      return previous_index;
  }
  return release_.index;
}

std::vector<RegisterWrite> SinkStore::merge_writes(std::span<const RegisterWrite> writes) {
  auto changes = file_.get_hard_state().registers.merge_writes(writes);
  if (marked_tick_) write_marker(release_, *marked_tick_);
  return changes;
}

bool SinkStore::store_released(const Log* log, const ClockBound& clock_bound) {
  file_.finish_write();
  file_.retry_failed_write();
  const Log& stored = file_.get_log();
  const bool has_backlog =
      log != nullptr && stored.get_last_position() < release_ && log->can_attach(release_);
  if (has_backlog && !file_.is_writing()) {
    auto after = std::min(stored.get_last_index(), release_.index);
    // A new generation may have replaced stored entries.
    while (!log->can_attach(stored.get_position(after))) after = after - 1;
    file_.merge_slice(log->copy_slice(after, find_write_end(*log, after, release_.index, rig_)));
  }
  file_.get_hard_state().clock_bound = clock_bound;
  file_.start_write();
  return has_backlog || file_.is_writing();
}

}  // namespace cuelock
