"""Checks of the refusals that keep the order of a panic and of playback."""

import json
import math
from typing import NamedTuple

from .cue_lists import FIRING_VERBS
from .record import Violation

MAX_PANIC_DELAY_NS = 100_000_000
# A voter forms a backlog only past this many unreleased actions, or units of 128 bytes.
MAX_BURST_COST = 10_000
COST_UNIT_BYTES = 128
PLAYBACK_VERBS = ("go", "start", "goto", "back", "arm_chase", "start_performance")


class LoggedRequest(NamedTuple):
    request: dict
    log_index: int
    # An upper bound for a request without a reply.
    received_frame: int
    has_run: bool
    attempts: list
    assigned_frame: int


def is_immediate(request):
    return not request.keys() & {"at_frame", "delay_frames"}


def has_verb(request, verbs):
    return any(operation.get("verb") in verbs for operation in request.get("operations", []))


def has_play(actions):
    return any(action["type"] == "play" for action in actions)


def starts_playback(request):
    return is_immediate(request) and (
        has_verb(request, PLAYBACK_VERBS) or has_play(request.get("actions", []))
    )


def has_started_playback(logged, frame):
    """A scheduled GO counts once its frame has passed."""
    is_played_go = has_verb(logged.request, FIRING_VERBS) and logged.assigned_frame <= frame
    return logged.has_run and (starts_playback(logged.request) or is_played_go)


def is_ended_by_panic(request):
    parts = [request, *request.get("operations", [])]
    actions = [action for part in parts for action in part.get("actions", [])]
    return not has_verb(request, ["panic"]) and (
        has_verb(request, PLAYBACK_VERBS)
        or has_play(actions)
        or (bool(actions) and not is_immediate(request))
    )


def list_logged_requests(record):
    groups = record.group_attempts()
    logged = {
        attempt.reply["log_index"]: LoggedRequest(
            attempt.request,
            attempt.reply["log_index"],
            attempt.reply["received_frame"],
            attempt.is_released,
            groups[attempt.request_id],
            attempt.reply.get("assigned_frame", math.inf),
        )
        for attempt in record.attempts
        # A request that was refused as `too_late` may have been stamped first.
        if attempt.is_released or (attempt.is_final and attempt.reply["reason"] == "too_late")
        if "received_frame" in attempt.reply
    }
    for cue in record.cues:
        if cue["request_id"] not in groups:
            received_frame = cue["assigned_frame"] - record.lead_frames
            logged[cue["log_index"]] = LoggedRequest(
                cue, cue["log_index"], received_frame, True, [], cue["assigned_frame"]
            )
    return list(logged.values())


def precedes_on_one_voter(first_attempts, second_attempts):
    voters = {attempt.voter for attempt in first_attempts + second_attempts}
    return (
        bool(first_attempts)
        and len(voters) == 1
        and first_attempts[-1].sent_at_ns < second_attempts[0].sent_at_ns
    )


def estimate_cost(request):
    """An upper bound, because JSON is longer than the stored encoding."""
    return max(1, len(request.get("actions", [])), len(json.dumps(request)) // COST_UNIT_BYTES)


def find_backlog_start(record, attempt):
    """The lowest log index of the backlog in which `attempt` may have waited, or infinity."""
    overlapping = [
        other
        for other in record.attempts
        if other.voter == attempt.voter
        and other.sent_at_ns <= attempt.replied_at_ns
        and other.replied_at_ns >= attempt.sent_at_ns
    ]
    if sum(estimate_cost(other.request) for other in overlapping) <= MAX_BURST_COST:
        return math.inf
    own = [
        other
        for other in overlapping
        if other.request.get("console") == attempt.request.get("console")
    ]
    # The head of a backlog may be answered before a later request joins it.
    start_ns = min(other.sent_at_ns for other in own)
    return min(
        (other.reply or {}).get("log_index", math.inf)
        for other in record.attempts
        if (other.voter, other.request.get("console"))
        == (attempt.voter, attempt.request.get("console"))
        and start_ns <= other.sent_at_ns <= attempt.sent_at_ns
    )


def check_panic_refusals(record, _ticks):
    """Each needs a request that is earlier in the log, and arrived over a frame later or is a panic
    after the head of the refused request's backlog."""
    logged, groups = list_logged_requests(record), record.group_attempts()
    backlog_starts = {}
    for attempt in record.attempts:
        reason = attempt.reply["reason"] if attempt.status == "refused" else None
        if reason not in ("cancelled_by_panic", "panic_superseded"):
            continue
        attempts = groups[attempt.request_id]
        later_requests = [
            other
            for other in logged
            if other.log_index < attempt.reply["log_index"]
            and other.received_frame > attempt.reply["received_frame"] + 1
        ]
        if reason == "cancelled_by_panic":
            is_justified = is_ended_by_panic(attempt.request) and any(
                has_verb(other.request, ["panic"])
                and not precedes_on_one_voter(other.attempts, attempts)
                for other in later_requests
            )
            if not is_justified and is_ended_by_panic(attempt.request):
                array = (attempt.voter, attempt.request.get("console"), attempt.sent_at_ns)
                if array not in backlog_starts:
                    backlog_starts[array] = find_backlog_start(record, attempt)
                is_justified = any(
                    has_verb(other.request, ["panic"])
                    and backlog_starts[array] < other.log_index < attempt.reply["log_index"]
                    and not precedes_on_one_voter(other.attempts, attempts)
                    for other in logged
                )
        else:
            delay_ns = attempt.replied_at_ns - attempts[0].sent_at_ns
            reply_frame = attempt.reply["received_frame"] + 1 + delay_ns // record.frame_ns
            is_justified = (
                has_verb(attempt.request, ["panic"])
                and delay_ns > MAX_PANIC_DELAY_NS
                and any(has_started_playback(other, reply_frame) for other in later_requests)
            )
        if not is_justified:
            yield Violation("unjustified_panic_refusal", str(attempt))
