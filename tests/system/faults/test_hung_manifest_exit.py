"""A voter is stopped while a read of its media versions hangs."""

import fcntl
import signal
import time
from contextlib import closing

from harness.pipelining import HttpPipeline
from harness.waiting import wait_until

# The kernel ends the hang after 45 s, its default lease-break-time.
EXIT_TIMEOUT_S = 20


def test_voter_exits_while_the_lookup_of_an_asset_hangs(start_controlled_cluster):
    cluster = start_controlled_cluster()
    path = cluster.directory / "versions/0000000000000abc/staged.toml"
    path.parent.mkdir(parents=True)
    action = {"type": "play", "surfaces": "all", "layer": 0, "asset": "misspelt"}
    with closing(HttpPipeline(cluster, "voter-0")) as pipeline, path.open("w") as file:
        # A lease blocks every other open. Its default signal, SIGIO, would end this process.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        pipeline.send_request("/v1/cues", {"request_id": "a", "actions": [action]})
        wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "a blocked open")
        start_time = time.monotonic()
        assert cluster.end_nodes(["voter-0"], signal.SIGTERM) == {"voter-0": 0}
        assert time.monotonic() - start_time < EXIT_TIMEOUT_S
