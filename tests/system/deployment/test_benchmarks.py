"""The fault and load scenarios of `cuelock bench` at small sizes: outcomes, not timings."""

import json
import re
import subprocess

import pytest

from harness.cluster import BINARY, run_cuelock

BURST_SIZE = 20


def run_scenario(directory, scenario, *options, sink_options=("--sinks", 1)):
    sizes = ["--surfaces", 2, "--voters", 3, "--burst-size", BURST_SIZE, *sink_options]
    process = run_cuelock("bench", scenario, "--json", "--keep", directory, *sizes, *options)
    return json.loads(process.stdout)["scenarios"][scenario]


@pytest.fixture
def media_parent(tmp_path):
    (tmp_path / "media").mkdir()
    return tmp_path / "media"


@pytest.mark.parametrize(
    "scenario",
    [
        "leader_kill",
        "leader_pause",
        "leader_isolation",
        "leader_silent_kill",
        "leader_only_sends",
        "leader_only_receives",
    ],
)
def test_each_leader_fault_causes_an_election(cluster_directory, scenario):
    figures = run_scenario(cluster_directory, scenario, "--bursts", 1)
    assert figures["elections"] - figures["spurious"] >= 2
    assert figures["unacked"] == 0
    assert 0 < figures["burst_max_frames"] <= figures["max_frames"]


@pytest.mark.parametrize(
    "scenario, trial_count, cue_count",
    [("go_protocols", 5, 2 * 4 * 5), ("primary_kill", 2, 2 * 60), ("show_load", 1, 20)],
)
def test_scenario_measures_every_cue(cluster_directory, scenario, trial_count, cue_count):
    figures = run_scenario(cluster_directory, scenario, "--bursts", trial_count, "--show-cues", 100)
    assert (figures["cues"], figures["unacked"]) == (cue_count, 0)


@pytest.mark.parametrize(
    "scenario, cue_count",
    [("burst_consoles", 3 * BURST_SIZE), ("stream", 50), ("slow_surface", 50)],
)
def test_load_scenario_reports_the_cue_path(cluster_directory, scenario, cue_count):
    options = ["--bursts", 3, "--rate", 50, "--duration", 1]
    sink_options = ("--sinks", 1) if scenario == "slow_surface" else ()
    figures = run_scenario(cluster_directory, scenario, *options, sink_options=sink_options)
    assert figures["cues"] == cue_count
    assert figures["ran_per_s"] > 0
    assert figures["sink_in"] > 1 and figures["sink_out"] > 0
    assert not list(cluster_directory.rglob("trace"))
    if scenario == "slow_surface":
        assert figures["defects"] > figures["blanks"]


@pytest.mark.parametrize("sink_count, release_phase", [(1, "Released"), (2, "Latched")])
def test_phases_are_ordered_despite_clock_offsets(cluster_directory, sink_count, release_phase):
    options = ["--surfaces", 2, "--bursts", 20, "--clock-offsets", "--keep", cluster_directory]
    output = run_cuelock("bench", "single_cue", "--phases", "--sinks", sink_count, *options).stdout
    phases = ["Stamped", "Committed", release_phase, "Acknowledged"]
    medians = [float(re.search(rf"^{phase} +(\S+)", output, re.MULTILINE)[1]) for phase in phases]
    # Each node's estimate of the show time has an error.
    assert all(earlier < later + 1 for earlier, later in zip([0, *medians], medians)), output
    table = run_cuelock("bench", "--phases-from", cluster_directory / "single_cue").stdout
    assert "PlayerReport" in table and table in output


def test_sustained_rate_sends_rate_times_duration(cluster_directory, media_parent):
    options = ["--rate", 1000, "--duration", 2, "--media-in", media_parent]
    figures = run_scenario(cluster_directory, "sustained_rate", *options)
    assert figures["cues"] == 2000
    assert 0 < figures["acked_per_s"] <= 1000
    assert figures["voter_middle_mb"] > 0
    assert (cluster_directory / "sustained_rate/media").resolve().parent == media_parent
    run_cuelock("verify", cluster_directory / "sustained_rate")


def test_console_flood_measures_only_the_quiet_console(cluster_directory):
    figures = run_scenario(cluster_directory, "console_flood", "--rate", 1000, "--duration", 1)
    assert figures["cues"] == 3 * 20
    assert figures["same_flood_acked_per_s"] > 20
    assert figures["other_flood_acked_per_s"] > 20


def test_wide_arrays_measures_the_other_consoles(cluster_directory):
    figures = run_scenario(cluster_directory, "wide_arrays", "--bursts", 1)
    assert figures["cues"] == 25 + 12 + 1
    assert 0 < figures["array_acked"] <= 3000


def test_fader_load_moves_every_fader(cluster_directory):
    figures = run_scenario(cluster_directory, "fader_load", "--duration", 1)
    assert (figures["faders"], figures["cues"]) == (2 * 16, 3 * 50)
    assert 2 * 16 <= figures["logged_moves"] <= figures["sent_moves"]
    assert figures["osc_thread_pct"] > 0


def test_full_show_fails_at_the_start_without_nft(cluster_directory):
    script = 'mount --bind /dev/null /usr/sbin/nft && exec "$@"'
    command = [
        BINARY,
        "bench",
        "full_show",
        "--surfaces",
        "2",
        "--media-bytes",
        "1",
        "--keep",
        cluster_directory,
    ]
    result = subprocess.run(
        ["unshare", "--mount", "sh", "-c", script, "sh", *command],
        capture_output=True,
        text=True,
        timeout=10,
    )
    assert result.returncode != 0 and "package nftables" in result.stderr
    assert not cluster_directory.exists()


def test_short_full_show_has_the_whole_load_and_every_fault(cluster_directory, media_parent):
    options = ["--duration", 18, "--media-bytes", 1, "--media-in", media_parent]
    figures = run_scenario(cluster_directory, "full_show", *options)
    assert figures["duration_s"] >= 18
    assert figures["cues"] >= 2500 + 30 * BURST_SIZE
    assert figures["timecode_cues"] == 2 * (2 + BURST_SIZE)
    assert figures["takeovers"] >= 2
    assert figures["elections"] >= 2
    assert figures["verify_rss_mb"] > 0
    assert not list(media_parent.iterdir())


@pytest.mark.parametrize(
    "arguments, message",
    [
        ("console_flood --consoles 1", "--consoles is 1; scenario console_flood needs at least 2"),
        ("sustained_rate --rate 200000", "--rate times --duration is 9000000"),
        ("single_cue --lead-frames 0", "--lead-frames is 0"),
    ],
)
def test_invalid_options_are_rejected(arguments, message):
    assert message in run_cuelock("bench", *arguments.split(), expected_status=2).stderr
