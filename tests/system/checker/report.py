"""Runs every check on a record."""

from collections import Counter
from copy import copy
from dataclasses import dataclass
from functools import cache

from .continuity import analyze_continuity
from .cue_checks import CUE_CHECKS, find_acknowledged_cues
from .display_checks import DISPLAY_CHECKS
from .frame_checks import FRAME_CHECKS
from .input_checks import INPUT_CHECKS
from .list_checks import LIST_CHECKS
from .media_checks import MEDIA_CHECKS
from .sink_checks import SINK_CHECKS
from .ticks import build_ticks

MAX_EXAMPLE_COUNT = 3
MAX_EXAMPLE_LENGTH = 1500


@dataclass
class Report:
    violations: list
    ticks: list
    # Counts that can be summed over shows.
    totals: Counter
    max_deferral_frames: int

    def format_violations(self):
        lines = []
        for check, count in Counter(violation.check for violation in self.violations).items():
            details = [detail for name, detail in self.violations if name == check]
            lines.append(f"{check}: {count}")
            lines += [f"  {detail[:MAX_EXAMPLE_LENGTH]}" for detail in details[:MAX_EXAMPLE_COUNT]]
        return "\n".join(lines)


def check_record(record):
    # No check changes the record, so they share one grouping of its attempts.
    group_attempts = cache(record.group_attempts)
    record = copy(record)
    record.group_attempts = group_attempts
    ticks = build_ticks(record)
    continuity = analyze_continuity(record, ticks)
    checks = CUE_CHECKS + FRAME_CHECKS + MEDIA_CHECKS + LIST_CHECKS + INPUT_CHECKS + SINK_CHECKS
    checks += DISPLAY_CHECKS
    violations = [item for check in checks for item in check(record, ticks)]
    deferrals = [
        reply["assigned_frame"] - reply["requested_frame"]
        for reply in find_acknowledged_cues(record).values()
    ]
    refused_ids = {
        attempt.request_id
        for attempt in record.attempts
        if attempt.status == "refused" and attempt.is_final
    }
    totals = Counter(
        acknowledged=len(deferrals),
        list_cues=len(record.list_cue_lines),
        deferred=sum(deferral > 0 for deferral in deferrals),
        refused=len(refused_ids),
        ticks=len(ticks),
        stall_ms=sum(end_ns - start_ns for start_ns, end_ns in record.stalls) // 10**6,
        takeovers=len(continuity.takeover_blank_counts),
    )
    totals.update(f"takeovers_with_{count}_blanks" for count in continuity.takeover_blank_counts)
    totals.update(continuity.counts)
    return Report(violations + continuity.violations, ticks, totals, max(deferrals, default=0))
