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
# The sink and the players replay the history between their start and these events, and a player
# then prepares its first frames. The checks of late and blank ticks still apply within the margin.
RECOVERY_END_PATTERN = re.compile(r"event=(presentation_started|player_caught_up)")
RECOVERY_MARGIN = timedelta(milliseconds=250)


def parse_log_time(line):
    return datetime.fromisoformat(line[1 : line.index("]")])


def list_slow_steps(log_path, is_voter):
    """Yields the CPU time in microseconds of each logged step outside a recovery."""
    recovery_end = datetime.min
    for line in log_path.read_text(errors="replace").splitlines():
        if "] started on " in line and not is_voter:
            recovery_end = datetime.max
        elif RECOVERY_END_PATTERN.search(line):
            recovery_end = parse_log_time(line) + RECOVERY_MARGIN
        elif (step := SLOW_STEP_PATTERN.search(line)) and parse_log_time(line) > recovery_end:
            cpu_us, preemption_count = map(int, step.groups())
            yield min(cpu_us, (preemption_count + 1) * MAX_CPU_US_PER_PREEMPTION)


def check_step_cpu_time(cluster, names):
    """Returns the CPU time of the longest step of `names` in microseconds, or 0 if none is slow."""
    steps = [
        (cpu_us, name)
        for name in names
        if (path := cluster.get_log_path(name)).exists()
        for cpu_us in list_slow_steps(path, name in cluster.voters)
    ]
    cpu_us, name = max(steps, default=(0, None))
    assert cpu_us <= MAX_STEP_CPU_US, f"slow_step of {name}: {cpu_us} us of CPU time"
    return cpu_us
