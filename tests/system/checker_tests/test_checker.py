"""Each check passes on a correct record and fails on a corrupted one."""

import copy
import re
import struct
from dataclasses import replace
from fractions import Fraction
from pathlib import Path

import pytest
import xxhash

from checker.record import Attempt, CutOff, Outage, Record, Row, SinkRun
from checker.report import check_record
from checker_tests.test_list_checker import LIST_CORRUPTIONS, list_failed_checks

FRAME_NS = 20_000_000
SURFACES = ["left", "right"]
TICK_COUNT = 300
CUE_FRAME = 13
TAKEOVER_TICK = 100
SWITCH_FRAME = 200
PLAY = {"type": "play", "surfaces": SURFACES, "layer": 2, "asset": "clip", "loop": True}
MEDIA_HASHES = [11, 22, 33]
MEDIA_VERSIONS = {
    "initial": {"clip": MEDIA_HASHES},
    "longer": {"clip": [44, 55, 66, 77, 88]},
    "removed": {"clip": []},
}
UNKNOWN_ASSET = {"status": "refused", "reason": "unknown_asset", "final": True}
NO_QUORUM = {"status": "refused", "reason": "no_quorum", "final": False}
CANCELLED = {"reason": "cancelled_by_panic", "final": True, "log_index": 6, "received_frame": 10}
AMBIGUOUS_RETRY = {"status": "refused", "reason": "ambiguous_retry", "final": True}
TOO_LATE = {"status": "refused", "reason": "too_late", "final": True}
ACKNOWLEDGEMENT = {
    "status": "acknowledged",
    "log_index": 5,
    "received_frame": 10,
    "requested_frame": CUE_FRAME,
    "assigned_frame": CUE_FRAME,
}


def make_row(tick, surface):
    position = (tick - CUE_FRAME) % len(MEDIA_HASHES)
    cue_sequence = int(tick >= CUE_FRAME)
    content = struct.pack("<5Q", 2, 0, position, 65535, MEDIA_HASHES[position]) * cue_sequence
    node, epoch = (f"{surface}-a", 3) if tick < TAKEOVER_TICK else (f"{surface}-b", 4)
    record_fields = (node, epoch, tick, cue_sequence, xxhash.xxh3_64_intdigest(content))
    return Row(tick, tick * FRAME_NS, surface, *record_fields, "presented")


def add_attempt(record, request_id, reply, frame=10, voter="voter-0", **fields):
    request = {"request_id": request_id, **(fields or {"actions": [PLAY]})}
    sent_at_ns = frame * FRAME_NS + 1
    record.attempts.append(Attempt(voter, request, sent_at_ns, sent_at_ns + 1, copy.copy(reply)))


def add_cue(record, request_id):
    cue = {"request_id": request_id, "log_index": 5, "assigned_frame": CUE_FRAME, "actions": [PLAY]}
    record.cues.append(cue)


def add_activation(record, version):
    """Adds an acknowledged activation at SWITCH_FRAME, and returns its exported line."""
    entry = {"log_index": 9, "assigned_frame": SWITCH_FRAME}
    frames = {"received_frame": SWITCH_FRAME - 3, "requested_frame": SWITCH_FRAME}
    reply = ACKNOWLEDGEMENT | entry | frames
    add_attempt(record, "switch", reply, SWITCH_FRAME - 3, media_version=version)
    for request_ids in record.stored_ids.values():
        request_ids.add("switch")
    record.cues.append({"request_id": "switch", "media_version": version, "actions": [], **entry})
    return record.cues[-1]


def refuse_activation_for_a_playable_cue(record):
    add_attempt(record, "waiting", NO_QUORUM)
    fields = {"dependent_cue": "request waiting at frame 99", "requested_frame": 13}
    reply = UNKNOWN_ASSET | {"reason": "asset_in_use"} | fields
    add_attempt(record, "switch", reply, media_version="initial")


