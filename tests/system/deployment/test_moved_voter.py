"""A voter that may have run on another host trusts its marker only if others confirm it."""

import signal

from harness.media import list_alarm_codes
from harness.waiting import wait_until


def test_voter_recovers_only_if_its_cluster_file_changed_while_it_was_stopped(
    start_controlled_cluster,
):
    cluster = start_controlled_cluster()
    path = cluster.directory / "cluster.toml"
    log_directory = cluster.get_data_directory("voter-0") / "cues"

    def count_recoveries():
        return cluster.get_log_path("voter-0").read_text().count("voter_recovering")

    def rewrite_cluster_file():
        """Returns whether it is then newer than the log. File times advance in coarse steps."""
        path.touch()
        write_time_ns = max(file.stat().st_mtime_ns for file in log_directory.iterdir())
        return path.stat().st_ctime_ns > write_time_ns

    for is_rewritten in (False, True):
        cluster.end_nodes(["voter-0"], signal.SIGTERM)
        expected_count = count_recoveries() + is_rewritten
        if is_rewritten:
            wait_until(rewrite_cluster_file, "a cluster file that is newer than the log")
        cluster.start_nodes(["voter-0"])
        cluster.wait_for_redundancy()
        assert count_recoveries() == expected_count


def test_edit_of_the_cluster_file_keeps_the_quorum(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    path = cluster.directory / "cluster.toml"
    log_directory = cluster.get_data_directory("voter-0") / "cues"

    def append_comment():
        """Returns whether the file is then newer than the log. File times are coarse."""
        with path.open("a") as cluster_file:
            cluster_file.write("# edited\n")
        write_time_ns = max(file.stat().st_mtime_ns for file in log_directory.iterdir())
        return path.stat().st_ctime_ns > write_time_ns

    def lacks_quorum(status):
        return "no_quorum" in list_alarm_codes(status)

    cluster.end_nodes(["voter-2"], signal.SIGKILL)
    cluster.end_nodes(["voter-0"], signal.SIGTERM)
    cluster.wait_for_status(lacks_quorum, "no_quorum", "voter-1")
    wait_until(append_comment, "a cluster file that is newer than the log")
    cluster.start_nodes(["voter-0"])
    cluster.wait_for_status(lambda status: status["ready"], "a quorum", "voter-0")
