"""A pytest plugin that fails a test in which one step of a node used too much CPU time.

Computation continues while the virtual clock is paused, so late ticks alone would miss it.
"""

import re

import pytest

MAX_STEP_CPU_US = 30_000
# A hypervisor can stall a core without reporting steal time, and the kernel charges that to the
# running thread. A thread that really computes is preempted by a heartbeat every millisecond.
MAX_CPU_US_PER_PREEMPTION = 2_000
SLOW_STEP_PATTERN = re.compile(rb"event=slow_step cpu_us=(\d+) preemptions=(\d+)")


def list_slow_steps(directory):
    """Returns the CPU time in microseconds and the node of each step that a node has logged."""
    return [
        (min(int(cpu_us), (int(preemption_count) + 1) * MAX_CPU_US_PER_PREEMPTION), path.stem)
        for path in directory.glob("**/logs/*.log")
        if path.is_file()
        for cpu_us, preemption_count in SLOW_STEP_PATTERN.findall(path.read_bytes())
    ]


def check_step_cpu_time(directory):
    """Returns the longest step."""
    steps = list_slow_steps(directory)
    excessive_steps = [f"{node}: {cpu_us} us" for cpu_us, node in steps if cpu_us > MAX_STEP_CPU_US]
    assert not excessive_steps, f"steps above {MAX_STEP_CPU_US} us of CPU time: {excessive_steps}"
    return max(steps, default=None)


@pytest.hookimpl(trylast=True)
def pytest_runtest_call(item):
    """Runs after the test function, unless that fails."""
    if "session_namespaces" in item.fixturenames and "tmp_path" in item.funcargs:
        if longest_step := check_step_cpu_time(item.funcargs["tmp_path"]):
            item.user_properties.append(("longest_step", longest_step))


def pytest_terminal_summary(terminalreporter):
    steps = [
        (*value, report.head_line)
        for report in terminalreporter.getreports("passed")
        for name, value in report.user_properties
        if name == "longest_step"
    ]
    for cpu_us, node, test_name in sorted(steps, reverse=True)[:5]:
        terminalreporter.line(f"step of {cpu_us} us of CPU time: {node} in {test_name}")