@pytest.fixture
def record():
    """One cue, a retry, a refusal by a cut-off voter, and a takeover on both surfaces."""
    record = Record(
        SURFACES, Fraction(50), 3, copy.deepcopy(MEDIA_VERSIONS), min_acknowledged_count=1
    )
    record.rows = [make_row(tick, surface) for tick in range(TICK_COUNT) for surface in SURFACES]
    record.sink_runs = [SinkRun(0, TICK_COUNT * FRAME_NS)]
    record.stored_ids = {"voter-0": {"cue"}, "voter-1": {"cue"}, "voter-2": set()}
    record.cut_offs = [CutOff(["voter-2"], 5 * FRAME_NS, 50 * FRAME_NS)]
    add_cue(record, "cue")
    add_attempt(record, "cue", ACKNOWLEDGEMENT)
    add_attempt(record, "cue", ACKNOWLEDGEMENT, frame=20, voter="voter-1")
    add_attempt(record, "refused", NO_QUORUM, voter="voter-2")
    return record


def edit_rows(record, ticks, surfaces=("left",), **fields):
    record.rows = [
        row._replace(**fields) if row.tick in ticks and row.surface in surfaces else row
        for row in record.rows
    ]


def blank_rows(record, ticks):
    fields = dict.fromkeys(["node", "epoch", "show_frame", "cue_sequence", "content_hash"])
    edit_rows(record, ticks, verdict="blank", **fields)


def delay_tick(record, tick, frame_count):
    edit_rows(record, [tick], SURFACES, presented_at_ns=(tick + frame_count) * FRAME_NS)


def remove_tick(record, tick):
    record.rows = [row for row in record.rows if row.tick != tick]


def edit_acknowledgements(record, **fields):
    for attempt in record.attempts[:2]:
        attempt.reply.update(fields)


def report_surface(record, field):
    frames = {"received_frame": 200, "requested_frame": 203, "assigned_frame": 203}
    add_attempt(record, "reported", ACKNOWLEDGEMENT | frames | {field: ["left"]}, frame=200)


def report_surface_after_sink_restart(record):
    remove_tick(record, 150)
    restart_sink(record, 151)
    report_surface(record, "dark_surfaces")


def restart_sink(record, tick, clock_step_ns=0):
    record.sink_runs.append(SinkRun(tick * FRAME_NS))
    record.rows = [
        row._replace(presented_at_ns=row.presented_at_ns + clock_step_ns * (row.tick >= tick))
        for row in record.rows
    ]


