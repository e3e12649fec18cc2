#pragma once

#include <deque>
#include <map>

#include "model/node.h"
#include "sequencer/request_table.h"

namespace cuelock {

/// Decides whether an attempt that equals a recent logged request is its retry. It may instead be
/// a new request that reuses the id if the performance has changed, and a voter had sent the final
/// answer before the attempt arrived. No voter knows whether the client received that answer.
///
/// One voter knows neither: its log may lag, and any voter may have answered. So it asks the
/// others.
class RetryClassifier {
 public:
  enum class AttemptKind : std::uint8_t {
    kUnknown,  ///< More reports are needed.
    kRetry,
    kReuse,
    kAmbiguous,  ///< A voter has answered, or one that has failed since may have.
  };

  explicit RetryClassifier(NodeContext& context);

  void observe_frame(ShowFrame frame);
  /// Call it first with the bound that the previous process stored.
  void observe_clock(const ClockBound& bound);
  /// How long the show clock has stood still since `frame`, by this host's wall clock. Unset if
  /// this voter does not know the era of `frame`.
  [[nodiscard]] std::optional<Duration> measure_stopped_time(ShowFrame frame) const;
  /// This voter is giving a client the final answer of `record`.
  void record_answer(const RequestRecord& record);

  /// Whether `scope` had not ended at `time`. The Outcome that ends it is on a majority before the
  /// change is acknowledged, so later reports of a majority without it prove that.
  [[nodiscard]] bool is_scope_confirmed(std::int64_t scope, LocalTime time) const;
  /// Whether no show load after `show_index` was acknowledged before `time`, by the same proof.
  [[nodiscard]] bool is_show_confirmed(LogIndex show_index, LocalTime time) const;
  /// For an attempt that arrived at `arrival`, and a `record` of an ended scope within
  /// kRetryWindow.
  [[nodiscard]] AttemptKind classify_attempt(const RequestRecord& record, LocalTime arrival,
                                             bool awaits_all_voters) const;
  /// Has `send_messages` ask every voter for its scope and for its answer to `index`.
  void request_reports(std::optional<LogIndex> index);

  /// For these two, `scope` is that of this voter's log. Only an admitted voter's scope is
  /// evidence.
  void send_messages(std::int64_t scope);
  void answer_query(const Origin& origin, const RetryQuery& query, std::int64_t scope,
                    LogIndex show_index);
  void receive_report(const Origin& origin, const RetryReport& report);

 private:
  /// A voter knew of no answer before `time`.
  struct AnswerState {
    LocalTime time;
    bool is_answered = false;
  };
  struct VoterReport {
    LocalTime query_time = kDistantPast;
    std::int64_t scope = 0;
    LogIndex show_index;
    ShowFrame start_frame{INT64_MAX};
    std::map<LogIndex, AnswerState> answers;
  };

  /// kDistantFuture if this voter knows of no answer.
  [[nodiscard]] LocalTime get_answer_time(LogIndex index) const;
  void add_answer(LogIndex index, LocalTime time);

  NodeContext& context_;
  std::vector<NodeId> peers_;
  std::optional<ShowFrame> frame_;
  ShowTime era_;
  /// ClockBound::wall_origin of each era that this process has seen.
  std::map<ShowTime, WallTime> wall_origins_;
  /// Indexed by NodeId, this voter included.
  std::vector<VoterReport> reports_;
  /// One element per log entry, from `first_index_` on.
  std::deque<LocalTime> answer_times_;
  LogIndex first_index_;
  std::vector<LogIndex> new_answers_;
  std::optional<std::vector<LogIndex>> queried_indexes_;
};

}  // namespace cuelock
