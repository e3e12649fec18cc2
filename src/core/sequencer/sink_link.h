#pragma once

#include "model/node.h"

namespace cuelock {

/// Repeats the leader's latest ReleaseRequest to the sink, and through the other voters too while
/// the sink does not answer directly.
class SinkLink {
 public:
  explicit SinkLink(NodeContext& context) : context_(context) {}

  /// Sends `request` if it has changed or is due. It is due sooner while `awaiting_report`.
  void send_request(ReleaseRequest request, bool awaiting_report);
  void observe_report(NodeId sender);

 private:
  NodeContext& context_;
  ReleaseRequest sent_request_;
  LocalTime next_send_time_ = kDistantPast;
  /// When the first request since the last direct report was sent.
  LocalTime unanswered_since_ = kDistantFuture;
  bool relaying_ = false;
};

}  // namespace cuelock
