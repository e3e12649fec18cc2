"""The harness hides a stall of the host, and reports a hang."""

import os
import signal
import subprocess
import sys

import pytest

from harness import watchdog

# Occupies one core above the heartbeats' priority. CLOCK_BOOTTIME is never virtual.
STALL_SCRIPT = """import os, time
os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
start_s, end_s = time.monotonic(), time.clock_gettime(time.CLOCK_BOOTTIME) + 0.2
while time.clock_gettime(time.CLOCK_BOOTTIME) < end_s:
    pass
print(time.monotonic() - start_s)
"""
HUNG_TEST = """import subprocess
def test_hang():
    with subprocess.Popen(["sleep", "1000"]) as process:
        process.communicate()
"""

# Gives the timeouts of these tests the virtual clock.
pytestmark = pytest.mark.usefixtures("cluster_directory")


def test_clock_of_a_child_without_an_environment_pauses_during_a_stall():
    if "VIRTUAL_CLOCK_PATH" not in os.environ:
        pytest.skip("this run uses the host's clock")
    assert float(subprocess.check_output([sys.executable, "-c", STALL_SCRIPT], env={})) < 0.01


def test_hung_system_test_fails_with_its_stacks(tmp_path):
    (tmp_path / "test_hang.py").write_text(HUNG_TEST)
    options = ["-p", "conftest", "--host-clock", "--hang-timeout=1"]
    result = subprocess.run(
        [sys.executable, "-m", "pytest", *options, tmp_path],
        cwd=os.path.dirname(os.path.dirname(__file__)),
        stdout=subprocess.PIPE,
        text=True,
    )
    assert result.returncode == pytest.ExitCode.TESTS_FAILED, result.stdout
    for text in ["timeout after 1.0 s", "in test_hang\n", ": sleep 1000", "nanosleep"]:
        assert text in result.stdout


@pytest.mark.parametrize("script", ["exec sleep 1000", "while :; do :; done"])
def test_hung_unit_test_fails_with_its_stacks(capfd, script):
    assert watchdog.run_program(["sh", "-c", script], timeout_s=1) == 128 + signal.SIGKILL
    output = capfd.readouterr().out
    assert "timeout after 1 s" in output and "__libc_start" in output


def test_watchdog_returns_the_output_and_the_exit_status(capfd):
    assert watchdog.run_program(["sh", "-c", "echo output; exit 3"]) == 3
    assert capfd.readouterr().out == "output\n"
