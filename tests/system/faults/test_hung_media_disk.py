"""A read of a voter's media versions hangs."""

import fcntl
import signal
from contextlib import closing, suppress

from harness.pipelining import HttpPipeline
from harness.waiting import wait_until

SHOW = """version = 1
    lists = [{name = "main", cues = [{number = 1, actions = [
        {type = "play", surfaces = "all", layer = 0, asset = "misspelt"}]}]}]"""


def test_mute_acts_while_the_lookup_of_an_asset_hangs(start_controlled_cluster):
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
        with suppress(TimeoutError):
            cluster.send_http_request("voter-0", "POST", "/v1/mute", timeout_s=1)
        assert cluster.get_status("sink")["muted"]
        http_status, reply = cluster.send_http_request("voter-0", "POST", "/v1/show", SHOW)
        assert (http_status, reply["reason"]) == (503, "manifest_missing")
