"""The operator's commands on rigs whose hosts differ, and against each other."""

import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import ExitStack, closing

import pytest

from harness import media, network
from harness.cluster import BINARY, Cluster, run_cuelock
from harness.known_bugs import assert_bug_absent, expect_known_bug
from harness.operator_commands import run_request, stage_assets
from harness.replacement import (
    get_maintenance_address,
    get_refusal,
    start_replacement,
    wait_for_maintenance_port,
)
from harness.waiting import wait_until

MAINTENANCE_CONNECTION_COUNT = 8


@pytest.fixture
def cluster(cluster_directory):
    with closing(Cluster(cluster_directory, 1, voter_count=3, spare_count=1)) as cluster:
        yield cluster


def start_cluster(cluster):
    cluster.start_nodes([*cluster.nodes, *cluster.spares])
    cluster.wait_for_redundancy()
    wait_for_maintenance_port(cluster, "spare-0")


def test_version_staged_elsewhere_does_not_renumber_the_active_assets(cluster):
    other_directory = cluster.copy_cluster_directory(["laptop"])
    version = stage_assets(cluster.directory, ["intro"])
    start_cluster(cluster)
    media.wait_for_staged_version(cluster, version)
    assert run_request(cluster, "media", "activate")["status"] == "acknowledged"
    stage_assets(other_directory, ["encore"])
    stage_assets(other_directory, ["encore", "intro"])
    shutil.copytree(
        other_directory / "versions", cluster.directory / "versions", dirs_exist_ok=True
    )
    # An unknown name makes the voter read the new manifests. "encore" has the index of "intro".
    action = dict(type="play", surfaces="all", layer=0, asset="encore")
    body = json.dumps({"request_id": "encore", "actions": [action]})
    _, reply = cluster.send_http_request("voter-0", "POST", "/v1/cues", body)
    assert reply.get("reason") == "invalid_request", reply
    reply = run_request(cluster, "cue", "play", "intro", "--surfaces", "all")
    assert reply["status"] == "acknowledged", reply


def test_activation_does_not_empty_a_playing_layer(cluster):
    version = stage_assets(cluster.directory, ["intro"])
    start_cluster(cluster)
    media.wait_for_staged_version(cluster, version)
    reply = run_request(cluster, "cue", "play", "asset-0", "--loop", "--surfaces", "all")
    assert reply["status"] == "acknowledged", reply
    cluster.wait_for_frame(reply["assigned_frame"] + 1)
    reply = run_request(cluster, "media", "activate")
    assert reply.get("reason") == "asset_in_use", reply
    assert reply["dependent_cue"] == "layer 0 of surface-0"
    reply = run_request(cluster, "media", "activate", "--force")
    assert reply["status"] == "acknowledged", reply


def test_preflight_fails_voters_with_other_settings_tokens_or_manifests(cluster):
    directory = cluster.copy_cluster_directory(["voter-2"])
    for name, suffix in [
        ("cluster.toml", "\n[control]\nallowed_sources = ['127.0.0.9']\n"),
        ("viewer.token", "x"),
    ]:
        text = (directory / name).read_text().strip() + suffix
        (directory / name).unlink()  # It is a hard link.
        (directory / name).touch(0o600)
        (directory / name).write_text(text)
    version = stage_assets(cluster.directory, ["intro"])
    start_cluster(cluster)
    media.wait_for_staged_version(cluster, version)
    assert run_request(cluster, "media", "activate")["status"] == "acknowledged"
    report = json.loads(cluster.run_command("preflight", "--json", expected_status=1).stdout)
    problems = "\n".join(
        finding["problem"]
        for check in report["checks"]
        for finding in check["findings"]
        if (finding["subject"], finding["severity"]) == ("voter-2", "failure")
    )
    for text in ("[control]", "viewer.token", f"active media version {version}"):
        assert text in problems


def test_connections_without_a_key_do_not_block_maintenance(cluster):
    start_cluster(cluster)
    with ExitStack() as stack:
        for _ in range(MAINTENANCE_CONNECTION_COUNT):
            address = get_maintenance_address(cluster, "sink")
            assert stack.enter_context(socket.create_connection(address)).recv(1)
        cluster.run_command("collect", cluster.directory / "copy")


