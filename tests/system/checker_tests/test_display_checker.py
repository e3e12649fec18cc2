"""The checks of a sink pair pass on a correct record and fail on a corrupted one."""

import pytest

from checker.record import SinkLog, SinkOutput
from checker_tests import test_checker
from checker_tests.test_list_checker import list_failed_checks

EXCLUSION_TICK = 150
FIRST_EPOCH, SECOND_EPOCH = (1, 2), (1, 9)
record = test_checker.record


def split_into_sink_logs(record):
    """The backup has lower player epochs, and excludes the main, which continues."""
    numbers = range(test_checker.TICK_COUNT)
    main = SinkLog("sink", record.sink_runs, [row._replace(sink="sink") for row in record.rows])
    backup_rows = [row._replace(sink="sink-1", epoch=row.epoch - 2) for row in record.rows]
    backup = SinkLog("sink-1", record.sink_runs, backup_rows)
    main.assertions = [(0, FIRST_EPOCH)]
    backup.assertions = [(0, FIRST_EPOCH), (EXCLUSION_TICK, SECOND_EPOCH)]
    main.outputs = dict.fromkeys(numbers, SinkOutput(FIRST_EPOCH, 0))
    backup.outputs = main.outputs | dict.fromkeys(
        numbers[EXCLUSION_TICK:], SinkOutput(SECOND_EPOCH, 0)
    )
    record.sink_logs = [main, backup]
    record.rows = [row for row in main.rows if row.tick < EXCLUSION_TICK]
    record.rows += [row for row in backup.rows if row.tick >= EXCLUSION_TICK]
    return main, backup


def edit_tick(log, tick, **fields):
    log.rows = [row._replace(**fields) if row.tick == tick else row for row in log.rows]


def delay_main(main, _backup):
    main.outputs[50] = SinkOutput(FIRST_EPOCH, test_checker.FRAME_NS + 1)


@pytest.mark.parametrize(
    "expected_checks, corrupt_logs",
    [
        (set(), lambda main, _: edit_tick(main, EXCLUSION_TICK, content_hash=0)),
        ({"wrong_content_hash"}, lambda _, backup: edit_tick(backup, 50, content_hash=0)),
        ({"epoch_decreased"}, lambda main, _: edit_tick(main, 200, epoch=2)),
        ({"wrong_display_selection"}, lambda _, backup: edit_tick(backup, 50, muted=True)),
        ({"wrong_display_selection"}, lambda _, backup: backup.assertions.append((99, (1, 5)))),
        ({"wrong_display_selection"}, delay_main),
        ({"sink_epoch_not_asserted"}, lambda main, _: main.assertions.clear()),
    ],
)
def test_corruption_of_a_sink_log(record, expected_checks, corrupt_logs):
    corrupt_logs(*split_into_sink_logs(record))
    assert list_failed_checks(record) == expected_checks
