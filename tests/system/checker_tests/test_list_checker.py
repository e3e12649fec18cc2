"""Each check of cue lists, control inputs and sink commands fails on a corrupted record."""

import itertools
import struct
from dataclasses import replace
from fractions import Fraction

import pytest
import xxhash

from checker.record import Attempt, ListCue, Record, Row, SinkCommand, SinkRun
from checker.report import check_record

FRAME_NS = 20_000_000
TICK_COUNT = 100
MEDIA_HASHES = list(range(100, 110))
TARGET = {"surfaces": ["wall"], "layer": 0}
PLAY = {"type": "play", "asset": "clip", **TARGET}
CUE_LISTS = {
    "main": [
        ListCue("1", [PLAY], pre_wait_frames=2, continuation="auto-follow", post_wait_frames=1),
        ListCue("2", []),
        ListCue("3", []),
    ],
    "songs": [ListCue("1", [], trigger_ns=80 * FRAME_NS)],
}
# The GO is at frame 10, the pause lasts from 15 to 20, and the go to is at frame 60.
CLIP_POSITIONS = [None] * 12 + [0, 1, 2] + [3] * 5 + list(range(3, 10)) + [9] * 73
LEVEL_FRAME = 70
CUE_FRAMES = [12, 28, 60, LEVEL_FRAME, 80]
MUTED_TICKS = range(31, 41)
NO_FADE = {"from": 65535, "to": 65535, "at_frame": 0, "duration_frames": 0, "suspended": False}
RESTORED_LAYER = {
    **TARGET,
    **{"asset": "clip", "position_frames": 9, "at_frame": 60, "fade": NO_FADE},
    **dict.fromkeys(["loop", "paused", "suspended"], False),
}
GO = {"verb": "go", "list": "main"}


def make_rows(tick):
    position, opacity = CLIP_POSITIONS[tick], 65535 if tick < LEVEL_FRAME else 32768
    content = b""
    if position is not None:
        content = struct.pack("<5Q", 0, 0, position, opacity, MEDIA_HASHES[position])
    fields = (tick, sum(frame <= tick for frame in CUE_FRAMES), xxhash.xxh3_64_intdigest(content))
    return [
        Row(tick, tick * FRAME_NS, "wall", node, epoch, *fields, verdict, tick in MUTED_TICKS)
        for node, epoch, verdict in [("wall-a", 1, "presented"), ("wall-b", 2, "standby")]
    ]


def make_line(log_index, frame, actions=(), **fields):
    entry = {"request_id": str(log_index), "log_index": log_index, "assigned_frame": frame}
    return {**entry, "actions": list(actions), **fields}


def add_command(record, frame, operation, console="foh", reason=None, **resolution):
    """Adds a command whose log index and request id are its frame; exports it unless refused."""
    request = {"request_id": str(frame), "console": console, "operations": [operation]}
    reply = {"log_index": frame, "received_frame": frame - 3, "requested_frame": frame}
    if reason:
        reply.update(status="refused", reason=reason, final=True)
    else:
        reply.update(operation | resolution, status="acknowledged", assigned_frame=frame)
        record.cues.append(make_line(frame, frame, operations=[operation | resolution]))
    sent_at_ns = (frame - 3) * FRAME_NS + 1
    record.attempts.append(Attempt("voter-0", request, sent_at_ns, sent_at_ns + 1, reply))
    record.stored_ids["voter-0"].add(str(frame))


def add_sink_command(record, tick, verb, **body):
    time_ns = tick * FRAME_NS + 1
    record.sink_commands.append(SinkCommand(verb, body, time_ns, time_ns + 1, True))


