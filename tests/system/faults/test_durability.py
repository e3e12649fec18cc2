"""An acknowledged cue is on a majority of the disks before any voter can catch up."""

import signal
import time
from dataclasses import replace

from checker.cue_checks import check_majority, find_acknowledged_cues
from harness import faults
from harness.leadership import wait_for_leadership
from harness.recording import read_stored_ids
from harness.waiting import wait_until
from harness.workload import BURST_CUE_COUNT

# A leader that took two of five disks for a majority would acknowledge a cue within this time.
ACKNOWLEDGEMENT_WINDOW_S = 0.1


def check_disks_after_last_cue(show):
    """Kills the three running voters. Returns whether the last cue was on exactly two disks."""
    cluster = show.cluster
    show.workload.wait_for_acknowledgements()
    leader, (follower, paused_follower), _ = wait_for_leadership(cluster)
    voters = [leader, follower, paused_follower]
    action = {"type": "stop", "surfaces": cluster.surfaces, "layer": 0}
    cue = show.console.make_request(actions=[action])

    def is_logged():
        return all(cue["request_id"] in read_stored_ids(cluster, voter) for voter in voters[:2])

    def kill_voters():
        wait_until(lambda: is_logged() or show.console.has_reply(leader), "the logged cue")
        time.sleep(ACKNOWLEDGEMENT_WINDOW_S)
        show.end_nodes(voters)

    # Unless the host stalls, the leader gets the cue before it misses this follower.
    cluster.signal_nodes([paused_follower], signal.SIGSTOP)
    show.console.send_requests(leader, [cue], kill_voters)
    stored_ids = {voter: read_stored_ids(cluster, voter) for voter in cluster.voters}
    record = replace(show.record, attempts=show.list_attempts(), stored_ids=stored_ids)
    assert len(find_acknowledged_cues(record)) > BURST_CUE_COUNT
    assert not list(check_majority(record, []))
    show.start_nodes(voters)
    return sum(cue["request_id"] in ids for ids in stored_ids.values()) == 2


def test_acknowledged_cues_are_on_a_majority_when_all_voters_die(show, scale):
    def run_trial():
        show.cluster.wait_for_redundancy()
        with faults.kill_nodes(show, show.cluster.list_voters_leader_first()[-2:]):
            return check_disks_after_last_cue(show)

    for _ in range(scale.repeat_count):
        wait_until(run_trial, "a last cue on two of five disks")
    show.check_promises()
