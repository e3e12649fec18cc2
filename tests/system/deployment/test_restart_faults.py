"""`cuelock restart` and `replace` under load: when they proceed, and what a refusal leaves."""

import json
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from checker.record import SinkRun
from harness import faults
from harness.replacement import get_refusal, replace_node, wait_for_maintenance_port
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize(
    "unstarted_show", [pytest.param({"spare_count": 1}, id="1_spare")], indirect=True
)


def count_starts(cluster):
    """Counts the incarnations of each node on all hosts. A restart keeps the process id."""
    text = "".join(path.read_text() for path in (cluster.directory / "logs").glob("*.log"))
    start_counts = Counter(re.findall(r"as incarnation \w+ of (\S+)", text))
    assert start_counts.keys() == cluster.nodes.keys()
    return start_counts


def list_moved_nodes(cluster):
    nodes = json.loads(cluster.run_command("nodes", "--json").stdout)
    return [node["name"] for node in nodes if "spare" in node]


def test_rolling_restart_omits_a_sink_on_a_spare(unstarted_show, show, spare):
    cluster = show.cluster
    show.end_nodes(["sink"])
    for voter in cluster.voters:
        cluster.wait_for_status(lambda status: not status["presenting"], "no sink", voter)
    show.record.sink_runs.append(SinkRun(time.monotonic_ns(), starts_era=False))
    replace_node(cluster, "sink", "--with", spare)
    cluster.processes["sink"] = cluster.processes.pop(spare)
    cluster.wait_for_redundancy()
    start_counts = count_starts(cluster)
    for name in ("sink", spare):
        result = cluster.run_command("restart", "voter-0", name, expected_status=2)
        assert "blanks every surface" in result.stderr
    cluster.run_command("restart", "--all")
    assert not show.check_promises().totals["blanks_unexcused"]
    assert count_starts(cluster) - start_counts == Counter(cluster.voters + cluster.players)


def test_restart_proceeds_when_the_leader_fails(unstarted_show, show):
    cluster = show.cluster
    for inject_fault in (faults.kill_nodes, faults.pause_nodes, faults.isolate_nodes):
        cluster.wait_for_redundancy()
        leader, *followers = cluster.list_voters_leader_first()
        names = [followers[-1], cluster.wait_for_standby("surface-0")["on_air"]]
        start_counts = count_starts(cluster)
        with inject_fault(show, [leader]):
            cluster.run_command("restart", *names)
            assert count_starts(cluster) - start_counts == Counter(names)
            show.workload.wait_for_acknowledgements()
    assert not show.check_promises().totals["blanks_unexcused"]


def test_only_player_on_a_spare_is_not_restarted_or_restored(unstarted_show, show, spare):
    cluster = show.cluster
    name, partner = cluster.get_players("surface-0")
    replace_node(cluster, name, "--with", spare)
    cluster.wait_for_redundancy()
    wait_for_maintenance_port(cluster, name)
    start_counts = count_starts(cluster)
    with faults.pause_nodes(show, [partner]):
        cluster.wait_for_surface(
            "surface-0",
            lambda state: state["on_air"] == name and not state["standby"],
            "the loss of the standby",
        )
        result = cluster.run_command("restart", spare, "surface-1-a", expected_status=1)
        assert "no standby" in result.stderr
        result = cluster.run_command("replace", name, "--restore", expected_status=1)
        assert "without a standby" in result.stderr
    show.check_promises()
    assert count_starts(cluster) == start_counts and list_moved_nodes(cluster) == [name]


def test_voter_of_a_minimal_majority_is_not_restarted_or_replaced(unstarted_show, show, spare):
    cluster = show.cluster
    leader, name, follower, paused_voter, isolated_voter = cluster.list_voters_leader_first()
    majority = {leader, name, follower}
    start_counts = count_starts(cluster)
    with faults.pause_nodes(show, [paused_voter]), faults.isolate_nodes(show, [isolated_voter]):
        cluster.wait_for_status(lambda status: not status["leader"], "no leader", isolated_voter)
        for node in [*majority, "sink"]:
            cluster.wait_for_status(
                lambda status: set(status["healthy_voters"]) == majority, "3 healthy voters", node
            )
        # Each command waits 5 s for more voters, so they run concurrently.
        with ThreadPoolExecutor() as executor:
            refusals = executor.map(lambda node: get_refusal(cluster, node, spare), [name, leader])
            result = cluster.run_command("restart", name, expected_status=1)
        assert all("not a majority" in message for message in [result.stderr, *refusals])
        show.workload.wait_for_acknowledgements()
    show.check_promises()
    assert count_starts(cluster) == start_counts and not list_moved_nodes(cluster)


def test_restart_and_drill_keep_a_drain(unstarted_show, show, spare):
    cluster = show.cluster
    drained, partner = cluster.get_players("surface-0")
    cluster.run_command("drain", drained)
    cluster.wait_for_surface("surface-0", lambda state: state["standby"] == drained, "the drain")
    start_counts = count_starts(cluster)
    assert "is drained" in cluster.run_command("restart", partner, expected_status=1).stderr
    assert "is drained" in cluster.run_command("preflight", "--drill", expected_status=1).stdout
    cluster.run_command("restart", drained)
    assert cluster.wait_for_standby("surface-0")["drained"] == [drained]
    show.check_promises()
    assert count_starts(cluster) - start_counts == Counter([drained])


def test_drill_fails_without_a_sink(unstarted_show, show, spare):
    with faults.kill_nodes(show, ["sink"]):
        result = show.cluster.run_command("preflight", "--drill", expected_status=1)
    assert re.search("drill +failed", result.stdout)


def test_player_that_sends_no_records_is_restarted(unstarted_show, show):
    cluster = show.cluster
    name, start_counts = cluster.wait_for_standby("surface-0")["standby"], count_starts(cluster)
    with ThreadPoolExecutor() as executor, faults.isolate_nodes(show, [name]):
        cluster.wait_for_surface("surface-0", lambda state: not state["standby"], "no standby")
        restart = executor.submit(cluster.run_command, "restart", name)
        wait_until(lambda: restart.done() or count_starts(cluster) != start_counts, "the restart")
    restart.result()
    assert not show.check_promises().totals["blanks_unexcused"]
