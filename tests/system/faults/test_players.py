"""Takeovers, dark surfaces and duplicate players."""

import itertools
import os
import shutil
import subprocess
import time

import pytest

from harness import faults, network
from harness.cluster import BINARY, run_cuelock

STALL_DURATIONS_MS = (5, 10, 17, 25, 50, 100, 400)
PHASE_COUNT = 8
SPARE_HOST = "127.0.0.200"


def sleep_until_phase(show, phase_index):
    """The show clock is this clock plus a constant, so the phases cover the tick evenly."""
    frame_ns = show.record.frame_ns
    time.sleep((frame_ns * phase_index / PHASE_COUNT - time.monotonic_ns()) % frame_ns / 1e9)


@pytest.mark.parametrize(
    "fault_cycle",
    [
        [faults.kill_nodes],
        [faults.isolate_nodes, faults.drop_outgoing_packets, faults.drop_incoming_packets],
    ],
    ids=["kill", "isolation"],
)
def test_standby_takes_over(show, scale, fault_cycle):
    surfaces = itertools.cycle(show.cluster.surfaces)
    for index, inject_fault in zip(range(scale.takeover_count), itertools.cycle(fault_cycle)):
        state = show.cluster.wait_for_standby(next(surfaces))
        sleep_until_phase(show, index % PHASE_COUNT)
        with inject_fault(show, [state["on_air"]]):
            show.cluster.wait_for_takeover(state)
    assert show.check_promises().totals["takeovers"] >= scale.takeover_count


def test_primary_stalls_at_every_tick_phase(show, scale):
    stalls = list(itertools.product(range(PHASE_COUNT), STALL_DURATIONS_MS))
    surfaces = itertools.cycle(show.cluster.surfaces)
    takeover_count = 0
    while takeover_count < scale.takeover_count:
        previous_count = takeover_count
        for phase_index, duration_ms in stalls:
            state = show.cluster.wait_for_standby(next(surfaces))
            sleep_until_phase(show, phase_index)
            with faults.pause_nodes(show, [state["on_air"]]):
                time.sleep(duration_ms / 1000)
            takeover_count += show.cluster.wait_for_standby(state["name"])["epoch"] > state["epoch"]
        assert takeover_count > previous_count
    assert show.check_promises().totals["takeovers"] >= scale.takeover_count


def test_players_that_receive_nothing_run_scheduled_cues(show, scale):
    surface = show.cluster.surfaces[0]
    last_frame = show.schedule_cues(scale.outage_s)
    # A release in flight at the cut would correctly blank the surface. An acknowledgement does not
    # show that the players have it, but their good records of a later cue's frame do.
    show.workload.drain_consoles()
    show.wait_past_frame(show.acknowledge_play_cue([surface])["assigned_frame"])
    show.cluster.wait_for_standby(surface)
    with faults.drop_incoming_packets(show, show.cluster.get_players(surface)):
        assert show.cluster.get_status()["show_frame"] < last_frame
        show.wait_past_frame(last_frame)
    show.workload.start_consoles()
    show.check_promises()


@pytest.mark.parametrize("inject_fault", [faults.kill_nodes, faults.isolate_nodes])
def test_dark_surface_blocks_its_cues_until_out_of_service(show, inject_fault):
    cluster = show.cluster
    surface, *other_surfaces = cluster.surfaces
    with show.permit_blanks([surface]), inject_fault(show, cluster.get_players(surface)):
        for name in ["sink", *cluster.voters]:
            status = cluster.wait_for_status(
                lambda status: status["surfaces"][0]["dark"], "a dark surface", name
            )
            assert not status["ready"] and not status["redundant"]
            assert "surface_dark" in [alarm["code"] for alarm in status["alarms"]]
        reply = show.send_play_cue(cluster.surfaces, max_delay_frames=3600)
        assert (reply.get("reason"), reply.get("dark_surfaces")) == ("surface_dark", [surface])
        assert show.acknowledge_play_cue(other_surfaces)["skipped_surfaces"] == []

        assert show.resolve_request(surface=surface, in_service=False)["status"] == "acknowledged"
        assert show.acknowledge_play_cue(cluster.surfaces)["skipped_surfaces"] == [surface]
        cluster.wait_for_status(lambda status: status["ready"], "readiness")
        show.workload.wait_for_acknowledgements(50)
    assert show.resolve_request(surface=surface, in_service=True)["status"] == "acknowledged"
    assert show.acknowledge_play_cue(cluster.surfaces)["skipped_surfaces"] == []
    assert show.check_promises().totals["blanks_in_outages"] > 0


def test_second_process_on_the_same_address_is_refused(show):
    for name in [show.cluster.players[0], show.cluster.wait_for_leader(), "sink"]:
        result = run_cuelock("node", show.cluster.directory, name, expected_status=1)
        assert show.cluster.nodes[name]["host"] in result.stderr
    show.check_promises()


def copy_cluster_for_spare(cluster, name, spare_directory):
    """Makes a cluster directory in which player `name` binds to SPARE_HOST."""
    ignored = shutil.ignore_patterns("data", "media")
    shutil.copytree(cluster.directory, spare_directory, ignore=ignored)
    (spare_directory / "media").symlink_to(cluster.directory / "media")
    path = spare_directory / "cluster.toml"
    host = cluster.nodes[name]["host"]
    path.write_text(path.read_text().replace(f'"{host}"', f'"{SPARE_HOST}"'))


@pytest.mark.skipif(os.geteuid() != 0, reason="a user namespace may not rewrite IP addresses")
def test_second_process_for_one_slot_runs_beside_the_first(show, tmp_path):
    """The export has no incarnations, so only `cuelock verify` sees if the two share an epoch."""
    cluster = show.cluster
    surface = cluster.surfaces[0]
    state = cluster.wait_for_standby(surface)
    name, partner = state["on_air"], state["standby"]
    copy_cluster_for_spare(cluster, name, tmp_path / "spare")
    with network.duplicate_address(cluster.nodes[name]["host"], SPARE_HOST):
        cluster.processes["spare"] = subprocess.Popen([BINARY, "node", tmp_path / "spare", name])
        show.workload.wait_for_acknowledgements(300)
        # Without the partner, the surface has only processes that lose half of their input.
        with show.permit_blanks([surface]), faults.pause_nodes(show, [partner]):
            for paused_name in [name, "spare", name, "spare"]:
                with faults.pause_nodes(show, [paused_name]):
                    show.wait_past_frame(show.acknowledge_play_cue([surface])["assigned_frame"])
                show.workload.wait_for_acknowledgements()
        show.end_nodes(["spare"])
    assert show.check_promises().totals["takeovers"] >= 3
