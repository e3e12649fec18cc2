"""Preflight names the settings and the state that would lose, repeat or hide a cue."""

import json
import os
import signal
from pathlib import Path

from harness import namespace, network
from harness.protocols import LOOPBACK_BROADCAST

NEIGHBOUR_SETTINGS = Path("/proc/sys/net/ipv4/neigh")


def list_problems(cluster, check_name, severity, *options):
    """`cluster` must not be redundant."""
    result = cluster.run_command("preflight", "--json", *options, expected_status=1)
    report = json.loads(result.stdout)
    (findings,) = [check["findings"] for check in report["checks"] if check["name"] == check_name]
    return [finding["problem"] for finding in findings if finding["severity"] == severity]


def list_failures(cluster, check_name, *options):
    return list_problems(cluster, check_name, "failure", *options)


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


def test_loss_under_load_fails(start_controlled_cluster):
    cluster = start_controlled_cluster()
    (sink_host,) = cluster.get_hosts(["sink"])
    # A load probe starts with "CUELINK1" and has 128 bytes.
    probe_match = "udp length 136 @th,64,64 0x4355454c494e4b31"
    with network.drop_packets([f"ip daddr {sink_host} {probe_match} numgen inc mod 10 == 0"]):
        problems = list_failures(cluster, "load", "--load")
    # 2 surfaces, 120 ticks and 4 rounds.
    assert problems == ["lost 96 of 960 probes under load"]


def test_mute_fails(start_controlled_cluster):
    cluster = start_controlled_cluster()
    assert list_failures(cluster, "show") == []
    cluster.run_command("mute")
    assert list_failures(cluster, "show") == ["has the alarm muted"]


def test_lowered_faders_are_named(start_controlled_cluster):
    cluster = start_controlled_cluster()
    cluster.run_command("cue", "level", "0.25", "--layer", "2", "--surfaces", "surface-1")
    cluster.run_command("cue", "level", "0.5", "--master", "--surfaces", "all")
    cluster.wait_for_status(lambda status: len(status["levels"]) == 2, "both levels", "voter-0")
    assert sorted(list_problems(cluster, "show", "warning")) == [
        "the fader of layer 2 on surface-1 is at 25%",
        "the master fader on surface-0, surface-1 is at 50%",
    ]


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
