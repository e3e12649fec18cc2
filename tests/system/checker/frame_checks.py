"""Checks of the frame export that no host stall excuses. Each yields violations."""

import math
from itertools import pairwise

from .playback import Playback
from .record import Violation
from .ticks import estimate_clock_origin_ns, group_by_run

# The clock origins of the first and last ticks of a run must agree. 60 and 60000/1001 fps diverge
# by 1 ms per second.
RATE_SAMPLE_TICKS = 120
MAX_ORIGIN_DRIFT_NS = 1_000_000


def check_tick_order(record, ticks):
    for previous, tick in pairwise(ticks):
        is_gap_permitted = (
            tick.run_index != previous.run_index or record.sink_runs[tick.run_index].has_full_disk
        )
        if tick.number <= previous.number:
            yield Violation("tick_rewound", f"tick {tick.number} follows {previous.number}")
        elif tick.number > previous.number + 1 and not is_gap_permitted:
            yield Violation("tick_skipped", f"tick {tick.number} follows {previous.number}")


def check_agreement(record, ticks):
    expected_surfaces = sorted(record.surfaces)
    for tick in ticks:
        surfaces = [row.surface for row in tick.rows if row.verdict in ("presented", "blank")]
        if sorted(surfaces) != expected_surfaces:
            yield Violation("not_one_row_per_surface", f"tick {tick.number} has {surfaces}")
        if len({(row.show_frame, row.cue_sequence) for row in tick.presented_rows}) > 1:
            yield Violation("split_tick", str(tick.presented_rows))


def find_first_kept_frame(record, lines, run):
    """The first frame of the entries that were undecided when `run` ended, and not acknowledged."""
    released = [attempt for attempt in record.attempts if "assigned_frame" in (attempt.reply or {})]
    decided_index = max(
        (item.reply["log_index"] for item in released if item.replied_at_ns < run.end_ns), default=0
    )
    acknowledged = {item.reply["log_index"] for item in released if item.status == "acknowledged"}
    return min(
        (
            entry["assigned_frame"]
            for entry in lines + [attempt.reply for attempt in released]
            if entry["log_index"] > decided_index and entry["log_index"] not in acknowledged
        ),
        default=math.inf,
    )


def check_content(record, ticks):
    lines = record.execution_lines or record.cues + record.generated_lines
    playback = Playback(lines, record.media_versions, record.initial_version)
    kept_frames = [
        (run, find_first_kept_frame(record, lines, run))
        for run in record.sink_runs
        if run.may_revoke
    ]
    for tick in sorted(ticks, key=lambda tick: tick.number):
        playback.advance_to_frame(tick.number)
        may_lack_entry = any(
            tick.start_ns < run.end_ns and tick.number >= frame for run, frame in kept_frames
        )
        hashes = {surface: playback.compute_content_hash(surface) for surface in record.surfaces}
        for row in tick.rows:
            if row.verdict not in ("presented", "standby"):
                continue
            if row.show_frame != tick.number:
                yield Violation("wrong_show_frame", str(row))
            if may_lack_entry and row.cue_sequence != playback.cue_sequence:
                continue
            if row.cue_sequence != playback.cue_sequence:
                yield Violation("wrong_cue_sequence", f"{row}, expected {playback.cue_sequence}")
            if row.content_hash != hashes[row.surface]:
                yield Violation("wrong_content_hash", f"{row}, expected {hashes[row.surface]}")


def check_epochs(_record, ticks):
    last_presented = {}
    for tick in ticks:
        for row in tick.presented_rows:
            previous, run_index = last_presented.get((row.surface, row.sink), (row, tick.run_index))
            if row.epoch < previous.epoch:
                yield Violation("epoch_decreased", f"{row} follows {previous}")
            if row.epoch == previous.epoch and row.node != previous.node:
                yield Violation("epoch_shared", f"{row} follows {previous}")
            if row.epoch == previous.epoch and run_index != tick.run_index:
                yield Violation("epoch_reused_after_restart", f"{row} follows {previous}")
            if row.epoch % 2 != row.node.endswith("-a"):
                yield Violation("wrong_epoch_parity", str(row))
            last_presented[row.surface, row.sink] = (row, tick.run_index)


def check_show_clock(record, ticks):
    previous_origin_ns = None
    for run_index, run_ticks in group_by_run(ticks).items():
        if len(run_ticks) >= 2 * RATE_SAMPLE_TICKS:
            first_ns = estimate_clock_origin_ns(run_ticks[:RATE_SAMPLE_TICKS], record.frame_ns)
            last_ns = estimate_clock_origin_ns(run_ticks[-RATE_SAMPLE_TICKS:], record.frame_ns)
            if abs(last_ns - first_ns) > MAX_ORIGIN_DRIFT_NS:
                yield Violation("wrong_frame_rate", f"drift of {last_ns - first_ns:.0f} ns")
        origin_ns = estimate_clock_origin_ns(run_ticks, record.frame_ns)
        if previous_origin_ns is not None and not record.sink_runs[run_index].starts_era:
            step_ns = origin_ns - previous_origin_ns
            if abs(step_ns) > record.frame_ns / 2:
                yield Violation("show_clock_stepped", f"by {step_ns:.0f} ns in run {run_index}")
        previous_origin_ns = origin_ns


FRAME_CHECKS = (check_tick_order, check_agreement, check_content, check_epochs, check_show_clock)
