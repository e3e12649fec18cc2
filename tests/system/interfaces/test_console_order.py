"""The commands that one console sends on one connection run in the order sent."""

import socket

from harness import network
from harness.protocols import (
    OscClient,
    add_length_prefix,
    encode_osc,
    iterate_in_real_time,
    list_cue_numbers,
)

CUE_COUNT = 200


def test_200_gos_in_one_second_keep_their_order_under_loss(start_controlled_cluster):
    cues = ", ".join(f"{{number = {number}}}" for number in range(CUE_COUNT))
    cluster = start_controlled_cluster("", f"lists = [{{name = 'main', cues = [{cues}]}}]", 3)
    follower = cluster.list_voters_leader_first()[-1]
    with OscClient(cluster.get_osc_address(follower), socket_type=socket.SOCK_STREAM) as client:
        with network.lose_packets(cluster.get_hosts(cluster.voters), 5):
            for number in iterate_in_real_time(CUE_COUNT, 1 / CUE_COUNT):
                client.sendall(add_length_prefix(encode_osc(f"/go/{number}")))
    numbers = list(map(int, list_cue_numbers(cluster.finish_show())))
    assert len(numbers) >= CUE_COUNT // 2
    assert not [pair for pair in zip(numbers, numbers[1:]) if pair[0] >= pair[1]]
