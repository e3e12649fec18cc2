"""A voter that was cut off or paused does not act on outdated state or input."""

import os
import signal
import time
from contextlib import ExitStack, closing

from harness import network
from harness.console import Console
from harness.msc import GO, encode_msc
from harness.protocols import list_cue_numbers

# Exceeds the 500 ms in which the GOs of a console group match.
PAUSE_DURATION_S = 0.8


def test_paused_voter_does_not_answer_from_the_last_performance(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    leader, _, follower = cluster.list_voters_leader_first()
    other_hosts = cluster.get_hosts(name for name in cluster.nodes if name != follower)
    with closing(Console(cluster, 0)) as console:
        go = console.make_request(operations=[{"verb": "go"}])
        start = console.make_request(operations=[{"verb": "start_performance"}])
        (first,) = console.send_requests(follower, [go])
        assert first.status == "acknowledged"
        cluster.signal_nodes([follower], signal.SIGSTOP)
        with network.cut_both_ways(cluster.get_hosts([follower]), other_hosts):
            assert console.send_requests(leader, [start])[0].status == "acknowledged"
            time.sleep(PAUSE_DURATION_S)
            (second,) = console.send_requests(
                follower, [go], lambda: cluster.signal_nodes([follower], signal.SIGCONT)
            )
    assert second.status in ("refused", "unconfirmed"), second


def test_paused_voter_does_not_repeat_the_gos_of_a_midi_splitter(start_controlled_cluster):
    control_table = "".join(
        f"[[control.msc]]\nvoter = 'voter-{index}'\npath = 'midi-{index}'\n" for index in (1, 2)
    )
    show_text = """console_groups = [{name = "desk", consoles = ["voter-1-midi", "voter-2-midi"]}]
        lists = [{name = "main", cues = [{number = 1}, {number = 2}, {number = 3}]}]"""
    cluster = start_controlled_cluster(control_table, show_text, voter_count=3)
    with ExitStack() as stack:
        devices = []
        for index in (1, 2):
            os.mkfifo(path := cluster.directory / f"midi-{index}")
            devices.append(stack.enter_context(path.open("wb", buffering=0)))

        def send_go(number):
            for device in devices:
                device.write(encode_msc(GO, b"%d" % number))
            cluster.wait_for_playhead(number)

        send_go(1)
        cluster.signal_nodes(["voter-2"], signal.SIGSTOP)
        send_go(2)
        time.sleep(PAUSE_DURATION_S)
        cluster.signal_nodes(["voter-2"], signal.SIGCONT)
        cluster.wait_for_redundancy()
        send_go(3)
    assert list_cue_numbers(cluster.finish_show()) == ["1", "2", "3"]


def test_old_mute_of_a_resumed_voter_does_not_undo_a_restore(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    follower = cluster.list_voters_leader_first()[-1]
    cluster.signal_nodes([follower], signal.SIGSTOP)
    cluster.wait_for_status(lambda status: follower not in status["healthy_voters"], "the pause")
    with cluster.connect_osc(follower) as client:
        client.send_message("/mute")
    time.sleep(0.3)
    for command in ("mute", "restore"):
        assert cluster.send_http_request("sink", "POST", f"/v1/{command}")[0] == 200
    cluster.signal_nodes([follower], signal.SIGCONT)
    cluster.wait_for_redundancy()
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    assert not cluster.get_status()["muted"]
