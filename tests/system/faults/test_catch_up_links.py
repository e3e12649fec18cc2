"""Players and a restarted sink fetch the log although their links to voters fail."""

from contextlib import contextmanager

import pytest

from harness import faults, network
from harness.catch_up import replace_cue_log, restart_both_players, wait_for_stored_history

# Exceeds the 2,000 entries that a player keeps.
HISTORY_CUE_COUNT = 3000


@contextmanager
def impair_links(cluster, names, voters, fault):
    hosts, voter_hosts = cluster.get_hosts(names), cluster.get_hosts(voters)
    outgoing = network.format_link_match(hosts, voter_hosts)
    incoming = network.format_link_match(voter_hosts, hosts)
    lossy = [network.format_loss_match(match, 30) for match in (outgoing, incoming)]
    matches = {"outgoing_cut": [outgoing], "loss": lossy}
    network.disable_segmentation_offload()
    with network.drop_packets(matches[fault]) as count_drops:
        yield
        assert count_drops() > 0


@pytest.mark.parametrize("fault, disk", [("outgoing_cut", "empty"), ("loss", "old")])
def test_nodes_catch_up_over_the_remaining_links(show, fault, disk):
    cluster = show.cluster
    with faults.kill_nodes(show, ["sink"]):
        old_directory = cluster.copy_data_directory("sink")
    show.acknowledge_history(HISTORY_CUE_COUNT)
    # The sink keeps an intact link to one follower, and the players to no voter.
    with impair_links(cluster, ["sink"], cluster.list_voters_leader_first()[:-1], fault):
        with faults.kill_nodes(show, ["sink"]):
            replace_cue_log(cluster, "sink", disk, old_directory)
        show.acknowledge_play_cue(cluster.surfaces)
        wait_for_stored_history(show, "sink")
        with impair_links(cluster, cluster.players, cluster.voters, fault):
            restart_both_players(show)
            faults.force_takeovers(show, cluster.surfaces)
            show.workload.wait_for_acknowledgements()
    show.check_promises()
