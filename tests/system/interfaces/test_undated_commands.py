"""Commands that reach a voter before it has the show time."""

import json
import signal

import pytest

from harness.sink_commands import acknowledge_command
from harness.waiting import HANG_TIMEOUT_S, wait_until


@pytest.mark.parametrize("verb", ["restore", "drain"])
def test_unconfirmed_command_of_a_voter_without_show_time_takes_effect(
    start_controlled_cluster, verb
):
    cluster = start_controlled_cluster()

    def send_command(command, player):
        body = json.dumps({"player": player, "drained": True})
        path = f"/v1/{command}"
        return cluster.send_http_request("voter-0", "POST", path, body, timeout_s=HANG_TIMEOUT_S)[1]

    acknowledge_command(cluster, "voter-0", "mute")
    cluster.end_nodes(["sink", "voter-0"], signal.SIGKILL)
    cluster.start_nodes(["voter-0"])
    assert cluster.get_status("voter-0")["show_frame"] is None
    assert send_command(verb, "surface-0-b")["status"] == "unconfirmed"
    cluster.start_nodes(["sink"])
    # A voter sends the commands that it has kept when it receives the sink's status.
    cluster.wait_for_status(lambda status: status["ready"], "ready", "voter-0")
    # A later command for another surface shows that the sink has received them.
    wait_until(
        lambda: send_command("drain", "surface-1-b")["status"] == "acknowledged",
        "an acknowledged drain of surface-1-b",
    )
    cluster.wait_for_surface("surface-1", lambda state: state["drained"], "the drain")
    status = cluster.get_status()
    has_effect = status["surfaces"][0]["drained"] if verb == "drain" else not status["muted"]
    assert has_effect
