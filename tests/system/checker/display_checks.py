"""Checks of a sink pair. The rows of the record are those of the displays."""

from copy import copy
from itertools import groupby

from .frame_checks import check_content, check_epochs
from .record import Violation
from .ticks import build_ticks


def is_current(record, log, tick_number):
    """Whether the displays accept this sink's output of the tick."""
    output = log.outputs.get(tick_number)
    asserted_epochs = [
        epoch
        for other_log in record.sink_logs
        for first_tick, epoch in other_log.assertions
        if first_tick <= tick_number
    ]
    return (
        output is not None
        and output.lateness_ns <= record.frame_ns
        and all(output.epoch >= epoch for epoch in asserted_epochs)
    )


def group_current_rows(record, log):
    return {
        number: list(rows)
        for number, rows in groupby(log.rows, lambda row: row.tick)
        if is_current(record, log, number)
    }


def check_selection(record, ticks):
    """Recomputes what each display showed from the sinks' own logs."""
    if not record.sink_logs:
        return
    current_rows = [group_current_rows(record, log) for log in record.sink_logs]
    displayed_rows = {tick.number: tick.rows for tick in ticks}
    for number in sorted(set(displayed_rows).union(*current_rows)):
        rows = [row for rows_by_tick in current_rows for row in rows_by_tick.get(number, [])]
        # The main's rows come first, and so overwrite the backup's.
        sources = {row.surface: row.sink for row in rows[::-1] if row.verdict == "presented"}
        is_muted = any(row.muted for row in rows)
        expected_rows = [
            row._replace(presented_at_ns=0, muted=is_muted)
            for row in rows
            if row.sink and row.sink == sources.get(row.surface)
        ]
        actual_rows = [
            row._replace(presented_at_ns=0)
            for row in displayed_rows.get(number, [])
            if row.verdict != "blank"
        ]
        if sorted(actual_rows) != sorted(expected_rows):
            detail = f"tick {number}: {set(actual_rows) ^ set(expected_rows)}"
            yield Violation("wrong_display_selection", detail)


def check_assertions(record, _ticks):
    for log in record.sink_logs:
        asserted_epochs = {epoch for _, epoch in log.assertions}
        for epoch in {output.epoch for output in log.outputs.values()} - asserted_epochs:
            yield Violation("sink_epoch_not_asserted", f"{log.name} has outputs of epoch {epoch}")


def check_each_sink(record, _ticks):
    """Each sink has its own fences, and an output that no display selected must be correct too."""
    for log in record.sink_logs:
        sink_record = copy(record)
        sink_record.rows, sink_record.sink_runs = log.rows, log.runs
        ticks = build_ticks(sink_record)
        yield from check_epochs(sink_record, ticks)
        yield from check_content(
            record, [tick for tick in ticks if is_current(record, log, tick.number)]
        )


DISPLAY_CHECKS = (check_selection, check_assertions, check_each_sink)
