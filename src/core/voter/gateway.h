#pragma once

#include <vector>

#include "consensus/retransmission_timer.h"
#include "voter/admission_control.h"
#include "voter/fair_queue.h"
#include "voter/go_failure_tracker.h"
#include "voter/retry_classifier.h"
#include "voter/show_reporter.h"

namespace cuelock {

/// Holds the attempts that clients have made through this voter until each has an answer.
///
/// Once a request has been forwarded, a copy may reach a leader at any later time. From then on
/// only the committed log can refuse it; without that the answer is `unconfirmed`.
///
/// Each forwarded request names the one before it, so loss and elections do not reorder them.
class Gateway {
 public:
  /// The voter's state, as far as it affects attempts.
  struct View {
    Term term;
    /// The decisions up to here are committed.
    LogIndex decision_index;
    /// Why requests cannot be forwarded now, or kNone.
    RefusalReason unavailability = RefusalReason::kNone;
    /// Changes when requests may have left the log.
    std::int64_t truncation_count = 0;
    /// The sink has the entries up to here.
    LogIndex release_index;
    /// The direct route to the leader is down, so earlier copies may be lost.
    bool is_relayed = false;
    bool operator==(const View&) const = default;
  };

  Gateway(NodeContext& context, const VoterStateMachine& state_machine)
      : context_(context), state_machine_(state_machine) {}

  /// `received_frame` is unset if this voter does not have the show time. A request of unknown age
  /// has an `arrival` that makes it time out, and the `interval` in which it really arrived. With
  /// `is_superseded`, it is refused unless the log has it.
  void submit_request(AttemptId attempt, EncodedRequest request, LocalTime arrival,
                      std::optional<ShowFrame> received_frame, Arrival interval = {kDistantPast},
                      bool is_superseded = false);
  /// Acknowledges `attempt` once the log has every show load that was acknowledged before.
  void confirm_show(AttemptId attempt) {
    show_attempts_.emplace_back(attempt, context_.now);
    show_query_timer_.reset();
  }
  /// Call it before `poll`, which sends its queries.
  void answer_show_attempts(RefusalReason unavailability, std::vector<AttemptReply>& replies);
  /// Answers what it can. Returns the requests to forward to the leader, in order, in messages that
  /// each fit a datagram where possible.
  [[nodiscard]] std::vector<ForwardedRequests> poll(const View& view);
  /// The time within which other voters answer. No message is repeated sooner.
  void set_reply_timeout(Duration timeout) { reply_timeout_ = timeout; }
  void observe_frame(ShowFrame frame) {
    retries_.observe_frame(frame);
    go_failure_.observe_frame(frame);
  }
  void observe_clock(const ClockBound& bound) { retries_.observe_clock(bound); }
  /// Requires that this voter is admitted, and that the state machine has read its whole log.
  void answer_query(const Origin& origin, const RetryQuery& query);
  void receive_report(const Origin& origin, const RetryReport& report);
  [[nodiscard]] const Decision* get_go_failure() const { return go_failure_.get_decision(); }
  /// The start of each recent unavailability in which voters refused requests.
  [[nodiscard]] const std::vector<LocalTime>& get_outage_starts() const { return outage_starts_; }
  [[nodiscard]] std::vector<AttemptReply> take_replies() { return std::exchange(replies_, {}); }

