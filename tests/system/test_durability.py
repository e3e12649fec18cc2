"""An acknowledged cue is on a majority of the disks before any voter can catch up."""

import signal
import time
from dataclasses import replace

from checker.cue_checks import check_majority, find_acknowledged_cues
from harness import faults
from harness.recording import read_stored_ids
from harness.workload import BURST_CUE_COUNT


def test_acknowledged_cues_are_on_a_majority_when_all_voters_die(show, scale):
    cluster = show.cluster
    for _ in range(scale.repeat_count):
        cluster.wait_for_redundancy()
        with faults.kill_nodes(show, cluster.list_voters_leader_first()[-2:]):
            show.workload.wait_for_acknowledgements()
            voters = [
                name for name in cluster.list_voters_leader_first() if name in cluster.processes
            ]
            action = {"type": "stop", "surfaces": cluster.surfaces, "layer": 0}
            # The leader gets this cue before it can notice that it has only one follower left.
            cluster.signal_nodes(voters[-1:], signal.SIGSTOP)

            def kill_voters():
                time.sleep(0.1)
                show.end_nodes(voters)

            cue = show.console.make_request(actions=[action])
            show.console.send_requests(voters[0], [cue], kill_voters)
            stored_ids = {voter: read_stored_ids(cluster, voter) for voter in cluster.voters}
            record = replace(show.record, attempts=show.list_attempts(), stored_ids=stored_ids)
            assert len(find_acknowledged_cues(record)) > BURST_CUE_COUNT
            assert not list(check_majority(record, []))
            show.start_nodes(voters)
    show.check_promises()
