"""A pytest plugin that fails a hung test, and reports the stacks of its threads and processes."""

import os
import signal
import subprocess
import sys
import threading
import traceback

import pytest

from .watchdog import TEST_TIMEOUT_S, format_stacks, kill_processes, list_descendants

# A test that is unwinding can block again, as in the exit of a `Popen` context.
UNWIND_TIMEOUT_S = 2


def report_stacks(item):
    threads = [
        f"== Python thread {thread_id}\n{''.join(traceback.format_stack(frame, limit=15))}"
        for thread_id, frame in sys._current_frames().items()
    ]
    children = set(list_descendants(os.getpid())) - item.harness_process_ids
    item.add_report_section("call", "stacks", "".join(threads) + format_stacks(sorted(children)))
    return children


@pytest.fixture(autouse=True)
def hang_timeout(request, virtual_clock):
    """Covers the test and its function-scoped fixtures, in the time of the test's clock."""
    item, has_ended = request.node, threading.Event()
    item.harness_process_ids = set(list_descendants(os.getpid()))
    timeout_s = request.config.getoption("hang_timeout")
    if timeout_s is None:
        timeout_s = None if request.config.getoption("full") else TEST_TIMEOUT_S

    def interrupt_test():
        if not has_ended.wait(timeout_s):
            children = report_stacks(item)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
            if not has_ended.wait(UNWIND_TIMEOUT_S):
                kill_processes(children)

    message = f"timeout after {timeout_s} s of test time"
    signal.signal(signal.SIGUSR1, lambda *_: pytest.fail(message))
    thread = threading.Thread(target=interrupt_test)
    thread.start()
    yield
    has_ended.set()
    thread.join()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_makereport(item, call):
    """A timeout of the harness precedes the one above."""
    is_timeout = call.excinfo and call.excinfo.errisinstance(
        (TimeoutError, subprocess.TimeoutExpired)
    )
    if is_timeout and hasattr(item, "harness_process_ids"):
        report_stacks(item)
