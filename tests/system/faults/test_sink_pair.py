"""Faults of a sink pair. No show declares an outage, so any blank tick fails it."""

import json
import re
import signal
import time
from contextlib import contextmanager

import pytest

from harness import faults
from harness.cluster import run_cuelock
from harness.sink_commands import record_command

# A sink that fails together with the quorum may leave its partner in doubt.
VOTER_LOSS_LEAD_S = 0.2


@contextmanager
def erase_sink(show, names):
    with faults.kill_nodes(show, names):
        show.erase_sink(*names)
        yield


def wait_for_ticks(show, tick_count):
    show.wait_past_frame(show.cluster.get_status()["show_frame"] + tick_count)


def wait_for_exclusion(cluster, sink):
    index = cluster.sinks.index(sink)
    cluster.wait_for_status(lambda status: not status["sinks"][index]["member"], "the exclusion")


def wait_until_unreachable(cluster, sink):
    index = cluster.sinks.index(sink)
    cluster.wait_for_status(lambda status: not status["sinks"][index]["reachable"], "the timeout")


def assert_each_sink_was_readmitted(show):
    """Also requires that the displays showed each sink, and that `verify --strict` passes."""
    directory, sinks = show.cluster.directory, set(show.cluster.sinks)
    report = json.loads(run_cuelock("verify", directory, "--strict", "--json").stdout)
    exclusions = report["sinks"]["exclusions"]
    assert {item["sink"] for item in exclusions if "readmission_frame" in item} == sinks
    assert {row.sink for row in show.record.rows} >= sinks


@pytest.mark.parametrize(
    "inject_fault",
    [
        faults.kill_nodes,
        faults.pause_nodes,
        faults.drop_outgoing_packets,
        faults.drop_incoming_packets,
        erase_sink,
    ],
    ids=lambda fault: fault.__name__,
)
def test_either_sink_fails_and_returns(pair_show, inject_fault):
    show = pair_show
    for sink in show.cluster.sinks:
        show.cluster.wait_for_redundancy()
        with show.observe_partner(sink), inject_fault(show, [sink]):
            wait_for_exclusion(show.cluster, sink)
            show.workload.wait_for_acknowledgements()
            wait_for_ticks(show, 3)
    show.check_promises()
    assert_each_sink_was_readmitted(show)


@pytest.mark.parametrize("sink", ["sink", "sink-1"])
def test_partner_continues_without_voters(pair_show, sink):
    show, cluster = pair_show, pair_show.cluster
    last_frame = show.schedule_cues(2)
    with faults.kill_nodes(show, cluster.voters):
        time.sleep(VOTER_LOSS_LEAD_S)
        with show.observe_partner(sink), faults.kill_nodes(show, [sink]):
            show.record.max_takeover_blank_ticks = 2
            state = cluster.wait_for_standby(cluster.surfaces[0])
            with faults.kill_nodes(show, [state["on_air"]]):
                # Until then the status can have the dead sink's epochs, which are not comparable.
                wait_until_unreachable(cluster, sink)
                cluster.wait_for_surface(
                    state["name"], lambda row: row["on_air"] == state["standby"], "a takeover"
                )
                show.wait_past_frame(cluster.get_status()["show_frame"])
            faults.force_takeovers(show, cluster.surfaces[:1])
            for verb in ["mute", "restore"]:
                record_command(show, show.get_partner(sink), verb)
                wait_for_ticks(show, 3)
            show.wait_past_frame(last_frame)
    assert show.check_promises().totals["takeovers"] >= 1
    assert any(row.muted for row in show.record.rows)


def test_rolling_restart_of_every_node(pair_show):
    show, cluster = pair_show, pair_show.cluster
    groups = [[name] for name in cluster.sinks + cluster.voters]
    for names in [*groups, cluster.players[::2], cluster.players[1::2]]:
        with show.observe_partner(names[0] if names[0] in cluster.sinks else "sink-1"):
            show.end_nodes(names, signal.SIGTERM)
            if names[0] in cluster.sinks:
                wait_for_exclusion(cluster, names[0])
            show.start_nodes(names)
            # A status can still describe the previous processes.
            wait_for_ticks(show, 6)
        cluster.wait_for_redundancy()
    show.check_promises()
    assert_each_sink_was_readmitted(show)


def test_collect_and_report_with_and_without_the_main(pair_show):
    show, cluster = pair_show, pair_show.cluster

    def collect_report(name, expected_status):
        directory = cluster.directory.with_name(name)
        cluster.run_command("collect", directory, expected_status=expected_status)
        run_cuelock("report", directory)
        return (directory / "reports/performance-1.html").read_text()

    with show.observe_partner("sink"), faults.kill_nodes(show, ["sink"]):
        wait_for_exclusion(cluster, "sink")
        show.workload.wait_for_acknowledgements()
        assert "<td>sink<td>" in collect_report("without-main", expected_status=1)
    cluster.wait_for_redundancy()
    show.workload.wait_for_acknowledgements()
    page = collect_report("complete", expected_status=0)
    assert re.search(r"<td>sink<td>\d", page) and "Blank intervals (0)" in page


def test_whole_rig_loses_power(pair_show):
    show, cluster = pair_show, pair_show.cluster
    show.schedule_cues(1)
    show.end_nodes([*cluster.sinks, *cluster.voters, *cluster.players])
    cluster.delete_markers([*cluster.sinks, *cluster.voters])
    show.record.sink_runs[-1].may_revoke = True
    show.start_nodes(cluster.nodes)
    assert {tick.run_index for tick in show.check_promises().ticks} == {0, 1}
