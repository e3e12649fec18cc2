"""Runs etcd and Cuelock back to back on this host, and prints one table.

docs/results/comparison.md describes the method.
`scripts/compare --build-only` only installs and builds, and `--commits` compares two commits.
"""

import argparse
import math
import os
import re
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator

from measurement import (
    BUILD_DIRECTORY,
    NETWORKS,
    Figures,
    Row,
    RunError,
    format_table,
    run_program,
    run_scenarios,
)

# The parent directory that `cuelock bench` uses, so that both systems sync to the same disk.
DISK_DIRECTORY = os.environ.get("TMPDIR", "/var/tmp")

# Scenario name: number of bursts, single cues or trials.
LATENCY_SCENARIOS = {"single_cue": 1000, "burst_array": 100, "burst_separate": 100}
FAULT_SCENARIOS = {"leader_isolation": 10, "leader_pause": 10, "leader_kill": 10}
SCENARIOS = LATENCY_SCENARIOS | FAULT_SCENARIOS
DEFAULT_SCENARIOS = [*LATENCY_SCENARIOS, "leader_isolation"]
# Both systems' elections without a fault are counted under this load.
STABILITY_SCENARIO = "burst_separate"
# etcd's (heartbeat interval, election timeout) in ms, in ascending order.
ETCD_TIMERS = [(2, 10), (3, 15), (5, 25), (10, 50), (20, 100), (100, 1000)]
# The fractions of a scenario's samples in a tuning run and in a count of etcd's elections.
TUNING_FRACTION = 0.05
STABILITY_FRACTION = 0.25
MAX_SCALE = 5


def list_priority_options() -> list[str]:
    """The last element is the highest priority that this user may select."""
    probe = subprocess.run(["chrt", "--rr", "25", "true"], stderr=subprocess.DEVNULL)
    return ["-real-time=false"] + (["-real-time=true"] if probe.returncode == 0 else [])


def list_timer_options(timers: tuple[int, int]) -> list[str]:
    return [
        "-decode=off",
        "-watchers=followers",
        list_priority_options()[-1],
        f"-heartbeat-ms={timers[0]}",
        f"-election-ms={timers[1]}",
    ]


def make_row(label: str, etcd_value: float, cuelock_value: float) -> Row:
    return [label, f"{etcd_value:.1f}", f"{cuelock_value:.1f}", f"{etcd_value / cuelock_value:.2f}"]


def make_pair_row(label: str, key: str, etcd: Figures, cuelock: Figures) -> Row:
    return [label, f"{round(etcd[key], 2):g}", f"{cuelock[key]:g}", ""]


