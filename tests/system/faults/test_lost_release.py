"""Forced recovery after every disk has lost the entries of the release in the sink's marker."""

import signal
from contextlib import closing

from harness.console import Console
from harness.request_history import RequestHistory
from harness.waiting import wait_until


def test_forced_recovery_discards_the_release(start_controlled_cluster):
    cluster = start_controlled_cluster()
    cluster.end_nodes(["voter-0"], signal.SIGTERM)
    old_directory = cluster.copy_data_directory("voter-0")
    cluster.start_nodes(["voter-0"])
    cluster.wait_for_redundancy()
    with closing(Console(cluster, 0)) as console:
        history = RequestHistory(cluster, console)
        history.add_request(history.make_cue())
        cluster.end_nodes(["voter-0", "sink"], signal.SIGKILL)
        cluster.replace_data_directory("voter-0", old_directory)
        cluster.replace_data_directory("sink")
        cluster.start_nodes(["voter-0", "sink"])
        assert cluster.get_status("voter-0")["leader"] is None

        def force_recovery():
            cluster.send_http_request("voter-0", "POST", "/v1/recover")
            return cluster.get_status("voter-0")["leader"]

        wait_until(force_recovery, "a leader")
        cluster.wait_for_redundancy()
        history.add_request(history.make_cue())
