"""Runs `cuelock bench` with two commits in turn, and prints the figures of every run.

Further arguments go to `cuelock bench`. docs/results/slow-network.md describes the method.
"""

import argparse
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from measurement import NETWORKS, ROOT, Figures, RunError, format_table, run_scenarios

KEYS = (
    "result on_time_pct worst_ms ran_per_s unacked blanks takeovers elections reschedules "
    "ack_p50_ms ack_p99_ms sink_in sink_out steal_pct late_p99_us"
).split()


def resolve_commit(name: str) -> str:
    command = ["git", "-C", str(ROOT), "rev-parse", "--verify", "--quiet", f"{name}^{{commit}}"]
    process = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if process.returncode != 0:
        sys.exit(f"--commits: {name} is not a commit")
    return process.stdout.strip()


def build_commit(commit: str) -> Path:
    """Returns the path of the program."""
    directory = ROOT / "build/commits" / commit
    if not directory.exists():
        directory.parent.mkdir(parents=True, exist_ok=True)
        archive = subprocess.check_output(["git", "-C", ROOT, "archive", commit])
        partial_directory = Path(tempfile.mkdtemp(dir=directory.parent))
        subprocess.run(["tar", "-x", "-C", partial_directory], input=archive, check=True)
        partial_directory.rename(directory)
    subprocess.run([directory / "scripts/build"], stdout=sys.stderr, check=True)
    return directory / "build/release/cuelock"


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        prog="scripts/compare", description=__doc__, allow_abbrev=False
    )
    parser.add_argument("--commits", metavar="COMMIT", nargs=2, required=True)
    parser.add_argument("--network", choices=NETWORKS, default="loopback")
    parser.add_argument("--repeats", type=int, default=3, help="runs per commit (default: 3)")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31), help="of round 1")
    options, bench_arguments = parser.parse_known_args()
    if options.repeats < 1:
        parser.error(f"--repeats is {options.repeats}; it must be at least 1")
    return options, bench_arguments


def main() -> int:
    options, bench_arguments = parse_arguments()
    commits = [resolve_commit(name) for name in options.commits]
    programs = [build_commit(commit) for commit in commits]
    # By scenario, then by the index of the commit.
    runs: dict[str, list[list[Figures]]] = {}
    for seed in range(options.seed, options.seed + options.repeats):
        for index, program in enumerate(programs):
            arguments = [*bench_arguments, "--seed", str(seed)]
            for scenario, run in run_scenarios(program, options.network, arguments).items():
                runs.setdefault(scenario, [[] for _ in commits])[index].append(run.figures)
    results = set()
    for scenario, runs_by_commit in runs.items():
        rows = [[scenario, *(commit[:7] for commit in commits)]]
        for key in KEYS:
            columns = [[str(run.get(key, "-")) for run in column] for column in runs_by_commit]
            rows.append([f"  {key}", *("  " + "/".join(column) for column in columns)])
        print(*format_table(rows), sep="\n")
        results |= {run["result"] for column in runs_by_commit for run in column}
    return 1 if results & {"fail", "error"} else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except RunError as error:
        sys.exit(str(error))
