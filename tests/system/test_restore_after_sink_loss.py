"""An acknowledged restore survives the loss of the sink's host, and a killed sink restarts."""

import time
from types import SimpleNamespace

import pytest

from harness import faults
from test_stalled_mutes import acknowledge_command, restart_nodes, wait_for_old_commands


@pytest.mark.parametrize("old_command", ["mute", "restore", "panic"])
def test_old_command_does_not_run_after_a_reboot_and_a_crash(start_controlled_cluster, old_command):
    cluster = start_controlled_cluster(voter_count=3)
    voter = cluster.list_voters_leader_first()[-1]
    is_muted = old_command == "restore"
    with faults.isolate_nodes(SimpleNamespace(cluster=cluster), [voter]):
        with cluster.connect_osc(voter) as client:
            client.send_message(f"/{old_command}")
        time.sleep(0.2)
        acknowledge_command(cluster, "sink", "mute" if is_muted else "restore")
        for has_marker in (False, True):
            time.sleep(0.15)
            restart_nodes(cluster, ["sink"], has_marker)
            status = cluster.wait_for_status(lambda status: status["presenting"], "a frame")
            assert status["muted"] == is_muted, "the restart changed muted"
    wait_for_old_commands(cluster)
    assert cluster.get_status()["muted"] == is_muted, f"the old {old_command} took effect"


def test_sink_restarts_after_a_kill_during_its_start(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    for _ in range(3):
        restart_nodes(cluster, ["sink"])
        cluster.get_status()
