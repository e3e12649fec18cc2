"""Partitions, one-way cuts and packet loss."""

import time

import pytest

from harness import faults, network


@pytest.mark.parametrize(
    "sink_side, leader_side",
    [
        ("majority", "minority"),
        ("minority", "minority"),
        ("minority", "majority"),
        ("both", "minority"),
        ("both", "majority"),
    ],
)
def test_minority_plays_released_cues_and_accepts_none(show, scale, sink_side, leader_side):
    cluster = show.cluster
    last_frame = show.schedule_cues(scale.outage_s)
    voters = cluster.list_voters_leader_first()
    if leader_side == "majority":
        voters.reverse()
    states = [cluster.wait_for_standby(surface) for surface in cluster.surfaces]
    voters_by_side = {"minority": voters[:2], "majority": voters[2:]}
    hosts = {
        "minority": cluster.get_hosts(voters[:2] + [state["on_air"] for state in states]),
        "majority": cluster.get_hosts(voters[2:] + [state["standby"] for state in states]),
    }
    if sink_side != "both":
        hosts[sink_side] += cluster.get_hosts(["sink"])
    consoles = [*show.workload.consoles, show.console]
    for index, console in enumerate(consoles):
        side = "majority" if index < 4 else "minority"
        console.voters = voters_by_side[side]
        hosts[side].append(console.host)

    with network.cut_both_ways(hosts["minority"], hosts["majority"]):
        assert cluster.get_status()["show_frame"] < last_frame
        with show.expect_cut_off(voters_by_side["minority"]):
            for voter in voters_by_side["minority"]:
                cluster.wait_for_status(
                    lambda status: not status["ready"] and status["leader"] is None,
                    "the loss of the leader",
                    voter,
                )
            if sink_side != "minority":
                show.workload.wait_for_acknowledgements(100)
            show.wait_past_frame(last_frame)
    for console in consoles:
        console.voters = cluster.voters
    show.check_promises()


def test_leader_is_replaced_after_one_way_cuts(show):
    for inject_fault in (faults.drop_incoming_packets, faults.drop_outgoing_packets):
        show.cluster.wait_for_redundancy()
        leader, *followers = show.cluster.list_voters_leader_first()
        show.console.voters = followers
        with inject_fault(show, [leader]):
            show.acknowledge_play_cue(show.cluster.surfaces)
            time.sleep(0.3)
    show.check_promises()


def test_cues_run_while_the_leader_cannot_reach_the_sink(show):
    cluster = show.cluster
    leader_hosts = cluster.get_hosts([cluster.wait_for_leader()])
    with network.cut_both_ways(leader_hosts, cluster.get_hosts(["sink"])) as count_drops:
        show.workload.wait_for_acknowledgements(300)
        assert count_drops() > 0
    show.check_promises()


def test_five_percent_loss_on_every_link(show, scale):
    cluster = show.cluster
    hosts = cluster.get_hosts(cluster.nodes) + [console.host for console in show.workload.consoles]
    with show.permit_blanks(cluster.surfaces), network.lose_packets(hosts, 5) as count_drops:
        start_ns = time.monotonic_ns()
        time.sleep(scale.outage_s)
        show.workload.wait_for_acknowledgements(600, created_after_ns=start_ns)
        show.figures["dropped_packets"] = count_drops()
    assert show.figures["dropped_packets"] > 0
    show.figures["blanks_under_loss"] = show.check_promises().totals["blanks_in_outages"]
