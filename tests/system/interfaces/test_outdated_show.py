"""Input reaches a voter that has not yet learned of an acknowledged show load."""

import json
import socket
from contextlib import contextmanager

import pytest

from harness import network
from harness.msc import GO, encode_msc
from harness.waiting import wait_until

MSC_PORT = 6004
CONTROL_TABLE = "".join(
    f"[[control.msc]]\nvoter = 'voter-{index}'\nport = {MSC_PORT}\ndevice_id = {index}\n"
    for index in range(3)
)
OLD_SHOW = """surface_groups = [{name = "wall", surfaces = "surface-0"}]
    lists = [{name = "main", cues = [{number = 1}]}]"""
NEW_SHOW = """version = 1
    surface_groups = [{name = "wall", surfaces = "surface-1"}, {name = "roof", surfaces = "all"}]
    lists = [{name = "main", cues = [{number = 1}, {number = 2}]}]"""


@pytest.fixture
def cluster(start_controlled_cluster):
    return start_controlled_cluster(CONTROL_TABLE, OLD_SHOW, voter_count=3)


@contextmanager
def hide_load_from_follower(cluster, before_load=lambda follower: None):
    """Yields a follower that lacks NEW_SHOW until the context ends."""
    follower = cluster.list_voters_leader_first()[-1]
    other_hosts = cluster.get_hosts(name for name in cluster.nodes if name != follower)
    show_path = cluster.directory / "new.toml"
    show_path.write_text(NEW_SHOW)
    with network.cut_both_ways(cluster.get_hosts([follower]), other_hosts):
        before_load(follower)
        cluster.run_command("show", "load", show_path)
        yield follower


@pytest.mark.parametrize("protocol", ["msc", "eos"])
def test_go_for_a_new_cue_fires_or_raises_the_alarm(cluster, protocol):
    with hide_load_from_follower(cluster) as follower:
        if protocol == "eos":
            with cluster.connect_osc(follower) as client:
                client.send_message("/eos/out/event/cue/1/2/fire")
                client.request_result("/thump")
        else:
            with socket.socket(type=socket.SOCK_DGRAM) as sender:
                sender.sendto(encode_msc(GO, b"2"), (cluster.get_hosts([follower])[0], MSC_PORT))
            cluster.wait_for_log_text("ignored MSC", follower)
    cluster.wait_for_status(
        lambda status: status["refused_go"] or status["show"]["lists"][0]["playhead_index"] == 2,
        "cue 2 or the alarm go_refused",
        follower,
    )


def post_body(cluster, voter, path, body):
    return cluster.send_http_request(voter, "POST", path, json.dumps(body))


def test_new_group_is_not_refused_as_invalid(cluster):
    cue = {"request_id": "a", "actions": [{"type": "stop", "surfaces": "roof", "layer": 0}]}
    level = {"surfaces": "roof", "layer": 0, "level": 0.5}
    with hide_load_from_follower(cluster) as follower:
        for path, body in (("/v1/cues", cue), ("/v1/levels", level)):
            http_status, reply = post_body(cluster, follower, path, body)
            assert http_status == 503, reply
    wait_until(lambda: post_body(cluster, follower, "/v1/levels", level)[0] == 202, "the new group")
    level["surfaces"] = "floor"
    wait_until(lambda: post_body(cluster, follower, "/v1/levels", level)[0] == 400, "the refusal")


def test_osc_does_not_call_a_new_group_unknown(cluster):
    with hide_load_from_follower(cluster) as follower, cluster.connect_osc(follower) as client:
        client.settimeout(5)
        result = client.request_result("/surface/roof/layer/0/stop")
    assert result["reason"] == "no_quorum", result


def wait_for_levels(cluster, voter):
    status = cluster.wait_for_status(lambda status: status["levels"], "a level", voter)
    return [(level["layer"], level["surfaces"]) for level in status["levels"]]


@pytest.mark.parametrize("protocol", ["http", "osc"])
def test_fader_moves_the_surfaces_of_the_new_group(cluster, protocol):
    with hide_load_from_follower(cluster) as follower:
        # A value that waits through a stall counts from up to 40 ms before that stall.
        cluster.wait_for_frame(cluster.get_status()["show_frame"] + 6)
        if protocol == "http":
            post_body(cluster, follower, "/v1/levels", {"surfaces": "wall", "layer": 0, "level": 0})
        else:
            with cluster.connect_osc(follower) as client:
                client.send_message("/surface/wall/layer/0/level", 0.0)
                client.request_result("/thump")
    assert wait_for_levels(cluster, follower) == [(0, ["surface-1"])]


def test_fader_from_before_a_load_moves_the_surfaces_of_the_old_group(cluster):
    def set_level(follower):
        post_body(cluster, follower, "/v1/levels", {"surfaces": "wall", "layer": 0, "level": 0})
        cluster.wait_for_frame(cluster.get_status()["show_frame"] + 3)

    with hide_load_from_follower(cluster, set_level) as follower:
        pass
    assert wait_for_levels(cluster, follower) == [(0, ["surface-0"])]
