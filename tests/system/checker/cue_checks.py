"""Checks of the consoles' history against the exported cues. Each yields violations."""

from bisect import bisect_right
from collections import Counter
from itertools import pairwise

from .panic_checks import check_panic_refusals
from .playback import quantize_opacity
from .record import Violation, get_operation
from .request_scopes import RequestScopes, check_repeated_retries, check_stale_replies
from .ticks import find_outages

# A voter's estimate of the show clock can be on the other side of a frame boundary.
CLOCK_TOLERANCE_FRAMES = 1
# How long after a surface has returned the leader may still treat it as dark.
SURFACE_STATE_AGE_S = 2
# How long after its first tick the state of a restarted sink may be unknown to the leader.
SINK_STATE_AGE_S = 0.25
# The value of `final` for each reason with which a well-formed request can be refused.
REFUSAL_FINALITY = {
    "too_late": True,
    "surface_dark": True,
    "unknown_target": True,
    "cancel_too_late": True,
    "media_missing": True,
    "unknown_asset": True,
    "asset_in_use": True,
    "superseded": False,
    "media_switch_refused": True,
    "unknown_cue": True,
    "end_of_list": True,
    "duplicate_go": True,
    "console_not_followed": True,
    "ambiguous_retry": True,
    "earlier_go_refused": True,
    "cancelled_by_panic": True,
    "panic_superseded": True,
    "manifest_missing": False,
    "no_quorum": False,
    "sink_unavailable": False,
    "recovering": False,
    "overloaded": False,
}


def normalize_actions(actions):
    return [
        {"loop": False, "position_frames": 0}
        | action
        | {"surfaces": sorted(action["surfaces"])}
        | ({"opacity": quantize_opacity(action["opacity"])} if "opacity" in action else {})
        for action in actions
    ]


def find_acknowledged_cues(record):
    """Returns one acknowledgement for each request id of a cue, activation or command."""
    return {
        attempt.request_id: attempt.reply
        for attempt in record.attempts
        if attempt.status == "acknowledged" and attempt.is_exportable
    }


def check_evidence(record, ticks):
    acknowledged_count = len(find_acknowledged_cues(record))
    if acknowledged_count < record.min_acknowledged_count:
        yield Violation("too_few_cues", f"{acknowledged_count} < {record.min_acknowledged_count}")
    last_frame = max((cue["assigned_frame"] for cue in record.cues), default=0)
    surfaces = {
        row.surface for tick in ticks if tick.number >= last_frame for row in tick.presented_rows
    }
    if missing_surfaces := set(record.surfaces) - surfaces:
        yield Violation("last_cue_not_presented", f"frame {last_frame} on {missing_surfaces}")


def find_cancelled_keys(record, released, get_key):
    """Returns the targets of cancels, and the requests that were still scheduled at a panic."""
    panics = [cue for cue in record.cues if get_operation(cue).get("verb") == "panic"]
    groups, target_keys = record.group_attempts(), set()
    for cancel in released:
        # The target is the latest entry with the id, which may be of an earlier performance.
        keys = [
            get_key(target.request_id, target.reply)
            for target in groups.get(cancel.request.get("target_request_id"), [])
            if target.is_released and target.reply["log_index"] <= cancel.reply["log_index"]
        ]
        target_keys.update(sorted(keys)[-1:])
    return target_keys | {
        get_key(attempt.request_id, attempt.reply)
        for attempt in released
        if attempt.is_exportable
        for panic in panics
        if attempt.reply["log_index"] < panic["log_index"]
        and attempt.reply["assigned_frame"] > panic["assigned_frame"]
    }


def check_released_cues(record, _ticks):
    get_key = RequestScopes(record).get_key
    exported = {get_key(cue["request_id"], cue): cue for cue in record.cues}
    released = [attempt for attempt in record.attempts if attempt.is_released]
    cancelled_keys = find_cancelled_keys(record, released, get_key)
    for key in cancelled_keys & exported.keys():
        yield Violation("cancelled_cue_ran", str(key))
    for attempt in released:
        key = get_key(attempt.request_id, attempt.reply)
        if not attempt.is_exportable or key in cancelled_keys:
            continue
        cue = exported.get(key)
        if cue is None:
            yield Violation("cue_lost", str(attempt))
        elif any(cue[key] != attempt.reply[key] for key in ("log_index", "assigned_frame")):
            yield Violation("cue_moved", f"{attempt} was exported as {cue}")


