#pragma once

#include <optional>

#include "clock/clock_follower.h"
#include "feed/feed_follower.h"
#include "model/devices.h"
#include "player/report_pacer.h"
#include "timeline/timeline.h"

namespace cuelock {

/// A playback server for one surface. It never knows or decides whether it is on air: it renders
/// every frame and sends the record to each sink with the epoch that its last fence update allows.
class Player final : public Node {
 public:
  /// Each frame is rendered `render_offset` after its render start, at most half a render window.
  Player(NodeContext& context, MediaSource& media, Renderer& renderer, Duration render_offset = {},
         MarkerStore* marker_store = nullptr);

  void receive_message(const Origin& origin, const Message& message) override;
  void poll() override;

  [[nodiscard]] std::optional<Duration> get_clock_error() const { return clock_.get_error(); }
  [[nodiscard]] LogIndex get_release_index() const { return release_.index; }

 private:
  /// Each sink fences the player by itself.
  struct SinkLink {
    NodeId sink;
    Fence fence;
    /// That of the last record that was sent, or 0 if `record_` is new.
    Epoch sent_epoch;
    bool is_record_requested = false;
    /// The frame of `record_` when the sink's last message arrived.
    ShowFrame message_frame;
    bool is_sink_silent = false;
    /// When the last update that has not been echoed was sent, and when it arrived.
    std::optional<std::pair<ShowTime, LocalTime>> update_times;
    /// The record that the next report carries.
    std::optional<FrameRecord> due_record;
  };

  /// Null unless `node` is one of this surface's sinks.
  [[nodiscard]] SinkLink* find_link(NodeId node);
  /// To both sinks, unless `receiver` is set.
  void send_reports(PlayerReport report, const ClockEstimator& clock, Delivery delivery,
                    std::optional<NodeId> receiver);
  void handle_update(const Origin& origin, const FeedUpdate& update);
  void validate_release();
  void adopt_release(LogPosition release);
  void check_overdue_release(ShowFrame frame);
  void render_frame(ShowFrame frame);
  void report_media(MediaVersion version);
  /// Sends the record or a report if one is due.
  void report_progress(PlayerReport report, const ClockEstimator& clock);
  /// Also starts loading the media of upcoming cues.
  [[nodiscard]] LogPosition find_held_position(ShowFrame frame);
  /// Lowers `held_index` while a slow disk loads the frames that follow a cue's first ones.
  [[nodiscard]] LogIndex limit_held_index(LogIndex held_index);

  NodeContext& context_;
  MediaSource& media_;
  Renderer& renderer_;
  Duration render_offset_;
  std::vector<NodeId> sinks_ = context_.rig.list_sinks(context_.rig.get_surface(context_.id));
  ClockFollower clock_;
  FeedFollower feed_;
  const Log& log_;
  Timeline timeline_;

  /// The highest release that the log has, and the highest that any node has announced.
  LogPosition release_;
  LogPosition announced_release_;
  /// Set once those two have been equal. Until then a record could only be a mismatch.
  bool caught_up_ = false;
  ShowFrame compacted_frame_;

  /// The media that upcoming cues still lack, and the log and frame from which it was derived.
  std::vector<MediaNeed> media_needs_;
  std::pair<LogPosition, ShowFrame> media_needs_key_;
  /// The frames after those.
  std::vector<MediaPosition> following_frames_;
  /// The last entry before a cue that waits for media, and the start of that wait.
  std::optional<std::pair<LogIndex, LocalTime>> media_wait_;

  /// Set while this player has no manifest of the active version. It then sends no records.
  std::optional<MediaVersion> missing_version_;
  LocalTime next_media_report_time_ = kDistantPast;

  std::vector<SinkLink> links_;
  std::optional<FrameRecord> record_;
  PlayerReport sent_report_;
  ReportPacer pacer_{context_};
  /// From an update that asks for a report until a report has held the whole log.
  bool is_hold_awaited_ = true;
  /// As in the last such update.
  std::optional<NodeId> hold_sink_;
  LocalTime next_report_time_ = kDistantPast;
};

}  // namespace cuelock