@pytest.fixture
def record():
    record = Record(["wall"], Fraction(50), 3, {"initial": {"clip": MEDIA_HASHES}}, 1)
    record.rows = list(itertools.chain(*map(make_rows, range(TICK_COUNT))))
    record.sink_runs = [SinkRun(0, TICK_COUNT * FRAME_NS)]
    record.stored_ids = {"voter-0": set()}
    record.cue_lists, record.console_group = CUE_LISTS, ["foh", "backup"]
    record.min_command_counts = {("foh",): 4}
    record.sent_levels = {0: [65535, 32768]}
    record.timecode_interval = (0, TICK_COUNT * FRAME_NS)
    add_command(record, 10, GO, cue_number="1")
    add_command(record, 11, GO, "backup", reason="duplicate_go")
    add_command(record, 15, {"verb": "pause"})
    add_command(record, 20, {"verb": "resume"})
    add_command(record, 60, GO | {"verb": "goto", "cue_number": "3"}, layers=[RESTORED_LAYER])
    record.generated_lines = [
        make_line(10, 12, [PLAY], list="main", cue_number="1"),
        make_line(10, 28, list="main", cue_number="2"),
        make_line(60, 60, list="main", cue_number="3"),
        make_line(70, LEVEL_FRAME, [{"type": "level", "level": 0.5, **TARGET}]),
        make_line(1, 80, request_id="", list="songs", cue_number="1"),
    ]
    add_sink_command(record, MUTED_TICKS.start - 1, "mute")
    add_sink_command(record, MUTED_TICKS.stop - 1, "restore")
    return record


def list_failed_checks(record):
    return {violation.check for violation in check_record(record).violations}


def edit_operation(record, index, **fields):
    record.cues[index]["operations"][0].update(fields)


def repeat_line(record, index, **fields):
    record.generated_lines.append(record.generated_lines[index] | fields)


def load_main_list(record, log_index, *numbers):
    record.show_loads[log_index] = {"main": [ListCue(number, []) for number in numbers]}


FULL_LEVEL = {"type": "level", "level": 1, **TARGET}
LIST_CORRUPTIONS = [
    ("too_few_commands", lambda record: record.min_command_counts.update({("backup",): 1})),
    ("cue_lost", lambda record: record.cues.pop(0)),
    ("operation_differs", lambda record: add_command(record, 90, {"verb": "start_performance"})),
    ("cue_ran_twice", lambda record: record.cues.append(record.cues[0] | {"log_index": 12})),
    ("refused_cue_ran", lambda record: record.cues.append(make_line(11, 11, operations=[GO]))),
    ("operation_differs", lambda record: edit_operation(record, 1, verb="stop")),
    ("wrong_playhead", lambda record: add_command(record, 50, GO, cue_number="2")),
    ("wrong_playhead", lambda record: record.attempts[0].reply.update(cue_number="3")),
    ("operation_differs", lambda record: record.attempts[0].request["operations"].append(GO)),
    ("unknown_cue_accepted", lambda record: load_main_list(record, 50, "1", "2")),
    ("known_cue_refused", lambda record: add_command(record, 50, GO, reason="unknown_cue")),
    ("chain_cue_missing", lambda record: record.generated_lines.pop(1)),
    ("chain_cue_unexpected", lambda record: repeat_line(record, 1)),
    ("chain_cue_unexpected", lambda record: record.generated_lines[1].update(assigned_frame=23)),
    ("chain_cue_unexpected", lambda record: add_command(record, 25, {"verb": "panic"})),
    ("chain_actions_differ", lambda record: record.generated_lines[1].update(actions=[PLAY])),
    ("wrong_restored_layers", lambda record: edit_operation(record, -1, layers=[])),
    ("wrong_restored_state", lambda record: edit_operation(record, -1, layers=[TARGET])),
    ("wrong_content_hash", lambda record: add_command(record, 90, {"verb": "stop"})),
    ("duplicate_go_fired", lambda record: add_command(record, 14, GO, cue_number="3")),
    (
        "duplicate_go_fired",
        lambda record: (record.attempts.pop(1), add_command(record, 34, GO, "backup")),
    ),
    (
        "duplicate_without_original",
        lambda record: add_command(record, 30, GO, "backup", reason="duplicate_go"),
    ),
    ("level_unsent_or_reordered", lambda record: repeat_line(record, 3, actions=[FULL_LEVEL])),
    ("last_level_lost", lambda record: record.sent_levels[0].append(0)),
    ("timecode_cue_skipped", lambda record: record.generated_lines.pop()),
    ("timecode_cue_repeated", lambda record: repeat_line(record, -1)),
    ("wrong_timecode_frame", lambda record: record.generated_lines[-1].update(assigned_frame=83)),
    ("wrong_mute_state", lambda record: record.sink_commands.pop(0)),
    ("wrong_mute_state", lambda record: record.sink_commands.pop(1)),
    (
        "wrong_mute_state",
        lambda record: record.sink_runs.append(SinkRun(90 * FRAME_NS, starts_era=True)),
    ),
    ("takeover_ignored", lambda record: add_sink_command(record, 50, "takeover", player="wall-b")),
    (
        "drained_player_presented",
        lambda record: add_sink_command(record, 50, "drain", player="wall-a", drained=True),
    ),
]


