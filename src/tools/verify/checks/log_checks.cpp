#include "verify/checks/log_checks.h"

#include <algorithm>

#include "base/invariant.h"
#include "config/cluster_file.h"
#include "wire/operation_codec.h"

namespace cuelock::verify {
namespace {

LogIndex find_last_common_index(const Log& left, const Log& right) {
  LogIndex index;
  for (; index < std::min(left.get_last_index(), right.get_last_index()); ++index) {
    const LogEntry& left_entry = left.get_entry(index + 1);
    const LogEntry& right_entry = right.get_entry(index + 1);
    if (left_entry.term != right_entry.term || left_entry.payload != right_entry.payload) break;
  }
  return index;
}

/// The highest release that the Outcome and Reschedule entries of `log` prove.
LogIndex find_logged_release(const Log& log) {
  LogIndex release_index;
  // The last Reschedule, and the release from which its round started.
  LogIndex reschedule_index;
  LogIndex round_release_index;
  for (LogIndex index(1); index <= log.get_last_index(); ++index) {
    const Operation operation = decode_entry(log.get_entry(index));
    if (const auto* outcome = std::get_if<Outcome>(&operation)) {
      release_index = std::max(release_index, outcome->last_index);
      // A round releases nothing without also releasing its Reschedule.
      if (outcome->last_index > round_release_index) {
        release_index = std::max(release_index, reschedule_index);
      }
    } else if (const auto* reschedule = std::get_if<Reschedule>(&operation)) {
      if (reschedule->sinks) {
        release_index = std::max(release_index, reschedule->sinks->release.index);
      } else if (!reschedule->is_release_unknown) {
        release_index = std::max(release_index, reschedule->release_index);
      }
      reschedule_index = index;
      round_release_index = reschedule->release_index;
    }
  }
  return release_index;
}

/// A voter that stopped before it was repaired may end in entries that never committed. They must
/// have other terms than the authoritative entries, and lie above every release that it knows.
bool is_divergent(const Log& log, Role role, const Log& authoritative, LogIndex common_index) {
  if (common_index == log.get_last_index()) return false;
  for (auto index = common_index + 1; index <= log.get_last_index(); ++index) {
    if (authoritative.contains(log.get_position(index))) return true;
  }
  return role == Role::kSink || find_logged_release(log) > common_index;
}

/// The log does not store lead_frames. A change of it needs a restart of the rig, which starts a
/// term and a sink run. All terms between two such restarts therefore have one value: the
/// configured one if any request shows it, and otherwise that of their first request.
std::map<Term, std::int64_t> infer_lead_frames(const VerifierInput& evidence,
                                               const LogInterpreter& interpreter,
                                               const std::set<ShowFrame>& sink_run_starts,
                                               ShowFrame first_omitted_tick) {
  if (!evidence.lead_may_differ) return {};
  const auto may_have_restarted = [&](ShowFrame earlier_frame, ShowFrame later_frame) {
    const auto start = sink_run_starts.upper_bound(earlier_frame);
    // Nothing is known about the time before the recording, or about omitted ticks.
    return start == sink_run_starts.begin() || later_frame >= first_omitted_tick ||
           (start != sink_run_starts.end() && *start <= later_frame);
  };
  std::map<Term, Term> first_terms;
  std::map<Term, std::int64_t> leads_by_first_term;
  Term first_term;
  ShowFrame previous_frame;
  for (const auto& [index, logged] : interpreter.get_requests()) {
    const StampedRequest& stamped = logged.stamped;
    if (!interpreter.has_run(logged) || !logged.is_timed() || !stamped.request.is_immediate())
      continue;
    const Term term = logged.position.term;
    if (!first_terms.contains(term) && may_have_restarted(previous_frame, stamped.assigned_frame))
      first_term = term;
    first_terms.emplace(term, first_term);
    previous_frame = stamped.received_frame;
    const std::int64_t lead = stamped.requested_frame - stamped.received_frame;
    if (lead == evidence.rig.lead_frames) leads_by_first_term[first_term] = lead;
    if (lead >= kMinLeadFrames && lead <= kMaxLeadFrames)
      leads_by_first_term.emplace(first_term, lead);
  }
  std::map<Term, std::int64_t> leads;
  for (const auto& [term, first] : first_terms) {
    if (leads_by_first_term.contains(first)) leads[term] = leads_by_first_term[first];
  }
  return leads;
}

bool has_valid_requested_frame(const StampedRequest& stamped, std::int64_t lead_frames) {
  const Request& request = stamped.request;
  return stamped.requested_frame ==
         request.at_frame.value_or(stamped.received_frame +
                                   request.delay_frames.value_or(lead_frames));
}

void check_frames(const LoggedRequest& logged, std::int64_t lead_frames,
                  VerificationReport& report) {
  const StampedRequest& stamped = logged.stamped;
  if (stamped.request.is_immediate()) report.cues.lead_frames.insert(lead_frames);
  if (!has_valid_requested_frame(stamped, lead_frames)) {
    report.add_violation(
        Check::kWrongRequestedFrame, "{}, received in frame {}, did not request frame {}",
        describe_request(logged), stamped.received_frame.value, stamped.requested_frame.value);
  }
  const auto delay = stamped.assigned_frame - stamped.requested_frame;
  if (delay < 0 || delay > stamped.request.max_delay_frames) {
    report.add_violation(Check::kAssignedFrameOutOfRange,
                         "{} has assigned_frame {}, requested_frame {} and max_delay_frames {}",
                         describe_request(logged), stamped.assigned_frame.value,
                         stamped.requested_frame.value, stamped.request.max_delay_frames);
  }
}

void check_cancel(const LoggedRequest& cancel, const LoggedRequest* target,
                  VerificationReport& report) {
  const auto& target_id = std::get<Cancel>(cancel.stamped.request.command).target_request_id;
  if (target == nullptr || !target->has_command<Cue>() ||
      target->stamped.request.request_id != target_id) {
    report.add_violation(Check::kInvalidCancel, "{} cancels index {}, which is not the cue {:?}",
                         describe_request(cancel), cancel.stamped.target_index.value, target_id);
  } else if (!target->refused && cancel.stamped.assigned_frame >= target->stamped.assigned_frame) {
    report.add_violation(Check::kInvalidCancel, "{} runs at frame {}, not before its target at {}",
                         describe_request(cancel), cancel.stamped.assigned_frame.value,
                         target->stamped.assigned_frame.value);
  }
}

bool plays_missing_frame(const Request& request, const MediaSwitch& media) {
  const auto* cue = std::get_if<Cue>(&request.command);
  return cue != nullptr && std::ranges::any_of(cue->actions, [&](const Action& action) {
           return action.type == ActionType::kPlay &&
                  action.position_frames >= media.get_frame_count(action.asset);
         });
}

/// A request is accepted or refused according to the media switch that precedes it in the log.
void check_media_decision(const LoggedRequest& logged, const MediaSwitch& initial_media,
                          const LogInterpreter& interpreter, VerificationReport& report) {
  const LoggedRequest* preceding = interpreter.find_request(logged.media_index);
  const MediaSwitch& media = preceding == nullptr
                                 ? initial_media
                                 : std::get<MediaSwitch>(preceding->stamped.request.command);
  const auto add_violation = [&](std::string_view description) {
    report.add_violation(Check::kWrongMediaDecision, "{} {} media version {}",
                         describe_request(logged), description,
                         format_media_version(media.version));
  };
  const bool frame_missing = plays_missing_frame(logged.stamped.request, media);
  if (logged.refusal_reason == RefusalReason::kUnknownAsset && !frame_missing &&
      !logged.has_command<TransportCommand>() && logged.is_timed()) {
    add_violation("was refused, but its assets are in");
  }
  if (!interpreter.has_run(logged) || !logged.is_timed()) return;
  if (frame_missing) add_violation("ran, but plays a frame that is not in");
  // A panic or a pause must not be lost with a switch on which it does not depend.
  const auto plays_media = [](TransportVerb verb) {
    return fires_cue(verb) || verb == TransportVerb::kActions || verb == TransportVerb::kAnchor;
  };
  if (logged.has_command<TransportCommand>() && !has_verb(logged.stamped.request, plays_media))
    return;
  if (preceding != nullptr && preceding->refused)
    add_violation("ran without the refused switch to");
}

void count_cue(const LoggedRequest& logged, const LogInterpreter& interpreter,
               CueFigures& figures) {
  if (logged.refused) ++figures.refused_count;
  if (!interpreter.has_run(logged)) return;
  ++figures.released_count;
  if (logged.acknowledged) ++figures.acknowledged_count;
  if (interpreter.is_cancelled(logged)) ++figures.cancelled_count;
  const auto delay = logged.stamped.assigned_frame - logged.stamped.requested_frame;
  if (delay > 0) ++figures.deferred_count;
  figures.max_deferral_frames = std::max(figures.max_deferral_frames, delay);
}

}  // namespace

const Log& select_authoritative_log(const ClusterLogs& logs) {
  CUELOCK_INVARIANT(!logs.voters.empty());
  const Log* latest = &*std::ranges::max_element(logs.voters, {}, &Log::get_last_position);
  for (const Log& log : logs.sinks) {
    if (log.get_last_position() > latest->get_last_position()) latest = &log;
  }
  return *latest;
}

LogIndex find_last_sink_index(const ClusterLogs& logs) {
  LogIndex index;
  for (const Log& log : logs.sinks) index = std::max(index, log.get_last_index());
  return index;
}

LogIndex find_stored_release(const ClusterLogs& logs) {
  return std::max(find_last_sink_index(logs), find_logged_release(select_authoritative_log(logs)));
}

LogIndex find_majority_index(const ClusterLogs& logs) {
  const Log& authoritative = select_authoritative_log(logs);
  std::vector<LogIndex> common_indexes(logs.voters.size());
  std::ranges::transform(logs.voters, common_indexes.begin(), [&](const Log& log) {
    return find_last_common_index(log, authoritative);
  });
  std::ranges::sort(common_indexes, std::greater());
  return common_indexes[common_indexes.size() / 2];
}

void check_log_agreement(const VerifierInput& evidence, VerificationReport& report) {
  const Log& authoritative = select_authoritative_log(evidence.logs);
  for (const NodeId node : evidence.rig.list_voters_and_sinks()) {
    const Role role = evidence.rig.get_role(node);
    const auto& logs = role == Role::kSink ? evidence.logs.sinks : evidence.logs.voters;
    const std::size_t index = role == Role::kSink ? evidence.rig.get_sink_index(node) : node.value;
    if (index >= logs.size()) continue;
    const Log& log = logs[index];
    const LogIndex common_index = find_last_common_index(log, authoritative);
    if (is_divergent(log, role, authoritative, common_index)) {
      report.add_violation(Check::kLogsDiverge,
                           "the log of {} differs from the most up-to-date log at index {}",
                           evidence.rig.get_node_name(node), common_index.value + 1);
    }
  }
}

void check_logged_requests(const VerifierInput& evidence, const LogInterpreter& interpreter,
                           const std::set<ShowFrame>& sink_run_starts, ShowFrame first_omitted_tick,
                           LogIndex majority_index, VerificationReport& report) {
  const Rig& rig = evidence.rig;
  const auto leads = infer_lead_frames(evidence, interpreter, sink_run_starts, first_omitted_tick);
  report.cues.release_index = interpreter.get_release_index();
  std::map<std::pair<std::int64_t, std::string_view>, LogIndex> index_by_request_id;
  const MediaSwitch initial_media = get_initial_media(rig);
  for (const auto& [index, logged] : interpreter.get_requests()) {
    if (!report.is_selected(index)) continue;
    if (logged.is_cue()) count_cue(logged, interpreter, report.cues);
    check_media_decision(logged, initial_media, interpreter, report);
    if (!interpreter.has_run(logged)) continue;

    const std::string& request_id = logged.stamped.request.request_id;
    const auto scope = interpreter.get_request_scope(logged.stamped.request, index);
    const auto [first, inserted] = index_by_request_id.try_emplace({scope, request_id}, index);
    if (!inserted && !request_id.empty()) {
      report.add_violation(Check::kRequestRanTwice, "{} had already run at index {}",
                           describe_request(logged), first->second.value);
    }
    if (!logged.is_timed()) continue;

    const auto lead = leads.find(logged.position.term);
    check_frames(logged, lead == leads.end() ? rig.lead_frames : lead->second, report);
    if (logged.has_command<Cancel>()) {
      check_cancel(logged, interpreter.find_request(logged.stamped.target_index), report);
    }
    if (index > majority_index) {
      report.add_violation(logged.acknowledged ? Check::kAcknowledgedWithoutMajority
                                               : Check::kReleasedWithoutMajority,
                           "{} is not on a majority of the voters' disks",
                           describe_request(logged));
    }
  }
}

}  // namespace cuelock::verify
