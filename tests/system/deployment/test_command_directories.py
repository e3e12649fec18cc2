"""Commands in cluster directories that have outdated, foreign, slow or unreadable files."""

import fcntl
import json
import os
import shutil
import signal
import socket
import subprocess
import uuid
from contextlib import closing
from types import SimpleNamespace

import pytest

from harness import faults, media, namespace
from harness.background import start_cuelock
from harness.cluster import BINARY, COMMAND_TIMEOUT_S, Cluster, run_cuelock
from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.manual import list_blocks
from harness.operator_commands import request_activation, run_request, stage_assets, start_nodes
from harness.replacement import wait_for_maintenance_port
from harness.shims import build_shim
from harness.waiting import wait_until

ASSIGNMENT = 'version = 1\n[[nodes]]\nname = "wall-b"\ngeneration = 1\nspare = "spare-1"\n'


@pytest.fixture
def cluster(cluster_directory):
    with closing(Cluster(cluster_directory, 1, voter_count=1, spare_count=1)) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def shim_path():
    return build_shim("directory_error_shim")


def run_unchecked(directory, *arguments, **environment):
    return subprocess.run(
        [BINARY, *arguments, "--cluster", directory],
        env=os.environ | environment,
        capture_output=True,
        text=True,
        timeout=COMMAND_TIMEOUT_S,
    )


def test_commands_without_assets_read_no_manifest(cluster):
    directory = cluster.copy_cluster_directory(["laptop"])
    path = directory / "versions" / stage_assets(directory, ["intro"]) / "manifest.toml"
    start_nodes(cluster, cluster.nodes)
    with path.open("r+") as file:
        # Any other open breaks the lease. Its default signal, SIGIO, would end this process.
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        for command in ("go", "panic", "mute"):
            assert run_unchecked(directory, command).returncode in (0, 1)
            assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK, command


def test_version_for_another_frame_rate_is_not_activated(cluster):
    other_directory = cluster.directory.with_name("other")
    with closing(Cluster(other_directory, 1, voter_count=1, frame_rate="50")):
        version = stage_assets(other_directory, ["intro"])
    shutil.copytree(other_directory / "versions", cluster.directory / "versions")
    start_nodes(cluster, cluster.nodes)
    assert request_activation(cluster, version).get("reason") == "manifest_missing"
    result = cluster.run_command("media", "activate", expected_status=2)
    assert "staged for frame_rate 50, not 60" in result.stderr


def test_voter_reads_a_manifest_for_another_frame_rate_only_once(cluster):
    other_directory = cluster.directory.with_name("other")
    with closing(Cluster(other_directory, 1, voter_count=1, frame_rate="50")):
        version = stage_assets(other_directory, ["intro"])
    shutil.copytree(other_directory / "versions", cluster.directory / "versions")
    cluster.start_nodes(["voter-0"])
    cluster.get_status("voter-0")
    with (cluster.directory / "versions" / version / "manifest.toml").open("r+") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        assert request_activation(cluster, version).get("reason") == "manifest_missing"
        assert fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_WRLCK


def test_retry_of_a_rollback_gets_its_first_answer(cluster):
    version = stage_assets(cluster.directory, ["intro"])
    start_nodes(cluster, cluster.nodes)
    media.wait_for_staged_version(cluster, version)
    assert run_request(cluster, "media", "activate")["status"] == "acknowledged"

    def roll_back():
        """Uses a new id each time, because a host stall can cause a final refusal."""
        command = ["media", "rollback", "--json", "--request-id", uuid.uuid4().hex]
        result = run_unchecked(cluster.directory, *command)
        return result.returncode == 0 and (command, json.loads(result.stdout))

    command, reply = wait_until(roll_back, "an acknowledged rollback")
    assert json.loads(cluster.run_command(*command).stdout) == reply


@pytest.mark.parametrize("setting", ["decode_us = 300", "frame_log_budget_mb = 30000"])
def test_preflight_fails_a_node_with_an_outdated_setting(cluster, setting):
    cluster.start_nodes(["voter-0"])
    wait_for_maintenance_port(cluster, "voter-0")
    path = cluster.directory / "cluster.toml"
    lines = [line for line in path.read_text().splitlines() if not line.startswith(setting[:9])]
    path.write_text("\n".join([setting, *lines]))
    report = json.loads(cluster.run_command("preflight", "--json", expected_status=1).stdout)
    (check,) = [check for check in report["checks"] if check["name"] == "versions"]
    assert [finding["subject"] for finding in check["findings"]] == ["voter-0"]


def generate_rig_with_outdated_cache(directory):
    (rig_text,) = list_blocks("Describe the rig", "toml")
    directory.mkdir()
    rig_path, hosts = directory / "rig.toml", directory / "hosts"
    rig_path.write_text(rig_text.replace("192.0.2.", "127.0.2."))
    run_cuelock("rig", "generate", rig_path, hosts)
    (hosts / "operator/replacements.toml").write_text(ASSIGNMENT)
    return hosts


def is_listening(host):
    with socket.socket() as client:
        return client.connect_ex((host, 7810)) == 0


def has_assignment(hosts):
    """Restores the outdated cache first, because an earlier call may have corrected it."""
    (hosts / "operator/replacements.toml").write_text(ASSIGNMENT)
    nodes = json.loads(run_cuelock("nodes", hosts / "operator", "--json").stdout)
    return any("spare" in node for node in nodes)


