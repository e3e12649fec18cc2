"""Other rigs, scheduling, cancels and a seeded mix of faults."""

import time

import pytest

from harness import faults


@pytest.mark.parametrize(
    "unstarted_show, tick_count",
    [
        pytest.param({"frame_rate": "50"}, 100, id="50_fps"),
        pytest.param({"frame_rate": "60000/1001"}, 300, id="59.94_fps"),
        pytest.param({"voter_count": 1}, 60, id="1_voter"),
        pytest.param({"voter_count": 3}, 60, id="3_voters"),
    ],
    indirect=["unstarted_show"],
)
def test_rig_survives_the_loss_of_leader_and_primary(unstarted_show, show, tick_count):
    cluster = show.cluster
    first_frame = cluster.get_status()["show_frame"]
    state = cluster.wait_for_standby(cluster.surfaces[0])
    with faults.kill_nodes(show, [cluster.wait_for_leader(), state["on_air"]]):
        cluster.wait_for_takeover(state)
        if len(cluster.voters) > 1:
            show.workload.wait_for_acknowledgements()
    cluster.wait_for_frame(first_frame + tick_count)
    show.check_promises()


def test_cue_that_cannot_meet_its_frame_is_refused_or_deferred(show):
    surfaces = show.cluster.surfaces
    frame = show.cluster.get_status()["show_frame"]
    for timing in ({"at_frame": frame}, {"delay_frames": 0}):
        reply = show.send_play_cue(surfaces, max_delay_frames=0, **timing)
        assert (reply["status"], reply.get("reason")) == ("refused", "too_late")
        reply = show.acknowledge_play_cue(surfaces, max_delay_frames=3600, **timing)
        assert reply["assigned_frame"] > reply["requested_frame"]
    show.check_promises()


def test_cancel_survives_the_loss_of_leader_and_sink(show):
    cluster = show.cluster
    cancelled_id = show.acknowledge_play_cue(cluster.surfaces, delay_frames=180)["request_id"]
    assert show.resolve_request(target_request_id=cancelled_id)["status"] == "acknowledged"
    executed = show.acknowledge_play_cue(cluster.surfaces)
    show.wait_past_frame(executed["assigned_frame"])
    with faults.kill_nodes(show, [cluster.wait_for_leader(), "sink"]):
        time.sleep(0.1)
    reply = show.resolve_request(target_request_id=executed["request_id"])
    assert reply.get("reason") == "cancel_too_late"
    assert show.resolve_request(target_request_id="never-sent").get("reason") == "unknown_target"
    show.check_promises()


@pytest.mark.parametrize("seed", [1, 2])
def test_random_fault_mix(show, scale, seed):
    faults.inject_random_faults(show, seed, scale.random_fault_count)
    show.check_promises()
