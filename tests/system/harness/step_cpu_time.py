"""Limits the CPU time of one step of a node's protocol thread, from the node's log.

Computation continues while the virtual clock is paused, so late ticks alone would miss it.
"""

import re
from datetime import datetime, timedelta

# Two frames. On a quiet host, a longer step of the sink always makes a late tick.
MAX_STEP_CPU_US = 33_333
# A hypervisor can stall a core without reporting steal time, and the kernel charges that to the
# running thread. A thread that really computes is preempted by a heartbeat every millisecond.
MAX_CPU_US_PER_PREEMPTION = 2_000
SLOW_STEP_PATTERN = re.compile(r"event=slow_step cpu_us=(\d+) preemptions=(\d+)")
# A voter or a player replays its history in these steps. Its peers serve meanwhile.
REPLAY_PATTERN = re.compile(r"event=(ledger_rebuilt|ledger_checkpoint_restored|player_caught_up)")
REPLAY_DURATION = timedelta(milliseconds=250)


def parse_log_time(line):
    return datetime.fromisoformat(line[1 : line.index("]")])


def list_slow_steps(log_path):
    """Yields the CPU time in microseconds of each logged step that is not part of a replay."""
    replay_end = datetime.min
    for line in log_path.read_text(errors="replace").splitlines():
        if REPLAY_PATTERN.search(line):
            replay_end = parse_log_time(line) + REPLAY_DURATION
        elif (step := SLOW_STEP_PATTERN.search(line)) and parse_log_time(line) > replay_end:
            cpu_us, preemption_count = map(int, step.groups())
            yield min(cpu_us, (preemption_count + 1) * MAX_CPU_US_PER_PREEMPTION)


def check_step_cpu_time(cluster):
    """Returns the CPU time of the longest step in microseconds, or 0 if none was logged."""
    paths = (cluster.directory / "logs").glob("*.log")
    steps = [(cpu_us, path.stem) for path in paths for cpu_us in list_slow_steps(path)]
    cpu_us, name = max(steps, default=(0, None))
    assert cpu_us <= MAX_STEP_CPU_US, f"slow_step of {name}: {cpu_us} us of CPU time"
    return cpu_us
