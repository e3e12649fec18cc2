#include "verify/recording/recording.h"

#include "api/staged_media.h"
#include "config/collection_file.h"
#include "verify/performances.h"
#include "verify/recording/cluster_files.h"
#include "verify/recording/evidence_files.h"
#include "verify/recording/media_digests.h"

namespace cuelock {
namespace {

std::uintmax_t count_frame_log_bytes(const ClusterConfig& config) {
  std::uintmax_t byte_count = 0;
  for (const auto& path : list_all_frame_logs(config))
    byte_count += std::filesystem::file_size(path);
  return byte_count;
}

Result<VerifierInput> read_evidence(const ClusterConfig& config, const VerifyOptions& options,
                                    DamageList& log_damage) {
  auto logs = read_cluster_logs(config, log_damage);
  if (!logs) return tl::unexpected(logs.error());
  VerifierInput evidence{config.rig, std::move(*logs)};
  evidence.is_live_copy = config.profile == DirectoryProfile::kArchive;
  evidence.unrecorded_surfaces = find_unrecorded_surfaces(config);
  evidence.frame_logs_rotated = std::ranges::any_of(
      config.rig.list_sinks(), [&](NodeId sink) { return has_rotated_frame_logs(config, sink); });

  auto history = read_recorded_history(config, options);
  if (!history) return tl::unexpected(history.error());
  evidence.history = std::move(*history);
  // Only a rehearsal has a complete history, and it never changes its settings.
  evidence.lead_may_differ = !evidence.history.complete;
  const auto stalls_path = options.stalls_file.value_or(config.directory / kStallsFileName);
  if (options.stalls_file || std::filesystem::exists(stalls_path)) {
    auto stalls = read_stalls_file(stalls_path);
    if (!stalls) return tl::unexpected(stalls.error());
    evidence.stalls = std::move(*stalls);
  }
  return evidence;
}

/// A copy may lack only the ticks after its start. `end_tick` follows the last recorded one.
void check_copy_end(ShowFrame copy_frame, ShowFrame end_tick, const Rig& rig,
                    VerificationReport& report) {
  constexpr Duration kMaxWriteDelay = 2s;
  ShowFrame required_end = copy_frame - rig.frame_rate.count_frames(kMaxWriteDelay);
  if (const auto& performance = report.selected_performance)
    required_end = std::min(required_end, performance->end_frame.value_or(required_end));
  if (end_tick >= required_end) return;
  report.incomplete = report.lacks_ticks = true;
  report.warnings.push_back(fmt::format(
      "the sink had stored no tick from {} on, although it was at tick {} when `collect` started",
      end_tick.value, copy_frame.value));
}

}  // namespace

Result<ClientHistory> read_recorded_history(const ClusterConfig& config,
                                            const VerifyOptions& options) {
  const auto path = options.history_file.value_or(config.directory / kHistoryFileName);
  if (!options.history_file && !std::filesystem::exists(path)) return ClientHistory();
  return read_history_file(path, load_name_index(config));
}

Result<VerificationReport> verify_recording(const ClusterConfig& config,
                                            const VerifyOptions& options) {
  const auto initial_byte_count = count_frame_log_bytes(config);
  DamageList log_damage;
  auto evidence = read_evidence(config, options, log_damage);
  if (!evidence) return tl::unexpected(evidence.error());
  const auto collection = read_collection_file(config.directory);
  if (!collection) return tl::unexpected(collection.error());
  // The checks of a client history follow the sink's clock through every performance.
  const bool needs_all_ticks = !evidence->history.attempts.empty();
  verify::MediaDigests digests(config);
  evidence->get_media_digest = [&](MediaPosition position) { return digests.get_digest(position); };
  evidence->read_media_frame = [&](MediaPosition position) { return digests.read_frame(position); };

  Verifier verifier(std::move(*evidence));
  const auto number = options.performance ? options.performance : collection->performance;
  auto performance = number ? verifier.select_performance(*number) : RecordedPerformance();
  if (options.range) performance = verifier.select_range(*options.range);
  if (!performance) return tl::unexpected(performance.error());
  TickRange range;
  if (!needs_all_ticks)
    range = {performance->start_frame, performance->end_frame.value_or(range.end)};
  DamageList frame_damage;
  DamageList new_damage;
  ShowFrame first_unread_tick;
  // Damage can hide only the ticks between its readable neighbours.
  const auto classify_damage = [&](std::optional<ShowFrame> next_tick) {
    const bool is_outside =
        (next_tick && performance->number > 1 && *next_tick <= performance->start_frame) ||
        (performance->end_frame && first_unread_tick >= *performance->end_frame);
    std::ranges::move(new_damage, std::back_inserter(is_outside ? log_damage : frame_damage));
    new_damage.clear();
  };
  const auto observe_tick = [&](const ClosedTick& tick) {
    classify_damage(tick.tick);
    first_unread_tick = tick.tick + 1;
    if (options.observe_tick && performance->contains(tick.tick)) options.observe_tick(tick);
  };
  const auto check_tick = [&](const RecordedTick& recorded, bool first_of_sink_run) {
    if (first_of_sink_run) verifier.begin_sink_run();
    verifier.check_tick(recorded.tick, recorded.dropped_count);
    observe_tick(recorded.tick);
  };
  const auto check_displayed = [&](const DisplayedTick& displayed) {
    verifier.check_displayed_tick(displayed);
    if (options.observe_displayed_tick) options.observe_displayed_tick(displayed);
    observe_tick(displayed.tick);
  };
  const auto result = config.rig.has_sink_pairs()
                          ? read_displayed_ticks(config, check_displayed, new_damage, range)
                          : read_frame_logs(config, check_tick, new_damage, range);
  if (!result) return tl::unexpected(result.error());
  classify_damage(std::nullopt);
  if (first_unread_tick > range.end) verifier.omit_later_ticks();
  if (const auto& error = digests.get_error()) return tl::unexpected(*error);
  if (count_frame_log_bytes(config) != initial_byte_count) {
    return make_error("the sink of {} is still recording; stop the cluster first",
                      config.directory.string());
  }

  VerificationReport report = verifier.finish_report();
  if (const auto copy_frame = collection->start_frame)
    check_copy_end(*copy_frame, first_unread_tick, config.rig, report);
  if (options.observe_request) verifier.visit_requests(options.observe_request);
  for (const auto& message : frame_damage) {
    report.add_violation(Check::kDamagedRecording, "{}", message);
  }
  // A damaged cue log breaks a promise only if the other logs are no majority.
  report.warnings.insert(report.warnings.begin(), log_damage.begin(), log_damage.end());
  return report;
}

}  // namespace cuelock
