#pragma once

#include <optional>

#include "consensus/raft.h"
#include "feed/feed_publisher.h"
#include "feed/feed_server.h"
#include "feed/fetcher.h"
#include "sequencer/sequencer.h"
#include "voter/gateway.h"

namespace cuelock {

/// Stores the cue log, takes requests and feeds players. While it leads, it also runs the
/// sequencer.
class Voter final : public Node {
 public:
  Voter(NodeContext& context, Disk& disk);

  void receive_message(const Origin& origin, const Message& message) override;
  void poll() override;

  /// `request` must have passed validate_request. Its reply follows within 2 s of `arrival`.
  void submit_request(AttemptId attempt, Request request, LocalTime arrival);
  [[nodiscard]] std::vector<AttemptReply> take_replies() { return gateway_.take_replies(); }
  /// Permits an election by any majority for the next few seconds.
  void force_recovery();

  [[nodiscard]] ClusterStatus get_status() const;
  [[nodiscard]] const std::map<LogIndex, MediaSwitch>& get_media_switches() const {
    return ledger_.get_state().media_switches;
  }
  [[nodiscard]] bool is_recovering() const { return store_.get_standing() != Standing::kAdmitted; }
  /// True after a failed write. The host must end the process.
  [[nodiscard]] bool has_failed() const;

 private:
  void handle_release_report(const Origin& origin, const ReleaseReport& report);
  void handle_sink_status(const SinkStatus& status);
  void adopt_released_entries(const FeedUpdate& update);
  void drop_stale_sequencer();
  void poll_gateway();
  void advance_snapshot();

  [[nodiscard]] bool is_sink_reachable() const;
  [[nodiscard]] bool lacks_released_entries() const;
  [[nodiscard]] RefusalReason get_unavailability() const;

  NodeContext& context_;
  Disk& disk_;
  VoterStore store_;
  const Log& log_;
  Raft raft_;
  ClockFollower clock_;
  Ledger ledger_;
  Gateway gateway_;
  SinkStatus sink_status_;
  FeedPublisher publisher_;
  SnapshotBuilder snapshots_;
  FeedServer server_;
  MediaTable media_table_;
  Fetcher sink_fetcher_;
  std::optional<Sequencer> sequencer_;

  /// The highest release that this voter has heard of. Its log may not have it yet.
  LogPosition release_;

  LocalTime sink_status_time_ = kDistantPast;
  LocalTime next_fold_time_ = kDistantPast;
  LocalTime forced_until_ = kDistantPast;
};

}  // namespace cuelock
