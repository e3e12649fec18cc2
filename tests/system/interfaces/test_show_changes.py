"""Show loads, changes of performance, several operations and OSC over TCP while nodes fail."""

import time

from checker.record import PERFORMANCE_VERBS, get_operation
from harness import faults
from harness.leadership import wait_for_election, wait_for_leadership
from harness.waiting import wait_until


def is_performance_change(request_or_line):
    return get_operation(request_or_line).get("verb") in PERFORMANCE_VERBS


def has_several_operations(request_or_line):
    return len(request_or_line.get("operations", [])) > 1


def test_loads_and_performances_under_mixed_faults(unstarted_changing_show, scale):
    show, cluster = unstarted_changing_show, unstarted_changing_show.cluster
    min_count = 3 * scale.repeat_count
    predicates = (is_performance_change, has_several_operations)

    def kill_leader():
        cluster.wait_for_redundancy()
        leadership = wait_for_leadership(cluster)
        with faults.kill_nodes(show, [leadership.leader]):
            time.sleep(0.2)
            wait_for_election(cluster, leadership)

    def kill_leader_below_min_count():
        has_min_count = min(map(show.count_released_requests, predicates)) >= min_count
        if not has_min_count:
            kill_leader()
        return has_min_count

    show.start_load()
    faults.inject_random_faults(show, 5, scale.random_fault_count // 4)
    for _ in range(scale.random_fault_count // 4):
        kill_leader()
    wait_until(kill_leader_below_min_count, f"{min_count} released requests of each type")
    show.wait_for_loads(min_count)
    show.check_promises()
    show.figures.update({f"loads_{status}": count for status, count in show.load_counts.items()})
    for predicate in predicates:
        assert sum(map(predicate, show.record.cues)) >= min_count, predicate.__name__
