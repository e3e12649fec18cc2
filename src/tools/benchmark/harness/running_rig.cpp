#include "benchmark/harness/running_rig.h"

#include <algorithm>
#include <iostream>
#include <random>

#include "api/json_reader.h"
#include "base/hash.h"
#include "client/text_format.h"
#include "config/media_versions.h"
#include "maintenance/maintenance_client.h"

namespace cuelock {
namespace {

/// Exceeds the longest output delay at 24 fps.
constexpr Duration kRigStatusTimeout = 10s;
/// A cue of an aborted run may still be in flight, and follow the first stop.
constexpr int kMaxStopCount = 2;

/// Waits for an output of `frame` or later on every surface: a voter's copy of the outputs lags,
/// and a blank says nothing about the layers. Fails if one has a visible layer.
Result<> check_stage_is_empty(const ClusterConfig& config, ShowFrame frame) {
  const auto has_outputs = [&](const ClusterStatus& status) {
    return !status.outputs.empty() && std::ranges::all_of(status.outputs, [&](const auto& record) {
      return record && record->show_frame >= frame;
    });
  };
  const auto status = ClusterClient(config).wait_until(has_outputs, kRigStatusTimeout);
  if (!status) return make_error("not every surface is presented: {}", status.error().message);
  const auto output = std::ranges::find_if(status->outputs, [](const auto& record) {
    return record && record->content_hash != hash_words({});
  });
  if (output == status->outputs.end()) return {};
  return make_error("a clip is playing on {}; `cuelock panic` empties the stage",
                    config.rig.surfaces.at(output - status->outputs.begin()).name);
}

Request make_stop_cue(const Rig& rig) {
  Cue cue;
  for (std::size_t layer = 0; layer < kLayerCount; ++layer) {
    cue.actions.push_back(
        {.type = ActionType::kStop, .surfaces = rig.get_all_surfaces(), .layer = layer});
  }
  return {.request_id = generate_request_prefix() + "stop", .command = std::move(cue)};
}

Result<> stop_all_layers(const ClusterConfig& config) {
  const ClusterClient client(config);
  Result<> result;
  for (int count = 0; count < kMaxStopCount; ++count) {
    const auto reply = client.submit_request(make_stop_cue(config.rig));
    if (!is_acknowledged(reply)) {
      result = make_error("{}", reply ? format_reply(*reply, config.rig) : reply.error().message);
      continue;
    }
    result = check_stage_is_empty(config, reply->assigned_frame);
    if (result) break;
  }
  return result;
}

}  // namespace

Result<ClusterConfig> load_rig_config(const std::filesystem::path& directory) {
  auto config = load_current_config(directory);
  if (!config) return config;
  if (config->operator_token.empty()) {
    return make_error("--cluster: {} has no operator.token; use the operator's directory",
                      directory.string());
  }
  if (config->tls) return make_error("--cluster: the rig uses TLS, which `bench` does not support");
  return config;
}

Result<> check_no_show(const NodeStatus& status) {
  ObjectReader reader(status.json);
  ObjectReader performance(reader.read_value("performance"));
  const auto number = performance.read_integer("number");
  // A new cluster is in performance 1, so only its playheads tell whether a show has begun.
  if (performance.read_boolean("running")) {
    if (number > 1) {
      return make_error("performance {} is running; `cuelock performance end` ends it", number);
    }
    for (const auto& element : ObjectReader(reader.read_value("show")).read_array("lists")) {
      ObjectReader list(element);
      if (list.read_integer("playhead_index") == 0) continue;
      return make_error(
          "performance 1 is running, and list {:?} has begun; `cuelock performance end` ends it",
          list.read_string("name"));
    }
  }
  for (const auto& element : reader.read_array("timecode")) {
    ObjectReader source(element);
    if (source.read_string("state") == "rolling" && reader.read_boolean("chase_armed")) {
      return make_error("timecode {:?} is rolling; stop it or disarm the chase",
                        source.read_string("source"));
    }
  }
  return reader.make_result(true).map([](bool /*is_valid*/) {});
}

Result<> check_rig_is_idle(const ClusterConfig& config) {
  const auto leader_status = ClusterClient(config).wait_for_leader(kRigStatusTimeout);
  if (!leader_status) return tl::unexpected(leader_status.error());
  if (auto result = check_no_show(*leader_status); !result) return result;
  // By then, every immediate cue that was acknowledged before this call has run.
  return check_stage_is_empty(
      config, leader_status->show_frame.value_or(ShowFrame()) + config.rig.lead_frames);
}

Result<ClusterConfig> select_active_media(ClusterConfig config) {
  const auto status = ClusterClient(config).wait_for_leader(kRigStatusTimeout);
  if (!status) return tl::unexpected(status.error());
  if (status->media_version == config.rig.media_version) return config;
  const auto manifest = read_version_manifest(config, status->media_version);
  if (!manifest) {
    return make_error("stage the active media version {} in {}: {}",
                      format_media_version(status->media_version), config.directory.string(),
                      manifest.error().message);
  }
  config.rig.assets = manifest->list_assets();
  return config;
}

std::string generate_request_prefix() {
  std::random_device random;
  return fmt::format("bench-{:08x}-", random());
}

StageGuard::~StageGuard() {
  if (!is_cleared_) std::cerr << "cuelock: " << clear_stage() << '\n';
}

std::string StageGuard::clear_stage() {
  is_cleared_ = true;
  const auto result = stop_all_layers(config_);
  return result
             ? "Stopped every layer, so the stage is empty again"
             : fmt::format("Clips may still be playing; run `cuelock panic`. The stop failed: {}",
                           result.error().message);
}

}  // namespace cuelock