def check_majority(record, _ticks):
    for request_id in find_acknowledged_cues(record):
        voters = [voter for voter, ids in record.stored_ids.items() if request_id in ids]
        if 2 * len(voters) <= len(record.stored_ids):
            yield Violation("cue_not_on_majority", f"{request_id} is only on {voters}")


def get_verb_and_list(operation):
    return operation.get("verb"), operation.get("list")


def check_exported_cues(record, _ticks):
    get_key = RequestScopes(record).get_key
    for key, run_count in Counter(get_key(cue["request_id"], cue) for cue in record.cues).items():
        if run_count > 1:
            yield Violation("cue_ran_twice", str(key))
    groups = record.group_attempts()
    for request_id, run_count in Counter(cue["request_id"] for cue in record.cues).items():
        if run_count > max(1, sum(item.status != "refused" for item in groups.get(request_id, []))):
            yield Violation("cue_ran_twice", f"{request_id} ran more often than it was sent")
    unanswered = [get_verb_and_list(attempt.operation) for attempt in record.unanswered_attempts]
    for cue in record.cues:
        attempts = groups.get(cue["request_id"])
        if not attempts:
            if (command := get_verb_and_list(get_operation(cue))) in unanswered:
                unanswered.remove(command)
            else:
                yield Violation("unsent_cue_ran", str(cue))
            continue
        refusals = [attempt for attempt in attempts if attempt.status == "refused"]
        refused_keys = {get_key(item.request_id, item.reply) for item in refusals if item.is_final}
        if len(refusals) == len(attempts) or get_key(cue["request_id"], cue) in refused_keys:
            yield Violation("refused_cue_ran", str(attempts))
        request = attempts[0].request
        if normalize_actions(cue["actions"]) != normalize_actions(request.get("actions", [])):
            yield Violation("actions_differ", f"{request} was exported as {cue}")
        if cue.get("media_version") != request.get("media_version"):
            yield Violation("media_version_differs", f"{request} was exported as {cue}")


def check_replies(record, _ticks):
    get_key = RequestScopes(record).get_key
    for request_id, attempts in record.group_attempts().items():
        final_attempts = [attempt for attempt in attempts if attempt.is_final]
        replies = {get_key(request_id, attempt.reply): attempt.reply for attempt in final_attempts}
        if any(attempt.reply not in replies.values() for attempt in final_attempts):
            yield Violation("final_replies_differ", str(final_attempts))
        if not final_attempts and any(attempt.status != "refused" for attempt in attempts):
            yield Violation("outcome_unknown", str(attempts[-1]))
        for attempt in attempts:
            if attempt.status == "refused":
                if REFUSAL_FINALITY.get(attempt.reply["reason"]) != attempt.reply["final"]:
                    yield Violation("undocumented_refusal", str(attempt))


def has_operation(request_or_line, verb):
    return any(item.get("verb") == verb for item in request_or_line.get("operations", []))


def check_refusal_causes(record, _ticks):
    """`superseded` needs a panic, and `ambiguous_retry` an earlier attempt and a start."""
    attempts = record.attempts + record.unanswered_attempts
    panics = [attempt for attempt in attempts if has_operation(attempt.request, "panic")]
    requests = record.cues + [attempt.request for attempt in attempts]
    has_start = any(has_operation(request, "start_performance") for request in requests)
    groups = record.group_attempts()
    for attempt in record.attempts:
        reason = attempt.reply["reason"] if attempt.status == "refused" else None
        if reason == "superseded":
            # A later command on any node supersedes a panic, and only a panic any other request.
            is_justified = any(
                panic.voter == attempt.voter and panic.sent_at_ns < attempt.replied_at_ns
                for panic in panics
            )
        elif reason == "ambiguous_retry":
            is_justified = has_start and any(
                other is not attempt and other.sent_at_ns < attempt.replied_at_ns
                for other in groups[attempt.request_id]
            )
        else:
            continue
        if not is_justified:
            yield Violation("undocumented_refusal", f"no documented cause: {attempt}")


