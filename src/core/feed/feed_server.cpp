#include "feed/feed_server.h"

#include "feed/player_feed.h"

namespace cuelock {
namespace {

/// 10,000 messages per second, or about 14 MB/s, with a burst of 100.
constexpr Duration kMessageInterval = 100us;
constexpr Duration kEntryInterval = 2us;
/// About four times what decoding an entry takes.
constexpr Duration kDecodingInterval = 4us;
constexpr Duration kBurstDuration = 10ms;
/// Less than one full batch. A step with several batches can outlast the voters' fetch timeout, and
/// their repeated fetches then make the next step as long.
constexpr Duration kVoterBurstDuration = 2ms;
/// A snapshot is encoded and sent in one step, which must not delay a frame or a heartbeat.
constexpr std::size_t kMaxScheduleBytes = 512U << 10U;
/// A player that asks for this long has no other source. It asks each one within the interval.
constexpr Duration kLastSourceDelay = 100ms;
constexpr Duration kMaxFetchInterval = 400ms;

std::size_t estimate_snapshot_bytes(const ScheduledCue& scheduled) {
  constexpr std::size_t kKeyBytes = 12;
  constexpr std::size_t kActionBytes = 12;
  constexpr std::size_t kStampBytes = 48;
  if (!scheduled.stamped) return kKeyBytes + scheduled.projected_actions.size();
  const auto& request = scheduled.stamped->request;
  const auto* cue = std::get_if<Cue>(&request.command);
  const auto bytes = kKeyBytes + (cue != nullptr ? kActionBytes * cue->actions.size() : 0);
  if (scheduled.stamped->get_plain_cue() != nullptr) return bytes;
  return bytes + kStampBytes + request.request_id.size() + request.console.size();
}

bool exceeds_snapshot_limit(const CueSchedule& schedule) {
  std::size_t bytes = 0;
  for (const auto& [frame, cues] : schedule.get_scheduled_cues()) {
    for (const auto& cue : cues) bytes += estimate_snapshot_bytes(cue);
    if (bytes > kMaxScheduleBytes) return true;
  }
  return false;
}

std::int64_t count_extra_datagrams(const Snapshot& snapshot) {
  constexpr std::int64_t kElementsPerDatagram = 64;
  auto element_count =
      std::ssize(snapshot.state.media->frame_counts) + (2 * std::ssize(snapshot.scheduled_cues));
  for (const auto& sequence : snapshot.state.sequences)
    element_count += 2 * std::ssize(sequence.table->steps);
  return element_count / kElementsPerDatagram;
}

}  // namespace

void FeedServer::serve_fetch(NodeId requester, const FetchRequest& request, LogPosition release,
                             LogIndex partial_index) {
  auto& reserved_until = get_reservation(requester);
  // The stage is dark while the sink catches up.
  if (std::max(reserved_until, busy_until_) > context_.now + kBurstDuration &&
      !context_.rig.is_sink(requester))
    return;
  if (context_.rig.get_role(requester) == Role::kVoter &&
      reserved_until > context_.now + kVoterBurstDuration)
    return;

  reserved_until = std::max(reserved_until, context_.now);
  busy_until_ = std::max(busy_until_, context_.now) + kMessageInterval;
  const auto target = log_.get_last_position();
  LogIndex after;
  for (const auto position : request.positions) {
    // A voter fetches only released entries, which its log can lack despite a higher term.
    if (position >= target && context_.rig.get_role(requester) != Role::kVoter)
      after = target.index;
    if (log_.can_attach(position)) after = std::max(after, position.index);
  }
  const auto previous_count = std::ssize(context_.outbox);
  after = send_snapshot(requester, after);
  if (after < std::max(log_.get_base().index, partial_index)) return;
  // A voter may wait for its disk, but the sink may not. The requester asks again.
  const auto last = context_.rig.is_sink(context_.id) ? log_.prefetch_entries(after) : target.index;
  if (last == after && after < target.index) {
    context_.record_event("fetch_waits_for_spill_file");
    return;
  }
  if (context_.rig.get_role(context_.id) == Role::kPlayer ||
      context_.rig.get_role(requester) == Role::kPlayer) {
    const auto& projector = get_projector(after, last);
    const auto player = context_.rig.is_sink(requester) ? context_.id : requester;
    context_.send_message(
        requester,
        make_projected_update(projector, context_.rig.get_surface(player), target, release));
    reserved_until += kEntryInterval * (projector.get_last().index - after);
  } else {
    auto batch = log_.copy_batch(after, target.index);
    for (auto& slice : batch) {
      const bool continued = &slice != &batch.back();
      context_.send_message(requester, FeedUpdate{std::move(slice), target, release, continued});
    }
  }
  reserved_until += kMessageInterval * (std::ssize(context_.outbox) - previous_count);
}

LocalTime& FeedServer::get_reservation(NodeId requester) {
  // At one rate each, five recovering voters would take all of the sink's time. Their batches do
  // not count in `busy_until_`, which would then refuse the players' repairs.
  const auto key = context_.rig.get_role(requester) == Role::kVoter ? NodeId() : requester;
  return reserved_until_.try_emplace(key, kDistantPast).first->second;
}

const LogProjector& FeedServer::get_projector(LogIndex after, LogIndex last) {
  if (projector_ && projector_->get_previous() == log_.get_position(after) &&
      projector_->get_last().index > after && log_.can_attach(projector_->get_last()))
    return *projector_;
  const auto& projector = projector_.emplace(context_.rig, log_, after, last);
  busy_until_ += kDecodingInterval * (projector.get_last().index - after);
  return projector;
}

bool FeedServer::is_last_source(NodeId requester, LogIndex after) {
  const std::pair request(requester, after);
  const auto interval = context_.now - std::exchange(last_unserved_time_, context_.now);
  if (std::exchange(unserved_request_, request) != request || interval > kMaxFetchInterval)
    first_unserved_time_ = context_.now;
  return context_.now - first_unserved_time_ >= kLastSourceDelay;
}

LogIndex FeedServer::send_snapshot(NodeId requester, LogIndex after) {
  const auto position = snapshots_.get_position();
  // The sink stores the log and serves every surface, so it takes a snapshot only as a last resort.
  const bool is_shorter =
      !context_.rig.is_sink(requester) && position.index - after > context_.rig.snapshot_interval;
  if ((after >= log_.get_base().index && !is_shorter) ||
      !log_.contains(snapshots_.get_read_position()))
    return after;
  // A player can fetch the entries in batches instead, from the sink or a voter if not from here.
  if (!context_.rig.is_sink(requester) && exceeds_snapshot_limit(snapshots_.get_schedule()) &&
      (after >= log_.get_base().index || !is_last_source(requester, after)))
    return after;
  auto snapshot = snapshots_.make_snapshot(requester);
  if (!snapshot) return after;
  get_reservation(requester) += kMessageInterval * count_extra_datagrams(*snapshot);
  context_.send_message(requester, *std::move(snapshot));
  return position.index;
}

}  // namespace cuelock
