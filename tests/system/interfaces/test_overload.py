"""Consoles exceed the rig's cue rate while voters fail."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from harness import faults
from harness.console import Console
from harness.waiting import wait_until
from harness.workload import CONSOLE_COUNT, make_action

# Each array exceeds the rig's burst of 4,096 cues.
ARRAY_CUE_COUNT = 5000
CONNECTION_COUNT = 3


def test_overloaded_leader_fails(unstarted_show, scale):
    show, cluster, generator = unstarted_show, unstarted_show.cluster, random.Random(6)
    cluster.lower_voter_priority()
    show.start_load()

    def make_array():
        return [
            show.console.make_request(
                actions=[make_action(generator, cluster.surfaces, ["asset-0"])]
            )
            for _ in range(ARRAY_CUE_COUNT)
        ]

    def send_array(voter, cues):
        with closing(Console(cluster, CONSOLE_COUNT)) as console:
            return console.send_requests(voter, cues)

    def overload_leader(inject_fault):
        """Returns whether the arrays arrived close enough together to exceed the limit."""
        arrays = [make_array() for _ in range(CONNECTION_COUNT)]
        cluster.wait_for_redundancy()
        leader, follower, *_ = cluster.list_voters_leader_first()
        fault_index = cluster.get_status(follower)["last_index"] + ARRAY_CUE_COUNT // 5
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            results = executor.map(send_array, [follower, follower, leader], arrays)
            cluster.wait_for_status(
                lambda status: status["last_index"] > fault_index, "a part of the arrays", follower
            )
            with inject_fault(show, [leader]):
                time.sleep(0.2)
        attempts = [attempt for result in results for attempt in result]
        show.console.attempts += attempts
        return any((attempt.reply or {}).get("reason") == "overloaded" for attempt in attempts)

    for inject_fault in faults.NODE_FAULTS[: scale.repeat_count]:
        wait_until(lambda: overload_leader(inject_fault), "a cue refused as overloaded")
    assert show.check_promises().totals["acknowledged"] >= ARRAY_CUE_COUNT
