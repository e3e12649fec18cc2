"""`cuelock bench --cluster` on a rig that is already running, and `cuelock-trial`."""

import csv
import json
import os
import re
import shutil
import signal
from contextlib import ExitStack, closing
from pathlib import Path

import pytest

from harness import media
from harness.background import start_cuelock
from harness.cluster import BINARY, REPOSITORY, run_cuelock
from harness.machines import Machine, create_bridge
from harness.manual import list_blocks
from harness.operator_commands import stage_assets
from harness.waiting import wait_until


# XXH3-64 of no bytes.
EMPTY_PICTURE_HASH = "2d06800538d394c2"
SHORT_LOAD = ["single_cue", "--bursts", 20]
LONG_LOAD = ["stream", "--rate", 100, "--duration", 600]
WARM_UP_CUE_COUNT = 30
SINK_CLOCK_OFFSET_S = 3_600_000


@pytest.fixture
def cluster(start_controlled_cluster):
    return start_controlled_cluster()


def has_picture(cluster):
    outputs = [surface["output"] for surface in cluster.get_status()["surfaces"]]
    return any(output and output["content_hash"] != EMPTY_PICTURE_HASH for output in outputs)


def get_show_state(cluster):
    status = cluster.get_status("voter-0")
    return {key: status[key] for key in ("show", "performance", "levels", "muted", "paused")}


def run_short_load(cluster, *options):
    result = run_cuelock("bench", "--cluster", cluster.directory, "--json", *SHORT_LOAD, *options)
    return json.loads(result.stdout)["scenarios"]["single_cue"]


def assert_refused(cluster, expected_text, *arguments, expected_status=1):
    command = ["bench", "--cluster", cluster.directory, *(arguments or SHORT_LOAD)]
    assert expected_text in run_cuelock(*command, expected_status=expected_status).stderr


def test_repeated_runs_leave_the_rig_as_it_was(cluster, tmp_path):
    cluster.run_command("mute")
    cluster.wait_for_status(lambda status: status["muted"], "the mute", "voter-0")
    expected_state = get_show_state(cluster)
    for name in ("first", "second"):
        figures = run_short_load(cluster, "--seed", 1, "--keep", tmp_path / name)
        assert figures["cues"] == 20 and figures["ran_per_s"] > 0
        assert "leader_cpu_pct" not in figures and figures["sink_cpu_pct"] > 0
        assert not has_picture(cluster)
        run_cuelock("verify", tmp_path / name / "single_cue")
    assert get_show_state(cluster) == expected_state
    assert Path(cluster.nodes["voter-0"]["marker_path"]).exists()
    prefixes = {cue["request_id"].rpartition("cue-")[0] for cue in cluster.finish_show()}
    assert len(prefixes - {""}) == 2


def test_load_in_several_parts_counts_and_records_every_cue(cluster, tmp_path):
    load = ["tour", "--duration", 21, "--rate", 10, "--burst-size", 4, "--consoles", 2]
    result = run_cuelock(
        "bench", "--cluster", cluster.directory, "--json", "--keep", tmp_path / "runs", *load
    )
    figures = json.loads(result.stdout)["scenarios"]["tour"]
    assert figures["cues"] == 21 * (10 + 4)
    assert [path.name for path in (tmp_path / "runs").iterdir()] == ["tour"]
    lines = (tmp_path / "runs/tour/history.jsonl").read_text().splitlines()[1:]
    times = {row["request"]["request_id"]: row["intended_at_ns"] for row in map(json.loads, lines)}
    assert len(times) == figures["cues"] + WARM_UP_CUE_COUNT
    measured_times = sorted(times.values())[WARM_UP_CUE_COUNT:]
    assert 20e9 < measured_times[-1] - measured_times[0] < 21.1e9


def test_figures_omit_earlier_defects(cluster, tmp_path):
    players = cluster.get_players("surface-0")
    cluster.end_nodes(players, signal.SIGKILL)
    cluster.wait_for_surface("surface-0", lambda state: state["dark"], "a dark surface")
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 60)
    cluster.start_nodes(players)
    cluster.wait_for_redundancy()
    defect_count = run_short_load(cluster, "--keep", tmp_path / "runs")["defects"]
    report = json.loads(run_cuelock("verify", tmp_path / "runs/single_cue", "--json").stdout)
    assert report["ticks"]["defects"]["any"] >= defect_count + 60


def test_cues_play_the_active_media_version(cluster):
    version = stage_assets(cluster.directory, ["intro"])
    media.wait_for_staged_version(cluster, version)
    cluster.run_command("media", "activate", "--force")
    run_short_load(cluster)
    actions = [action for cue in cluster.finish_show() for action in cue.get("actions", [])]
    assert {action["asset"] for action in actions if action["type"] == "play"} == {"intro"}


def test_rig_in_use_gets_no_cue(cluster):
    cluster.run_command("go")
    assert_refused(cluster, 'list "main" has begun')
    cluster.run_command("performance", "start")
    assert_refused(cluster, "performance 2 is running")
    cluster.run_command("performance", "end")
    wait_until(lambda: has_picture(cluster), "the first cue's picture")
    assert_refused(cluster, "a clip is playing on surface-0")
    assert_refused(cluster, "needs a cluster of its own", "primary_kill", expected_status=2)
    assert_refused(cluster, "excludes", "--surfaces", 2, expected_status=2)
    assert has_picture(cluster)
    assert len(cluster.finish_show()) == 1


