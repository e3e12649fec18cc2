#pragma once

#include <boost/asio/steady_timer.hpp>
#include <map>

#include "api/http_response.h"
#include "control/background_thread.h"
#include "http/http_server.h"

namespace cuelock {

/// Refuses a request that has waited through a stall, because its sender may have abandoned it.
[[nodiscard]] HttpResponse make_stall_response();

/// Answers GET requests and loads shows. All encoding and parsing happens in the background, once
/// for the requests that wait at the same time.
class DocumentService {
 public:
  DocumentService(ControlHub& hub, const HttpServerOptions& options);

  void serve_document(Endpoint endpoint, Responder responder);
  /// An edit must have the `base_revision` of the loaded show, even if it changes nothing.
  void load_show(std::string text, bool is_edit, Arrival arrival, Responder responder);
  [[nodiscard]] const SharedText& get_rig_json() const { return rig_json_; }

 private:
  struct Document {
    /// Those that arrive during an encoding wait for the next one, so that none gets older data.
    std::vector<Responder> waiting_responders;
    std::vector<Responder> current_responders;
    /// For a document of the show: the last encoding and its source.
    HttpResponse cached_response;
    std::weak_ptr<const Show> cached_show;
  };

  void start_encoding(Endpoint endpoint);
  void encode_status_document(Endpoint endpoint);
  void encode_layer_document();
  void encode_show_document(Endpoint endpoint);
  void finish_encoding(Endpoint endpoint, const HttpResponse& response);
  /// Submits the parts if the loaded show has one of these revisions.
  void check_revision(const std::vector<std::string>& permitted_revisions);
  void submit_show_part(std::size_t index);
  [[nodiscard]] HttpResponse encode_load_reply(const Reply& reply) const;
  void finish_load(const HttpResponse& response);

  ControlHub& hub_;
  SharedText rig_json_;
  SharedText openapi_json_;
  std::map<Endpoint, Document> documents_;
  /// Set while a show is being loaded.
  Responder load_responder_;
  std::vector<Request> show_parts_;
  std::string show_revision_;
  /// Expires when the protocol thread may be asked for the next forecast.
  boost::asio::steady_timer forecast_timer_;
  BackgroundThread status_thread_;
  /// Separate, because a large show takes seconds.
  BackgroundThread show_thread_;
  BackgroundThread layer_thread_;
};

}  // namespace cuelock
