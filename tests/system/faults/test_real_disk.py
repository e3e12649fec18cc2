"""The other clusters are on a tmpfs, which syncs at once and has no alignment rule for O_DIRECT."""

import json
import signal

import pytest

from harness import media
from harness.operator_commands import run_request
from harness.sink_commands import restart_nodes

pytestmark = pytest.mark.host_clock


def test_cues_and_media_are_read_back_after_each_reboot(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    expected_frames = {}
    for _ in range(3):
        reply = run_request(cluster, "cue", "play", "asset-0", "--surfaces", "all")
        assert reply["status"] == "acknowledged", reply
        expected_frames[reply["request_id"]] = reply["assigned_frame"]
        restart_nodes(cluster, list(cluster.nodes), has_markers=False)
        cluster.wait_for_redundancy()
    media.wait_for_verification(cluster, cluster.get_status()["media_version"])
    assert set(cluster.end_nodes(list(cluster.nodes), signal.SIGTERM).values()) == {0}
    cues = map(json.loads, cluster.run_command("export", "cues").stdout.splitlines())
    assert expected_frames.items() <= {(cue["request_id"], cue["assigned_frame"]) for cue in cues}
