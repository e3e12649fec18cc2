#include "sequencer/round_planner.h"

#include <algorithm>

namespace cuelock {
namespace {

/// The leader asks every sink for a report each 20 ms.
constexpr Duration kMaxSinkReportAge = 100ms;
/// A member that reports for this long that it cannot hold is excluded.
constexpr Duration kMaxHoldOutage = 10ms;
/// How long a rig in which no node has the show time waits for a member.
constexpr Duration kColdStartTimeout = 3s;
/// As for an optional surface without players. The exclusion of a last member ends its picture.
constexpr Duration kMaxLastMemberOutage = 100ms;

const MemberReport& get_member_report(NodeId sink, const RoundInputs& inputs) {
  return inputs.reports.get_row(sink).get_member();
}

bool is_suspect(NodeId sink, const RoundInputs& inputs) {
  return has_sink(inputs.rig, inputs.evidence.verdict.silent_sinks, sink);
}

bool is_steady(NodeId sink, const RoundInputs& inputs) {
  return !is_suspect(sink, inputs) && !has_sink(inputs.rig, inputs.evidence.unsteady_sinks, sink);
}

bool is_reporting(NodeId sink, const RoundInputs& inputs) {
  const auto& row = inputs.reports.get_row(sink);
  return inputs.now - row.time < kMaxSinkReportAge &&
         !inputs.hosts.is_replaced(sink, row.report.sink_incarnation);
}

bool is_answering(NodeId sink, const RoundInputs& inputs) {
  return is_reporting(sink, inputs) && !is_suspect(sink, inputs);
}

bool has_current_report(NodeId sink, const RoundInputs& inputs) {
  return inputs.reports.get_row(sink).report.round == inputs.request_round;
}

bool needs_era(const RoundInputs& inputs) {
  if (inputs.previous.era == LogPosition()) return true;
  auto sinks = inputs.rig.list_sinks();
  // A sink that returns with the time is suspect for a while, but the others can follow it.
  std::erase_if(sinks, [&](NodeId sink) {
    return !is_answering(sink, inputs) &&
           !(is_reporting(sink, inputs) && get_member_report(sink, inputs).can_hold);
  });
  return !sinks.empty() && std::ranges::all_of(sinks, [&](NodeId sink) {
    return get_member_report(sink, inputs).needs_era;
  });
}

/// Without a player, a new era could only fence the picture of a member behind a partition.
bool is_cold_start(const RoundInputs& inputs) {
  return needs_era(inputs) && std::ranges::any_of(inputs.rig.list_sinks(), [&](NodeId sink) {
           return is_answering(sink, inputs) && get_member_report(sink, inputs).has_waiting_player;
         });
}

/// The member has lost its marker, or is declared off air: by the operator, or by its absence from
/// a cold start. The new era is muted, and its partner fences it, should it still be presenting.
bool is_lost(const SinkMember& member, const RoundInputs& inputs) {
  if (inputs.hosts.is_replaced(member.sink, member.id)) return true;
  const auto& row = inputs.reports.get_row(member.sink);
  if (is_suspect(member.sink, inputs) &&
      (row.time < inputs.evidence.force_time ||
       (inputs.now - std::max(row.time, row.hold_time) > kColdStartTimeout &&
        is_cold_start(inputs))))
    return true;
  return has_current_report(member.sink, inputs) &&
         get_member_report(member.sink, inputs).id != member.id;
}

bool is_lost(NodeId sink, const RoundInputs& inputs) {
  const auto* member = inputs.previous.find_member(sink);
  return member == nullptr || is_lost(*member, inputs);
}

bool are_both_roles_lost(const RoundInputs& inputs) {
  return is_lost(inputs.previous.arbiter, inputs) && is_lost(inputs.previous.witness, inputs);
}

/// Null unless `sink` has promised to do nothing more in the previous round.
const ReleaseReport* find_sealed_report(NodeId sink, const RoundInputs& inputs) {
  const auto* member = inputs.previous.find_member(sink);
  if (member == nullptr) return nullptr;
  const auto& row = inputs.reports.get_row(sink);
  const auto& report = row.get_member();
  const auto position = inputs.previous.position;
  const bool is_sealed = report.round == position
                             ? report.is_sealed
                             : report.round < position && report.promised_round >= position;
  return report.id == member->id && is_sealed ? &row.report : nullptr;
}

bool can_stay(const SinkMember& member, bool starts_era, const RoundInputs& inputs) {
  const auto& row = inputs.reports.get_row(member.sink);
  const bool has_reported = row.time != kDistantPast;
  const bool can_hold =
      starts_era || row.get_member().can_hold || inputs.now - row.hold_time < kMaxHoldOutage;
  return !is_suspect(member.sink, inputs) &&
         (!has_reported || (can_hold && row.get_member().id == member.id));
}

bool is_dispensable(std::size_t pair, const RoundInputs& inputs) {
  const bool is_dark = std::ranges::all_of(inputs.rig.list_pair_sinks(pair), [&](NodeId sink) {
    return inputs.previous.find_member(sink) == nullptr ||
           inputs.now - inputs.reports.get_row(sink).hold_time >= kMaxLastMemberOutage;
  });
  return is_dark &&
         std::ranges::all_of(
             (inputs.rig.get_pair_surfaces(pair) - inputs.out_of_service).to_vector(),
             [&](SurfaceId surface) { return inputs.rig.surfaces[surface.value].optional; });
}

/// Adds the members of `pair` to `round`, and sets its epoch.
void plan_pair(std::size_t pair, SinkRound& round, const RoundInputs& inputs) {
  const auto sinks = inputs.rig.list_pair_sinks(pair);
  const bool starts_era = round.era == round.position;
  std::size_t previous_count = 0;
  std::vector<SinkMember> surviving;
  std::vector<SinkMember> members;
  for (const auto sink : sinks) {
    const auto* member = inputs.previous.find_member(sink);
    if (member == nullptr) continue;
    ++previous_count;
    if (is_lost(*member, inputs)) continue;
    surviving.push_back(*member);
    if (can_stay(*member, starts_era, inputs)) members.push_back(*member);
  }
  // A silent sink may still be presenting, and no partner would fence it.
  if (members.empty() && !(is_dispensable(pair, inputs) && inputs.rig.get_pair_count() > 1))
    members = surviving;

  auto& epoch = round.epochs[pair];
  if (members.size() < previous_count) epoch = round.position;
  // A newcomer has no picture yet, so it must not be the first to assert the epoch.
  // A silent sole member is replaced in two rounds, so that its partner has a picture by then.
  const bool may_join = members.empty() ||
                        (epoch != round.position &&
                         (is_suspect(members.front().sink, inputs) ||
                          get_member_report(members.front().sink, inputs).asserted_epoch == epoch));
  for (const auto sink : sinks) {
    const auto& report = get_member_report(sink, inputs);
    if (may_join && std::ranges::count(members, sink, &SinkMember::sink) == 0 &&
        is_answering(sink, inputs) && (starts_era || report.can_hold))
      members.push_back({sink, report.id, round.position});
  }
  std::ranges::sort(members, {}, &SinkMember::sink);
  std::ranges::copy(members, std::back_inserter(round.members));
}

/// A role stays with its sink while that is steady. If possible, the two are in different racks and
/// pairs, and the witness is not in the leader's rack.
void assign_roles(SinkRound& round, const RoundInputs& inputs) {
  const auto& rig = inputs.rig;
  const auto& previous = inputs.previous;
  const auto find_best = [&](const auto& get_rank) {
    return std::ranges::max(round.members, {},
                            [&](const SinkMember& member) {
                              return std::tuple(!is_suspect(member.sink, inputs),
                                                get_rank(member.sink),
                                                member.joined_round != round.position);
                            })
        .sink;
  };
  const auto stays = [&](NodeId sink) {
    return round.find_member(sink)->joined_round != round.position;
  };
  round.arbiter = find_best([&](NodeId sink) {
    return std::tuple(stays(sink), is_steady(sink, inputs), sink == previous.arbiter,
                      sink == previous.witness);
  });
  round.witness = find_best([&](NodeId sink) {
    return std::tuple(sink != round.arbiter, rig.get_rack(sink) != rig.get_rack(round.arbiter),
                      rig.get_pair(sink) != rig.get_pair(round.arbiter), is_steady(sink, inputs),
                      rig.get_rack(sink) != rig.get_rack(inputs.leader), sink == previous.witness);
  });
}

}  // namespace

bool needs_seal(NodeId sink, const RoundInputs& inputs) {
  const auto& previous = inputs.previous;
  if (is_lost(sink, inputs)) return false;
  if (are_both_roles_lost(inputs)) return true;
  const auto is_available = [&](NodeId role) {
    return !is_lost(role, inputs) && !is_suspect(role, inputs);
  };
  // With both sealed, only a new round can end the doubt, so the loss of the quorum would blank.
  const bool replaces_arbiter = is_lost(previous.arbiter, inputs) ||
                                (!is_available(previous.arbiter) && is_available(previous.witness));
  return sink == (replaces_arbiter ? previous.witness : previous.arbiter);
}

std::optional<SealResult> find_seal_result(const RoundInputs& inputs) {
  const auto& previous = inputs.previous;
  // A sink that has not adopted the round has done nothing in it.
  const auto has_adopted = [&](const ReleaseReport& report) {
    return report.member->round == previous.position;
  };
  for (const auto sink : {previous.arbiter, previous.witness}) {
    const auto* report = find_sealed_report(sink, inputs);
    if (report == nullptr) continue;
    if (!has_adopted(*report)) return SealResult{previous.release};
    return SealResult{std::max({previous.release, report->release, report->member->proposal})};
  }
  if (!are_both_roles_lost(inputs)) return std::nullopt;

  SealResult result{previous.release, LogIndex(INT64_MAX)};
  for (const auto& member : previous.members) {
    if (is_lost(member, inputs)) continue;
    const auto* report = find_sealed_report(member.sink, inputs);
    if (report == nullptr) return std::nullopt;
    if (has_adopted(*report)) result.release = std::max(result.release, report->release);
    result.release_limit = std::min(*result.release_limit,
                                    has_adopted(*report) ? report->member->held.index : LogIndex());
  }
  return result;
}

SinkRound plan_round(LogPosition position, const RoundInputs& inputs) {
  SinkRound round{.position = position,
                  .epochs = inputs.previous.epochs,
                  .era = inputs.previous.era,
                  .clock_generation = inputs.previous.clock_generation};
  if (needs_era(inputs)) {
    round.era = position;
    // A single sink uses its host generation, and the sinks may know of a round that is lost.
    round.clock_generation = std::max(round.clock_generation, kMaxHostGeneration);
    for (const auto sink : inputs.rig.list_sinks()) {
      round.clock_generation =
          std::max(round.clock_generation, inputs.reports.get_row(sink).report.clock_generation);
    }
    ++round.clock_generation;
  }
  // The first round fences the single sink that the rig may have had before.
  round.epochs.resize(inputs.rig.get_pair_count(), position);
  for (std::size_t pair = 0; pair < round.epochs.size(); ++pair) plan_pair(pair, round, inputs);
  if (!round.members.empty()) assign_roles(round, inputs);
  return round;
}

RoundChange find_round_change(const RoundInputs& inputs) {
  const auto& previous = inputs.previous;
  if (find_sealed_report(previous.arbiter, inputs) != nullptr) return RoundChange::kClosed;
  const LogPosition position{previous.position.term, previous.position.index + 1};
  const auto round = plan_round(position, inputs);
  const auto& arbiter = get_member_report(previous.arbiter, inputs);
  const bool is_era_pending = previous.era == previous.position &&
                              (arbiter.round != previous.position || !arbiter.has_started_era);
  if (round.era == position && !is_era_pending) return RoundChange::kRequired;

  const auto is_joining = [&](NodeId sink) {
    return round.find_member(sink) != nullptr && previous.find_member(sink) == nullptr;
  };
  auto change = round.members == previous.members && round.witness == previous.witness
                    ? RoundChange::kNone
                    : RoundChange::kAdmission;
  for (const auto& member : previous.members) {
    if (find_sealed_report(member.sink, inputs) != nullptr) return RoundChange::kRequired;
    if (std::ranges::count(round.members, member) > 0) {
      if (is_suspect(member.sink, inputs) && is_joining(inputs.rig.get_partner_sink(member.sink)))
        return RoundChange::kRequired;
      continue;
    }
    if (!is_suspect(member.sink, inputs)) return RoundChange::kRequired;
    change = RoundChange::kSuspicion;
  }
  return change;
}

}  // namespace cuelock
