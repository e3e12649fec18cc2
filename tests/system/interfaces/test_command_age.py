"""A command that reaches a voter late, or waits in it, counts from the right time."""

import json
import math
import os
import signal
import time
from contextlib import ExitStack, closing

from harness.msc import SET, encode_msc
from harness.pipelining import HttpPipeline
from harness.stalled_inputs import CONTROL_TABLE, SHORT_STALL_S, SHOW_TEXT, select_follower
from harness.websocket_client import WebSocketClient, read_node_time_ms

# Just above the 450 ms of "Stalled voters" in docs/reference/configuration.md.
LONG_STALL_S = 0.5
# A panic's mute counts from 100 ms after the panic.
PANIC_AGE_S = 0.15
MIDI_TABLE = "".join(
    f"""[[control.msc]]
    voter = "voter-{index}"
    path = "midi-{index}"
    faders = [{{control = 0, surfaces = "all", layer = 0}},
              {{control = 1, surfaces = "all", layer = 1}}]
    """
    for index in range(3)
)


def post_command(cluster, node, path, body=None):
    return cluster.send_http_request(node, "POST", path, json.dumps(body or {}))[1]


def test_reused_id_does_not_get_the_old_answer_after_a_stall(start_controlled_cluster):
    cluster = start_controlled_cluster()
    cue = {"request_id": "a", "actions": [{"type": "stop", "surfaces": "all", "layer": 0}]}
    with closing(HttpPipeline(cluster, "voter-0")) as pipeline:
        first_index = post_command(cluster, "voter-0", "/v1/cues", cue)["log_index"]
        assert post_command(cluster, "voter-0", "/v1/performance/start")["status"] == "acknowledged"
        cluster.signal_nodes(["voter-0"], signal.SIGSTOP)
        time.sleep(LONG_STALL_S)
        pipeline.send_request("/v1/cues", cue)
        cluster.signal_nodes(["voter-0"], signal.SIGCONT)
        (reply,) = pipeline.receive_replies()
    assert reply.get("log_index") != first_index, reply


def test_retry_of_a_panic_on_another_voter_does_not_undo_a_restore(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    cluster.end_nodes(cluster.voters[1:], signal.SIGKILL)
    issued_ms = read_node_time_ms()
    time.sleep(PANIC_AGE_S)
    for path in ("/v1/mute", "/v1/restore"):
        assert post_command(cluster, "sink", path)["status"] == "acknowledged"
    with WebSocketClient(cluster, "voter-0") as client:
        client.authenticate(cluster.token)
        client.send_message("request", id=0, path="/v1/panic", issued_ms=issued_ms)
        reply = client.receive_message("response")["body"]
        assert reply["status"] == "unconfirmed" or reply["reason"] == "no_quorum", reply
        cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
        assert not cluster.get_status()["muted"]
        client.send_message("request", path="/v1/panic", issued_ms=read_node_time_ms())
        cluster.wait_for_status(lambda status: status["muted"], "the mute of a new panic")


def test_midi_level_from_a_short_stall_does_not_replace_a_newer_one(start_controlled_cluster):
    cluster = start_controlled_cluster(MIDI_TABLE, voter_count=3)
    follower = select_follower(cluster)
    os.mkfifo(path := cluster.directory / follower.replace("voter", "midi"))

    def wait_for_reduced_layer(layer):
        def list_layers(status):
            return [level["layer"] for level in status["levels"]]

        status = cluster.wait_for_status(
            lambda status: layer in list_layers(status), f"a level on layer {layer}", "voter-0"
        )
        return list_layers(status)

    with path.open("wb", buffering=0) as device:
        device.write(encode_msc(SET, [0, 0, 0, 0x40]))
        wait_for_reduced_layer(0)
        cluster.signal_nodes([follower], signal.SIGSTOP)
        device.write(encode_msc(SET, [0, 0, 0, 0]))
        time.sleep(SHORT_STALL_S / 2)
        post_command(cluster, "voter-0", "/v1/levels", {"surfaces": "all", "layer": 0, "level": 1})
        time.sleep(SHORT_STALL_S / 2)
        device.write(encode_msc(SET, [1, 0, 0, 0]))
        cluster.signal_nodes([follower], signal.SIGCONT)
        cluster.wait_for_status(
            lambda status: [level["layer"] for level in status["levels"]] == [1],
            "only the level on layer 1",
            "voter-0",
        )
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 10)
    assert wait_for_reduced_layer(1) == [1]


