"""Voters that are killed, paused, or restarted with old, empty or full disks."""

import random
import time
from contextlib import ExitStack

import pytest

from harness import faults, network
from harness.leadership import wait_for_election, wait_for_leadership
from harness.recording import read_stored_ids
from harness.waiting import wait_until

# From before the leader reads the request until after the cue's frame.
CUE_PATH_OFFSETS_MS = (0, 0.1, 0.2, 0.4, 0.8, 1.5, 3, 6, 12, 25, 50)
# Many election timeouts, so voters that could wrongly elect a leader would do so.
ELECTION_WINDOW_S = 0.7


def kill_leader_and_primaries(show, generator, offset_ms):
    """Returns whether the leader died with a part of a burst in its log and before the reply.

    If `offset_ms` is None, a cut link holds the burst in that state until the kill.
    """
    cluster = show.cluster
    cluster.wait_for_redundancy()
    surfaces = generator.sample(cluster.surfaces, len(cluster.surfaces) // 4)
    states = [cluster.wait_for_standby(surface) for surface in surfaces]
    burst = show.workload.make_burst(show.console, generator)
    voter = generator.choice(cluster.voters)
    leadership = wait_for_leadership(cluster)
    names = [leadership.leader, *(state["on_air"] for state in states)]
    is_interrupted = False

    def is_logged():
        return burst[0]["request_id"] in read_stored_ids(cluster, leadership.leader)

    def kill_nodes():
        nonlocal is_interrupted
        if offset_ms is None:
            wait_until(lambda: is_logged() or show.console.has_reply(voter), "the logged burst")
        else:
            time.sleep(offset_ms / 1000)
        show.end_nodes(names)
        is_interrupted = not show.console.has_reply(voter) and is_logged()
        link_faults.close()

    with ExitStack() as link_faults:
        if offset_ms is None:
            hosts = cluster.get_hosts(cluster.voters), cluster.get_hosts(["sink"])
            link_faults.enter_context(network.cut_one_way(*hosts))
        show.console.send_requests(voter, burst, kill_nodes)
    show.retry_requests(burst)
    wait_for_election(cluster, leadership)
    for state in states:
        cluster.wait_for_takeover(state)
    show.workload.wait_for_acknowledgements()
    show.start_nodes(names)
    return is_interrupted


def test_leader_and_a_quarter_of_primaries_killed_in_a_burst(show, scale):
    generator = random.Random(1)
    show.record.max_takeover_blank_ticks = 0
    # At each of these offsets, the kill can precede the first write or follow the reply.
    for offset_ms in (0, 2, 5) * scale.repeat_count:
        kill_leader_and_primaries(show, generator, offset_ms)
    wait_until(lambda: kill_leader_and_primaries(show, generator, None), "an interrupted burst")
    show.check_promises()


def test_leader_paused_at_each_step_of_the_cue_path(show, scale):
    cluster, generator = show.cluster, random.Random(2)
    show.record.max_takeover_blank_ticks = 0
    for index, offset_ms in enumerate(CUE_PATH_OFFSETS_MS * scale.repeat_count):
        cluster.wait_for_redundancy()
        leadership = wait_for_leadership(cluster)
        voters = [leadership.leader, *leadership.followers]

        def pause_after_offset():
            time.sleep(offset_ms / 1000)
            with faults.pause_nodes(show, voters[:1]):
                time.sleep(0.4)
                wait_for_election(cluster, leadership)

        cue = show.workload.make_cue(show.console, generator)
        show.console.send_requests(voters[index % 2], [cue], pause_after_offset)
        show.retry_requests([cue])
    show.check_promises()


def test_playback_and_takeovers_continue_without_voters(show, scale):
    cluster = show.cluster
    last_frame = show.schedule_cues(scale.outage_s)
    with faults.kill_nodes(show, cluster.voters):
        assert cluster.get_status()["show_frame"] < last_frame
        # The second takeover of a surface goes to a player that started without any voter.
        for surface in cluster.surfaces[:2] * 2:
            state = cluster.wait_for_standby(surface)
            with faults.kill_nodes(show, [state["on_air"]]):
                cluster.wait_for_takeover(state)
        cluster.wait_for_status(lambda status: not status["ready"], "the loss of readiness")
        show.wait_past_frame(last_frame)
        restart_ns = time.monotonic_ns()
    show.check_promises()
    elapsed_ms = show.workload.measure_first_acknowledgement_ms(restart_ns)
    show.figures["voter_restart_to_acknowledgement_ms"] = elapsed_ms


def test_cold_election_after_all_markers_are_deleted(show):
    with faults.kill_nodes(show, show.cluster.voters):
        show.cluster.delete_markers(show.cluster.voters)
        show.cluster.wait_for_status(lambda status: not status["ready"], "the loss of readiness")
        restart_ns = time.monotonic_ns()
    show.check_promises()
    elapsed_ms = show.workload.measure_first_acknowledgement_ms(restart_ns)
    show.figures["voter_restart_to_acknowledgement_ms"] = elapsed_ms


@pytest.mark.parametrize(
    "unstarted_show, disk, has_marker",
    [
        pytest.param({}, "old", True, id="5-old"),
        pytest.param({}, "old", False, id="5-old-no_marker"),
        pytest.param({}, "empty", False, id="5-empty-no_marker"),
        pytest.param({"voter_count": 3}, "old", False, id="3-old-no_marker"),
        pytest.param({"voter_count": 3}, "empty", True, id="3-empty"),
    ],
    indirect=["unstarted_show"],
)
def test_voter_returns_while_one_is_down_and_others_lag(unstarted_show, show, disk, has_marker):
    """The returning and the lagging voters are a majority that lacks acknowledged cues."""
    cluster = show.cluster
    voters = cluster.list_voters_leader_first()
    majority_count = len(voters) // 2 + 1
    (down, returning, *current), lagging = voters[:majority_count], voters[majority_count:]
    with faults.pause_nodes(show, [returning]):
        old_directory = cluster.copy_data_directory(returning)
    with faults.isolate_nodes(show, lagging):
        show.workload.wait_for_acknowledgements(30)
        show.end_nodes([down, returning, *current])
    cluster.replace_data_directory(returning, old_directory if disk == "old" else None)
    if not has_marker:
        cluster.delete_markers([returning])
    show.start_nodes([returning])
    with show.expect_cut_off([returning, *lagging]):
        time.sleep(ELECTION_WINDOW_S)
        assert cluster.get_status(returning)["state"] == "recovering"
    if current:
        show.start_nodes(current)
        show.workload.wait_for_acknowledgements()
    show.start_nodes([down])
    show.check_promises()


@pytest.mark.parametrize("disks", ["unverified", "empty"])
def test_forced_recovery_of_a_bare_majority(show, disks):
    """With empty disks, only the sink still has the released cues."""
    cluster = show.cluster
    voters = cluster.list_voters_leader_first()
    missing, remaining = voters[:2], voters[2:]
    show.end_nodes(voters)
    cluster.delete_markers(remaining)
    if disks == "empty":
        for voter in remaining:
            cluster.replace_data_directory(voter)
    show.start_nodes(remaining)
    with show.expect_cut_off(remaining):
        cluster.run_command("recover", expected_status=2)
        time.sleep(ELECTION_WINDOW_S)
        alarms = cluster.get_status(remaining[0])["alarms"]
        assert any("cuelock recover" in alarm["message"] for alarm in alarms)
    cluster.run_command("recover", "--force")
    show.workload.wait_for_acknowledgements()
    show.start_nodes(missing)
    show.check_promises()


def test_all_voters_return_empty_and_copy_the_log_from_the_sink(show):
    with faults.erase_nodes(show, show.cluster.voters):
        show.cluster.delete_markers(show.cluster.voters)
    show.check_promises()


def test_leader_with_a_full_disk_exits_and_is_replaced(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    for voter in cluster.voters:
        cluster.move_data_to_tmpfs(voter)
    show.start_load()
    leader = cluster.wait_for_leader()
    with faults.fill_disk(show, leader):
        assert cluster.wait_for_exit(leader) == 1
        assert "No space left on device" in cluster.get_log_path(leader).read_text()
        show.workload.wait_for_acknowledgements()
    show.start_nodes([leader])
    show.check_promises()
