"""Measures the tables of docs/results/performance.md, and prints them as Markdown.

A cell lists the runs of its row in order. The rows of a table take turns, so a noisy period of the
host affects one run of several rows, and commits alternate.
"""

import argparse
import random
import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from compare_commits import build_commit, resolve_commit
from measurement import BUILD_DIRECTORY, ROOT, Figures, Run, RunError, run_scenarios

PROGRAM = BUILD_DIRECTORY / "cuelock"


@dataclass
class Case:
    """One row. `command` is a network, environment variables and the arguments of one scenario."""

    command: str
    # In addition to the keys of the table.
    keys: str = ""
    program: Path = PROGRAM
    label_prefix: str = ""
    runs: list[Run] = field(default_factory=list)

    def add_run(self, seed: int) -> None:
        network, *words = self.command.split()
        environment = dict(word.split("=") for word in words if word.isupper())
        arguments = [word for word in words if not word.isupper()] + [f"--seed={seed}"]
        try:
            self.runs += run_scenarios(self.program, network, arguments, environment).values()
        except RunError as error:
            self.runs.append(Run({"result": "error"}, str(error)))

    def format_cell(self, key: str) -> str:
        values = [format_value(run.figures, key) for run in self.runs]
        return values[0] if len(set(values)) == 1 else "/".join(values)


@dataclass
class Table:
    keys: str
    cases: list[Case]
    run_count: int = 3

    def run_cases(self) -> None:
        for _ in range(self.run_count):
            seed = random.getrandbits(31)
            for case in self.cases:
                case.add_run(seed)


def format_value(figures: Figures, key: str) -> str:
    """`key` may be a sum, such as sink_in+sink_out."""
    terms = [figures.get(term) for term in key.split("+")]
    return "-" if None in terms else f"{round(sum(term or 0 for term in terms), 2):.8g}"


def make_cases(*commands: str) -> list[Case]:
    return list(map(Case, commands))


LOAD_KEYS = (
    "on_time_pct worst_ms ack_p50_ms ran_per_s unacked blanks takeovers spurious "
    "spurious_exclusions sink_in+sink_out"
)
LEADER_FAULTS = "silent_kill pause only_sends only_receives".split()
RESTART_KEYS = " ".join(
    f"{history}_{figure}"
    for figure in ("voter_ms", "sink_ms", "rig_ms")
    for history in ("short", "long")
)
RESTART_MEMORY_KEYS = " ".join(
    f"{role}_{history}_restarted_mb" for role in ("voter", "sink") for history in ("short", "long")
)
RECOVERY_KEYS = "p99_ratio first_record_max_ms"
TABLES = {
    "slow": Table(
        LOAD_KEYS,
        make_cases(
            "slow burst_consoles --bursts 67",
            "slow burst_separate --bursts 67",
            "slow stream --duration 17",
            "slow stream --rate 1400 --duration 4",
            "slow stream --rate 14000 --duration 3",
            "slow PACKET_US=40 stream --rate 1400 --duration 3",
            "slow slow_surface --duration 4",
        ),
    ),
    "pairs": Table(
        "on_time_pct worst_ms ack_p50_ms blanks sink_cpu_pct",
        make_cases(
            *(
                f"slow {load} --sinks {sink_count}"
                for load in ("burst_consoles --bursts 12", "stream --duration 3")
                for sink_count in (1, 2, 4)
            )
        ),
    ),
    "faults": Table(
        "max_frames gap_p50_ms gap_max_ms on_time_pct unacked defects spurious",
        make_cases(
            *(f"slow leader_{fault} --bursts 5" for fault in LEADER_FAULTS),
            *(f"lan leader_{fault} --bursts 5" for fault in LEADER_FAULTS),
            "slow sink_kill --bursts 4",
            "slow rack_kill --bursts 4",
        )
        + [Case("slow primary_kill --bursts 10", "takeovers max_blank_ticks")],
        run_count=1,
    ),
    "traffic": Table(
        "on_time_pct max_frames unacked defects elections",
        [
            Case("loopback wide_arrays --bursts 3", "array_acked panic_max_frames"),
            Case("loopback fader_load --surfaces 128", "faders osc_thread_pct http_thread_pct"),
            Case("loopback many_subscribers --duration 3", "status_kbit_s status_changes_kbit_s"),
            Case("loopback crowded_frame --bursts 2", "accepted"),
            Case("loopback console_flood --duration 3", "control_p99_ms same_p99_ms other_p99_ms"),
            Case("slow lossy_surface --duration 8", "blanks takeovers"),
            Case("slow network_loss --duration 8", "blanks"),
            Case("loopback tour --duration 8", "single_on_time_pct array_on_time_pct"),
            Case("slow tour --duration 5", "single_on_time_pct array_on_time_pct late_p99_us"),
        ],
        run_count=1,
    ),
    "recovery": Table(
        "on_time_pct defects elections",
        [
            Case("loopback standby_catch_up --bursts 20", RECOVERY_KEYS),
            Case("loopback standby_restart_all --bursts 20", RECOVERY_KEYS),
            Case("loopback heartbeat_flood --bursts 20", "p99_ratio"),
            Case(
                "loopback history_restart --history-cues 1000000",
                f"{RESTART_KEYS} {RESTART_MEMORY_KEYS}",
            ),
        ],
        run_count=1,
    ),
    "media": Table(
        "on_time_pct defects elections",
        [
            Case(
                "loopback media_recovery --media-bytes 4000000000 --bursts 24",
                "p99_ratio default_pass_s unthrottled_ratio repaired_chunks max_blank_ticks",
            )
        ],
        run_count=1,
    ),
}
# Every release has these scenarios and figures.
COMMIT_KEYS = "on_time_pct ack_p50_ms ack_p99_ms unacked defects"
COMMIT_COMMANDS = [
    "loopback single_cue --bursts 300",
    "loopback burst_array --bursts 12",
    "loopback burst_separate --bursts 12",
    "slow burst_array --bursts 12",
]
PHASE_COMMANDS = {
    "burst_phases": "slow burst_consoles --bursts 40 --phases",
    "stream_phases": "slow stream --duration 8 --phases",
}
SECTIONS = [*TABLES, "commits", *PHASE_COMMANDS]


