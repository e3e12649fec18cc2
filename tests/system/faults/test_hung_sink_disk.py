"""A sink whose cue log cannot be read in time."""

import fcntl
import shutil
import signal
import time
from contextlib import contextmanager
from pathlib import Path

from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.media import list_alarm_codes
from harness.waiting import wait_until

OBSERVATION_S = 2


def get_segment_path(cluster):
    return cluster.get_data_directory("sink") / "cues" / "00000000.log"


@contextmanager
def block_segment_reads(cluster):
    path = get_segment_path(cluster)
    # A copy is not open in the process that has just ended, so it permits a lease.
    Path(shutil.copy(path, path.with_suffix(".copy"))).replace(path)
    with path.open("rb") as file:
        # A lease blocks every open of the file. Its holder gets a signal, which SIGURG makes inert.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def count_starts(cluster):
    return cluster.get_log_path("sink").read_text().count("presentation_started")


def is_presenting_and_storing(status):
    return status["presenting"] and "cue_log_failing" not in list_alarm_codes(status)


def test_sink_with_its_marker_presents_while_a_read_hangs(start_controlled_cluster):
    cluster = start_controlled_cluster()
    path = get_segment_path(cluster)
    wait_until(path.exists, "the sink's cue log")
    cluster.end_nodes(["sink"], signal.SIGKILL)
    previous_count = count_starts(cluster)
    with block_segment_reads(cluster):
        old_inode = path.stat().st_ino
        cluster.start_nodes(["sink"])
        time.sleep(OBSERVATION_S)
        assert count_starts(cluster) > previous_count
        cluster.wait_for_status(is_presenting_and_storing, "a picture and a new cue log")
    assert path.with_suffix(".orphaned").stat().st_ino == old_inode
    cluster.wait_for_redundancy()
    restart_without_other_copies(cluster)
    cluster.start_nodes(["sink"])
    cluster.wait_for_status(is_presenting_and_storing, "a picture from the new cue log")


@expect_known_bug("sink-start-waits-for-disk")
def test_sink_without_its_marker_presents_while_a_read_hangs(start_controlled_cluster):
    cluster = start_controlled_cluster()
    wait_until(get_segment_path(cluster).exists, "the sink's cue log")
    cluster.end_nodes(["sink"], signal.SIGKILL)
    cluster.delete_markers(["sink"])
    previous_count = count_starts(cluster)
    with block_segment_reads(cluster):
        cluster.start_nodes(["sink"])
        time.sleep(OBSERVATION_S)
        has_started = count_starts(cluster) > previous_count
    cluster.wait_for_status(is_presenting_and_storing, "a picture after the read")
    assert_bug_absent(has_started, f"the sink presented nothing in {OBSERVATION_S} s")


def restart_without_other_copies(cluster):
    """Leaves the sink and the voters stopped."""
    cluster.end_nodes(["sink"], signal.SIGTERM)
    cluster.end_nodes([*cluster.voters, *cluster.players], signal.SIGKILL)
    cluster.start_nodes(cluster.players)


def test_sink_returns_to_its_log_if_no_other_node_has_it(start_controlled_cluster):
    cluster = start_controlled_cluster()
    restart_without_other_copies(cluster)
    with block_segment_reads(cluster):
        cluster.start_nodes(["sink"])
        assert not cluster.get_status()["presenting"]
    cluster.wait_for_status(is_presenting_and_storing, "a picture from the old cue log")
    assert not get_segment_path(cluster).with_suffix(".orphaned").exists()


def test_presenting_sink_returns_to_its_log_if_the_voters_need_it(start_controlled_cluster):
    cluster = start_controlled_cluster()
    cluster.end_nodes(["sink"], signal.SIGTERM)
    cluster.end_nodes(cluster.voters, signal.SIGKILL)
    cluster.replace_data_directory("voter-0")
    with block_segment_reads(cluster):
        cluster.start_nodes(["sink", "voter-0"])
        cluster.wait_for_status(lambda status: status["presenting"], "a picture from a player")
    cluster.wait_for_redundancy()
