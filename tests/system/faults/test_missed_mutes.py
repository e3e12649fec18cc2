"""A voter that missed a mute or restore does not undo it when the sink restarts under load."""

import time

import pytest

from harness import faults
from harness.sink_commands import COMMAND_INTERVAL_S, erase_sink_disk, record_command


@pytest.mark.parametrize("has_marker", [True, False], ids=["marker", "no_marker"])
@pytest.mark.parametrize("old_verb, missed_verb", [("mute", "restore"), ("restore", "mute")])
def test_every_tick_has_the_missed_state(show, old_verb, missed_verb, has_marker):
    cluster = show.cluster
    for has_disk in (True, False):
        for stale_index in (0, -1):
            voters = cluster.list_voters_leader_first()
            record_command(show, voters[stale_index], old_verb)
            with faults.isolate_nodes(show, [voters[stale_index]]):
                time.sleep(COMMAND_INTERVAL_S)
                record_command(show, voters[1], missed_verb)
                show.workload.wait_for_acknowledgements()
                show.end_nodes(["sink"])
            if not has_marker:
                cluster.delete_markers(["sink"])
            if not has_disk:
                erase_sink_disk(show)
            show.start_nodes(["sink"])
            cluster.wait_for_redundancy()
            show.wait_past_frame(cluster.get_status()["show_frame"] + 10)
    show.check_promises()
