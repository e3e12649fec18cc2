"""Transport commands, console groups, faders, sink commands and timecode while nodes fail."""

import time

import pytest

from harness import faults, network
from harness.leadership import wait_for_election, wait_for_leadership


@pytest.mark.parametrize(
    "is_chase_steady, seed",
    [pytest.param(False, 3, id="interrupted_chase"), pytest.param(True, 4, id="steady_chase")],
)
def test_lists_under_mixed_faults_and_loss(unstarted_list_show, scale, seed):
    show, cluster = unstarted_list_show, unstarted_list_show.cluster
    show.start_load()
    faults.inject_random_faults(show, seed, scale.random_fault_count * 2 // 3)
    cluster.wait_for_redundancy()
    leadership = wait_for_leadership(cluster)
    with faults.isolate_nodes(show, [leadership.leader, leadership.followers[0]]):
        time.sleep(scale.outage_s / 4)
        wait_for_election(cluster, leadership)
    cluster.wait_for_redundancy()
    with faults.kill_nodes(show, cluster.voters[2:]):
        time.sleep(scale.outage_s / 4)
    cluster.wait_for_redundancy()
    hosts = cluster.get_hosts(cluster.nodes)
    with show.permit_blanks(cluster.surfaces), network.lose_packets(hosts, 5) as count_drops:
        time.sleep(scale.outage_s / 2)
        assert count_drops() > 0
    show.check_promises()
