#include "player/player.h"

#include <algorithm>

#include "base/overloaded.h"
#include "feed/player_feed.h"
#include "model/media_table.h"
#include "player/compositor.h"

namespace cuelock {
namespace {

/// A cue within this time is imminent: its first media frame is loaded before it is held.
constexpr Duration kMediaHorizon = 500ms;
/// Counts from the lead. A jump into dense timecode must not load half a second of media at once.
constexpr Duration kStepHorizon = 80ms;
/// In a denser sequence the horizon is shorter, so that the cache keeps room for the playing
/// layers.
constexpr std::size_t kMaxMediaNeedCount = 4 * kLayerCount;

/// No hold waits longer for a cue's following frames. After 100 ms the sink would refuse cues.
constexpr Duration kMaxFollowingFrameWait = 80ms;

/// Reports announce a player that sends no records yet. Afterwards each record carries one.
constexpr Duration kStartupReportInterval = 20ms;

}  // namespace

Player::Player(NodeContext& context, MediaSource& media, Renderer& renderer, Duration render_offset,
               MarkerStore* marker_store)
    : context_(context),
      media_(media),
      renderer_(renderer),
      render_offset_(render_offset),
      clock_(context, {}, marker_store),
      feed_(context, {}),
      log_(feed_.get_log()),
      timeline_(context, log_, feed_.get_snapshots()) {
  for (const auto sink : sinks_) links_.push_back({.sink = sink});
}

Player::SinkLink* Player::find_link(NodeId node) {
  const auto link = std::ranges::find(links_, node, &SinkLink::sink);
  return link != links_.end() ? &*link : nullptr;
}

void Player::receive_message(const Origin& origin, const Message& message) {
  auto* link = find_link(origin.node);
  if (link != nullptr && record_) link->message_frame = record_->show_frame;
  std::visit(
      Overloaded{
          [&](const FeedUpdate& update) { handle_update(origin, update); },
          [&](const FetchRequest& request) { feed_.serve_fetch(origin.node, request, release_); },
          [&](const Snapshot& snapshot) {
            feed_.receive_snapshot(snapshot, release_);
            validate_release();
          },
          [&](const FenceUpdate& fence_update) {
            if (link != nullptr) link->fence = fence_update.fence;
            // The sink has restarted, and its probes may have been lost.
            if (fence_update.fence.holder == Incarnation()) clock_.start_settling();
          },
          [&](const RecordRequest& request) {
            if (link != nullptr && record_ && record_->show_frame == request.frame)
              link->is_record_requested = true;
          },
          [&](const ClockProbe& probe) { clock_.answer_probe(origin, probe); },
          [&](const ClockReply& reply) { clock_.receive_reply(origin, reply); },
          [](const auto&) {},
      },
      message);
}

void Player::handle_update(const Origin& origin, const FeedUpdate& update) {
  feed_.receive_update(origin.node, update, release_);
  validate_release();
  announced_release_ = std::max(announced_release_, update.release);
  adopt_release(update.release);
  adopt_release(announced_release_);
  if (release_ == announced_release_ && !std::exchange(caught_up_, true)) {
    context_.record_event("player_caught_up");
  }
  if (auto* link = find_link(origin.node); link != nullptr && update.sent_at) {
    link->update_times = {*update.sent_at, origin.arrival};
    pacer_.set_holds_deferred(update.defers_holds);
  }
  if (pacer_.awaits_hold(update.report_request)) {
    is_hold_awaited_ = true;
    hold_sink_ = update.hold_sink;
  }
  if (update.report_request == ReportRequest::kImmediate) next_report_time_ = context_.now;
}

void Player::validate_release() {
  if (log_.contains(release_)) return;
  context_.record_event("released_entries_replaced");
  release_ = {};
}

void Player::adopt_release(LogPosition release) {
  if (release <= release_ || !log_.contains(release)) return;
  release_ = release;
}

void Player::poll() {
  clock_.poll();
  timeline_.follow_log(release_.index);
  feed_.poll(release_);

  const auto* estimate = clock_.get_estimate();
  if (estimate == nullptr) return;
  auto frame = std::max(ShowFrame(1), context_.rig.get_render_frame(
                                          estimate->to_show_time(context_.now) - render_offset_));
  // A small correction of the clock across a frame boundary does not render a frame twice.
  if (record_ && record_->show_frame == frame + 1) frame = record_->show_frame;
  const auto held = find_held_position(frame);
  if (caught_up_) {
    render_frame(frame);
    for (auto& link : links_) link.is_record_requested = false;
    if (std::exchange(compacted_frame_, frame) != frame) feed_.compact_log(release_);
    context_.wake_at(
        estimate->to_local_time(context_.rig.get_render_start(frame + 1) + render_offset_));
  }
  report_progress({held, release_, frame}, *estimate);
}

void Player::check_overdue_release(ShowFrame frame) {
  // All players of a large rig would ask the voters after each missed cutoff. A sink that reaches
  // this player repairs a missing release by itself.
  const auto is_heard = [&](const SinkLink& link) { return link.message_frame + 1 >= frame; };
  if (is_fed_by_sinks(context_.rig) && std::ranges::any_of(links_, is_heard)) return;
  // Usually the cue missed its cutoff, but the sink's announcement may be what is missing.
  if (std::ranges::any_of(timeline_.get_unreleased(), [&](const TimedRequest& request) {
        return request.key.frame <= frame;
      })) {
    feed_.get_fetcher().query_fallback_source(release_);
  }
}

void Player::render_frame(ShowFrame frame) {
  const auto& state = timeline_.advance_to(frame);
  const auto& history = state.history;
  report_media(state.media->version);
  if (state.last_executed.frame > frame || missing_version_ == state.media->version) return;
  // A release that arrives after the render start can still make the deadline: render again.
  if (!record_ || record_->show_frame != frame || !history.matches(*record_)) {
    const auto content_hash = compose_frame(state, frame, media_, renderer_);
    prefetch_layers(state, frame, media_);
    if (!content_hash) return;
    check_overdue_release(frame);

    record_ = {frame, Epoch(), history.cue_sequence, history.hash, *content_hash};
    for (auto& link : links_) {
      link.sent_epoch = Epoch();
      link.is_sink_silent = link.message_frame + 1 < frame;
    }
  }
  for (auto& link : links_) {
    const auto epoch =
        link.fence.get_valid_epoch(context_.rig.get_slot(context_.id), context_.incarnation);
    if (std::exchange(link.sent_epoch, epoch) == epoch && !link.is_record_requested) continue;
    link.due_record = record_;
    link.due_record->epoch = epoch;
    link.due_record->is_sink_silent = link.is_sink_silent;
  }
}

void Player::report_media(MediaVersion version) {
  media_.select_version(version);
  if (context_.now < next_media_report_time_) return;
  next_media_report_time_ = context_.now + kMediaReportInterval;
  auto status = media_.get_status();
  missing_version_.reset();
  if (status.phase == MediaPhase::kMissing) missing_version_ = status.version;
  context_.multicast_message(sinks_, MediaReport{{{context_.id, std::move(status)}}},
                             Delivery::kDeferred);
}

void Player::report_progress(PlayerReport report, const ClockEstimator& clock) {
  const bool has_record =
      std::ranges::any_of(links_, [](const SinkLink& link) { return link.due_record.has_value(); });
  const bool has_new_hold = report.held != sent_report_.held;
  const bool has_changed = has_new_hold || report.release != sent_report_.release;
  const bool fully_held = report.held == log_.get_last_position();
  const bool is_requested = context_.check_deadline(next_report_time_) || (!record_ && has_changed);
  const bool is_hold_due =
      is_hold_awaited_ && has_new_hold && !has_record && !is_requested &&
      pacer_.is_report_due(timeline_.get_unreleased(),
                           log_.contains(sent_report_.held) ? sent_report_.held.index : LogIndex(),
                           fully_held, clock);
  // A player that cannot render sends a report in place of each record.
  const bool replaces_record = has_changed && report.rendered_frame > sent_report_.rendered_frame;
  if (has_record || is_requested || is_hold_due || replaces_record) {
    if (is_hold_due) pacer_.observe_report();
    const bool is_urgent = is_requested || (is_hold_awaited_ && has_new_hold);
    send_reports(report, clock, is_urgent ? Delivery::kUrgent : Delivery::kDeferred,
                 has_record || replaces_record || !record_ ? std::nullopt : hold_sink_);
    sent_report_ = report;
    next_report_time_ = record_ ? kDistantFuture : context_.now + kStartupReportInterval;
    context_.wake_at(next_report_time_);
  }
  if (fully_held && sent_report_.held == report.held) is_hold_awaited_ = false;
}

void Player::send_reports(PlayerReport report, const ClockEstimator& clock, Delivery delivery,
                          std::optional<NodeId> receiver) {
  report.round_trip = context_.round_trip;
  for (auto& link : links_) {
    if (link.sink != receiver.value_or(link.sink)) continue;
    report.record = std::exchange(link.due_record, std::nullopt);
    report.echo.reset();
    if (const auto times = std::exchange(link.update_times, std::nullopt))
      report.echo = {times->first, clock.to_show_time(times->second),
                     clock.to_show_time(context_.now)};
    context_.send_message(link.sink, report, delivery);
  }
}

LogPosition Player::find_held_position(ShowFrame frame) {
  if (!record_) return release_;
  if (const std::pair key(log_.get_last_position(), frame);
      std::exchange(media_needs_key_, key) != key) {
    media_needs_ = timeline_.list_media_needs(
        frame + context_.rig.frame_rate.count_frames(kMediaHorizon),
        frame + context_.rig.lead_frames + context_.rig.frame_rate.count_frames(kStepHorizon));
    media_needs_.resize(std::min(media_needs_.size(), kMaxMediaNeedCount));
    following_frames_ =
        list_following_frames(media_needs_, kMaxMediaNeedCount - media_needs_.size());
  }
  std::erase_if(media_needs_,
                [&](const MediaNeed& need) { return media_.request_frame(need.position); });
  if (media_needs_.empty()) {
    // One load at a time, so that the first frame of a new cue waits for at most one.
    const auto is_loaded = [&](MediaPosition position) {
      return media_.request_frame(position).has_value();
    };
    following_frames_.erase(following_frames_.begin(),
                            std::ranges::find_if_not(following_frames_, is_loaded));
  }
  auto held_index = log_.get_last_index();
  for (const auto& need : media_needs_) {
    if (need.last_index > release_.index) held_index = std::min(held_index, need.first_index - 1);
  }
  return log_.get_position(
      std::max({limit_held_index(held_index), release_.index, log_.get_base().index}));
}

LogIndex Player::limit_held_index(LogIndex held_index) {
  if (media_wait_ && held_index > media_wait_->first) {
    const auto [index, start] = *media_wait_;
    // A disk that needs less than two frame periods loads the following frames during the lead.
    if (!following_frames_.empty() &&
        context_.now - start > 2 * context_.rig.frame_rate.get_period() &&
        !context_.check_deadline(start + kMaxFollowingFrameWait))
      return index;
    media_wait_.reset();
  }
  if (!media_wait_ && held_index < log_.get_last_index()) media_wait_ = {held_index, context_.now};
  return held_index;
}

}  // namespace cuelock
