"""Runs a benchmark program on a network, and collects its figures."""

import json
import os
import re
import subprocess
import sys
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = ROOT / "build/release"
NETWORKS = ["loopback", "lan", "slow"]

Figures = dict[str, Any]
Row = list[str]


class RunError(Exception):
    """A run has no valid figures."""


@dataclass
class Run:
    """`figures` is the program's JSON object, with `steal_pct` and the emulator's `late_p99_us`."""

    figures: Figures
    log: str


def read_core_times() -> tuple[int, int]:
    """Returns the steal time and the total time of this process's cores, in clock ticks."""
    labels = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    lines = map(str.split, Path("/proc/stat").read_text().splitlines())
    times = [list(map(int, fields[1:9])) for fields in lines if fields[0] in labels]
    return sum(row[-1] for row in times), sum(sum(row) for row in times)


def run_program(
    command: Sequence[object], network: str, environment: Mapping[str, str] | None = None
) -> Run:
    wrapper = [] if network == "loopback" else [ROOT / "bench/emulate-network", network]
    arguments = [str(part) for part in (*wrapper, *command)]
    start_times = read_core_times()
    process = subprocess.run(
        arguments, capture_output=True, text=True, env={**os.environ, **(environment or {})}
    )
    steal_time, total_time = (end - start for start, end in zip(start_times, read_core_times()))
    print(*arguments, "\n" + process.stderr + process.stdout, file=sys.stderr, flush=True)
    if not process.stdout:
        log_end = " ".join(process.stderr.split())[-400:]
        raise RunError(f"exit status {process.returncode} and no figures, after: {log_end}")
    figures = json.loads(process.stdout)
    figures["steal_pct"] = round(100 * steal_time / max(total_time, 1), 1)
    if lateness := re.search(r" late_p99_us=(\d+)", process.stderr):
        figures["late_p99_us"] = int(lateness[1])
    return Run(figures, process.stderr)


def run_scenarios(
    program: Path,
    network: str,
    arguments: Sequence[object],
    environment: Mapping[str, str] | None = None,
) -> dict[str, Run]:
    """Runs `cuelock bench`. A scenario's own `steal_pct`, which covers only its load, is kept."""
    run = run_program([program, "bench", "--json", *arguments], network, environment)
    scenarios = run.figures.pop("scenarios")
    return {name: Run(run.figures | figures, run.log) for name, figures in scenarios.items()}


def format_table(rows: list[Row]) -> Iterator[str]:
    widths = [max(map(len, column)) for column in zip(*rows)]
    for label, *cells in rows:
        yield " ".join([label.ljust(widths[0]), *map(str.rjust, cells, widths[1:])]).rstrip()
