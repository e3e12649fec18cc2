"""Every voter receives a desk's broadcast or multicast, over a bridge."""

import select
import signal
from contextlib import closing

import pytest

from harness import network
from harness.desks import MSC_PORT, OSC_PORT, Desk, DeskCluster
from harness.protocols import list_cue_numbers
from harness.two_networks import run_ip_commands
from harness.waiting import wait_until

BROADCAST_HOST = "10.1.255.255"
MULTICAST_HOST = "239.255.78.12"
PORTS = f"{{{OSC_PORT}, {MSC_PORT}}}"
DROP_RULES = f"""table ip fault {{
    chain input {{ type filter hook input priority raw; udp dport {PORTS} drop; }}
}}
"""


@pytest.fixture
def cluster(cluster_directory):
    with closing(DeskCluster(cluster_directory)) as cluster:
        yield cluster


def start_show(cluster):
    cluster.start_desk_show(f"broadcast_addresses = ['{BROADCAST_HOST}', '{MULTICAST_HOST}']")


def fire_cues(cluster, desk, number, voter):
    """Fires `number` twice by OSC and the next cue twice by MSC. Each reply must be the next."""
    for _ in range(2):
        desk.send_osc(f"/go/{number}")
        reply, _ = desk.receive_reply()
        assert (reply["status"], reply["data"]["cue_number"]) == ("ok", str(number)), reply
    for _ in range(2):
        desk.send_msc_go(number + 1)
    cluster.wait_for_cue(number + 1, voter)
    return [str(number)] * 2 + [str(number + 1)] * 2


@pytest.mark.parametrize("host", [BROADCAST_HOST, MULTICAST_HOST])
def test_each_datagram_fires_once_with_one_reply_despite_one_faulty_voter(cluster, host):
    start_show(cluster)
    leader, follower, observer = cluster.list_voters_leader_first()
    with Desk(host) as desk:
        desk.send_osc("/alwaysReply", 1)
        expected = fire_cues(cluster, desk, 10, observer)
        desk.send_osc("/go/9999")
        assert desk.receive_reply()[0]["data"]["reason"] == "unknown_cue"
        desk.send_osc("/surface/all/layer/0/stop")
        assert desk.receive_reply()[0]["status"] == "ok"

        cluster.run_on_host(leader, [network.NFT, "-f", "-"], DROP_RULES)
        expected += fire_cues(cluster, desk, 20, observer)
        cluster.run_on_host(leader, [network.NFT, "flush ruleset"])

        # The longer stall exceeds the request timeout, so those copies never reach the log.
        for number, voter, stall_frames in [(30, leader, 0), (40, follower, 150)]:
            cluster.signal_nodes([voter], signal.SIGSTOP)
            expected += fire_cues(cluster, desk, number, observer)
            cluster.wait_for_frame(cluster.get_status()["show_frame"] + stall_frames)
            cluster.signal_nodes([voter], signal.SIGCONT)
            cluster.wait_for_cue(number + 1, voter)
            cluster.wait_for_redundancy()
            cluster.wait_for_status(
                lambda status: "go_refused" not in [alarm["code"] for alarm in status["alarms"]],
                "no alarm go_refused",
                voter,
            )

        leader, _, observer = cluster.list_voters_leader_first()
        cluster.end_nodes([leader], signal.SIGKILL)
        expected += fire_cues(cluster, desk, 50, observer)
        cues = cluster.finish_show()
        assert not select.select([desk], [], [], 0)[0], desk.receive_reply()
    assert list_cue_numbers(cues) == expected
    assert len(cues) == len(expected) + 1


def test_only_allowed_senders_are_heard_and_the_leader_answers_queries(cluster):
    other_host = "10.1.1.2"
    run_ip_commands([f"address add {other_host}/16 dev bridge1"])
    # The voters join the group, and can reply, once they have an address.
    for voter in cluster.voters:
        cluster.set_interface(voter, 1, is_up=False)
    cluster.client_network = 2
    start_show(cluster)
    for voter in cluster.voters:
        cluster.set_interface(voter, 1, is_up=True)
    for voter in cluster.voters:

        def is_dropped():
            with Desk(MULTICAST_HOST, other_host) as desk:
                desk.send_osc("/go/1")
                desk.send_msc_go(1)
            return f"dropped input from {other_host}" in cluster.get_log_path(voter).read_text()

        wait_until(is_dropped, f"a warning from {voter}")
    with Desk(BROADCAST_HOST) as desk:
        desk.send_osc("/thump")
        assert desk.receive_reply()[0]["data"] == "thump"
        assert list_cue_numbers(cluster.finish_show()) == []
        assert not select.select([desk], [], [], 0)[0], desk.receive_reply()
