"""A node that cannot read its cue log leaves it intact for the next start."""

import signal
from contextlib import contextmanager
from pathlib import Path


def read_segments(cluster, name):
    paths = (cluster.get_data_directory(name) / "cues").iterdir()
    return {path.name: path.read_bytes().rstrip(b"\0") for path in paths}


@contextmanager
def fail_reads(cluster, name):
    """A link to itself fails every access with ELOOP."""
    path = cluster.get_data_directory(name) / "cues" / "00000000.log"
    saved_path = path.rename(path.with_suffix(".saved"))
    path.symlink_to(path)
    yield
    saved_path.replace(path)


def test_voter_exits_and_sink_presents_without_its_disk(start_controlled_cluster):
    cluster = start_controlled_cluster()
    cluster.end_nodes(["voter-0", "sink"], signal.SIGTERM)
    marker_path = Path(cluster.nodes["voter-0"]["marker_path"])
    expected_marker, expected_segments = marker_path.read_bytes(), read_segments(cluster, "sink")

    with fail_reads(cluster, "voter-0"):
        cluster.start_nodes(["voter-0"])
        assert cluster.wait_for_exit("voter-0") == 1
    assert "cannot read" in cluster.get_log_path("voter-0").read_text()
    assert marker_path.read_bytes() == expected_marker

    with fail_reads(cluster, "sink"):
        cluster.start_nodes(["voter-0", "sink"])
        cluster.wait_for_redundancy()
    cluster.wait_for_status(
        lambda status: "cue_log_failing" in [alarm["code"] for alarm in status["alarms"]],
        "the alarm",
        "voter-0",
    )
    # The sink retries its writes while it stops.
    assert cluster.end_nodes(["sink"], signal.SIGTERM) == {"sink": 0}
    assert read_segments(cluster, "sink") == expected_segments
