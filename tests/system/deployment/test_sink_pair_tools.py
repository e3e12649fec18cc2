"""The operator's commands on a rig with a sink pair. Any blank tick fails a show."""

import json
import signal
import subprocess
from collections import Counter
from contextlib import closing

import pytest

from harness import faults
from harness.background import start_cuelock
from harness.cluster import BINARY, Cluster, run_cuelock
from harness.operator_commands import run_request
from harness.replacement import get_refusal, replace_node, wait_for_maintenance_port
from harness.waiting import wait_until

from .test_benchmarks import run_scenario
from .test_restart_faults import count_starts
from .test_stored_formats import ARCHIVES, extract_cluster


def wait_for_sink_down(cluster, sink):
    """On every voter, because a command may ask any of them."""
    index = cluster.sinks.index(sink)
    for voter in cluster.voters:
        cluster.wait_for_status(
            lambda status: not status["sinks"][index]["reachable"], f"the loss of {sink}", voter
        )


def test_rolling_restart_includes_the_sinks(pair_show):
    cluster = pair_show.cluster
    start_counts = count_starts(cluster)
    cluster.run_command("restart", "--all")
    assert count_starts(cluster) - start_counts == Counter(list(cluster.nodes))
    pair_show.check_promises()


def test_drill_restarts_each_sink(pair_show):
    cluster = pair_show.cluster
    start_counts = count_starts(cluster)
    # The other checks depend on this machine.
    command = [BINARY, "preflight", "--drill", "--json", "--cluster", cluster.directory]
    checks = json.loads(subprocess.run(command, stdout=subprocess.PIPE).stdout)["checks"]
    assert {"name": "drill", "status": "passed", "findings": []} in checks
    assert count_starts(cluster) - start_counts == Counter(cluster.sinks)
    pair_show.check_promises()


def test_mute_reaches_the_partner_of_a_paused_sink(pair_show):
    show, cluster = pair_show, pair_show.cluster
    with show.observe_partner("sink"), faults.pause_nodes(show, ["sink"]):
        wait_for_sink_down(cluster, "sink")
        for verb in ("mute", "restore"):
            cluster.run_command(verb)
            assert cluster.get_status()["muted"] == (verb == "mute")


@pytest.mark.parametrize("unstarted_pair_show", [{"spare_count": 1}], indirect=True)
def test_commands_work_while_the_first_sink_is_replaced(unstarted_pair_show, pair_show):
    show, cluster = pair_show, pair_show.cluster
    (spare,) = cluster.spares
    show.start_nodes([spare])
    wait_for_maintenance_port(cluster, spare)
    show.end_nodes(["sink"])
    wait_for_sink_down(cluster, "sink")
    output = cluster.run_command("status").stdout
    assert "sink (DOWN), sink-1 (arbiter)" in output and "ALARM sink_down" in output
    assert "NOT REDUNDANT" in output
    assert "sink cannot take over from sink-1" in get_refusal(cluster, "sink-1", spare)
    replace_node(cluster, "sink", "--with", spare)
    cluster.processes["sink"] = cluster.processes.pop(spare)
    show.check_promises()


def test_recovery_lets_the_partner_of_a_lost_sole_member_present(cluster_directory):
    with closing(Cluster(cluster_directory, 1, voter_count=3, sink_count=2)) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        assert "no recovery is needed" in cluster.run_command("recover", "--force").stdout
        cluster.end_nodes(["sink-1"], signal.SIGKILL)
        cluster.wait_for_status(lambda status: not status["sinks"][1]["member"], "the exclusion")
        cluster.end_nodes(["sink"], signal.SIGKILL)
        cluster.start_nodes(["sink-1"])
        wait_for_sink_down(cluster, "sink")
        assert not cluster.get_status("sink-1")["presenting"]
        cluster.run_command("recover", "--force")
        cluster.wait_for_status(lambda status: status["ready"], "readiness", "sink-1")


def test_cues_resume_once_the_surfaces_of_a_lost_pair_are_disabled(cluster_directory):
    with closing(Cluster(cluster_directory, 4, voter_count=3, sink_count=4)) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        cluster.end_nodes(["sink-2", "sink-3"], signal.SIGKILL)
        for sink in ("sink-2", "sink-3"):
            wait_for_sink_down(cluster, sink)
        assert "`cuelock surface disable sink-2`" in cluster.run_command("status").stdout
        cluster.run_command("surface", "disable", "sink-2")
        reply = run_request(cluster, "cue", "play", "asset-0", "--surfaces", "all")
        assert reply["skipped_surfaces"] == ["surface-2", "surface-3"]


