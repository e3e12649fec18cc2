"""Preflight names the settings and the state that would lose, repeat or hide a cue."""

import json
import os
import signal
from pathlib import Path

from harness import namespace
from harness.protocols import LOOPBACK_BROADCAST

NEIGHBOUR_SETTINGS = Path("/proc/sys/net/ipv4/neigh")


def list_failures(cluster, check_name):
    """`cluster` must not be redundant."""
    report = json.loads(cluster.run_command("preflight", "--json", expected_status=1).stdout)
    (findings,) = [check["findings"] for check in report["checks"] if check["name"] == check_name]
    return [finding["problem"] for finding in findings if finding["severity"] == "failure"]


def test_ungrouped_msc_inputs_fail(start_controlled_cluster):
    inputs = [
        f"[[control.msc]]\nvoter = 'voter-{index}'\nconsole = 'ma-{index}'\nport = 6004\n"
        f"broadcast = '{LOOPBACK_BROADCAST}'\n"
        for index in range(2)
    ]
    cluster = start_controlled_cluster("".join(inputs), voter_count=3)
    cluster.end_nodes(["voter-2"], signal.SIGTERM)
    (problem,) = list_failures(cluster, "inputs")
    assert '"ma-0"' in problem and "a GO may fire twice" in problem
    with (cluster.directory / "show.toml").open("a") as show_file:
        show_file.write("[[console_groups]]\nname = 'ma'\nconsoles = ['ma-0', 'ma-1']\n")
    cluster.run_command("show", "load")
    assert list_failures(cluster, "inputs") == []


def test_missing_midi_device_fails(start_controlled_cluster):
    cluster = start_controlled_cluster("[[control.msc]]\nvoter = 'voter-0'\npath = 'midi'")
    path = cluster.directory / "midi"
    assert list_failures(cluster, "inputs") == [f"cannot read {path}: No such file or directory"]
    os.mkfifo(path)
    assert list_failures(cluster, "inputs") == []


def test_mute_fails(start_controlled_cluster):
    cluster = start_controlled_cluster()
    assert list_failures(cluster, "show") == []
    cluster.run_command("mute")
    assert list_failures(cluster, "show") == ["has the alarm muted"]


def test_finished_list_and_disabled_surface_fail(start_controlled_cluster):
    cluster = start_controlled_cluster("", "[[lists]]\nname = 'main'\ncues = [{number = 1}]")
    cluster.run_command("go")
    cluster.run_command("surface", "disable", "surface-1")
    cluster.wait_for_playhead(1)
    assert list_failures(cluster, "show") == [
        "is out of service",
        "the list main is at its end, so the next GO is refused",
    ]


def test_small_neighbour_table_fails(request, start_controlled_cluster):
    cluster = start_controlled_cluster()
    # The real limit belongs to the whole machine, so a file in this mount namespace replaces it.
    namespace.mount_tmpfs(NEIGHBOUR_SETTINGS, 4096)
    request.addfinalizer(lambda: namespace.unmount_directory(NEIGHBOUR_SETTINGS))
    (NEIGHBOUR_SETTINGS / "default").mkdir()
    (NEIGHBOUR_SETTINGS / "default/gc_thresh3").write_text("64\n")
    expected = "has a neighbour table of 64 entries; this rig needs 128"
    assert expected in list_failures(cluster, "links")
