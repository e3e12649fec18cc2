#include "report/show_events.h"

#include <fmt/format.h>

#include "model/status.h"
#include "wire/operation_codec.h"

namespace cuelock::report {
namespace {

std::string format_event_duration(Duration duration) {
  return fmt::format("{:.{}f} s", duration / 1.0s, duration < 1s ? 2 : 1);
}

std::string format_tick_duration(std::int64_t tick_count, const Rig& rig) {
  return format_event_duration(tick_count * rig.frame_rate.get_period());
}

std::string format_surface_names(const SurfaceSet& surfaces, const Rig& rig) {
  if (rig.surfaces.size() > 1 && surfaces == rig.get_all_surfaces()) return "every surface";
  std::vector<std::string_view> names;
  for (const SurfaceId id : surfaces.to_vector()) names.push_back(rig.surfaces.at(id.value).name);
  return fmt::to_string(fmt::join(names, ", "));
}

std::string describe_gap(const RecordingGap& gap, const Rig& rig) {
  const auto duration = gap.min_outage
                            ? "at least " + format_event_duration(*gap.min_outage)
                            : format_tick_duration(gap.next_tick - gap.last_tick - 1, rig);
  if (!gap.sink_restarted)
    return fmt::format("no recording for {}: the sink could not store its frame log", duration);
  return fmt::format("every surface black for {}: no sink was presenting", duration);
}

std::string describe_exclusion(const SinkExclusion& exclusion, const Rig& rig) {
  const auto& readmission = exclusion.readmission_frame;
  return fmt::format("{} excluded {}: its pair had no backup", exclusion.sink_name,
                     readmission
                         ? "for " + format_tick_duration(*readmission - exclusion.frame, rig)
                         : "until the end of the recording");
}

/// Set if the failure lasted at least a second. An unset `voter` denotes the lack of a leader.
std::optional<ShowEvent> describe_voter_failure(std::optional<NodeId> voter, ShowFrame first_tick,
                                                ShowFrame end_tick, bool has_ended,
                                                const Rig& rig) {
  if ((end_tick - first_tick) * rig.frame_rate.get_period() < 1s) return std::nullopt;
  const auto duration =
      has_ended ? "for " + format_tick_duration(end_tick - first_tick, rig) : "until the end";
  return ShowEvent{
      first_tick,
      voter
          ? fmt::format("{} down, unreachable or behind {}", rig.get_node_name(*voter), duration)
          : fmt::format("no new cue could run {}: too few voters were up or reachable", duration)};
}

}  // namespace

void ShowEventCollector::read_log(const Log& log, const RecordedPerformance& performance,
                                  const Rig& rig) {
  const auto end_index = performance.end_index.value_or(log.get_last_index() + 1);
  ShowFrame last_frame = performance.start_frame;
  std::string loading_name;
  for (LogIndex index(1); index < end_index; ++index) {
    const Operation operation = decode_entry(log.get_entry(index));
    if (const auto* assignment = std::get_if<HostAssignment>(&operation);
        assignment != nullptr && performance.contains(index)) {
      add_logged_event(
          {last_frame,
           fmt::format("{} replaced: it moved to {}", rig.get_node_name(assignment->node),
                       assignment->spare.empty() ? "its configured host" : assignment->spare),
           true});
    }
    const auto* stamped = std::get_if<StampedRequest>(&operation);
    if (stamped == nullptr) continue;
    last_frame = std::max(last_frame, stamped->received_frame);
    if (const auto* part = std::get_if<ShowPart>(&stamped->request.command)) {
      if (part->part_index == 0) loading_name = part->fragment.name;
      if (part->is_last) show_name_ = loading_name;
    }
  }
}

void ShowEventCollector::add_tick(const ClosedTick& tick, const Rig& rig) {
  if (tick.muted) {
    if (!mutes_.empty() && mutes_.back().first_tick + mutes_.back().tick_count == tick.tick) {
      ++mutes_.back().tick_count;
    } else if (mutes_.size() < kMaxListedEvents) {
      mutes_.push_back({tick.tick, 1});
    } else {
      is_truncated_ = true;
    }
  }
  ++tick_count_;
  if (tick.healthy_voters) track_voters(*tick.healthy_voters, tick.tick, rig);
  SurfaceSet received;
  SurfaceSet presented;
  for (const ClassifiedRecord& record : tick.records) {
    if (!rig.has_node(record.player) || rig.get_role(record.player) != Role::kPlayer) continue;
    const PlayerPresence current{tick.tick, tick_count_};
    auto& presence = presences_.try_emplace(record.player, current).first->second;
    if (auto event = describe_absence(record.player, presence, true, rig))
      add_logged_event(*std::move(event));
    presence = current;
    received.insert(rig.get_surface(record.player));
    if (record.verdict == Verdict::kPresented) presented.insert(rig.get_surface(record.player));
  }
  std::erase_if(blank_starts_, [&](const auto& entry) { return presented.contains(entry.first); });
  (rig.get_all_surfaces() - presented).visit_members([&](SurfaceId surface) {
    const std::pair key(surface, blank_starts_.try_emplace(surface, tick.tick).first->second);
    // The verifier does not list the interval of each surface's start-up.
    if (received.contains(surface) &&
        (unusable_tick_counts_.size() < kMaxListedEvents + (2 * rig.surfaces.size()) ||
         unusable_tick_counts_.contains(key)))
      ++unusable_tick_counts_[key];
  });
}

void ShowEventCollector::track_voters(std::uint8_t healthy_voters, ShowFrame tick, const Rig& rig) {
  const auto end_failure = [&](std::optional<NodeId> voter, ShowFrame end_tick) {
    const auto failure = voter_failure_starts_.extract(voter);
    if (!failure) return;
    if (auto event = describe_voter_failure(voter, failure.mapped(), end_tick, true, rig))
      add_logged_event(*std::move(event));
  };
  // The outage of a sink has an event of its own.
  if (const ShowFrame expected = std::exchange(last_tick_, tick) + 1; tick != expected)
    end_failure(std::nullopt, expected);
  if (healthy_voters == 0) {
    voter_failure_starts_.try_emplace(std::nullopt, tick);
    return;
  }
  end_failure(std::nullopt, tick);
  for (NodeId voter; voter.value < rig.voter_count; ++voter) {
    if (VoterSet(healthy_voters)[voter.value]) {
      end_failure(voter, tick);
    } else {
      voter_failure_starts_.try_emplace(voter, tick);
    }
  }
}

std::optional<ShowEvent> ShowEventCollector::describe_absence(NodeId player,
                                                              const PlayerPresence& presence,
                                                              bool has_returned,
                                                              const Rig& rig) const {
  const auto absent_count = tick_count_ - presence.tick_count - (has_returned ? 1 : 0);
  if (absent_count * rig.frame_rate.get_period() < 1s) return std::nullopt;
  return ShowEvent{presence.last_tick + 1,
                   fmt::format("player {} down or unreachable {}", rig.get_node_name(player),
                               has_returned ? "for " + format_tick_duration(absent_count, rig)
                                            : "until the end")};
}

void ShowEventCollector::add_request(const verify::LoggedRequest& logged, const Rig& rig) {
  const Request& request = logged.stamped.request;
  if (const auto* rig_change = std::get_if<RigChange>(&request.command);
      rig_change != nullptr && !logged.refused && !rig_change->description.empty()) {
    add_logged_event(
        {logged.stamped.received_frame,
         fmt::format("Rig revision {}: {}", rig_change->revision, rig_change->description)});
  }
  const auto* change = std::get_if<ServiceChange>(&request.command);
  if (change == nullptr || logged.refused) return;
  add_logged_event({logged.stamped.received_frame,
                    fmt::format("{} {} {}", rig.surfaces.at(change->surface.value).name,
                                change->in_service ? "returned to service" : "taken out of service",
                                request.request_id.empty() ? "automatically" : "by an operator")});
}

void ShowEventCollector::add_logged_event(ShowEvent event) {
  if (logged_events_.size() < kMaxListedEvents) {
    logged_events_.push_back(std::move(event));
  } else {
    is_truncated_ = true;
  }
}

void ShowEventCollector::add_blank_events(const TickFigures& ticks, const Rig& rig,
                                          std::vector<ShowEvent>& events) const {
  // Surfaces with the same first tick, tick count and cause share an event.
  std::map<std::tuple<ShowFrame, std::int64_t, bool>, SurfaceSet> groups;
  for (const auto& [surface, first_tick, tick_count] : ticks.blank_intervals) {
    const auto unusable = unusable_tick_counts_.find({surface, first_tick});
    const bool had_records =
        unusable != unusable_tick_counts_.end() && 2 * unusable->second >= tick_count;
    groups[{first_tick, tick_count, had_records}].insert(surface);
  }
  for (const auto& [key, surfaces] : groups) {
    const auto [first_tick, tick_count, had_records] = key;
    // The late record of a short interval may arrive after it.
    const char* cause = had_records || tick_count * rig.frame_rate.get_period() < 100ms
                            ? "no player delivered a usable frame in time"
                            : "both players were down or unreachable";
    events.push_back(
        {first_tick, fmt::format("{} black for {}: {}", format_surface_names(surfaces, rig),
                                 format_tick_duration(tick_count, rig), cause)});
  }
}

std::vector<ShowEvent> ShowEventCollector::list_events(const VerificationReport& verification,
                                                       const Rig& rig) const {
  auto events = logged_events_;
  add_blank_events(verification.ticks, rig, events);
  for (const auto& [player, presence] : presences_) {
    if (auto event = describe_absence(player, presence, false, rig))
      events.push_back(*std::move(event));
  }
  for (const auto& [voter, first_tick] : voter_failure_starts_) {
    if (auto event = describe_voter_failure(voter, first_tick, last_tick_ + 1, false, rig))
      events.push_back(*std::move(event));
  }
  for (const auto& [first_tick, tick_count] : mutes_)
    events.push_back({first_tick, "outputs muted for " + format_tick_duration(tick_count, rig)});
  for (const RecordingGap& gap : verification.ticks.gaps)
    events.push_back({gap.last_tick, describe_gap(gap, rig)});
  for (const SinkExclusion& exclusion : verification.exclusions)
    events.push_back({exclusion.frame, describe_exclusion(exclusion, rig)});
  std::ranges::stable_sort(events, {}, &ShowEvent::frame);
  return events;
}

bool ShowEventCollector::is_truncated(const VerificationReport& verification) const {
  const TickFigures& ticks = verification.ticks;
  return is_truncated_ || ticks.blank_interval_count > std::ssize(ticks.blank_intervals) ||
         ticks.gap_count > std::ssize(ticks.gaps) ||
         verification.exclusion_count > verification.exclusions.size();
}

}  // namespace cuelock::report