class Comparison:
    def __init__(self, network: str, scale: float) -> None:
        self.network = network
        self.scale = scale
        self.cuelock_results: dict[str, Figures] = {}
        self.etcd_timers: tuple[int, int] | None = None

    def count_samples(self, scenario: str, fraction: float = 1) -> int:
        return math.ceil(SCENARIOS[scenario] * self.scale * fraction)

    def run_etcd(self, scenario: str, options: Iterable[str], fraction: float = 1) -> Figures:
        with tempfile.TemporaryDirectory(dir=DISK_DIRECTORY) as directory:
            sample_count = self.count_samples(scenario, fraction)
            sizes = [f"-data-directory={directory}", f"-samples={sample_count}"]
            command = [BUILD_DIRECTORY / "etcd_benchmark", *sizes, *options, scenario]
            return run_program(command, self.network).figures

    def run_cuelock(self, scenario: str) -> Figures:
        """Runs each scenario once. Adds the phase "On all players" to a latency scenario."""
        if scenario not in self.cuelock_results:
            arguments = [scenario, f"--bursts={self.count_samples(scenario)}"]
            arguments += ["--phases"] if scenario in LATENCY_SCENARIOS else []
            run = run_scenarios(BUILD_DIRECTORY / "cuelock", self.network, arguments)[scenario]
            if phase := re.search(r"^On all players (.*)", run.log, re.MULTILINE):
                keys = ("p50_ms", "p99_ms", "max_ms", "limit_ms")
                run.figures.update(zip(keys, map(float, phase[1].split())))
            self.cuelock_results[scenario] = run.figures
        figures = self.cuelock_results[scenario]
        if figures["result"] in ("fail", "error"):
            raise RunError(f"Cuelock's result in {scenario} is {figures['result']}")
        return figures

    def compare_latency(self, scenario: str) -> Iterator[Row]:
        def compute_score(options: Iterable[str]) -> float:
            figures = self.run_etcd(scenario, options, TUNING_FRACTION)
            return float(figures["p50_ms"] + figures["p99_ms"])

        cuelock = self.run_cuelock(scenario)
        configurations = [
            ("-decode=spread", priority, f"-watchers={members}")
            for priority in list_priority_options()
            for members in ("all", "leader")
        ]
        etcd = self.run_etcd(scenario, min(configurations, key=compute_score))
        yield make_row(f"{scenario}, on all, p50 ms", etcd["p50_ms"], cuelock["p50_ms"])
        yield make_row("  p99 ms", etcd["p99_ms"], cuelock["p99_ms"])
        yield ["  goal ms", "", f"{max(etcd['p99_ms'] / 2, 2 * cuelock['limit_ms']):.1f}", ""]
        yield ["  acknowledged, p99 ms", "", str(cuelock["ack_p99_ms"]), ""]
        yield make_pair_row("  on time %", "on_time_pct", etcd, cuelock)
        yield make_pair_row("  steal %", "steal_pct", etcd, cuelock)

    def select_etcd_timers(self) -> Iterator[Row]:
        """Finds the shortest timers that cause no more elections per hour than Cuelock has."""
        cuelock_rate = self.run_cuelock(STABILITY_SCENARIO)["spurious_per_h"]
        for self.etcd_timers in ETCD_TIMERS:
            options = list_timer_options(self.etcd_timers)
            figures = self.run_etcd(STABILITY_SCENARIO, options, STABILITY_FRACTION)
            etcd_rate = figures["elections"] / figures["duration_s"] * 3600
            label = "Elections/h, timers {}/{} ms".format(*self.etcd_timers)
            yield [label, f"{etcd_rate:.0f}", f"{cuelock_rate:.0f}", ""]
            if etcd_rate <= cuelock_rate:
                return

    def compare_fault(self, scenario: str) -> Iterator[Row]:
        if self.etcd_timers is None:
            yield from self.select_etcd_timers()
        assert self.etcd_timers is not None
        cuelock = self.run_cuelock(scenario)
        etcd = self.run_etcd(scenario, list_timer_options(self.etcd_timers))
        yield make_row(f"{scenario}, gap p50 ms", etcd["gap_p50_ms"], cuelock["gap_p50_ms"])
        yield make_row("  max ms", etcd["gap_max_ms"], cuelock["gap_max_ms"])
        yield make_pair_row("  steal %", "steal_pct", etcd, cuelock)

    def format_notes(self) -> Iterator[str]:
        if self.network == "loopback":
            roofline = run_program([BUILD_DIRECTORY / "roofline", DISK_DIRECTORY], self.network)
            yield (
                "Roofline {path_ms:.2f} ms: hop {hop_ms:.3f}, sync {sync_ms:.2f}, "
                "feed {feed_ms:.2f}, release {release_ms:.2f}"
            ).format(**roofline.figures)
        results = self.cuelock_results
        totals = [
            sum(figures.get(key, 0) for figures in results.values())
            for key in ("spurious", "defects", "stall_ms")
        ]
        yield "Cuelock: {} spurious elections, {} defective ticks, {} ms of stalls".format(*totals)
        for name, figures in results.items():
            if figures.get("unacked"):
                yield f"{name}: Cuelock's times omit {figures['unacked']} unacknowledged cues"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/compare", description=__doc__)
    help_text = f"any of {', '.join(SCENARIOS)} (default: the first four, about 4 minutes)"
    parser.add_argument("scenarios", metavar="SCENARIO", nargs="*", help=help_text)
    parser.add_argument("--network", choices=NETWORKS, default="loopback")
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
    title = f"{arguments.network}, {len(os.sched_getaffinity(0))} cores, scale {arguments.scale:g}"
    rows = [[title, f"etcd {version}", "Cuelock", "ratio"]]
    comparison = Comparison(arguments.network, arguments.scale)
    errors = []
    for name in dict.fromkeys(arguments.scenarios or DEFAULT_SCENARIOS):
        is_latency = name in LATENCY_SCENARIOS
        compare = comparison.compare_latency if is_latency else comparison.compare_fault
        try:
            rows.extend(compare(name))
        except RunError as error:
            errors.append(f"{name} is invalid: {error}")
        except KeyboardInterrupt:
            errors.append(f"{name} was interrupted")
            break
    print(*format_table(rows), *comparison.format_notes(), *errors, sep="\n")
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
