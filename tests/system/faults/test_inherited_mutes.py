"""A sink without its marker takes the latest mute state of its disk and the voters."""

import signal
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
import tomllib

from harness import faults, network
from harness.cluster import OBSERVER_HOST, Cluster
from harness.replacement import replace_node, wait_for_maintenance_port
from harness.sink_commands import (
    COMMAND_INTERVAL_S,
    acknowledge_command,
    restart_nodes,
    wait_for_old_commands,
)

pytestmark = pytest.mark.parametrize("old_verb, verb", [("mute", "restore"), ("restore", "mute")])


def propagate_command(cluster, verb, voters):
    acknowledge_command(cluster, "sink", verb)
    for voter in voters:
        cluster.wait_for_status(lambda status: status["muted"] == (verb == "mute"), verb, voter)
    time.sleep(COMMAND_INTERVAL_S)


def assert_mute_state(cluster, verb):
    status = cluster.wait_for_status(lambda status: status["presenting"], "a frame")
    assert status["muted"] == (verb == "mute"), f"the reboot undid the {verb}"
    wait_for_old_commands(cluster)
    assert cluster.get_status()["muted"] == (verb == "mute"), f"a voter undid the {verb}"


def test_command_that_only_the_disk_has_survives_a_reboot(start_controlled_cluster, old_verb, verb):
    cluster = start_controlled_cluster(voter_count=3)
    propagate_command(cluster, old_verb, cluster.voters)
    with faults.isolate_nodes(SimpleNamespace(cluster=cluster), ["sink"]):
        propagate_command(cluster, verb, [])
        restart_nodes(cluster, ["sink"], has_markers=False)
    assert_mute_state(cluster, verb)


def test_voter_that_missed_a_replacement_undoes_no_command(cluster_directory, old_verb, verb):
    with closing(Cluster(cluster_directory, 2, voter_count=3, spare_count=1)) as cluster:
        (spare,) = cluster.spares
        cluster.start_nodes([*cluster.nodes, spare])
        wait_for_maintenance_port(cluster, spare)
        cluster.wait_for_redundancy()
        *voters, stale_voter = cluster.list_voters_leader_first()
        propagate_command(cluster, old_verb, cluster.voters)
        stale_hosts, hosts = faults.split_hosts(SimpleNamespace(cluster=cluster), [stale_voter])
        configuration = tomllib.loads((cluster.directory / "cluster.toml").read_text())
        hosts += [configuration["spares"][spare]["host"], OBSERVER_HOST]
        with network.cut_both_ways(stale_hosts, hosts):
            cluster.end_nodes(["sink"], signal.SIGKILL)
            for voter in voters:
                cluster.wait_for_status(lambda status: not status["presenting"], "no sink", voter)
            replace_node(cluster, "sink", "--with", spare)
            propagate_command(cluster, verb, voters)
            cluster.end_nodes([spare], signal.SIGKILL)
        cluster.delete_markers(["sink"])
        cluster.replace_data_directory("sink")
        cluster.wait_for_status(lambda status: status["leader"], "a leader", stale_voter)
        cluster.start_nodes([spare])
        assert_mute_state(cluster, verb)
