"""Collecting and reporting one night of a tour."""

import json
import signal
from contextlib import closing
from pathlib import Path

from harness.cluster import Cluster, run_cuelock
from harness.list_operator import ListOperator


def test_latest_performance_is_collected_alone_and_names_a_failed_voter(cluster_directory):
    with closing(ListOperator(Cluster(cluster_directory / "rig", 2, voter_count=3))) as operator:
        cluster = operator.cluster
        operator.start_cluster()
        cluster.end_nodes(["sink"], signal.SIGTERM)
        cluster.start_nodes(["sink"])
        cluster.wait_for_redundancy()
        cluster.wait_for_frame(operator.schedule_command("performance/start", name="Turin") + 12)
        cluster.end_nodes(["voter-2"], signal.SIGKILL)
        cluster.wait_for_status(
            lambda status: status["leader"] and "voter-2" not in status["healthy_voters"],
            "the failure of voter-2",
        )
        operator.wait_for_frames(90)
        cluster.start_nodes(["voter-2"])
        cluster.wait_for_redundancy()
        operator.wait_for_frames(12)
        copy_directory = cluster_directory / "tonight"
        cluster.run_command("collect", "--latest", copy_directory)

    frames_directory = copy_directory / "data/sink/frames"
    assert [path.name for path in frames_directory.glob("*.frames")] == ["00000002.frames"]
    assert run_cuelock("verify", copy_directory).stdout.count("frame_log_budget_mb") == 0
    result = run_cuelock("report", copy_directory, "--json")
    assert result.stderr == ""
    (report,) = json.loads(result.stdout)
    assert (report["performance"], report["name"], report["passed"]) == (2, "Turin", True)
    assert "voter-2 down, unreachable or behind for" in Path(report["path"]).read_text()
