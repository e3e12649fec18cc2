"""The recovery scenarios of `cuelock bench` at small sizes: their outcomes, not their timings."""

import json
import signal
import subprocess

from harness.cluster import BINARY, COMMAND_TIMEOUT_S, run_cuelock
from harness.waiting import wait_until

SURFACE_COUNT = 2
CHUNK_BYTES = 16384
# 16 assets of 600 frames.
MIN_MEDIA_BYTES = 16 * 600 * 4096


def make_command(directory, scenario, *options):
    sizes = ["--surfaces", SURFACE_COUNT, "--voters", 3, "--bursts", 8, "--burst-size", 20]
    sizes += ["--sinks", 1]
    return list(
        map(str, [BINARY, "bench", scenario, "--json", "--keep", directory, *sizes, *options])
    )


def assert_only_media_deleted(directory):
    assert list(directory.rglob("sink.log"))
    assert not list(directory.rglob("*.media"))
    assert not list(directory.rglob("manifest.chunks"))


def run_scenario(directory, scenario, *options):
    """Checks what all scenarios have in common, and returns the figures."""
    command = make_command(directory, scenario, *options)
    process = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S)
    assert process.stdout, process.stderr
    figures = json.loads(process.stdout)["scenarios"][scenario]
    # "degraded" depends on the speed of the host.
    assert figures["result"] in ("pass", "degraded"), process.stderr
    assert figures["unacked"] == 0
    assert 4 <= figures["compared_bursts"] <= figures["treatment_bursts"]
    assert figures["p99_ratio"] > 0
    assert_only_media_deleted(directory)
    return figures


def test_standby_catches_up_with_an_unmeasured_history(cluster_directory):
    figures = run_scenario(cluster_directory, "standby_catch_up", "--history-cues", 8050)
    assert figures["restarts"] >= 1
    assert figures["cues"] == 2 * figures["compared_bursts"] * 20


def test_every_standby_restarts(cluster_directory):
    figures = run_scenario(cluster_directory, "standby_restart_all")
    assert figures["restarts"] in (SURFACE_COUNT, 2 * SURFACE_COUNT)


def test_sink_receives_the_heartbeat_flood(cluster_directory):
    assert run_scenario(cluster_directory, "heartbeat_flood")["heartbeats_per_s"] > 0


def test_verifying_standby_repairs_a_byte_and_takes_over(cluster_directory):
    figures = run_scenario(cluster_directory, "media_recovery", "--media-bytes", 300_000_000)
    assert figures["restarts"] == 3
    assert figures["repaired_chunks"] >= 1
    assert 10 <= figures["kill_verified_pct"] < 100
    assert figures["takeovers"] >= 1


def test_empty_media_directory_is_refilled(cluster_directory):
    figures = run_scenario(cluster_directory, "media_refill", "--media-bytes", MIN_MEDIA_BYTES)
    assert figures["repaired_chunks"] >= MIN_MEDIA_BYTES // CHUNK_BYTES


def test_player_starts_with_a_sparse_manifest(cluster_directory):
    figures = run_scenario(cluster_directory, "large_manifest", "--media-bytes", 1 << 34)
    assert figures["media_bytes"] == 1 << 34
    assert figures["restarts"] >= 1


def test_sigint_deletes_the_media(cluster_directory):
    command = make_command(cluster_directory, "media_refill", "--media-bytes", MIN_MEDIA_BYTES)
    with subprocess.Popen(command) as process:
        wait_until((cluster_directory / "media_refill/logs/sink.log").exists, "the sink's log")
        process.send_signal(signal.SIGINT)
        assert process.wait(COMMAND_TIMEOUT_S) != 0
    assert_only_media_deleted(cluster_directory)


def test_media_recovery_rejects_one_surface():
    result = run_cuelock("bench", "media_recovery", "--surfaces", 1, expected_status=2)
    assert "--surfaces is 1; scenario media_recovery needs at least 2" in result.stderr
