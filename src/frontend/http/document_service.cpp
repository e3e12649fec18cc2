#include "http/document_service.h"

#include <boost/asio/io_context.hpp>
#include <boost/json/serialize.hpp>

#include "api/active_cue_json.h"
#include "api/layer_json.h"
#include "api/reply_json.h"
#include "api/show_json.h"
#include "api/status_json.h"
#include "api/surface_json.h"
#include "http/metrics.h"
#include "showfile/show_file.h"
#include "system/clock.h"
#include "timeline/playback_forecast.h"

namespace cuelock {
namespace {

/// Bounds what any number of clients of /v1/layers cost the protocol thread.
constexpr Duration kMinForecastInterval = 50ms;

SharedText share_text(std::string text) {
  return std::make_shared<const std::string>(std::move(text));
}

SharedText load_openapi_description() {
  const std::map<std::string_view, std::string> content_by_name{
#include "openapi.inc"
  };
  return share_text(content_by_name.at("openapi.json"));
}

boost::json::object encode_rig(const Rig& rig, NodeId node, const std::vector<NodeUrl>& urls) {
  const auto [numerator, denominator] = rig.frame_rate;
  boost::json::object json{
      {"node", rig.get_node_name(node)},
      {"frame_rate", format_frame_rate(rig.frame_rate)},
      {"frames_per_second", static_cast<double>(numerator) / static_cast<double>(denominator)},
      {"lead_frames", rig.lead_frames},
      {"voters", boost::json::array()},
      {"spares", boost::json::array()},
      {"sinks", boost::json::array()}};
  // Boost.JSON prints the double 60 as 6E1.
  if (denominator == 1) json["frames_per_second"] = numerator;
  for (const auto& [name, role, node_urls] : urls) {
    boost::json::object entry{
        {"name", name},
        {"http_url", node_urls.front()},
        {"http_urls", boost::json::array(node_urls.begin(), node_urls.end())}};
    if (role == Role::kSink) {
      json.emplace("sink", entry);
      json["sinks"].as_array().emplace_back(std::move(entry));
    } else {
      json[role == Role::kVoter ? "voters" : "spares"].as_array().emplace_back(std::move(entry));
    }
  }
  auto& surfaces = json["surfaces"].emplace_array();
  for (SurfaceId id; id.value < rig.surfaces.size(); ++id) {
    const Surface& surface = rig.surfaces[id.value];
    if (surface.state == SurfaceState::kRemoved) continue;
    const std::array players{rig.get_player(id, 0), rig.get_player(id, 1)};
    surfaces.push_back({{"name", surface.name},
                        {"optional", surface.optional},
                        {"output_delay_frames", surface.output_delay_frames},
                        {"pair", surface.pair},
                        {"players", encode_players(players, rig)}});
  }
  return json;
}

HttpResponse make_json_response(const boost::json::object& json) {
  return {.shared_body = share_text(serialize(json))};
}

/// Fails unless `rig` has the names of the loaded show's assets.
tl::expected<std::string, HttpResponse> find_loaded_revision(const Show& show, const Rig& rig) {
  auto valid = validate_show(show, rig);
  if (const auto asset = find_name_conflict(show.asset_name_hashes, hash_asset_names(rig.assets)))
    valid = make_error("asset index {} has another name here", asset->value);
  if (valid) return compute_revision(show, rig);
  return tl::unexpected(make_refusal_response(
      503, kManifestMissingCode,
      fmt::format("This voter lacks a media manifest that the show uses ({}). Ask another voter.",
                  valid.error().message)));
}

HttpResponse make_show_file_response(const Show& show, const Rig& rig) {
  const auto revision = find_loaded_revision(show, rig);
  if (!revision) return revision.error();
  return {.shared_body = share_text(format_show(show, rig, *revision)),
          .content_type = "application/toml"};
}

struct ShowLoad {
  std::vector<Request> parts;
  std::string revision;
  /// If not empty, the loaded show must have one of them. With the second, the load is a retry.
  std::vector<std::string> permitted_revisions;
};

Result<ShowLoad> prepare_load(ShowFile file, bool is_edit, const Rig& rig,
                              std::size_t initial_asset_count, const std::string& request_id) {
  if (is_edit && file.base_revision.empty())
    return make_error("base_revision is missing; an edit needs that of an export");
  file.show.asset_name_hashes = hash_played_names(file.show, rig.assets, initial_asset_count);
  ShowLoad load{split_show(file.show, request_id, /*console=*/""),
                compute_revision(file.show, rig)};
  // An export without edits is a backup, which replaces any show.
  if (is_edit || (!file.base_revision.empty() && file.base_revision != load.revision))
    load.permitted_revisions = {file.base_revision, load.revision};
  return load;
}

}  // namespace

HttpResponse make_stall_response() {
  return make_refusal_response(
      409, get_reason_code(RefusalReason::kSuperseded),
      "The request waited through a stall of this voter, and a later command may override it. "
      "Check `cuelock status`, and send it again if you still need it.");
}

DocumentService::DocumentService(ControlHub& hub, const HttpServerOptions& options)
    : hub_(hub),
      rig_json_(
          share_text(serialize(encode_rig(hub.get_rig(), hub.get_node(), options.node_urls)))),
      openapi_json_(load_openapi_description()),
      forecast_timer_(hub.get_io_context()),
      status_thread_(hub, "status"),
      show_thread_(hub, "show"),
      layer_thread_(hub, "layers") {}

void DocumentService::serve_document(Endpoint endpoint, Responder responder) {
  if (endpoint == Endpoint::kRig) return responder({.shared_body = rig_json_});
  if (endpoint == Endpoint::kOpenApi) return responder({.shared_body = openapi_json_});
  documents_[endpoint].waiting_responders.push_back(std::move(responder));
  start_encoding(endpoint);
}

void DocumentService::start_encoding(Endpoint endpoint) {
  auto& document = documents_[endpoint];
  if (!document.current_responders.empty() || document.waiting_responders.empty()) return;
  document.current_responders.swap(document.waiting_responders);
  if (endpoint == Endpoint::kStatus || endpoint == Endpoint::kMetrics) {
    encode_status_document(endpoint);
  } else if (endpoint == Endpoint::kLayers) {
    forecast_timer_.async_wait([this](boost::system::error_code) { encode_layer_document(); });
  } else if (document.cached_show.lock() == hub_.get_show()) {
    finish_encoding(endpoint, document.cached_response);
  } else {
    encode_show_document(endpoint);
  }
}

void DocumentService::encode_status_document(Endpoint endpoint) {
  hub_.query_status([this, endpoint](const std::shared_ptr<const StatusUpdate>& update) {
    status_thread_.post_computation(
        [endpoint, update, counters = hub_.get_counters(), node = hub_.get_node(),
         &rig = hub_.get_rig()] {
          if (endpoint == Endpoint::kStatus) {
            return make_json_response(
                encode_status(update->status, node, rig, update->asset_alarm));
          }
          return HttpResponse{.shared_body = share_text(format_metrics(
                                  update->status, counters, node, rig, update->asset_alarm)),
                              .content_type = "text/plain; version=0.0.4; charset=utf-8"};
        },
        [this, endpoint](const HttpResponse& response) { finish_encoding(endpoint, response); });
  });
}

void DocumentService::encode_layer_document() {
  forecast_timer_.expires_after(kMinForecastInterval);
  hub_.query_forecast([this](const std::shared_ptr<const StatusUpdate>& update) {
    layer_thread_.post_computation(
        [forecast = update->forecast, show = hub_.get_show(), rig = hub_.get_names().get_rig()] {
          if (!forecast) {
            return make_refusal_response(
                503, get_reason_code(RefusalReason::kRecovering),
                "This voter has no show clock or is still reading its log. Ask another voter.");
          }
          const auto schedule = forecast->compute_schedule();
          auto json = encode_layers(schedule.get_state(), forecast->frame, rig);
          json["cues"] = encode_active_cues(schedule, forecast->frame, *show);
          return make_json_response(json);
        },
        [this](const HttpResponse& response) { finish_encoding(Endpoint::kLayers, response); });
  });
}

void DocumentService::encode_show_document(Endpoint endpoint) {
  const auto show = hub_.get_show();
  if (endpoint == Endpoint::kShowFile) hub_.reload_media_names();
  show_thread_.post_computation(
      [endpoint, show, rig = hub_.get_names().get_rig()] {
        return endpoint == Endpoint::kShow ? make_json_response(encode_show(*show, rig))
                                           : make_show_file_response(*show, rig);
      },
      [this, endpoint, show](const HttpResponse& response) {
        if (response.shared_body) {
          documents_[endpoint].cached_response = response;
          documents_[endpoint].cached_show = show;
        }
        finish_encoding(endpoint, response);
      });
}

void DocumentService::finish_encoding(Endpoint endpoint, const HttpResponse& response) {
  for (const auto& responder : std::exchange(documents_[endpoint].current_responders, {})) {
    responder(response);
  }
  start_encoding(endpoint);
}

void DocumentService::load_show(std::string text, bool is_edit, Arrival arrival,
                                Responder responder) {
  if (load_responder_) {
    return responder(make_refusal_response(503, "overloaded",
                                           "This voter is loading another show. Retry later."));
  }
  load_responder_ = std::move(responder);
  hub_.reload_media_names();
  show_thread_.post_computation(
      [text = std::move(text), is_edit, rig = hub_.get_names().get_rig(),
       initial_count = hub_.get_rig().assets.size(),
       request_id = hub_.generate_request_id("show")] {
        return parse_show_file(text, rig).and_then([&](ShowFile file) {
          return prepare_load(std::move(file), is_edit, rig, initial_count, request_id);
        });
      },
      [this, arrival, may_lack_names = hub_.is_reading_media_names()](Result<ShowLoad> load) {
        if (hub_.has_stalled_since(arrival))
          return std::exchange(load_responder_, {})(make_stall_response());
        if (!load && may_lack_names) {
          return std::exchange(load_responder_, {})(make_refusal_response(
              503, kManifestMissingCode,
              fmt::format("This voter is still reading its media manifests, so retry or ask "
                          "another voter. With the assets that it knows: {}",
                          load.error().message)));
        }
        if (!load) {
          return std::exchange(load_responder_, {})(
              make_refusal_response(400, "invalid_show", load.error().message));
        }
        show_parts_ = std::move(load->parts);
        show_revision_ = load->revision;
        if (load->permitted_revisions.empty()) return submit_show_part(0);
        check_revision(load->permitted_revisions);
      });
}

void DocumentService::check_revision(const std::vector<std::string>& permitted_revisions) {
  hub_.query_status([this, permitted_revisions](const std::shared_ptr<const StatusUpdate>& update) {
    const ShowStatus& status = update->status.show.value();
    show_thread_.post_computation(
        [show = status.show, rig = hub_.get_names().get_rig()] {
          return find_loaded_revision(*show, rig);
        },
        [this, permitted_revisions, index = status.show_index](const auto& revision) {
          if (!revision) return finish_load(revision.error());
          if (std::ranges::count(permitted_revisions, *revision) == 0)
            return finish_load(
                encode_load_reply({ReplyStatus::kRefused, RefusalReason::kShowChanged}));
          // The leader refuses the parts if another load ends first.
          for (Request& part : show_parts_) part.expected_show_index = index;
          submit_show_part(0);
        });
  });
}

HttpResponse DocumentService::encode_load_reply(const Reply& reply) const {
  auto json = encode_reply(show_parts_.back().request_id, reply, hub_.get_rig());
  if (reply.status == ReplyStatus::kAcknowledged) json["revision"] = show_revision_;
  return {get_http_status(reply), serialize(json)};
}

void DocumentService::finish_load(const HttpResponse& response) {
  show_parts_.clear();
  std::exchange(load_responder_, {})(response);
}

void DocumentService::submit_show_part(std::size_t index) {
  auto on_reply = [this, index](const Reply& reply) {
    if (reply.status == ReplyStatus::kAcknowledged && index + 1 < show_parts_.size()) {
      return submit_show_part(index + 1);
    }
    finish_load(encode_load_reply(reply));
  };
  hub_.submit_request(show_parts_[index], {read_monotonic_clock()}, std::move(on_reply));
}

}  // namespace cuelock