def make_commit_table(names: list[str]) -> Table:
    programs = {}
    for name in names:
        program = Path(name) / "build/release/cuelock"
        programs[Path(name).name[:7] + " "] = (
            program.resolve() if program.exists() else build_commit(resolve_commit(name))
        )
    cases = []
    for command in COMMIT_COMMANDS:
        cases += [Case(command, program=path, label_prefix=name) for name, path in programs.items()]
        # Earlier releases have one sink.
        cases += make_cases(f"{command} --sinks 1", command)
    return Table(COMMIT_KEYS, cases)


def format_markdown(table: Table) -> Iterator[str]:
    keys = [*table.keys.split(), "steal_pct"]
    yield "|".join(["", "case", *keys, "other", ""])
    yield "|-" * (len(keys) + 2) + "|"
    for case in table.cases:
        others = [f"{key}={case.format_cell(key)}" for key in case.keys.split()]
        others += [run.figures["result"] for run in case.runs if run.figures["result"] != "pass"]
        label = case.label_prefix + re.sub(r" --(bursts|duration) \d+", "", case.command)
        yield "|".join(["", label, *map(case.format_cell, keys), " ".join(others), ""])


def format_phases(run: Run) -> Iterator[str]:
    """The counts by message type are only in the log."""
    start = run.log.find("Phases of ")
    yield re.sub(r"(\d): \w+ \d.*/.*|\nnetwork delay_us.*", r"\1", run.log[start:]).strip()
    yield " ".join(f"{key}={run.figures.get(key)}" for key in ("on_time_pct", "steal_pct"))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/figures", description=__doc__)
    help_text = f"any of {', '.join(SECTIONS)} (default: all, about 17 minutes)"
    parser.add_argument("sections", metavar="SECTION", nargs="*", help=help_text)
    parser.add_argument(
        "--against",
        metavar="COMMIT",
        action="append",
        help="for the section commits: a commit or a built checkout (default: bench/BASELINE)",
    )
    arguments = parser.parse_args()
    for name in set(arguments.sections) - set(SECTIONS):
        parser.error(f"unknown section {name}; expected one of {', '.join(SECTIONS)}")
    return arguments


def main() -> int:
    arguments = parse_arguments()
    lines: list[str] = []
    results = set()
    for name in dict.fromkeys(arguments.sections or SECTIONS):
        if name in PHASE_COMMANDS:
            table = Table("", make_cases(PHASE_COMMANDS[name]), run_count=1)
        elif name == "commits":
            baseline = (ROOT / "bench/BASELINE").read_text().split()
            table = make_commit_table(arguments.against or baseline)
        else:
            table = TABLES[name]
        try:
            table.run_cases()
        except KeyboardInterrupt:
            print(*lines, *format_markdown(table), "Interrupted", sep="\n")
            return 1
        is_phase_table = name in PHASE_COMMANDS
        lines += format_phases(table.cases[0].runs[0]) if is_phase_table else format_markdown(table)
        lines.append("")
        results |= {run.figures["result"] for case in table.cases for run in case.runs}
    print(*lines, sep="\n", end="")
    return 1 if results & {"fail", "error"} else 0


if __name__ == "__main__":
    sys.exit(main())
