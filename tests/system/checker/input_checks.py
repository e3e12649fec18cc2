"""Checks of duplicate GOs, faders and timecode. Each yields violations."""

import itertools
from collections import Counter, defaultdict

from .media_checks import get_pending_interval
from .playback import quantize_opacity
from .record import Violation

GROUP_WINDOW_NS = 500_000_000
DOUBLE_PRESS_WINDOW_NS = 100_000_000
# The documented jitter; rounding and the threshold of a trim add 1.5 frames.
TIMECODE_JITTER_NS = 25_000_000
TIMECODE_TOLERANCE_FRAMES = 1.5


def is_unnumbered_go(attempt):
    return attempt.operation.get("verb") == "go" and "cue_number" not in attempt.operation


def list_decided_gos(record):
    """Returns one final attempt for each GO without a cue number, in log order."""
    attempts = {
        attempt.reply["log_index"]: attempt
        for attempt in record.attempts
        if is_unnumbered_go(attempt) and attempt.is_final
    }
    return [attempts[log_index] for log_index in sorted(attempts)]


def get_duplicate_window_ns(record, first, second):
    """`second` is a GO without a cue number. Returns 0 if it cannot duplicate `first`."""
    consoles = {first.request.get("console"), second.request["console"]}
    if any(first.operation.get(key) != second.operation[key] for key in ("verb", "list")):
        return 0
    if len(consoles) == 1:
        return DOUBLE_PRESS_WINDOW_NS
    return GROUP_WINDOW_NS if consoles <= set(record.console_group) else 0


def check_fired_duplicates(record, _ticks):
    # The last GO of each console and list that fired, and the (log index, console) matches.
    fired_gos, matches = {}, set()
    for go in list_decided_gos(record):
        console = go.request["console"]
        for first in fired_gos.values():
            frame_count = abs(go.reply["received_frame"] - first.reply["received_frame"])
            if frame_count * 10**9 / record.frame_rate >= get_duplicate_window_ns(
                record, first, go
            ):
                continue
            match = (first.reply["log_index"], console)
            if go.is_released and match not in matches:
                yield Violation("duplicate_go_fired", f"{go} follows {first}")
            if go.reply.get("reason") == "duplicate_go" and first.request["console"] != console:
                matches.add(match)
        if go.is_released:
            fired_gos[console, go.operation["list"]] = go


def is_double_press(record, first, second):
    """Whether the same console's `first` fired an unnumbered GO on that list just before."""
    if not first.is_released or first.request.get("console") != second.request["console"]:
        return False
    if first.request_id == second.request_id:
        return False
    if any(operation["verb"] == "panic" for operation in second.request["operations"]):
        return False
    if first.reply["log_index"] >= second.reply["log_index"]:
        return False
    list_name = second.operation["list"]
    verbs = [
        None if "cue_number" in operation and operation["verb"] == "go" else operation["verb"]
        for operation in first.request.get("operations", [])
        if operation.get("list") == list_name
    ]
    # A GO directly after `set_playhead` names its cue.
    if not any(
        verb == "go" and previous != "set_playhead"
        for previous, verb in itertools.pairwise([None, *verbs])
    ):
        return False
    return all(
        abs(second.reply[key] - first.reply[key]) * 10**9
        <= DOUBLE_PRESS_WINDOW_NS * record.frame_rate
        for key in ("received_frame", "requested_frame")
    )


def check_refused_duplicates(record, _ticks):
    """Each duplicate needs an original, and one of another console serves only once."""
    groups = record.group_attempts()
    originals = [attempts for attempts in groups.values() if attempts[0].operation]
    originals += [[attempt] for attempt in record.unanswered_attempts]
    originals.sort(key=lambda attempts: attempts[-1].replied_at_ns)
    for go in list_decided_gos(record):
        if go.reply.get("reason") != "duplicate_go":
            continue
        start_ns, end_ns = get_pending_interval(groups[go.request_id])
        for attempts in originals:
            first, last = attempts[0], attempts[-1]
            window_ns = get_duplicate_window_ns(record, first, go)
            gap_ns = max(start_ns - last.replied_at_ns, first.sent_at_ns - end_ns)
            if first.request == go.request or not window_ns or gap_ns > window_ns + record.frame_ns:
                continue
            if first.request["console"] == go.request["console"]:
                break
            if (last.reply or {}).get("reason") != "duplicate_go":
                originals.remove(attempts)
                break
        else:
            # The original need not be the first operation of its request.
            if not any(is_double_press(record, attempt, go) for attempt in record.attempts):
                yield Violation("duplicate_without_original", str(go))


def check_faders(record, _ticks):
    levels = defaultdict(list)
    for line in record.generated_lines:
        for action in line["actions"]:
            for surface in action["surfaces"] if action["type"] == "level" else []:
                levels[surface, action["layer"]].append(quantize_opacity(action["level"]))
    for (surface, layer), values in levels.items():
        sent_values = iter(record.sent_levels.get(layer, []))
        if not all(value in sent_values for value, _ in itertools.groupby(values)):
            yield Violation("level_unsent_or_reordered", f"{surface}, layer {layer}: {values}")
    for surface, (layer, values) in itertools.product(record.surfaces, record.sent_levels.items()):
        if levels[surface, layer][-1:] != values[-1:]:
            yield Violation("last_level_lost", f"{surface}, layer {layer}: expected {values[-1]}")


def check_timecode(record, ticks):
    if record.timecode_interval is None:
        return
    start_ns, end_ns = record.timecode_interval
    tolerance_ns = TIMECODE_JITTER_NS + TIMECODE_TOLERANCE_FRAMES * record.frame_ns
    due_times = {
        (name, cue.number): start_ns + cue.trigger_ns
        for name, cues in record.cue_lists.items()
        for cue in cues
        if cue.trigger_ns is not None
    }
    lines = [line for line in record.list_cue_lines if not line["request_id"]]
    run_counts = Counter((line["list"], line["cue_number"]) for line in lines)
    for cue, due_ns in due_times.items():
        if run_counts[cue] > 1:
            yield Violation("timecode_cue_repeated", str(cue))
        if run_counts[cue] == 0 and due_ns < end_ns - tolerance_ns:
            yield Violation("timecode_cue_skipped", str(cue))
    for line in lines:
        ran_at_ns = ticks[0].start_ns + (line["assigned_frame"] - ticks[0].number) * record.frame_ns
        error_ns = ran_at_ns - due_times[line["list"], line["cue_number"]]
        if abs(error_ns) > tolerance_ns:
            yield Violation("wrong_timecode_frame", f"error of {error_ns:.0f} ns: {line}")


INPUT_CHECKS = (check_fired_duplicates, check_refused_duplicates, check_faders, check_timecode)