def test_nodes_omits_a_replacement_that_most_voters_lack(cluster_directory):
    hosts = generate_rig_with_outdated_cache(cluster_directory)
    with (
        start_cuelock(cluster_directory, "node", hosts / "control-1", "voter-0"),
        start_cuelock(cluster_directory, "node", hosts / "control-2", "voter-1"),
    ):
        wait_until(lambda: is_listening("127.0.2.11") and is_listening("127.0.2.12"), "two voters")
        wait_until(lambda: not has_assignment(hosts), "the removal of the assignment")


def test_status_finds_a_voter_whose_replacement_was_lost(cluster_directory):
    hosts = generate_rig_with_outdated_cache(cluster_directory)
    (hosts / "operator/replacements.toml").write_text(ASSIGNMENT.replace("wall-b", "voter-0"))
    with (
        start_cuelock(cluster_directory, "node", hosts / "control-1", "voter-0"),
        start_cuelock(cluster_directory, "node", hosts / "control-2", "voter-1"),
    ):
        wait_until(
            lambda: run_unchecked(hosts / "operator", "status", "--node", "voter-0").stdout,
            "the status of voter-0",
        )


def test_operator_stages_its_own_copy_while_the_first_player_is_on_a_spare(cluster_directory):
    directory = generate_rig_with_outdated_cache(cluster_directory) / "operator"
    (directory / "replacements.toml").write_text(ASSIGNMENT.replace("wall-b", "wall-a"))
    version = stage_assets(directory, ["intro"])
    (directory / "replacements.toml").unlink()
    run_cuelock("media", "verify", version, "--cluster", directory)


def test_operator_forgets_a_replacement_that_most_voters_lack(cluster_directory):
    hosts = generate_rig_with_outdated_cache(cluster_directory)

    def is_assignment_kept():
        # It first asks the hosts for their assignments, and then fails without a sink.
        run_unchecked(hosts / "operator", "collect", cluster_directory / "copy")
        return (hosts / "operator/replacements.toml").exists()

    with start_cuelock(cluster_directory, "node", hosts / "control-1", "voter-0"):
        wait_until(lambda: is_listening("127.0.2.11"), "voter-0")
        assert is_assignment_kept()
        with start_cuelock(cluster_directory, "node", hosts / "control-2", "voter-1"):
            wait_until(lambda: is_listening("127.0.2.12"), "voter-1")
            wait_until(lambda: not is_assignment_kept(), "the removal of the assignment")


@expect_known_bug("restore-leaves-later-assignments")
def test_spare_does_not_take_a_voter_that_the_log_never_moved(cluster):
    start_nodes(cluster, cluster.nodes)
    # As after a restore of the other hosts from backups that predate this replacement.
    (cluster.directory / "data/spare-0/voter-0.1").mkdir(parents=True)
    cluster.start_nodes(["spare-0"])

    def is_idle(name):
        return "is idle" in cluster.get_log_path(name).read_text()

    wait_until(lambda: is_idle("spare-0") or is_idle("voter-0"), "an idle host")
    assert_bug_absent(not is_idle("voter-0"), "the spare has replaced voter-0")


def test_preflight_names_a_spares_directory_of_another_cluster(cluster):
    directory = cluster.directory / "data/spare-0/sink.1"
    directory.mkdir(parents=True)
    (directory / "identity").write_text("0123456789abcdef\nversion = 1\ncluster_id = other\n")
    start_nodes(cluster, [*cluster.nodes, *cluster.spares])
    wait_for_maintenance_port(cluster, "spare-0")
    checks = json.loads(run_unchecked(cluster.directory, "preflight", "--json").stdout)["checks"]
    (finding,) = next(check["findings"] for check in checks if check["name"] == "hosts")
    assert (finding["severity"], finding["subject"]) == ("failure", "spare-0")
    assert finding["problem"].endswith(str(directory))


@pytest.mark.parametrize("name, command", [("versions", "media list"), ("data/voter-0", "nodes")])
def test_error_within_a_directory_listing_ends_only_that_listing(cluster, shim_path, name, command):
    stage_assets(cluster.directory, ["intro"])
    fault = {"LD_PRELOAD": shim_path, "FAILING_DIRECTORY": cluster.directory / name}
    result = run_unchecked(cluster.directory, *command.split(), **fault)
    assert result.returncode == 0 and "injected EIO" in result.stderr, result.stderr


def test_collect_refuses_a_mount_point_before_it_copies(cluster):
    mount_point = cluster.directory / "usb"
    mount_point.mkdir()
    namespace.mount_tmpfs(mount_point, 1 << 20)
    try:
        assert "is a mount point" in run_unchecked(cluster.directory, "collect", mount_point).stderr
    finally:
        namespace.unmount_directory(mount_point)


def test_rotation_frees_a_full_disk(cluster):
    path = cluster.directory / "cluster.toml"
    path.write_text("frame_log_budget_mb = 1\n" + path.read_text())
    old_part_path = cluster.get_data_directory("sink") / "frames/00000001.frames"
    old_part_path.parent.mkdir(parents=True)
    old_part_path.write_bytes(b"x" * 2_000_000)
    cluster.move_data_to_tmpfs("sink")
    with faults.fill_disk(SimpleNamespace(cluster=cluster), "sink"):
        start_nodes(cluster, cluster.nodes)
        wait_until(lambda: not old_part_path.exists(), "the removal of the old part")


def test_mute_does_not_depend_on_the_data_directory_of_a_voter(cluster, shim_path):
    fault = {"LD_PRELOAD": shim_path, "FAILING_DIRECTORY": cluster.get_data_directory("voter-0")}
    result = run_unchecked(cluster.directory, "mute", **fault)
    assert "injected EIO" not in result.stderr
