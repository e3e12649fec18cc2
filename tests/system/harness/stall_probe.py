"""Measures host stalls with one pinned sleeper process per core."""

import gc
import json
import os
import select
import subprocess
import sys
import time

# Above every node thread, so that the nodes' own CPU use is not counted as a stall.
PROBE_PRIORITY = 40
SLEEP_NS = 1_000_000
MIN_STALL_NS = 2_000_000


def merge_intervals(intervals):
    merged = []
    for start_ns, end_ns in sorted(intervals):
        if merged and start_ns <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end_ns))
        else:
            merged.append((start_ns, end_ns))
    return merged


class StallProbe:
    def __init__(self):
        self._processes = [
            subprocess.Popen(
                [sys.executable, "-I", "-S", __file__, str(core)],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
            )
            for core in os.sched_getaffinity(0)
        ]
        priorities = [json.loads(process.stdout.readline()) for process in self._processes]
        self.is_real_time = all(priority == PROBE_PRIORITY for priority in priorities)

    def collect_stalls(self):
        """Ends the sleepers and returns the intervals in which at least one core was stalled."""
        processes, self._processes = self._processes, []
        outputs = [process.communicate()[0] for process in processes]
        return merge_intervals(stall for output in outputs for stall in json.loads(output))


def run_sleeper(core):
    """Prints its priority, measures until standard input closes, then prints the stalls."""
    gc.disable()
    os.sched_setaffinity(0, {core})
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(PROBE_PRIORITY))
    except PermissionError:
        pass
    print(os.sched_getparam(0).sched_priority, flush=True)
    stalls = []
    due_ns = time.monotonic_ns() + SLEEP_NS
    while not select.select([sys.stdin], [], [], SLEEP_NS / 1e9)[0]:
        now_ns = time.monotonic_ns()
        if now_ns - due_ns >= MIN_STALL_NS:
            stalls.append((due_ns, now_ns))
        due_ns = now_ns + SLEEP_NS
    print(json.dumps(stalls))


if __name__ == "__main__":
    run_sleeper(int(sys.argv[1]))
