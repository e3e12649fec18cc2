#pragma once

#include <boost/json/value.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <mutex>
#include <set>
#include <span>

#include "control/control_input.h"
#include "control/http_router.h"
#include "control/name_index.h"
#include "model/status.h"

namespace cuelock {

/// Turns permitted HTTP requests into input for the protocol thread, and its answers into
/// responses. Only take_input may be called outside the server's thread.
class RequestDispatcher {
 public:
  /// Calls `on_input` whenever it has added input.
  RequestDispatcher(const Rig& rig, NodeId node, std::function<void()> on_input,
                    std::function<void(NameIndex&)> add_staged_media);

  void dispatch_request(Route route, std::string_view body, LocalTime arrival, Responder responder);
  [[nodiscard]] ControlInput take_input();
  void deliver_replies(std::span<const AttemptReply> replies);
  void deliver_status(const ClusterStatus& status);
  void deliver_media_version(MediaVersion version);

 private:
  class PendingResponse;
  struct PendingReply {
    std::shared_ptr<PendingResponse> response;
    std::size_t result_index = 0;
    std::string request_id;
  };

  void submit_requests(Route route, std::string_view body, LocalTime arrival, Responder responder);
  /// Returns the attempts for the valid `elements`, and sets the results of the others.
  std::vector<ControlAttempt> make_attempts(Route route,
                                            std::span<const boost::json::value> elements,
                                            LocalTime arrival,
                                            const std::shared_ptr<PendingResponse>& response);
  /// The version whose manifest this host lacks and needs to decode `element`, if any.
  [[nodiscard]] std::optional<MediaVersion> find_missing_manifest(
      Route route, const boost::json::value& element) const;
  void add_input(ControlInput addition);

  NameIndex names_;
  NodeId node_;
  std::function<void()> on_input_;
  std::function<void(NameIndex&)> add_staged_media_;
  /// A retry may name an asset of any version that has been active.
  std::set<MediaVersion> logged_versions_;

  AttemptId last_attempt_;
  /// Keyed by AttemptId.
  boost::unordered_flat_map<std::uint64_t, PendingReply> pending_replies_;
  std::vector<Responder> status_responders_;

  std::mutex input_mutex_;
  ControlInput input_;
};

}  // namespace cuelock