def test_second_restart_is_refused_while_one_runs(cluster):
    start_cluster(cluster)
    command = [BINARY, "restart", *["spare-0"] * 1000, "--cluster", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as first:
        try:
            assert first.stdout.readline() == "Restarted spare-0.\n"
            first.send_signal(signal.SIGSTOP)
            result = cluster.run_command("restart", "surface-0-a", expected_status=1)
        finally:
            first.kill()
    assert "another `cuelock restart` is running" in result.stderr
    wait_for_maintenance_port(cluster, "spare-0")
    cluster.run_command("restart", "voter-2")


def stage_two_updates(cluster):
    """Returns the removed assets that the second update names. Neither has asset-0."""
    source_directory = cluster.directory.with_name("source")
    source_directory.mkdir()
    (source_directory / "assets.csv").write_text("file,frames,fps\nLogo.mov,60,60\n")

    def stage_logo(content):
        (source_directory / "Logo.mov").write_text(content * 1000)
        result = cluster.run_command("media", "stage", source_directory, "--json")
        return json.loads(result.stdout)["removed_assets"]

    assert "asset-0" in stage_logo("update")
    return stage_logo("correction")


def test_stage_names_the_active_versions_assets_without_a_cluster(start_controlled_cluster):
    cluster = start_controlled_cluster()
    cluster.end_nodes(list(cluster.processes), signal.SIGTERM)
    assert "asset-0" in stage_two_updates(cluster)


def test_stage_without_a_cluster_omits_assets_of_inactive_versions(start_controlled_cluster):
    cluster = start_controlled_cluster()
    stage_two_updates(cluster)
    wait_until(
        lambda: run_request(cluster, "media", "activate")["status"] == "acknowledged",
        "the activation",
    )
    active_version = cluster.get_status("voter-0")["media_version"]
    path = cluster.directory / "active-media.toml"
    wait_until(lambda: path.exists() and active_version in path.read_text(), "the players' record")
    cluster.end_nodes(list(cluster.processes), signal.SIGTERM)
    result = cluster.run_command("media", "stage", cluster.directory.with_name("source"), "--json")
    assert json.loads(result.stdout)["removed_assets"] == []


def test_stage_names_the_assets_that_the_active_version_would_lose(start_controlled_cluster):
    cluster = start_controlled_cluster()
    active_version = cluster.get_status("voter-0")["media_version"]
    removed_assets = stage_two_updates(cluster)
    assert cluster.get_status("voter-0")["media_version"] == active_version
    assert "asset-0" in removed_assets


def test_healthy_voter_is_not_replaced_by_a_spare_that_is_cut_off(cluster):
    start_cluster(cluster)
    spare_host, _ = get_maintenance_address(cluster, "spare-0")
    with network.cut_both_ways([spare_host], cluster.get_hosts(cluster.nodes)):
        assert "exchanges no datagrams" in get_refusal(cluster, "voter-0", "spare-0")
    assert "is idle" not in cluster.get_log_path("voter-0").read_text()


@expect_known_bug("failure-during-replace")
def test_quorum_survives_a_failure_while_a_healthy_voter_is_replaced(cluster):
    start_cluster(cluster)
    leader, replaced_voter, _ = cluster.list_voters_leader_first()
    host, port = get_maintenance_address(cluster, "spare-0")
    # The spare's own probes succeed, but it does not receive its assignment or the log.
    with network.drop_packets([f"ip daddr {host} udp dport {{ {port - 1}, {port} }}"]):
        with start_replacement(cluster, replaced_voter, "spare-0") as command:
            log_path = cluster.get_log_path(replaced_voter)
            wait_until(
                lambda: command.poll() is not None or "is idle" in log_path.read_text(),
                "the assignment or its refusal",
            )
            command.kill()
        # With one of three voters idle and its successor cut off, any failure ends the quorum.
        assert_bug_absent("is idle" not in log_path.read_text(), f"{leader} has one follower")


def test_interrupted_init_leaves_no_directory(cluster_directory):
    def queue_interrupt():
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
        os.kill(os.getpid(), signal.SIGINT)

    result = subprocess.run([BINARY, "init", cluster_directory], preexec_fn=queue_interrupt)
    assert result.returncode != 0 and not cluster_directory.exists()


def test_report_without_a_recording_is_bad_input(cluster):
    assert "no recording" in run_cuelock("report", cluster.directory, expected_status=2).stderr
    assert not (cluster.directory / "reports").exists()
