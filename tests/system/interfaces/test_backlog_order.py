"""Commands of two connections wait in a stalled voter."""

import math
import signal
import time
from contextlib import closing

import pytest

from harness import stalled_inputs
from harness.pipelining import HttpPipeline
from harness.protocols import encode_osc
from harness.stalled_inputs import SHORT_STALL_S, connect_osc_tcp, select_follower
from harness.waiting import wait_until
from interfaces.test_outdated_show import CONTROL_TABLE, OLD_SHOW


@pytest.mark.parametrize("is_close", [False, True])
def test_later_input_does_not_renew_a_command_in_a_short_stall(start_controlled_cluster, is_close):
    cluster = start_controlled_cluster(CONTROL_TABLE, OLD_SHOW, voter_count=3)
    follower = select_follower(cluster)
    with (
        closing(HttpPipeline(cluster, follower)) as first,
        closing(HttpPipeline(cluster, follower)) as second,
    ):
        for pipeline in (first, second):
            # A connection that is not accepted yet would be read in the order of connecting.
            pipeline.send_request("/v1/resume", {})
            pipeline.receive_replies()
        cluster.signal_nodes([follower], signal.SIGSTOP)
        time.sleep(SHORT_STALL_S / 4)
        first.send_request("/v1/go", {})
        # Before a close, only the kernel's coarse tick counter dates the GO.
        time.sleep(SHORT_STALL_S if is_close else SHORT_STALL_S / 4)
        second.send_request("/v1/stop", {})
        time.sleep(SHORT_STALL_S / 4)
        if is_close:
            first.finish_sending()
        else:
            first.send_request("/v1/resume", {})
        cluster.signal_nodes([follower], signal.SIGCONT)
        go, stop = first.receive_replies()[0], second.receive_replies()[0]
    assert go.get("log_index", 0) < stop.get("log_index", math.inf), (go, stop)


def test_close_in_a_stall_does_not_make_a_grouped_copy_fire(start_controlled_cluster):
    cluster = start_controlled_cluster(
        stalled_inputs.CONTROL_TABLE, stalled_inputs.SHOW_TEXT, voter_count=3
    )
    follower = select_follower(cluster)
    with (
        cluster.connect_osc("voter-0", "127.0.0.101") as main,
        connect_osc_tcp(cluster, follower, "127.0.0.102") as backup,
    ):
        main.request_result("/go")
        time.sleep(0.2)
        cluster.signal_nodes([follower], signal.SIGSTOP)
        time.sleep(0.02)
        packet = encode_osc("/go")
        backup.sendall(len(packet).to_bytes(4, "big") + packet)
        # The close is over 500 ms after the main console's GO, and the stall is under 450 ms.
        time.sleep(0.36)
    cluster.signal_nodes([follower], signal.SIGCONT)
    log_path = cluster.get_log_path(follower)
    wait_until(lambda: "go from backup was not acknowledged" in log_path.read_text(), "the refusal")
    assert cluster.get_status(follower)["show"]["lists"][0]["playhead_index"] == 1
