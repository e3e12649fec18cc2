"""Commands of two connections wait in a stalled voter."""

import math
import signal
import time
from contextlib import closing

from harness.pipelining import HttpPipeline
from harness.stalled_inputs import SHORT_STALL_S, select_follower
from interfaces.test_outdated_show import CONTROL_TABLE, OLD_SHOW


def test_later_input_does_not_renew_a_command_in_a_short_stall(start_controlled_cluster):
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
        for pipeline, path in ((first, "/v1/go"), (second, "/v1/stop"), (first, "/v1/resume")):
            time.sleep(SHORT_STALL_S / 4)
            pipeline.send_request(path, {})
        cluster.signal_nodes([follower], signal.SIGCONT)
        go, stop = first.receive_replies()[0], second.receive_replies()[0]
    assert go.get("log_index", 0) < stop.get("log_index", math.inf), (go, stop)