def test_copy_without_a_pair_names_the_unchecked_surfaces(cluster_directory, tmp_path):
    with closing(Cluster(cluster_directory, 4, voter_count=3, sink_count=4)) as cluster:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_for_redundancy()
        reply = run_request(cluster, "cue", "play", "asset-0", "--surfaces", "surface-2")
        cluster.wait_for_frame(reply["assigned_frame"] + 1)
        cluster.end_nodes(["sink-2", "sink-3"], signal.SIGKILL)
        for sink in ("sink-2", "sink-3"):
            wait_for_sink_down(cluster, sink)
        for command in (["collect"], ["backup", "create"]):
            result = cluster.run_command(*command, tmp_path / command[0], expected_status=1)
            assert "lacks sink-2" in result.stderr and "lacks sink-3" in result.stderr
    for directory in (tmp_path / "collect", tmp_path / "backup"):
        report = json.loads(run_cuelock("verify", directory, "--json").stdout)
        assert report["incomplete"] and report["ticks"]["presented_count"] > 0
        assert report["misses"]["missed_count"] == report["cues"]["observed_count"] == 0
        assert [cue["surfaces"] for cue in report["misses"]["unverified_cues"]] == [["surface-2"]]
        assert [text for text in report["warnings"] if "surface-3" in text] == [
            "the copy has no logs of sink-2 and sink-3, so these surfaces are not checked: "
            "surface-2, surface-3"
        ]
        run_cuelock("verify", directory, "--strict", expected_status=1)
        run_cuelock("report", directory)


@pytest.mark.parametrize("has_markers", [False, True], ids=["rebooted", "restarted"])
@pytest.mark.parametrize("archive_path", ARCHIVES, ids=lambda path: path.name)
def test_earlier_cluster_gains_a_second_sink(
    cluster_directory, monkeypatch, archive_path, has_markers
):
    directory = cluster_directory
    monkeypatch.setenv("CUELOCK_CLUSTER", str(directory))
    extract_cluster(archive_path, directory)
    if has_markers:
        with start_cuelock(directory.parent, "up", directory) as process:
            run_cuelock("status", "--wait", "ready")
            process.send_signal(signal.SIGINT)
            assert process.wait() == 0
    with (directory / "cluster.toml").open("a") as cluster_file:
        cluster_file.write('[nodes.sink-1]\nhost = "127.0.9.1"\nrack = "second"\n')

    def has_both_sinks():
        sinks = json.loads(run_cuelock("status", "--wait", "ready", "--json").stdout)["sinks"]
        return [sink["member"] and not sink["blank_surfaces"] for sink in sinks] == [True, True]

    play = ["cue", "play", "asset-0", "--surfaces", "all", "--json", "--request-id"]
    with start_cuelock(directory.parent, "up", directory) as process:
        wait_until(has_both_sinks, "the pictures of both sinks")
        expected_reply = json.loads((directory / "reply.json").read_text())
        assert json.loads(run_cuelock(*play, "first").stdout) == expected_reply
        run_cuelock(*play, "second")
        process.send_signal(signal.SIGINT)
        assert process.wait() == 0
    run_cuelock("verify", directory)
    *earlier_cues, new_cue = run_cuelock("export", "cues", directory).stdout.splitlines()
    assert earlier_cues == (directory / "cues.jsonl").read_text().splitlines()
    assert json.loads(new_cue)["request_id"] == "second"
    assert ",presented," in run_cuelock("export", "frames", directory, "--sink", "sink-1").stdout


@pytest.mark.parametrize("scenario, trial_count", [("sink_kill", 2), ("rack_isolation", 3)])
def test_benchmark_fails_each_sink(cluster_directory, scenario, trial_count):
    figures = run_scenario(cluster_directory, scenario, "--bursts", 1, sink_options=())
    assert (figures["trials"], figures["unacked"]) == (trial_count, 0)
    assert figures["exclusions"] - figures["spurious_exclusions"] >= 1
    assert figures["logged_moves"] > 0 and figures["sink1_cpu_pct"] > 0
