"""No step of a node is slow in a show without faults, and the checks detect one that is."""

import signal
import time

import pytest

from harness.shims import build_shim
from harness.step_cpu_time import RECOVERY_MARGIN, check_step_cpu_time

SHOW_DURATION_S = 10


@pytest.fixture
def delayable_show(unstarted_show, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", str(build_shim("delay_shim")))
    unstarted_show.start_load()
    time.sleep(RECOVERY_MARGIN.total_seconds())
    return unstarted_show


def check_all_nodes(show):
    try:
        show.check_promises()
    finally:
        # A slow voter can also starve a player on its core, but this is the cause to report.
        voter_cpu_us = check_step_cpu_time(show.cluster, show.cluster.voters)
    show.figures["max_voter_step_cpu_us"] = voter_cpu_us


def test_no_step_is_slow_without_faults(show):
    show.wait_past_frame(int(SHOW_DURATION_S * show.record.frame_rate))
    check_all_nodes(show)


def test_sleep_in_the_sink_makes_a_late_tick(delayable_show):
    delayable_show.cluster.signal_nodes(["sink"], signal.SIGUSR1)
    with pytest.raises(AssertionError, match="late_tick"):
        check_all_nodes(delayable_show)


@pytest.mark.parametrize("name", ["sink", "voter-0", "surface-0-a"])
def test_spin_makes_a_slow_step(delayable_show, name):
    delayable_show.cluster.signal_nodes([name], signal.SIGUSR2)
    with pytest.raises(AssertionError, match=f"slow_step of {name}"):
        check_all_nodes(delayable_show)