def test_go_on_another_socket_does_not_play_after_a_later_panic(start_controlled_cluster):
    cluster = start_controlled_cluster(CONTROL_TABLE, SHOW_TEXT, voter_count=3)
    follower = select_follower(cluster)
    with cluster.connect_osc(follower) as panel, closing(HttpPipeline(cluster, follower)) as desk:
        desk.send_request("/v1/resume", {})
        desk.receive_replies()
        cluster.signal_nodes([follower], signal.SIGSTOP)
        time.sleep(SHORT_STALL_S / 4)
        # The socket of the panic becomes readable first.
        panel.send_message("/thump")
        desk.send_request("/v1/go", {"request_id": "go"})
        time.sleep(SHORT_STALL_S)
        panel.send_message("/panic")
        cluster.signal_nodes([follower], signal.SIGCONT)
        (reply,) = desk.receive_replies()
    status = cluster.wait_for_status(
        lambda status: status["muted"] or status["chase_armed"] is False, "the panic", "voter-0"
    )
    request_ids = [line["request_id"] for line in cluster.finish_show("--transport")]
    assert status["muted"] or request_ids[-1] != "go", reply


def test_earlier_go_does_not_clear_the_alarm_of_a_stalled_one(start_controlled_cluster):
    cluster = start_controlled_cluster(CONTROL_TABLE, SHOW_TEXT, voter_count=3)
    follower = select_follower(cluster)
    with closing(HttpPipeline(cluster, follower)) as desk:
        desk.send_request("/v1/resume", {})
        desk.receive_replies()
        cluster.signal_nodes([follower], signal.SIGSTOP)
        time.sleep(SHORT_STALL_S)
        with cluster.connect_osc("voter-0") as other_desk:
            other_desk.send_message("/go")
        cluster.wait_for_playhead(1)
        time.sleep(LONG_STALL_S)
        desk.send_request("/v1/go", {})
        cluster.signal_nodes([follower], signal.SIGCONT)
        (reply,) = desk.receive_replies()
    status = cluster.wait_for_status(
        lambda status: status["show"]["lists"][0]["playhead_index"] > 0, "the first GO", follower
    )
    assert status["refused_go"] or reply["status"] == "acknowledged", reply


def test_stalled_commands_on_two_connections_keep_their_order(start_controlled_cluster):
    cluster = start_controlled_cluster(CONTROL_TABLE, SHOW_TEXT, voter_count=3)
    follower = select_follower(cluster)
    with ExitStack() as stack:
        first, second = (
            stack.enter_context(closing(HttpPipeline(cluster, follower))) for _ in "12"
        )
        for pipeline in (first, second):
            pipeline.send_request("/v1/resume", {})
            pipeline.receive_replies()
        cluster.signal_nodes([follower], signal.SIGSTOP)
        for pipeline, path in ((second, "/v1/resume"), (first, "/v1/go"), (second, "/v1/stop")):
            time.sleep(SHORT_STALL_S / 4)
            pipeline.send_request(path, {})
        cluster.signal_nodes([follower], signal.SIGCONT)
        go, stop = first.receive_replies()[-1], second.receive_replies()[-1]
    # Neither is logged after a longer stall.
    assert go.get("log_index", 0) < stop.get("log_index", math.inf), (go, stop)


def test_go_that_a_stalled_panic_supersedes_raises_the_alarm(start_controlled_cluster):
    cluster = start_controlled_cluster(CONTROL_TABLE, SHOW_TEXT, voter_count=3)
    follower = select_follower(cluster)
    with cluster.connect_osc(follower) as panel, closing(HttpPipeline(cluster, follower)) as desk:
        desk.send_request("/v1/resume", {})
        desk.receive_replies()
        cluster.signal_nodes([follower], signal.SIGSTOP)
        time.sleep(SHORT_STALL_S / 4)
        panel.send_message("/panic")
        time.sleep(SHORT_STALL_S)
        desk.send_request("/v1/go", {})
        cluster.signal_nodes([follower], signal.SIGCONT)
        (reply,) = desk.receive_replies()
    assert "log_index" in reply or cluster.get_status(follower)["refused_go"], reply
