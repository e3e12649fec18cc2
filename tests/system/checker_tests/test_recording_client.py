"""The recording client delivers its requests, and never omits the fault of a test."""

import signal

import pytest


def test_request_reaches_a_restarted_voter(history):
    cluster, callback_calls = history.cluster, []
    history.resolve_requests([history.make_cue()], ["voter-0"])
    cluster.end_nodes(["voter-0"], signal.SIGKILL)
    cluster.start_nodes(["voter-0"])
    cluster.wait_for_redundancy()
    cue = history.make_cue()
    (attempt,) = history.console.send_requests("voter-0", [cue], lambda: callback_calls.append(1))
    assert callback_calls == [1]
    assert attempt.reply["request_id"] == cue["request_id"]


def test_failed_send_is_an_error_only_if_it_omits_a_fault(history):
    history.cluster.end_nodes(["voter-0"], signal.SIGKILL)
    (attempt,) = history.console.send_requests("voter-0", [history.make_cue()])
    assert attempt.reply is None
    with pytest.raises(ConnectionRefusedError):
        history.console.send_requests("voter-0", [history.make_cue()], lambda: None)