@pytest.mark.parametrize("cause", ["signal", "performance"])
def test_aborted_run_empties_the_stage(cluster, tmp_path, cause):
    temporary_directory = tmp_path / "temporary"
    temporary_directory.mkdir()
    arguments = ["bench", "--cluster", cluster.directory, *LONG_LOAD]
    with start_cuelock(temporary_directory, *arguments) as process:
        wait_until(lambda: has_picture(cluster), "the benchmark's pictures")
        if cause == "signal":
            process.send_signal(signal.SIGINT)
        else:
            cluster.run_command("performance", "start")
        output = process.communicate()[0]
    assert process.returncode != 0 and "the stage is empty again" in output
    assert ("performance 2 is running" in output) == (cause == "performance")
    assert not has_picture(cluster)
    assert not list(temporary_directory.iterdir())


def test_killed_run_does_not_leave_tracing_on(cluster, tmp_path):
    arguments = ["bench", "--cluster", cluster.directory, "--phases"]
    (tmp_path / "temporary").mkdir()
    with start_cuelock(tmp_path / "temporary", *arguments, *LONG_LOAD):
        wait_until(lambda: has_picture(cluster), "the benchmark's pictures")
    cluster.run_command("panic")
    assert re.search(r"^Released +\d", run_cuelock(*arguments, *SHORT_LOAD).stdout, re.MULTILINE)


def list_tick_margins_ms(directory):
    """The time from the sending of each cue to the close of the tick after its receipt."""
    rows = csv.DictReader(run_cuelock("export", "frames", directory).stdout.splitlines())
    close_times = {int(row["tick"]): int(row["presented_at_ns"]) for row in rows}
    attempts = map(json.loads, (directory / "history.jsonl").read_text().splitlines()[1:])
    return [
        (close_times[attempt["reply"]["received_frame"] + 1] - attempt["sent_at_ns"]) / 1e6
        for attempt in attempts
        if attempt["reply"] and attempt["reply"]["status"] == "acknowledged"
    ]


@pytest.mark.skipif(os.geteuid() != 0, reason="a machine needs root")
def test_trial_rig_is_measured_from_a_machine_with_another_clock(cluster_directory):
    generate_block, start_block, bench_block = list_blocks("Try it on any machines")
    addresses = [word for word in generate_block.split() if word.startswith("192.0.2.")]
    sink_address = addresses[3]
    package_directory = cluster_directory / "package"
    (package_directory / "bin").mkdir(parents=True)
    for path in (BINARY, REPOSITORY / "packaging/cuelock-trial"):
        shutil.copy(path, package_directory / "bin")
    create_bridge()
    with ExitStack() as stack:
        machines = {
            address: stack.enter_context(closing(Machine(cluster_directory / address, address)))
            for address in [*addresses, "192.0.2.2"]
        }
        for machine in machines.values():
            (machine.home_directory / "bin").symlink_to(package_directory / "bin")
        operator = machines.pop("192.0.2.2")
        operator.run_script(generate_block)
        for address, machine in machines.items():
            machine.run_script(f"cp -a {operator.home_directory}/trial .")
            offset_s = SINK_CLOCK_OFFSET_S if address == sink_address else 0
            machine.run_script(
                f'unshare --time --monotonic {offset_s} bash -c "$BLOCK" >start.log 2>&1 &',
                ADDRESS=address,
                BLOCK=start_block,
            )
        options = " --bursts 100 --keep runs --phases --json >figures.json"
        output = operator.run_script(bench_block.rstrip() + options)
        steal_path = machines[sink_address].home_directory / f"trial/{sink_address}/logs/steal.csv"
        steal_rows = list(csv.DictReader(steal_path.read_text().splitlines()))
        memory_path = steal_path.with_name("memory.csv")
        wait_until(lambda: ",sink," in memory_path.read_text(), "a sample of the memory")
        memory_row = next(csv.DictReader(memory_path.read_text().splitlines()))

    assert 0 < int(memory_row["anonymous_kb"]) < int(memory_row["resident_kb"])
    assert steal_rows and all(int(row["steal_ms"]) >= 0 for row in steal_rows)
    scenarios = json.loads((operator.home_directory / "figures.json").read_text())["scenarios"]
    figures = scenarios["single_cue"]
    assert figures["cues"] == 100 and figures["clock_error_ms"] > 0
    assert figures["on_time_min_pct"] <= figures["on_time_pct"] <= figures["on_time_max_pct"]
    assert 2 < figures["max_frames"] < 600
    phases = ["Stamped", "Committed", "Latched", "Acknowledged"]
    medians = [float(re.search(rf"^{phase} +(\S+)", output, re.MULTILINE)[1]) for phase in phases]
    tolerance_ms = 1 + figures["clock_error_ms"]
    assert all(a < b + tolerance_ms for a, b in zip([0, *medians], medians)), output
    # The cues cover every phase of a tick of 16.7 ms. A voter's clock may be 3 ms off.
    margins_ms = list_tick_margins_ms(operator.home_directory / "runs/single_cue")
    assert -3 - figures["clock_error_ms"] < min(margins_ms) < 8 + figures["clock_error_ms"]
