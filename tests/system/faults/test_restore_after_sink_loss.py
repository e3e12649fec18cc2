"""An acknowledged restore survives the loss of the sink's host, and a killed sink restarts."""

import signal
import time
from contextlib import closing
from types import SimpleNamespace

import pytest

from harness import faults
from harness.cluster import Cluster
from harness.replacement import replace_node, wait_for_maintenance_port
from harness.sink_commands import acknowledge_command, restart_nodes, wait_for_old_commands


@pytest.mark.parametrize("name", ["sink", "voter-1"])
def test_restore_survives_an_immediate_reboot(start_controlled_cluster, name):
    cluster = start_controlled_cluster(voter_count=3)
    for _ in range(3):
        acknowledge_command(cluster, "sink", "mute")
        time.sleep(0.2)
        acknowledge_command(cluster, name, "restore")
        restart_nodes(cluster, ["sink"], has_markers=False)
        wait_for_old_commands(cluster)
        assert not cluster.get_status()["muted"], "the reboot undid the restore"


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


def test_repeated_mute_does_not_undo_a_restore_on_a_spare(cluster_directory):
    with closing(Cluster(cluster_directory, 2, voter_count=3, spare_count=1)) as cluster:
        (spare,) = cluster.spares
        cluster.start_nodes([*cluster.nodes, spare])
        wait_for_maintenance_port(cluster, spare)
        cluster.wait_for_redundancy()
        *other_voters, voter = cluster.list_voters_leader_first()
        acknowledge_command(cluster, voter, "mute")
        with faults.isolate_nodes(SimpleNamespace(cluster=cluster), [voter]):
            time.sleep(0.2)
            acknowledge_command(cluster, "sink", "restore")
            for name in other_voters:
                cluster.wait_for_status(lambda status: not status["muted"], "the restore", name)
            cluster.end_nodes(["sink"], signal.SIGKILL)
        for name in cluster.voters:
            cluster.wait_for_status(lambda status: not status["presenting"], "no sink", name)
        replace_node(cluster, "sink", "--with", spare)
        cluster.processes["sink"] = cluster.processes.pop(spare)
        wait_for_old_commands(cluster)
        assert not cluster.get_status()["muted"], "the old mute undid the restore"


def test_sink_restarts_after_a_kill_during_its_start(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    for _ in range(3):
        restart_nodes(cluster, ["sink"])
        cluster.get_status()