STANDBY_WITH_WRONG_HASH = make_row(TICK_COUNT - 1, "left")._replace(
    verdict="standby", content_hash=1
)
SAFETY_CORRUPTIONS = [
    ("too_few_cues", lambda record: record.attempts.clear()),
    ("last_cue_not_presented", lambda record: record.rows.clear()),
    ("last_cue_not_presented", lambda record: blank_rows(record, range(TICK_COUNT))),
    ("cue_lost", lambda record: record.cues.clear()),
    ("cue_moved", lambda record: record.cues[0].update(assigned_frame=14)),
    ("cue_moved", lambda record: record.cues[0].update(log_index=6)),
    ("cue_not_on_majority", lambda record: record.stored_ids["voter-1"].clear()),
    ("actions_differ", lambda record: record.cues[0].update(actions=[PLAY | {"layer": 1}])),
    (
        "cancelled_cue_ran",
        lambda record: add_attempt(record, "cancel", ACKNOWLEDGEMENT, target_request_id="cue"),
    ),
    ("cue_ran_twice", lambda record: add_cue(record, "cue")),
    ("unsent_cue_ran", lambda record: add_cue(record, "unsent")),
    ("refused_cue_ran", lambda record: add_cue(record, "refused")),
    ("refused_cue_ran", lambda record: add_attempt(record, "cue", TOO_LATE)),
    ("final_replies_differ", lambda record: record.attempts[1].reply.update(received_frame=9)),
    ("outcome_unknown", lambda record: add_attempt(record, "open", {"status": "unconfirmed"})),
    ("undocumented_refusal", lambda record: record.attempts[2].reply.update(final=True)),
    ("undocumented_refusal", lambda record: record.attempts[2].reply.update(reason="superseded")),
    ("undocumented_refusal", lambda record: add_attempt(record, "first", AMBIGUOUS_RETRY)),
    ("unjustified_panic_refusal", lambda record: record.attempts[2].reply.update(CANCELLED)),
    ("wrong_requested_frame", lambda record: edit_acknowledgements(record, requested_frame=12)),
    (
        "assigned_frame_out_of_range",
        lambda record: edit_acknowledgements(record, assigned_frame=12),
    ),
    (
        "assigned_frame_out_of_range",
        lambda record: edit_acknowledgements(record, assigned_frame=74),
    ),
    ("wrong_received_frame", lambda record: edit_acknowledgements(record, received_frame=8)),
    ("wrong_received_frame", lambda record: edit_acknowledgements(record, received_frame=12)),
    (
        "immediate_cues_reordered",
        lambda record: add_attempt(
            record, "next", ACKNOWLEDGEMENT | {"log_index": 6, "assigned_frame": CUE_FRAME - 1}
        ),
    ),
    ("working_surface_reported", lambda record: report_surface(record, "skipped_surfaces")),
    ("working_surface_reported", lambda record: report_surface(record, "dark_surfaces")),
    ("working_surface_reported", lambda record: report_surface(record, "unconfirmed_surfaces")),
    ("working_surface_reported", report_surface_after_sink_restart),
    ("accepted_while_cut_off", lambda record: record.cut_offs[0].voters.append("voter-0")),
    ("cut_off_not_exercised", lambda record: record.attempts.pop()),
    ("tick_skipped", lambda record: remove_tick(record, 50)),
    ("tick_rewound", lambda record: edit_rows(record, [50], SURFACES, tick=49)),
    ("not_one_row_per_surface", lambda record: record.rows.pop()),
    ("not_one_row_per_surface", lambda record: record.rows.append(record.rows[-1])),
    ("split_tick", lambda record: edit_rows(record, [CUE_FRAME], cue_sequence=0)),
    ("wrong_show_frame", lambda record: edit_rows(record, [50], SURFACES, show_frame=49)),
    ("wrong_cue_sequence", lambda record: edit_rows(record, [50], SURFACES, cue_sequence=2)),
    ("wrong_content_hash", lambda record: edit_rows(record, [50], content_hash=1)),
    ("wrong_content_hash", lambda record: record.rows.append(STANDBY_WITH_WRONG_HASH)),
    (
        "wrong_content_hash",
        lambda record: record.media_versions["initial"].update(clip=[11, 22, 34]),
    ),
    ("wrong_content_hash", lambda record: add_activation(record, "longer")),
    ("cue_lost", lambda record: record.cues.remove(add_activation(record, "initial"))),
    ("cue_moved", lambda record: add_activation(record, "initial").update(assigned_frame=1)),
    (
        "media_version_differs",
        lambda record: add_activation(record, "longer").update(media_version="initial"),
    ),
    (
        "unknown_asset_accepted",
        lambda record: add_activation(record, "removed").update(log_index=4),
    ),
    ("unused_asset_in_use", refuse_activation_for_a_playable_cue),
    ("known_asset_refused", lambda record: add_attempt(record, "known", UNKNOWN_ASSET)),
    ("epoch_decreased", lambda record: edit_rows(record, [150], node="left-a", epoch=3)),
    ("epoch_shared", lambda record: edit_rows(record, [50], node="left-b")),
    ("wrong_epoch_parity", lambda record: edit_rows(record, range(TAKEOVER_TICK), epoch=2)),
    ("epoch_reused_after_restart", lambda record: restart_sink(record, 200)),
    ("show_clock_stepped", lambda record: restart_sink(record, TAKEOVER_TICK, FRAME_NS)),
    ("wrong_frame_rate", lambda record: setattr(record, "frame_rate", Fraction(50000, 1001))),
]
TIMING_CORRUPTIONS = [
    ("slow_takeover", lambda record: blank_rows(record, range(TAKEOVER_TICK - 3, TAKEOVER_TICK))),
    ("blank_without_takeover", lambda record: blank_rows(record, [CUE_FRAME])),
    ("blank_without_takeover", lambda record: blank_rows(record, [TICK_COUNT - 1])),
    ("late_tick", lambda record: delay_tick(record, 50, frame_count=2)),
]
PERMANENT_STALL = [(0, TICK_COUNT * FRAME_NS)]


def test_correct_record_passes(record):
    assert list_failed_checks(record) == set()


@pytest.mark.parametrize("check, corrupt_record", SAFETY_CORRUPTIONS)
def test_safety_check_fails_even_in_a_stall(record, check, corrupt_record):
    corrupt_record(record)
    assert check in list_failed_checks(record)
    assert check in list_failed_checks(replace(record, stalls=PERMANENT_STALL))


