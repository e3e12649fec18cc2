#pragma once

#include <deque>
#include <functional>
#include <map>

#include "model/node.h"
#include "sequencer/stamping.h"

namespace cuelock {

/// The requests of grouped consoles that cannot take over yet, on the leader. Such a request may
/// precede the last command of the followed console, which then has lost it, or follow that
/// command.
///
/// It runs once the followed console has been silent for kCopyWindow or, if it is a fade, once a
/// command behind it can take over. It is refused once a later command is known to have run: its
/// console copies one, or the followed console has continued for kCopyWindow without it. The voters
/// repeat what is not logged, so a new leader refills its queue.
class TakeoverQueue {
 public:
  using Append = std::function<void(Operation)>;

  TakeoverQueue(NodeContext& context, Append append)
      : context_(context), append_(std::move(append)) {}

  /// Only OSC, MSC and DMX may wait. Another client may wait for the reply before it sends its copy
  /// of the last command, so the silence would prove nothing.
  [[nodiscard]] static bool can_hold(const Request& request) {
    return !can_be_retried(request) && !request.request_id.starts_with("http-");
  }
  [[nodiscard]] bool empty() const { return queues_.empty(); }
  /// If so, its further requests must be added too, to keep their order.
  [[nodiscard]] bool has_console(const std::string& console) const {
    return queues_.contains(console);
  }
  [[nodiscard]] bool has_request(const Request& request) const;
  void add_request(Request request, ForwardedRequests source, const StampInputs& inputs);
  /// Appends the requests that are decided.
  void poll(const StampInputs& inputs);

 private:
  struct HeldRequest {
    Request request;
    ForwardedRequests source;
  };
  using Queue = std::deque<HeldRequest>;

  /// With `may_wait`, it stops at the first request that is undecided; without, it refuses that.
  void append_requests(Queue& queue, bool may_wait, const StampInputs& inputs);

  NodeContext& context_;
  Append append_;
  /// By console. None is empty.
  std::map<std::string, Queue> queues_;
  /// No decision changes until the log grows, a request is added, or this frame begins.
  LogIndex checked_index_;
  ShowFrame next_check_frame_;
};

}  // namespace cuelock
