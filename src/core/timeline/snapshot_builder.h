#pragma once

#include "model/node.h"
#include "timeline/playback_forecast.h"

namespace cuelock {

/// Folds the released log into a snapshot, a bounded number of entries at a time.
///
/// A snapshot can never be undone, so it takes only what an Outcome has settled: the requests up to
/// its `last_index`, executed up to its `settled_frame`.
class SnapshotBuilder {
 public:
  /// The whole state of a builder. It is valid for a log that contains `read_position`.
  struct Image {
    CueSchedule schedule{Snapshot()};
    RequestQueue unsettled;
    LogPosition position;
    LogPosition read_position;

    CUELOCK_STATE_FIELDS(schedule, unsettled, position, read_position)
  };

  SnapshotBuilder(NodeContext& context, const Log& log, std::optional<Image> image = std::nullopt);

  [[nodiscard]] Image copy_image() const;

  /// Continues from `snapshot`, or from the start of the log.
  void install_snapshot(std::optional<Snapshot> snapshot);
  /// Reads one batch of entries, if that many are released. Returns whether it did.
  /// The batch ends early at `readable_index`.
  bool fold_batch(LogIndex release_index, std::optional<LogIndex> readable_index = std::nullopt);

  [[nodiscard]] LogPosition get_position() const { return position_; }
  /// The last entry on which the snapshot depends.
  [[nodiscard]] LogPosition get_read_position() const { return read_position_; }
  [[nodiscard]] const CueSchedule& get_schedule() const { return schedule_; }
  /// Names a chain that a switch to `media` at `key` would end, or a layer that it would empty and
  /// that is or will become visible. `reschedule` is one that is being built, or null.
  [[nodiscard]] std::optional<std::string> find_dependent_layer(const MediaSwitch& media,
                                                                CueKey key,
                                                                const Reschedule* reschedule) const;
  /// Only copies; it decodes and executes nothing. Null while the snapshot is far behind
  /// `release_index`, which must be in the log.
  [[nodiscard]] std::shared_ptr<PlaybackForecast> prepare_forecast(LogIndex release_index,
                                                                   ShowFrame frame) const;
  /// Unset if this node does not evaluate the surfaces of `receiver`.
  [[nodiscard]] std::optional<Snapshot> make_snapshot(NodeId receiver) const;

 private:
  [[nodiscard]] bool can_forecast() const;
  /// Reads every entry after `read_position_`.
  [[nodiscard]] CueSchedule forecast_schedule(CueKey key, const Reschedule* reschedule) const;

  NodeContext& context_;
  const Log& log_;
  CueSchedule schedule_;
  RequestQueue unsettled_;
  LogPosition position_;
  LogPosition read_position_;
};

}  // namespace cuelock
