// Label values are codes and the names in cluster.toml, none of which needs escaping.

#include "http/metrics.h"

#include <fmt/format.h>

#include <ctime>
#include <set>

#include "api/media_json.h"
#include "api/reply_json.h"
#include "api/sink_status.h"

namespace cuelock {
namespace {

struct MetricWriter {
  void begin_metric(std::string_view name, std::string_view type, std::string_view help) {
    current_name = name;
    text += fmt::format("# HELP cuelock_{0} {1}\n# TYPE cuelock_{0} {2}\n", name, help, type);
  }
  /// `suffix` follows the metric's name, and includes the labels.
  void add_sample(std::string_view suffix, auto value) {
    text += fmt::format("cuelock_{}{} {}\n", current_name, suffix, static_cast<double>(value));
  }
  void add_sample(std::string_view label, std::string_view label_value, auto value) {
    add_sample(fmt::format(R"({{{}="{}"}})", label, label_value), value);
  }
  void add_gauge(std::string_view name, auto value, std::string_view help) {
    begin_metric(name, "gauge", help);
    add_sample("", value);
  }

  std::string text;
  std::string_view current_name;
};

double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

void write_cluster(const ClusterStatus& status, NodeId node, const std::vector<Alarm>& alarms,
                   MetricWriter& writer) {
  writer.add_gauge("ready", status.ready, "A cue for all surfaces would be accepted.");
  writer.add_gauge("redundant", status.redundant,
                   "Any one player, voter or paired sink could fail.");
  writer.add_gauge("presenting", status.presenting, "The sink is closing ticks.");
  writer.add_gauge("muted", status.mute != MuteState::kOff, "Every output is black.");
  writer.add_gauge("is_leader", status.leader == node, "This node is the leader.");
  writer.add_gauge("healthy_voters", status.healthy_voters.count(),
                   "Voters with the leader's log.");
  writer.add_gauge("term", status.term.value, "The Raft term.");
  writer.add_gauge("last_index", status.last_index.value, "The last log entry.");
  writer.add_gauge("release_index", status.release_index.value, "The last released log entry.");
  if (status.election_timeout) {
    writer.add_gauge("election_timeout_seconds", to_seconds(*status.election_timeout),
                     "How long this voter waits for a silent leader.");
    writer.begin_metric("needless_elections_total", "counter",
                        "Elections won against a leader that was only late.");
    writer.add_sample("", status.needless_election_count);
  }
  if (status.show_frame) {
    writer.add_gauge("show_frame", status.show_frame->value, "The current frame.");
    writer.add_gauge("clock_error_seconds", to_seconds(status.clock_error),
                     "The show clock's error bound.");
  }
  if (status.release_margin) {
    writer.add_gauge("release_margin_seconds", to_seconds(*status.release_margin),
                     "How long before its cutoff the last cue was released.");
  }
  std::set<std::string_view> codes;
  for (const auto& alarm : alarms) codes.insert(alarm.code);
  writer.begin_metric("alarm", "gauge", "1 for each raised alarm.");
  for (const auto code : codes) writer.add_sample("code", code, 1);
}

void write_sinks(const ClusterStatus& status, NodeId node, const Rig& rig, MetricWriter& writer) {
  const auto sinks = list_sink_health(status, node, rig);
  writer.begin_metric("sink_working", "gauge", "The sink is a member and is closing ticks.");
  for (const SinkHealth& health : sinks)
    writer.add_sample("sink", rig.get_node_name(health.sink), health.is_working());
  writer.begin_metric("sink_is_arbiter", "gauge",
                      "The sink proposes releases and keeps the clock.");
  for (const SinkHealth& health : sinks) {
    writer.add_sample("sink", rig.get_node_name(health.sink),
                      !rig.has_sink_pairs() || status.arbiter == health.sink);
  }
}

void write_surfaces(const ClusterStatus& status, const Rig& rig, MetricWriter& writer) {
  const auto add_metric = [&](std::string_view name, std::string_view help, auto get_value) {
    writer.begin_metric(name, "gauge", help);
    for (SurfaceId id; id.value < status.surfaces.size(); ++id) {
      writer.add_sample("surface", rig.surfaces.at(id.value).name,
                        get_value(id, status.surfaces[id.value]));
    }
  };
  add_metric("surface_epoch", "The epoch on air; it rises with each takeover.",
             [](SurfaceId, const SurfaceStatus& surface) { return surface.epoch.value; });
  add_metric("surface_working_players", "The player on air and the ready standby.",
             [](SurfaceId, const SurfaceStatus& surface) {
               return (surface.on_air ? 1 : 0) + (surface.standby ? 1 : 0);
             });
  add_metric(
      "surface_in_service", "Cues wait for the surface.",
      [&](SurfaceId id, const SurfaceStatus&) { return !status.out_of_service.contains(id); });
  writer.begin_metric("media_verified_ratio", "gauge", "The verified fraction of the media.");
  for (const auto& [player, media] : status.players) {
    writer.add_sample("player", rig.get_node_name(player), compute_progress(media));
  }
}

void write_datagrams(const std::vector<DatagramCount>& counts, MetricWriter& writer) {
  writer.begin_metric("datagrams_received_total", "counter", "Datagrams from other nodes.");
  for (const auto& count : counts)
    writer.add_sample("type", count.message_type, count.received_count);
  writer.begin_metric("datagrams_sent_total", "counter", "Datagrams to other nodes.");
  for (const auto& count : counts) writer.add_sample("type", count.message_type, count.sent_count);
}

void write_networks(const std::vector<NetworkStatus>& networks, const Rig& rig,
                    MetricWriter& writer) {
  writer.begin_metric("network_datagrams_received_total", "counter",
                      "Datagrams from other nodes, including second copies.");
  for (std::size_t index = 0; index < networks.size(); ++index)
    writer.add_sample("network", std::to_string(index + 1), networks[index].received_count);
  writer.begin_metric("network_down", "gauge", "1 for each node that has lost a network.");
  for (std::size_t index = 0; index < networks.size(); ++index) {
    for (const NodeId node : networks[index].down_nodes) {
      writer.add_sample(
          fmt::format(R"({{network="{}",node="{}"}})", index + 1, rig.get_node_name(node)), 1);
    }
  }
}

void write_replies(const ReplyCounters& counters, MetricWriter& writer) {
  writer.begin_metric("replies_total", "counter", "Answers to the requests sent to this voter.");
  for (std::size_t index = 0; index < counters.status_counts.size(); ++index) {
    writer.add_sample("status", get_status_name(ReplyStatus(index)),
                      counters.status_counts.at(index));
  }
  writer.begin_metric("deferrals_total", "counter", "Requests acknowledged for a later frame.");
  writer.add_sample("", counters.deferred_count);

  writer.begin_metric("reply_latency_seconds", "histogram",
                      "From a request's arrival to its answer.");
  std::int64_t count = 0;
  for (std::size_t index = 0; const auto bound : ReplyCounters::kLatencyBounds) {
    count += counters.latency_counts.at(index++);
    writer.add_sample(fmt::format(R"(_bucket{{le="{}"}})", to_seconds(bound)), count);
  }
  count += counters.latency_counts.back();
  writer.add_sample(R"(_bucket{le="+Inf"})", count);
  writer.add_sample("_sum", to_seconds(counters.latency_sum));
  writer.add_sample("_count", count);
}

}  // namespace

std::string format_metrics(const ClusterStatus& status, const ReplyCounters& counters, NodeId node,
                           const Rig& rig, const std::optional<Alarm>& asset_alarm) {
  MetricWriter writer;
  write_cluster(status, node, list_alarms(status, node, rig, asset_alarm), writer);
  write_sinks(status, node, rig, writer);
  if (status.presenting) write_surfaces(status, rig, writer);
  write_datagrams(status.datagram_counts, writer);
  if (status.networks.size() > 1) write_networks(status.networks, rig, writer);
  writer.begin_metric("cpu_seconds_total", "counter", "The CPU time of this process.");
  writer.add_sample("", static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  if (!rig.is_sink(node)) write_replies(counters, writer);
  return std::move(writer.text);
}

}  // namespace cuelock
