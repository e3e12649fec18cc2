#pragma once

#include <list>
#include <vector>

#include "voter/show_reporter.h"

namespace cuelock {

/// Holds the attempts that clients have made through this voter until each has an answer.
///
/// Once a request has been forwarded, a copy may reach a leader at any later time. From then on
/// only the committed log can refuse it; without that the answer is `unconfirmed`.
class Gateway {
 public:
  /// The voter's state, as far as it affects attempts.
  struct View {
    Term term;
    LogIndex commit_index;
    /// Why requests cannot be forwarded now, or kNone.
    RefusalReason unavailability = RefusalReason::kNone;
    /// The log may lack a change of performance, after which a known request id is a new request.
    bool stale = false;
    bool operator==(const View&) const = default;
  };

  Gateway(NodeContext& context, const Ledger& ledger) : context_(context), ledger_(ledger) {}

  /// `received_frame` is unset if this voter does not have the show time.
  void submit_request(AttemptId attempt, Request request, LocalTime arrival,
                      std::optional<ShowFrame> received_frame);
  /// Answers what it can, and returns the requests to forward to the leader.
  [[nodiscard]] std::vector<ReceivedRequest> poll(const View& view);
  [[nodiscard]] const std::optional<LocalGoFailure>& get_go_failure() const { return go_failure_; }
  [[nodiscard]] std::vector<AttemptReply> take_replies() { return std::exchange(replies_, {}); }

 private:
  struct Attempt {
    AttemptId id;
    ReceivedRequest received;
    bool has_received_frame = false;
    std::uint64_t fingerprint = 0;
    LocalTime deadline;
    LocalTime next_forward_time = kDistantPast;
    int forward_count = 0;
    /// `received.received_scope` was taken from a log that was not stale.
    bool scope_fixed = false;
  };

  /// Returns the reply if there is one, and otherwise adds the request to `forwarded` if it is due.
  std::optional<Reply> advance_attempt(Attempt& attempt, std::vector<ReceivedRequest>& forwarded);
  [[nodiscard]] std::optional<Reply> find_final_reply(const Attempt& attempt,
                                                      const RequestRecord& record) const;
  void answer_attempt(AttemptId attempt, const Request& request, Reply reply);

  NodeContext& context_;
  const Ledger& ledger_;
  View view_;
  std::list<Attempt> attempts_;
  std::vector<AttemptReply> replies_;
  std::optional<LocalGoFailure> go_failure_;
  LocalTime available_time_ = kDistantPast;
  LocalTime next_scan_time_ = kDistantFuture;
};

/// Sends `requests` to `leader` in order, in messages that each fit a datagram where possible.
void forward_requests(NodeContext& context, NodeId leader, std::vector<ReceivedRequest> requests);

}  // namespace cuelock
