"""Runs the roofline, etcd and Cuelock back to back on this host, and prints one table.

docs/results/comparison.md describes the method.
`scripts/compare --build-only` only installs and builds, and `--commits` compares two commits.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

Figures = dict[str, Any]
Row = list[str]

BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build/release"
# The parent directory that `cuelock bench` uses, so that both systems sync to the same disk.
DISK_DIRECTORY = os.environ.get("TMPDIR", "/var/tmp")
FRAME_MS = 1000 / 60

# Scenario name: (row label, number of bursts, single cues or trials).
LATENCY_SCENARIOS = {
    "burst_array": ("200 cues in one request", 100),
    "burst_separate": ("200 separate requests", 100),
    "single_cue": ("Single cue", 1000),
    "burst_spread": ("200 cues over 1 s", 10),
}
FAULT_SCENARIOS = {
    "leader_kill": ("killed", 10),
    "leader_pause": ("paused", 10),
    "leader_isolation": ("cut off", 10),
}
SCENARIOS = LATENCY_SCENARIOS | FAULT_SCENARIOS
# etcd's (heartbeat interval, election timeout) in ms, for the fault scenarios.
ETCD_TIMERS = [(5, 25), (2, 10)]
# The fractions of a scenario's samples in a tuning run and in a count of spurious elections.
TUNING_FRACTION = 0.1
STABILITY_FRACTION = 0.25
MAX_SCALE = 5


def run_program(name: str, *arguments: object) -> Figures:
    """Returns the JSON object that the program prints."""
    command = [str(part) for part in (BUILD_DIRECTORY / name, *arguments)]
    process = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    print(name, *arguments, process.stdout, end="", file=sys.stderr, flush=True)
    if not process.stdout:
        sys.exit(f"\n{name} exited with status {process.returncode} and printed no figures")
    figures: Figures = json.loads(process.stdout)
    return figures


def run_etcd(scenario: str, sample_count: float, *options: str) -> Figures:
    with tempfile.TemporaryDirectory(dir=DISK_DIRECTORY) as directory:
        sizes = [f"-data-directory={directory}", f"-samples={math.ceil(sample_count)}"]
        return run_program("etcd_benchmark", *sizes, *options, scenario)


def list_priority_options() -> list[str]:
    """The last element is the highest priority that this user may select."""
    probe = subprocess.run(["chrt", "--rr", "25", "true"], stderr=subprocess.DEVNULL)
    return ["-real-time=false"] + (["-real-time=true"] if probe.returncode == 0 else [])


def measure_etcd_latency(scenario: str, sample_count: float) -> list[Figures]:
    """Selects a configuration by short runs, and returns its full run for each decode mode."""

    def compute_score(options: Iterable[str]) -> float:
        figures = run_etcd(scenario, sample_count * TUNING_FRACTION, "-decode=spread", *options)
        return float(figures["p50_ms"] + figures["p99_ms"])

    configurations = [
        (priority, f"-watchers={members}")
        for priority in list_priority_options()
        for members in ("all", "leader")
    ]
    best_options = min(configurations, key=compute_score)
    return [
        run_etcd(scenario, sample_count, f"-decode={mode}", *best_options)
        for mode in ("aligned", "spread")
    ]


def measure_etcd_timers(scenario: str, sample_count: float) -> dict[str, Figures]:
    """Returns the figures for each element of ETCD_TIMERS, by its label."""
    options = ["-decode=off", "-watchers=followers", list_priority_options()[-1]]
    runs = {}
    for heartbeat_ms, election_ms in ETCD_TIMERS:
        timers = [f"-heartbeat-ms={heartbeat_ms}", f"-election-ms={election_ms}"]
        runs[f"[{heartbeat_ms}/{election_ms}]"] = run_etcd(
            scenario, sample_count, *options, *timers
        )
    return runs


def make_row(label: str, reference_values: Sequence[float], cuelock_values: Sequence[float]) -> Row:
    ratios = [reference / value for reference, value in zip(reference_values, cuelock_values)]
    columns = (reference_values, cuelock_values, ratios)
    return [label, *("/".join(f"{value:.1f}" for value in column) for column in columns)]


def compare_latency(scenario: str, sample_count: int, cuelock: Figures) -> Iterator[Row]:
    label = SCENARIOS[scenario][0]
    runs = measure_etcd_latency(scenario, sample_count)
    yield make_row(
        f"{label}, p99 ms", [min(run["p99_ms"] for run in runs)], [cuelock["ack_p99_ms"]]
    )
    on_time_percent = max(run["on_time_pct"] for run in runs)
    label = f"  on time, % of {cuelock['cues']} cues"
    yield [label, f"{on_time_percent:.2f}", f"{cuelock['on_time_pct']:.2f}", ""]
    if scenario == "burst_separate":
        for timers, run in measure_etcd_timers(scenario, sample_count * STABILITY_FRACTION).items():
            rates = (run["elections"] / run["duration_s"] * 3600, cuelock["spurious_per_h"])
            yield [f"  spurious elections/h {timers}", *(f"{rate:.0f}" for rate in rates), ""]


def compare_fault(scenario: str, sample_count: int, cuelock: Figures) -> Iterator[Row]:
    runs = measure_etcd_timers(scenario, sample_count)
    for timers, run in runs.items():
        gaps = [(figures["gap_p50_ms"], figures["gap_max_ms"]) for figures in (run, cuelock)]
        yield make_row(f"Leader {SCENARIOS[scenario][0]}, gap p50/max ms {timers}", *gaps)
    if scenario == "leader_kill":
        gap_frames = min(run["gap_max_ms"] for run in runs.values()) / FRAME_MS
        frames = cuelock["burst_max_frames"]
        yield ["  in a burst: frames to screen", f">{gap_frames:.1f}", f"{frames:.1f}", ""]
        yield ["  in a burst: refusals", "", str(cuelock["burst_refusals"]), ""]


def format_table(rows: list[Row]) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(*rows)]
    for label, *cells in rows:
        yield " ".join([label.ljust(widths[0]), *map(str.rjust, cells, widths[1:])]).rstrip()


def format_notes(roofline: Figures, results: dict[str, Figures]) -> Iterator[str]:
    runs = {name: figures for name, figures in results.items() if "cues" in figures}
    yield (
        "Roofline {path_ms:.2f} ms: hop {hop_ms:.3f}, sync {sync_ms:.2f}, feed {feed_ms:.2f}, "
        "release {release_ms:.2f}"
    ).format(**roofline)
    if "single_cue" in runs:
        median_ms = runs["single_cue"]["ack_p50_ms"]
        yield f"Single cue p50 {median_ms} ms: {median_ms / roofline['path_ms']:.2f}x the roofline"
    totals = {
        key: sum(figures[key] for figures in runs.values())
        for key in ("spurious", "defects", "stall_ms")
    }
    max_cost = max((figures["spurious_frames"] for figures in runs.values()), default=0)
    yield (
        f"Cuelock: {totals['spurious']} spurious elections (max cost {max_cost} frames), "
        f"{totals['defects']} defective ticks, host stalls {totals['stall_ms']} ms"
    )
    for name, figures in results.items():
        if figures["result"] != "pass":
            yield f"{name}: {figures['result']}"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/compare", description=__doc__)
    help_text = f"any of {', '.join(SCENARIOS)} (default: all, about 8 minutes)"
    parser.add_argument("scenarios", metavar="SCENARIO", nargs="*", help=help_text)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the numbers of samples")
    arguments = parser.parse_args()
    for name in set(arguments.scenarios) - set(SCENARIOS):
        parser.error(f"unknown scenario {name}; expected one of {', '.join(SCENARIOS)}")
    if not 0 < arguments.scale <= MAX_SCALE:
        parser.error(f"--scale is {arguments.scale}; it must be above 0 and at most {MAX_SCALE}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    version = subprocess.check_output(["/usr/bin/etcd", "--version"], text=True).split()[2]
    roofline = run_program("roofline", DISK_DIRECTORY)
    title = f"{len(os.sched_getaffinity(0))} cores, scale {arguments.scale:g}; [etcd timers, ms]"
    rows = [[title, f"etcd {version}", "Cuelock", "ratio"]]
    results = {}
    exit_status = 0
    for name in dict.fromkeys(arguments.scenarios or SCENARIOS):
        sample_count = math.ceil(SCENARIOS[name][1] * arguments.scale)
        output = run_program("cuelock", "bench", name, "--json", "--bursts", sample_count)
        figures = results[name] = output["scenarios"][name]
        # The latency figures of a run omit its unacknowledged cues.
        if figures["result"] in ("fail", "error") or figures["unacked"] > 0:
            rows.append([name, "", "invalid", ""])
            exit_status = 1
            continue
        compare = compare_latency if name in LATENCY_SCENARIOS else compare_fault
        rows.extend(compare(name, sample_count, figures))
    print(*format_table(rows), *format_notes(roofline, results), sep="\n")
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
