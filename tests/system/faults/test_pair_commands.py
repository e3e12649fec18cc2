"""Commands that bypass the log, on a pair of sinks without voters."""

import json
import signal
from contextlib import closing

import pytest

from harness.cluster import Cluster


@pytest.mark.parametrize("dead_sink", ["sink", "sink-1"])
def test_commands_continue_without_the_voters_and_either_sink(cluster_directory, dead_sink):
    with closing(Cluster(cluster_directory, 1, voter_count=3, sink_count=2)) as cluster:
        (survivor,) = set(cluster.sinks) - {dead_sink}
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        cluster.end_nodes(cluster.voters, signal.SIGKILL)
        cluster.end_nodes([dead_sink], signal.SIGKILL)
        cluster.status_sink = survivor
        cluster.wait_for_status(
            lambda status: not all(sink["reachable"] for sink in status["sinks"]), "the loss"
        )

        result = json.loads(cluster.run_command("mute", "--json").stdout)
        assert (result["status"], result["unconfirmed_sinks"]) == ("acknowledged", [dead_sink])
        assert cluster.get_status()["muted"]

        cluster.start_nodes([dead_sink])
        cluster.wait_for_status(lambda status: status["muted"], "the mute", dead_sink)
        cluster.end_nodes([survivor], signal.SIGKILL)
        output = cluster.run_command("restore").stdout
        assert output.startswith("acknowledged. ") and f" {survivor} did not confirm" in output
        cluster.wait_for_status(lambda status: not status["muted"], "the restore", dead_sink)
