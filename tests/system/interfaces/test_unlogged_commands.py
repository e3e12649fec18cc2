"""Mute and faders have no request id to retry with, so the cluster itself must keep them right."""

import json
import signal
import time

import pytest

from harness import network
from harness.protocols import list_final_levels


@pytest.fixture
def cluster(start_controlled_cluster):
    return start_controlled_cluster(voter_count=3)


def post_command(cluster, node, command, **body):
    return cluster.send_http_request(node, "POST", f"/v1/{command}", json.dumps(body))[1]["status"]


def test_old_panic_of_a_reconnected_voter_does_not_undo_a_restore(cluster):
    voter = cluster.list_voters_leader_first()[-1]
    other_hosts = cluster.get_hosts(name for name in cluster.nodes if name != voter)
    with network.cut_both_ways(cluster.get_hosts([voter]), other_hosts):
        cluster.wait_for_status(lambda status: not status["leader"], "no leader", voter)
        assert post_command(cluster, voter, "panic") == "refused"
        time.sleep(0.3)
        assert post_command(cluster, "sink", "mute") == "acknowledged"
        assert post_command(cluster, "sink", "restore") == "acknowledged"
    cluster.wait_for_redundancy()
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    assert not cluster.get_status()["muted"]


def test_mute_survives_the_replacement_of_the_sink_host(cluster):
    assert post_command(cluster, "sink", "mute") == "acknowledged"
    for voter in cluster.voters:
        cluster.wait_for_status(lambda status: status["muted"], "the mute", voter)
    cluster.end_nodes(["sink"], signal.SIGKILL)
    cluster.replace_data_directory("sink")
    cluster.delete_markers(["sink"])
    cluster.start_nodes(["sink"])
    cluster.wait_for_redundancy()
    assert cluster.get_status()["muted"]


def test_last_fader_level_survives_a_short_loss_of_the_quorum(cluster):
    *majority, voter = cluster.list_voters_leader_first()
    cluster.end_nodes(majority, signal.SIGKILL)
    cluster.wait_for_status(lambda status: not status["leader"], "no leader", voter)
    assert post_command(cluster, voter, "levels", surfaces="all", layer=0, level=0) == "accepted"
    time.sleep(0.3)
    cluster.start_nodes(majority)
    cluster.wait_for_redundancy()
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    assert list_final_levels(cluster.finish_show()) == {0: 0}