def check_reported_frames(record, ticks):
    tick_starts = [tick.start_ns for tick in ticks]
    for attempts in record.group_attempts().values():
        attempt = next((attempt for attempt in attempts if attempt.is_released), None)
        if attempt is None or "in_service" in attempt.request:
            continue
        request, reply = attempt.request, attempt.reply
        received_frame = reply["received_frame"]
        delay_frames = request.get("delay_frames", record.lead_frames)
        if reply["requested_frame"] != request.get("at_frame", received_frame + delay_frames):
            yield Violation("wrong_requested_frame", str(attempt))
        deferral_frames = reply["assigned_frame"] - reply["requested_frame"]
        if not 0 <= deferral_frames <= request.get("max_delay_frames", 60):
            yield Violation("assigned_frame_out_of_range", str(attempt))
        before = bisect_right(tick_starts, attempts[0].sent_at_ns) - 1
        after = bisect_right(tick_starts, attempt.replied_at_ns)
        if before >= 0 and received_frame < ticks[before].number - CLOCK_TOLERANCE_FRAMES:
            yield Violation("wrong_received_frame", f"sent in {ticks[before].number}: {attempt}")
        if after < len(ticks) and received_frame >= ticks[after].number + CLOCK_TOLERANCE_FRAMES:
            yield Violation("wrong_received_frame", f"done by {ticks[after].number}: {attempt}")


def check_immediate_order(record, _ticks):
    frames = {
        attempt.reply["log_index"]: attempt.reply["assigned_frame"]
        for attempt in record.attempts
        if attempt.is_released
        and attempt.is_exportable
        and not attempt.request.keys() & {"at_frame", "delay_frames"}
    }
    for previous, entry in pairwise(sorted(frames.items())):
        if entry[1] < previous[1]:
            yield Violation("immediate_cues_reordered", f"(index, frame) {previous}, {entry}")


def check_reported_surfaces(record, ticks):
    """A reply may name a surface as failed only if it lacked a frame shortly before or after."""
    groups = record.group_attempts()
    disabled_surfaces = {attempt.request.get("surface") for attempt in record.attempts}
    closed_ticks = {tick.number for tick in ticks}
    presented_ticks = {surface: set() for surface in record.surfaces}
    for tick in ticks:
        if not any(outage.is_sink_paused for outage in find_outages(record, tick)):
            for row in tick.presented_rows:
                presented_ticks[row.surface].add(tick.number)
    for attempts in groups.values():
        reply = next((attempt.reply for attempt in attempts if attempt.is_final), {})
        surfaces = set(reply.get("skipped_surfaces", [])) - disabled_surfaces
        surfaces.update(reply.get("dark_surfaces", []), reply.get("unconfirmed_surfaces", []))
        for surface in surfaces:
            first_frame = reply["received_frame"] - int(SURFACE_STATE_AGE_S * record.frame_rate)
            last_frame = reply.get("assigned_frame", reply["requested_frame"])
            replied_at_ns = next(item.replied_at_ns for item in attempts if item.is_final)
            index = bisect_right(ticks, replied_at_ns, key=lambda tick: tick.start_ns)
            last_frame = max([last_frame, *(tick.number for tick in ticks[index : index + 1])])
            lacking_frames = set(range(first_frame, last_frame + 1)) - presented_ticks[surface]
            if surface not in reply.get("skipped_surfaces", []):
                # An earlier outage of the sink is no evidence against a surface.
                recent_frame = reply["received_frame"] - SINK_STATE_AGE_S * record.frame_rate
                lacking_frames -= {
                    frame for frame in lacking_frames - closed_ticks if frame < recent_frame
                }
            if not lacking_frames:
                yield Violation("working_surface_reported", f"{surface}: {reply}")


def check_cut_offs(record, _ticks):
    groups = record.group_attempts()
    for cut_off in record.cut_offs:
        reply_count = 0
        for attempts in groups.values():
            if attempts[0].sent_at_ns < cut_off.start_ns:
                continue
            for attempt in attempts:
                if attempt.voter not in cut_off.voters or attempt.replied_at_ns > cut_off.end_ns:
                    break
                reply_count += attempt.reply is not None
                if attempt.is_released:
                    yield Violation("accepted_while_cut_off", str(attempt))
        if reply_count == 0:
            yield Violation("cut_off_not_exercised", str(cut_off))


CUE_CHECKS = (
    check_evidence,
    check_released_cues,
    check_majority,
    check_exported_cues,
    check_replies,
    check_refusal_causes,
    check_panic_refusals,
    check_stale_replies,
    check_repeated_retries,
    check_reported_frames,
    check_immediate_order,
    check_reported_surfaces,
    check_cut_offs,
)
