"""The checker accepts a refusal for the order of a panic only together with its cause."""

from fractions import Fraction

import pytest

from checker.panic_checks import check_panic_refusals
from checker.record import Attempt, Record

FRAME_NS = 20_000_000
GO, PANIC, PAUSE = ({"operations": [{"verb": verb}]} for verb in ("go", "panic", "pause"))
CASES = {"cancelled_by_panic": (GO, PANIC), "panic_superseded": (PANIC, GO)}


def make_record(reason):
    """A request of frame 10 is refused after a request of frame 12 has run on another voter."""
    refused_request, later_request = CASES[reason]
    refusal = dict(status="refused", reason=reason, final=True, log_index=6, received_frame=10)
    acknowledgement = dict(status="acknowledged", log_index=5, received_frame=12)
    record = Record([], Fraction(50), 3, {}, 0)
    record.attempts = [
        Attempt(voter, {"request_id": voter} | request, frame * FRAME_NS, 20 * FRAME_NS, reply)
        for voter, request, frame, reply in (
            ("voter-0", refused_request, 10, refusal),
            ("voter-1", later_request, 12, acknowledgement),
        )
    ]
    return record


def is_accepted(record):
    return not list(check_panic_refusals(record, []))


@pytest.mark.parametrize("reason", CASES)
def test_accepts_a_refusal_with_its_cause(reason):
    record = make_record(reason)
    assert is_accepted(record)
    unanswered = record.attempts.pop()
    record.cues = [unanswered.request | {"log_index": 5, "assigned_frame": 15}]
    assert is_accepted(record)
    record.cues[0]["assigned_frame"] = 14
    assert not is_accepted(record)


@pytest.mark.parametrize("reason", CASES)
@pytest.mark.parametrize(
    "corrupt",
    [
        lambda refused, later: refused.request.update(PAUSE),
        lambda refused, later: later.request.update(PAUSE),
        lambda refused, later: later.reply.update(received_frame=11),
        lambda refused, later: later.reply.update(log_index=7),
        lambda refused, later: later.reply.update(
            status="refused", reason="no_quorum", final=False
        ),
    ],
)
def test_rejects_a_refusal_without_its_cause(reason, corrupt):
    record = make_record(reason)
    corrupt(*record.attempts)
    assert not is_accepted(record)


def test_rejects_the_cancellation_of_a_go_behind_a_panic_of_its_voter():
    record = make_record("cancelled_by_panic")
    go, panic = record.attempts
    panic.voter, panic.sent_at_ns = go.voter, go.sent_at_ns - 1
    assert not is_accepted(record)


def test_rejects_the_refusal_of_a_panic_that_took_100_ms():
    record = make_record("panic_superseded")
    record.attempts[0].replied_at_ns = 15 * FRAME_NS
    assert not is_accepted(record)


def test_rejects_a_scheduled_go_as_the_reason_to_refuse_a_panic():
    record = make_record("panic_superseded")
    record.attempts[1].request["delay_frames"] = 100
    assert not is_accepted(record)


@pytest.mark.parametrize("assigned_frame, has_played", [(21, True), (22, False)])
def test_accepts_a_scheduled_go_only_if_it_has_played(assigned_frame, has_played):
    record = make_record("panic_superseded")
    record.attempts[1].request["at_frame"] = assigned_frame
    record.attempts[1].reply["assigned_frame"] = assigned_frame
    assert is_accepted(record) == has_played


@pytest.mark.parametrize(
    "action_count, head_index, console, is_backlog",
    [
        (10_000, 4, "a", True),
        (100, 4, "a", False),
        (10_000, 7, "a", False),
        (10_000, 4, "b", False),
    ],
)
def test_accepts_a_cancellation_within_a_frame_only_behind_the_head_of_a_backlog(
    action_count, head_index, console, is_backlog
):
    record = make_record("cancelled_by_panic")
    go, panic = record.attempts
    go.request["console"] = "a"
    panic.reply["received_frame"] = 10
    head = {"request_id": "head", "console": console, "actions": [{"type": "stop"}] * action_count}
    reply = dict(status="acknowledged", log_index=head_index, received_frame=10)
    record.attempts.append(Attempt(go.voter, head, go.sent_at_ns, go.replied_at_ns, reply))
    assert is_accepted(record) == is_backlog
