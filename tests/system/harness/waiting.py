"""Polling with a timeout that only detects a hang; it is not a latency limit."""

import time

HANG_TIMEOUT_S = 60
POLL_INTERVAL_S = 0.01


def wait_until(predicate, description):
    """Returns the first true result of `predicate`."""
    deadline = time.monotonic() + HANG_TIMEOUT_S
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout after {HANG_TIMEOUT_S} s waiting for {description}")
        time.sleep(POLL_INTERVAL_S)
    return result
