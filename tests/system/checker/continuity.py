"""Classifies blank and late ticks. These are the only defects that a host stall can excuse."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from .record import Violation
from .ticks import find_outages, group_by_run, sum_stalled_ns

# Frame F is rendered during tick F-1 from a release that was latched during tick F-2.
STALL_WINDOW_FRAMES = 2


@dataclass
class Continuity:
    violations: list = field(default_factory=list)
    # Blank rows and late ticks, by cause.
    counts: Counter = field(default_factory=Counter)
    # For each takeover, the blank ticks before it outside outages, with those in host stalls.
    takeover_blank_counts: list = field(default_factory=list)


def find_blank_cause(record, tick, surface):
    if any(surface in outage.surfaces for outage in find_outages(record, tick)):
        return "blanks_in_outages"
    window_start_ns = tick.start_ns - STALL_WINDOW_FRAMES * record.frame_ns
    if sum_stalled_ns(record.stalls, window_start_ns, tick.start_ns) > 0:
        return "blanks_in_stalls"
    return "blanks_unexcused"


def classify_surface_blanks(record, surface, outputs, continuity):
    """`outputs` has the (tick, presented or blank row) pairs of `surface` in one sink run."""
    previous = None
    blank_count = 0
    unexcused_ticks = []
    for index, (tick, row) in enumerate(outputs):
        if row.verdict == "blank":
            cause = "blanks_at_start" if not previous else find_blank_cause(record, tick, surface)
            continuity.counts[cause] += 1
            blank_count += cause in ("blanks_in_stalls", "blanks_unexcused")
            if cause == "blanks_unexcused":
                unexcused_ticks.append(tick.number)
            continue
        # The epochs of two sinks are unrelated.
        is_takeover = previous is not None and (
            row.epoch != previous.epoch if row.sink == previous.sink else row.node != previous.node
        )
        # The blank ticks of a takeover inside a gap of the frame log are unknown.
        if is_takeover and tick.number == outputs[index - 1][0].number + 1:
            continuity.takeover_blank_counts.append(blank_count)
        if len(unexcused_ticks) > (record.max_takeover_blank_ticks if is_takeover else 0):
            check = "slow_takeover" if is_takeover else "blank_without_takeover"
            continuity.violations.append(Violation(check, f"{surface}, ticks {unexcused_ticks}"))
        previous, blank_count, unexcused_ticks = row, 0, []
    if unexcused_ticks:
        detail = f"{surface}, ticks {unexcused_ticks}"
        continuity.violations.append(Violation("blank_without_takeover", detail))


def classify_late_ticks(record, ticks, continuity):
    frame_ns = record.frame_ns
    for tick in ticks:
        lateness_ns = tick.closed_at_ns - tick.start_ns
        if lateness_ns <= frame_ns:
            continue
        stalled_ns = sum_stalled_ns(record.stalls, tick.start_ns, tick.closed_at_ns)
        if any(outage.is_sink_paused for outage in find_outages(record, tick)):
            continuity.counts["late_ticks_in_outages"] += 1
        elif lateness_ns - stalled_ns <= frame_ns:
            continuity.counts["late_ticks_in_stalls"] += 1
        else:
            detail = f"tick {tick.number}: {lateness_ns:.0f} ns late, {stalled_ns:.0f} ns stalled"
            continuity.violations.append(Violation("late_tick", detail))


def analyze_continuity(record, ticks):
    continuity = Continuity()
    for run_ticks in group_by_run(ticks).values():
        outputs = defaultdict(list)
        for tick in run_ticks:
            for row in tick.rows:
                if row.verdict in ("presented", "blank"):
                    outputs[row.surface].append((tick, row))
        for surface, surface_outputs in outputs.items():
            classify_surface_blanks(record, surface, surface_outputs, continuity)
    classify_late_ticks(record, ticks, continuity)
    return continuity