 private:
  struct Attempt {
    AttemptId id;
    EncodedRequest request;
    std::optional<ShowFrame> received_frame;
    LocalTime arrival;
    LocalTime deadline;
    /// An answer before this time may have preceded the attempt, which is then no retry.
    LocalTime latest_arrival;
    /// It may have arrived this much before `latest_arrival`.
    Duration uncertainty{};
    bool has_later_input = false;
    LogIndex previous_go_index;
    LocalTime admission_time;
    /// A record of its id in an earlier scope belongs to another request.
    std::int64_t scope = 0;
    /// The record of its id at this index gives the answer.
    LogIndex matched_index;
    /// Tells that record from another one that takes its index after a change of leader.
    std::uint64_t matched_forward_id = 0;
    /// Later attempts may have been logged without waiting for this one.
    bool may_be_passed = false;
    /// It may be a new request, so later attempts wait for its classification.
    bool may_be_predecessor = false;
    bool is_ambiguous = false;
    bool is_superseded = false;
    /// The last panic that the log had at its arrival.
    LogIndex known_panic_index;
    /// FairQueue owns these two. See ForwardedRequests::backlog_head.
    std::optional<BacklogHead> backlog_head;
    bool is_active = false;
    /// Until then, it waits for every voter to tell whether it has answered an earlier request.
    LocalTime report_deadline = kDistantFuture;
    LocalTime next_query_time = kDistantPast;
    LocalTime next_forward_time = kDistantPast;
    int forward_count = 0;
    std::int64_t sequence = 0;
  };

  struct RecordMatch {
    /// Null if the attempt is a new request.
    const RequestRecord* record = nullptr;
    /// False while `record` may belong to a request of an earlier performance.
    bool is_certain = false;
  };

  void add_attempt(Attempt attempt);
  void admit_waiting_attempts();
  /// No play that has arrived before `panic` may run after it.
  void order_queues_for_panic(const EncodedRequest& panic);
  [[nodiscard]] std::size_t count_unlogged_attempts() const {
    return unlogged_count_ + queue_.size();
  }
  Attempt take_waiting_attempt();
  /// Returns the reply if there is one, and otherwise forwards the request if that is due.
  std::optional<Reply> advance_attempt(Attempt& attempt);
  /// Set if this voter has been unavailable for a while, and has never forwarded `attempt`.
  [[nodiscard]] std::optional<Reply> find_local_refusal(const Attempt& attempt) const;
  /// Moves the scope of `attempt` past the records of earlier requests with its id.
  RecordMatch match_record(Attempt& attempt) const;
  [[nodiscard]] RetryClassifier::AttemptKind classify_attempt(const Attempt& attempt,
                                                              const RequestRecord& record) const;
  void await_reports(Attempt& attempt, const RequestRecord& record);
  [[nodiscard]] std::optional<Reply> give_final_reply(const Attempt& attempt,
                                                      const RequestRecord& record);
  void answer_attempt(const Attempt& attempt, Reply reply);
  void forward_request(const Attempt& attempt, ShowFrame received_frame,
                       std::int64_t predecessor_sequence);

  NodeContext& context_;
  const VoterStateMachine& state_machine_;
  AdmissionControl admission_{context_};
  RetryClassifier retries_{context_};
  View view_;
  /// Attempts past the permitted rate. Those of one console all arrived together, as an array.
  std::deque<Attempt> waiting_;
  struct Backlog {
    LocalTime arrival;
    std::size_t count = 0;
  };
  std::map<std::uint64_t, Backlog> backlogs_;
  /// Attempts within the permitted rate, before they get a sequence number.
  FairQueue<Attempt> queue_;
  std::vector<Attempt> attempts_;
  /// How many of the last attempts no poll has seen, and how many of all were not in the log.
  std::size_t new_count_ = 0;
  std::size_t unlogged_count_ = 0;
  std::int64_t last_sequence_ = 0;
  std::int64_t last_unlogged_sequence_ = 0;
  std::int64_t last_forwarded_sequence_ = 0;
  std::vector<ForwardedRequests> forwarded_;
  std::vector<AttemptReply> replies_;
  std::vector<std::pair<AttemptId, LocalTime>> show_attempts_;
  RetransmissionTimer show_query_timer_;
  Duration reply_timeout_{};
  GoFailureTracker go_failure_{context_, state_machine_};
  LocalTime available_time_ = kDistantPast;
  std::vector<LocalTime> outage_starts_;
  LocalTime next_scan_time_ = kDistantFuture;
};

}  // namespace cuelock
