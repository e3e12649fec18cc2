"""Nodes move to spares under load, while their old hosts and leaders fail."""

import json
import shutil
import socket
import subprocess
import time
import tomllib
from contextlib import nullcontext
from dataclasses import replace

import pytest

from checker.frame_checks import check_content
from checker.ticks import build_ticks
from harness import faults, network
from harness.cluster import BINARY, OBSERVER_HOST, run_cuelock
from harness.recording import parse_row
from harness.waiting import wait_until

INTERRUPT_DELAYS_MS = (10, 20, 50, 5, 15, 30, 100, 200)

pytestmark = pytest.mark.parametrize(
    "unstarted_show", [pytest.param({"spare_count": 1}, id="1_spare")], indirect=True
)


def wait_for_maintenance_port(cluster, name):
    configuration = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    node = (configuration["nodes"] | configuration["spares"])[name]

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex((node["host"], node["cluster_port"] + 1)) == 0

    wait_until(is_listening, f"the maintenance port of {name}")


@pytest.fixture
def spare(show):
    (name,) = show.cluster.spares
    show.start_nodes([name])
    wait_for_maintenance_port(show.cluster, name)
    return name


def replace_node(cluster, name, *options):
    run_cuelock("replace", name, *options, "--cluster", cluster.directory)
    nodes = json.loads(run_cuelock("nodes", cluster.directory, "--json").stdout)
    cluster.nodes.update({node["name"]: node for node in nodes})


def restore_node(cluster, name):
    wait_for_maintenance_port(cluster, name)
    replace_node(cluster, name, "--restore")
    cluster.wait_for_redundancy()


def test_old_host_returns_with_a_running_process(unstarted_show, show, spare, scale):
    cluster = show.cluster
    for inject_fault in [faults.isolate_nodes, faults.pause_nodes, None][: scale.repeat_count]:
        for name in [cluster.wait_for_leader(), cluster.wait_for_standby("surface-0")["on_air"]]:
            with inject_fault(show, [name]) if inject_fault else nullcontext():
                show.workload.wait_for_acknowledgements()
                replace_node(cluster, name, "--with", spare)
            show.workload.wait_for_acknowledgements()
            restore_node(cluster, name)
    show.check_promises()


def test_interrupted_replacement_is_repeated_after_an_election(unstarted_show, show, spare, scale):
    cluster = show.cluster
    for delay_ms in INTERRUPT_DELAYS_MS[: 2 * scale.repeat_count]:
        leader, name, *_ = cluster.list_voters_leader_first()
        arguments = ["replace", name, "--with", spare, "--cluster", cluster.directory]
        with subprocess.Popen([BINARY, *arguments]) as command:
            time.sleep(delay_ms / 1000)
            with faults.kill_nodes(show, [leader]):
                command.kill()
        show.workload.wait_for_acknowledgements()
        run_cuelock(*arguments)
        with faults.kill_nodes(show, [spare, name]):
            show.workload.wait_for_acknowledgements()
        restore_node(cluster, name)
    show.check_promises()


def test_old_sink_returns_after_an_election(unstarted_show, show, spare):
    cluster = show.cluster
    leader, *followers = cluster.list_voters_leader_first()
    old_directory = cluster.directory.with_name("old sink")
    shutil.copytree(
        cluster.directory, old_directory, ignore=shutil.ignore_patterns("data", "media")
    )
    (old_directory / "data").symlink_to(cluster.directory / "data")
    # The old sink keeps the old leader and one player of each surface.
    with faults.isolate_nodes(show, ["sink", leader, *cluster.players[::2]]):
        for voter in followers:
            cluster.wait_for_status(
                lambda status: status["leader"] in followers and not status["presenting"],
                "a new leader without a sink",
                voter,
            )
        with network.cut_both_ways(cluster.get_hosts(["sink", leader]), [OBSERVER_HOST]):
            replace_node(cluster, "sink", "--with", spare)
        processes = cluster.processes
        processes["sink"], processes[spare] = processes[spare], processes["sink"]
        show.workload.wait_for_acknowledgements()
    show.check_promises()
    _, *lines = run_cuelock("export", "frames", old_directory).stdout.splitlines()
    record = replace(show.record, rows=[parse_row(line.split(",")) for line in lines])
    assert any(row.verdict == "presented" for row in record.rows)
    assert not list(check_content(record, build_ticks(record)))
