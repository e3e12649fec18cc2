#!/usr/bin/python3
"""Runs a GoogleTest program. If one of its tests hangs, prints the stacks and kills the program.

Usage: watchdog.py PROGRAM [ARGUMENT...]. hang_timeout.py does the same for the system tests.
"""

import os
import select
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

# Together, less than two minutes.
TEST_TIMEOUT_S = 110
STACK_TIMEOUT_S = 7
SAMPLE_INTERVAL_S = 0.1
TEST_START = b"[ RUN      ]"


def list_descendants(process_id):
    children = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        with suppress(OSError):
            children += map(int, path.read_text().split())
    return [member for child in children for member in [child, *list_descendants(child)]]


def kill_processes(process_ids):
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)


def format_process(process_id):
    """The command of a process and the stack of each of its threads."""
    lines = []
    with suppress(FileNotFoundError, ProcessLookupError, subprocess.TimeoutExpired):
        command = Path(f"/proc/{process_id}/cmdline").read_text().replace("\0", " ")
        lines.append(f"== process {process_id}: {command}")
        lines += subprocess.run(
            ["env", "DEBUGINFOD_URLS=", "eu-stack", "-n", "40", f"--pid={process_id}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=STACK_TIMEOUT_S,
        ).stdout.splitlines()
    return "".join(f"{line[:200]}\n" for line in lines)


def format_stacks(process_ids):
    with ThreadPoolExecutor(len(process_ids) + 1) as executor:
        return "".join(executor.map(format_process, process_ids))


def read_thread_state(process_id):
    """Returns whether the main thread is runnable, and its CPU time in seconds."""
    path = Path(f"/proc/{process_id}/task/{process_id}/stat")
    fields = path.read_text().rpartition(")")[2].split()
    return fields[0] == "R", (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def forward_output(process, timeout_s):
    """Returns False if a test reaches `timeout_s`. Time spent waiting for a core does not count."""
    test_time_s, cpu_time_s, sample_time_s = 0, 0, os.times().elapsed
    while test_time_s < timeout_s:
        if select.select([process.stdout], [], [], SAMPLE_INTERVAL_S)[0]:
            if not (output := os.read(process.stdout.fileno(), 1 << 16)):
                return True
            sys.stdout.buffer.write(output)
            sys.stdout.flush()
            if TEST_START in output:
                test_time_s = 0
        if os.times().elapsed - sample_time_s >= SAMPLE_INTERVAL_S / 2:
            previous_cpu_time_s, previous_sample_time_s = cpu_time_s, sample_time_s
            is_runnable, cpu_time_s = read_thread_state(process.pid)
            sample_time_s = os.times().elapsed
            blocked_s = min(sample_time_s - previous_sample_time_s, SAMPLE_INTERVAL_S)
            test_time_s += cpu_time_s - previous_cpu_time_s if is_runnable else blocked_s
    return False


def run_program(command, timeout_s=TEST_TIMEOUT_S):
    """Returns the exit status, as a shell does."""
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        if not forward_output(process, timeout_s):
            process_ids = [process.pid, *list_descendants(process.pid)]
            print(f"timeout after {timeout_s} s in one test\n{format_stacks(process_ids)}")
            kill_processes(process_ids)
    if process.returncode >= 0:
        return process.returncode
    print(f"{command[0]} ended with {signal.Signals(-process.returncode).name}")
    return 128 - process.returncode


if __name__ == "__main__":
    sys.exit(run_program(sys.argv[1:]))