def test_correct_record_passes(record):
    assert list_failed_checks(record) == set()


@pytest.mark.parametrize("check, corrupt_record", LIST_CORRUPTIONS)
def test_check_fails_even_in_a_stall(record, check, corrupt_record):
    corrupt_record(record)
    assert check in list_failed_checks(replace(record, stalls=[(0, TICK_COUNT * FRAME_NS)]))


def test_unanswered_osc_attempt_explains_only_one_command(record):
    record.unanswered_attempts = [replace(record.attempts[3], reply=None)]
    for frame, expected_checks in [(90, set()), (91, {"unsent_cue_ran"})]:
        record.cues.append(make_line(frame, frame, operations=[{"verb": "resume"}]))
        assert list_failed_checks(record) == expected_checks


@pytest.mark.parametrize("log_index, is_cancelled", [(59, False), (61, True)])
def test_panic_cancels_only_earlier_entries(record, log_index, is_cancelled):
    record.cues.append(make_line(log_index, 50, operations=[{"verb": "panic"}]))
    assert ("cancelled_cue_ran" in list_failed_checks(record)) == is_cancelled
    del record.cues[-2]
    assert ("cue_lost" in list_failed_checks(record)) != is_cancelled


@pytest.mark.parametrize("numbers, expected_number", [("435", "3"), ("425", "5"), ("45", "4")])
def test_load_moves_the_playhead_by_cue_number(record, numbers, expected_number):
    del record.cues[-1]
    load_main_list(record, 40, *numbers)
    for number in numbers:
        add_command(record, 50, GO, cue_number=number)
        assert ("wrong_playhead" in list_failed_checks(record)) == (number != expected_number)
        del record.cues[-1], record.attempts[-1]


@pytest.mark.parametrize("change_index, is_repeated", [(18, True), (25, False), (35, True)])
def test_request_id_runs_once_in_each_performance(record, change_index, is_repeated):
    add_command(record, change_index, {"verb": "end_performance"})
    add_command(record, 30, {"verb": "resume"})
    record.cues[-1]["request_id"] = record.attempts[-1].request["request_id"] = "20"
    assert ("cue_ran_twice" in list_failed_checks(record)) == is_repeated


@pytest.mark.parametrize("sent_frame, is_stale", [(21, False), (23, True)])
def test_answer_is_not_repeated_in_the_next_performance(record, sent_frame, is_stale):
    add_command(record, 25, {"verb": "start_performance"})
    (first,), time_ns = record.group_attempts()["20"], sent_frame * FRAME_NS
    record.attempts.append(replace(first, sent_at_ns=time_ns, replied_at_ns=time_ns))
    assert ("cue_lost" in list_failed_checks(record)) == is_stale


def test_retry_is_no_double_press_of_its_own_request(record):
    add_command(record, 12, {"verb": "end_performance"})
    add_command(record, 13, GO, reason="duplicate_go")
    assert "duplicate_without_original" not in list_failed_checks(record)
    # The GO of the backup console could be the original too.
    record.attempts.pop(1)
    record.attempts[-1].request["request_id"] = "10"
    assert "duplicate_without_original" in list_failed_checks(record)


def test_unanswered_request_does_not_run_again_in_the_next_performance(record):
    add_command(record, 25, {"verb": "end_performance"})
    (first,) = record.group_attempts()["20"]
    add_command(record, 30, {"verb": "resume"})
    record.cues[-1]["request_id"] = record.attempts[-1].request["request_id"] = "20"
    assert "cue_ran_twice" not in list_failed_checks(record)
    first.reply = {"status": "unconfirmed"}
    assert "cue_ran_twice" in list_failed_checks(record)


@pytest.mark.parametrize("age_s, is_repeated", [(0, False), (3, True)])
def test_expired_attempt_does_not_extend_a_performance(record, age_s, is_repeated):
    add_command(record, 25, {"verb": "end_performance"})
    for frame in (30, 35):
        add_command(record, frame, {"verb": "resume"})
        record.cues[-1]["request_id"] = record.attempts[-1].request["request_id"] = "30"
    time_ns = -age_s * 10**9
    record.attempts.append(Attempt("voter-0", record.attempts[-1].request, time_ns, time_ns, None))
    assert ("cue_ran_twice" in list_failed_checks(record)) == is_repeated
