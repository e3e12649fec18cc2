"""A voter that resumes does not run the outdated OSC messages in its sockets."""

import time

from harness.protocols import add_length_prefix, encode_osc, list_cue_numbers, list_final_levels
from harness.stalled_inputs import (
    CONTROL_TABLE,
    GO_AGE_S,
    LEVEL_AGE_S,
    SHOW_TEXT,
    connect_osc_tcp,
    pause_voter,
    select_follower,
)


def test_paused_voter_does_not_repeat_grouped_gos_over_tcp(start_controlled_cluster):
    cluster = start_controlled_cluster(CONTROL_TABLE, SHOW_TEXT, voter_count=3)
    follower = select_follower(cluster)

    def send_go(number, clients):
        for client in clients:
            client.sendall(add_length_prefix(encode_osc(f"/go/{number}")))
        cluster.wait_for_playhead(number)

    with (
        connect_osc_tcp(cluster, "voter-0", "127.0.0.101") as main,
        connect_osc_tcp(cluster, follower, "127.0.0.102") as backup,
    ):
        send_go(1, [main, backup])
        with pause_voter(cluster, follower):
            send_go(2, [main, backup])
            time.sleep(GO_AGE_S)
            # The kernel reports the receive time of this segment for both buffered GOs.
            send_go(3, [main, backup])
        send_go(4, [backup])
    assert list_cue_numbers(cluster.finish_show()) == ["1", "2", "3", "4"]


def test_old_level_of_a_resumed_voter_does_not_replace_a_newer_one(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    follower = select_follower(cluster)
    with cluster.connect_osc("voter-0") as main, cluster.connect_osc(follower) as backup:
        with pause_voter(cluster, follower):
            backup.send_message("/surface/all/layer/0/level", 0.0)
            time.sleep(LEVEL_AGE_S / 2)
            main.send_message("/surface/all/layer/0/level", 1.0)
            time.sleep(LEVEL_AGE_S / 2)
        # Layer 1 shows that the follower has read its socket and logs new levels.
        backup.send_message("/surface/all/layer/1/level", 0.0)
        backup.request_result("/resume")
    assert list_final_levels(cluster.finish_show()) == {0: 1, 1: 0}


def test_mute_behind_the_fader_values_of_a_stall_acts(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    follower = select_follower(cluster)
    with cluster.connect_osc(follower) as client, pause_voter(cluster, follower):
        # One second of 16 faders. A socket of Linux's default size holds about 250 datagrams.
        for index in range(16 * 44):
            client.send_message(f"/surface/all/layer/{index % 16}/level", 0.5)
        client.send_message("/mute")
    cluster.wait_for_status(lambda status: status["muted"], "the mute")
