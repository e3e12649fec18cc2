"""Restarts, pauses and a full disk of the sink, and restarts of the whole rig."""

import os
import shutil
import signal
import time

import pytest

from checker.ticks import group_by_run
from harness import faults

# How much more than its outage a restart of the whole rig may add to the show time.
MAX_CLOCK_LEAD_NS = 2 * 10**9


def find_first_complete_tick(show, run_index):
    """Returns the first tick of the sink run that presented every surface."""
    return next(
        tick
        for tick in show.report.ticks
        if tick.run_index == run_index and len(tick.presented_rows) == len(show.cluster.surfaces)
    )


@pytest.mark.parametrize("has_disk", [True, False], ids=["disk", "no_disk"])
@pytest.mark.parametrize("has_marker", [True, False], ids=["marker", "no_marker"])
@pytest.mark.parametrize("has_quorum", [True, False], ids=["quorum", "no_quorum"])
def test_sink_restarts(show, has_quorum, has_marker, has_disk):
    cluster = show.cluster
    show.wait_past_frame(show.acknowledge_play_cue(cluster.surfaces)["assigned_frame"])
    show.schedule_cues(1)
    killed_voters = [] if has_quorum else cluster.list_voters_leader_first()[:3]
    show.end_nodes(killed_voters)
    with faults.kill_nodes(show, ["sink"]):
        show.record.sink_runs[-1].may_revoke = not has_quorum and not has_marker
        if not has_marker:
            cluster.delete_markers(["sink"])
        if not has_disk:
            first_run_directory = cluster.copy_data_directory("sink")
            cluster.replace_data_directory("sink")
            show.erased_frame_logs = sorted((first_run_directory / "frames").iterdir())
        time.sleep(0.1)
    if has_quorum or has_marker:
        for surface in cluster.surfaces:
            cluster.wait_for_standby(surface)
    else:
        time.sleep(0.5)
        status = cluster.get_status()
        assert not status["presenting"]
        assert "sink_not_presenting" in [alarm["code"] for alarm in status["alarms"]]
    quorum_restart_ns = time.monotonic_ns()
    show.start_nodes(killed_voters)
    show.check_promises()

    presented_at_ns = find_first_complete_tick(show, run_index=1).closed_at_ns
    if has_quorum or has_marker:
        elapsed_ns = presented_at_ns - show.record.sink_runs[1].start_ns
        show.figures["sink_start_to_presenting_ms"] = round(elapsed_ns / 1e6)
    else:
        assert presented_at_ns > quorum_restart_ns
        elapsed_ns = presented_at_ns - quorum_restart_ns
        show.figures["voter_restart_to_presenting_ms"] = round(elapsed_ns / 1e6)


def test_sink_gets_log_and_time_from_players_when_no_voter_runs(show):
    cluster = show.cluster
    last_frame = show.schedule_cues(1)
    with faults.kill_nodes(show, cluster.voters):
        cluster.wait_for_status(lambda status: not status["ready"], "the loss of readiness")
        with faults.kill_nodes(show, ["sink"]):
            shutil.rmtree(cluster.get_data_directory("sink") / "cues")
        for surface in cluster.surfaces:
            cluster.wait_for_standby(surface)
        show.wait_past_frame(last_frame)
    show.check_promises()


def test_paused_sink_omits_no_tick(show):
    with show.permit_blanks(show.cluster.surfaces, is_sink_paused=True):
        with faults.pause_nodes(show, ["sink"]):
            time.sleep(0.4)
    assert show.check_promises().totals["late_ticks_in_outages"] > 0


def test_sink_keeps_presenting_while_its_standard_error_blocks(unstarted_show):
    """A full pipe blocks like a log file on a busy disk, a stopped terminal or a slow journal."""
    show, cluster = unstarted_show, unstarted_show.cluster
    log_path = cluster.get_log_path("sink")
    os.mkfifo(log_path)
    with open(os.open(log_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        show.start_load()
        log_path.unlink()
        while pipe.write(b"\n"):
            pass
        with faults.kill_nodes(show, [cluster.wait_for_standby(cluster.surfaces[0])["on_air"]]):
            time.sleep(0.5)
        log_path.write_bytes(pipe.read())
        assert show.check_promises().totals["takeovers"] >= 1


def test_sink_with_a_full_disk_keeps_presenting(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    cluster.move_data_to_tmpfs("sink")
    show.start_load()
    show.record.sink_runs[-1].has_full_disk = True
    with faults.fill_disk(show, "sink"):
        status = cluster.wait_for_status(lambda status: status["frame_log_failing"], "the alarm")
        assert "frame_log_failing" in [alarm["code"] for alarm in status["alarms"]]
        state = cluster.wait_for_standby(cluster.surfaces[0])
        with faults.kill_nodes(show, [state["on_air"]]):
            cluster.wait_for_takeover(state)
        show.workload.wait_for_acknowledgements(600)
        cluster.wait_for_standby(cluster.surfaces[0])
        assert cluster.get_status()["presenting"]
    cluster.wait_for_status(lambda status: not status["frame_log_failing"], "the end of the alarm")
    # This also requires `cuelock verify` to report the same number of missing ticks.
    ticks = show.check_promises().ticks
    assert len(ticks) < ticks[-1].number - ticks[0].number + 1


@pytest.mark.parametrize(
    "signal_number, has_markers",
    [(signal.SIGTERM, True), (signal.SIGKILL, True), (signal.SIGKILL, False)],
    ids=["terminated", "killed", "killed-no_markers"],
)
def test_whole_rig_restarts(show, signal_number, has_markers):
    cluster = show.cluster
    show.wait_past_frame(show.acknowledge_play_cue(cluster.surfaces)["assigned_frame"])
    show.schedule_cues(1)
    show.end_nodes(["sink", *cluster.voters], signal_number)
    show.end_nodes(cluster.players, signal_number)
    if not has_markers:
        cluster.delete_markers(["sink", *cluster.voters])
        show.record.sink_runs[-1].may_revoke = True
    show.start_nodes(cluster.nodes)
    runs = group_by_run(show.check_promises().ticks)
    before, after = runs[0][-1], runs[1][0]
    advance_ns = (after.number - before.number) * show.record.frame_ns
    assert advance_ns <= after.start_ns - before.start_ns + MAX_CLOCK_LEAD_NS
    presented_at_ns = find_first_complete_tick(show, run_index=1).closed_at_ns
    elapsed_ns = presented_at_ns - show.record.sink_runs[1].start_ns
    show.figures["sink_start_to_presenting_ms"] = round(elapsed_ns / 1e6)