@pytest.mark.parametrize("check, corrupt_record", TIMING_CORRUPTIONS)
def test_timing_check_fails_only_outside_stalls(record, check, corrupt_record):
    corrupt_record(record)
    assert list_failed_checks(replace(record, stalls=[(200 * FRAME_NS, 250 * FRAME_NS)])) == {check}
    assert list_failed_checks(replace(record, stalls=PERMANENT_STALL)) == set()


def test_short_stall_does_not_excuse_a_much_later_tick(record):
    delay_tick(record, 50, frame_count=3)
    record.stalls = [(50 * FRAME_NS, 51 * FRAME_NS)]
    assert list_failed_checks(record) == {"late_tick"}


def test_takeover_may_have_two_blank_ticks_unless_the_limit_is_lower(record):
    blank_rows(record, range(TAKEOVER_TICK - 2, TAKEOVER_TICK))
    assert list_failed_checks(record) == set()
    assert check_record(record).totals["takeovers_with_2_blanks"] == 1
    assert list_failed_checks(replace(record, max_takeover_blank_ticks=0)) == {"slow_takeover"}


@pytest.mark.parametrize(
    "surface, first_tick, is_excused",
    [("left", 45, True), ("right", 45, False), ("left", 51, False)],
)
def test_outage_excuses_only_its_surfaces_and_interval(record, surface, first_tick, is_excused):
    blank_rows(record, [50])
    record.outages = [Outage([surface], first_tick * FRAME_NS, 60 * FRAME_NS)]
    assert list_failed_checks(record) == (set() if is_excused else {"blank_without_takeover"})


def test_lost_sink_does_not_excuse_a_refused_cue_that_was_shown(record):
    edit_rows(record, range(290, TICK_COUNT), SURFACES, cue_sequence=2)
    add_attempt(record, "revoked", None, frame=280)
    add_attempt(record, "revoked", TOO_LATE, frame=TICK_COUNT + 10)
    record.sink_runs[0].may_revoke = True
    assert list_failed_checks(record) == {"wrong_cue_sequence"}


@pytest.mark.parametrize("lag_frames, expected_checks", [(0, set()), (1, {"wrong_content_hash"})])
def test_every_surface_must_switch_on_the_assigned_frame(record, lag_frames, expected_checks):
    add_activation(record, "longer")
    media_hashes = MEDIA_VERSIONS["longer"]["clip"]
    switch_position = (SWITCH_FRAME - CUE_FRAME) % len(MEDIA_HASHES)
    for tick in range(SWITCH_FRAME, TICK_COUNT):
        position = (switch_position + tick - SWITCH_FRAME) % len(media_hashes)
        content = struct.pack("<5Q", 2, 0, position, 65535, media_hashes[position])
        surfaces = SURFACES if tick >= SWITCH_FRAME + lag_frames else ["left"]
        edit_rows(record, [tick], surfaces, content_hash=xxhash.xxh3_64_intdigest(content))
    assert list_failed_checks(record) == expected_checks


@pytest.mark.parametrize("frame, is_valid", [(SWITCH_FRAME - 9, False), (SWITCH_FRAME, True)])
def test_asset_is_unknown_only_after_the_activation_that_removes_it(record, frame, is_valid):
    add_activation(record, "removed")
    add_attempt(record, "play", UNKNOWN_ASSET, frame)
    assert ("known_asset_refused" not in list_failed_checks(record)) == is_valid


def test_every_check_is_documented_and_has_a_corruption():
    directory = Path(__file__).parents[1]
    checks = {
        check
        for path in directory.glob("checker/*.py")
        for check in re.findall(r'Violation\(\s*"(\w+)"', path.read_text())
    }
    corruptions = SAFETY_CORRUPTIONS + TIMING_CORRUPTIONS + LIST_CORRUPTIONS
    # test_display_checker.py corrupts the logs of a pair.
    corrupted_checks = {"wrong_display_selection", "sink_epoch_not_asserted"}
    corrupted_checks.update(check for check, _ in corruptions)
    documented_names = set(re.findall(r"`(\w+)`", (directory / "PROMISES.md").read_text()))
    assert checks and checks <= corrupted_checks <= documented_names
