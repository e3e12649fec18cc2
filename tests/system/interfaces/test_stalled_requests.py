"""HTTP and WebSocket requests that waited in a paused voter do not run past their deadlines."""

import itertools
import time
from contextlib import ExitStack, closing

import pytest

from harness.pipelining import PIPELINE_TYPES, HttpPipeline
from harness.stalled_inputs import pause_voter
from harness.websocket_client import WebSocketClient

# Just above the 450 ms of "Stalled voters" in docs/reference/configuration.md.
STALL_DURATION_S = 0.5
# With the lead, this is half of the stall.
MAX_DELAY_FRAMES = 12
CUE = {"actions": [{"type": "stop", "surfaces": "all", "layer": 0}]}


@pytest.mark.parametrize("voter_index", [0, 1], ids=["leader", "follower"])
def test_new_request_does_not_renew_a_backlog(start_controlled_cluster, voter_index):
    cluster = start_controlled_cluster(voter_count=3)
    voter = cluster.list_voters_leader_first()[voter_index]
    with ExitStack() as stack:
        pipelines = [stack.enter_context(closing(item(cluster, voter))) for item in PIPELINE_TYPES]
        with pause_voter(cluster, voter):
            # This connection waits in the listen queue.
            pipelines.append(stack.enter_context(closing(HttpPipeline(cluster, voter))))
            for index, pipeline in enumerate(pipelines):
                for name, body in (("cues", CUE), ("go", {})):
                    fields = {"request_id": f"{name}-{index}", "max_delay_frames": MAX_DELAY_FRAMES}
                    pipeline.send_request(f"/v1/{name}", body | fields)
            time.sleep(STALL_DURATION_S)
            for index, pipeline in enumerate(pipelines):
                pipeline.send_request("/v1/cues", CUE | {"request_id": f"new-{index}"})
        for index, pipeline in enumerate(pipelines):
            *old_replies, _, _ = pipeline.receive_replies()
            assert {reply["status"] for reply in old_replies} <= {"refused", "unconfirmed"}
            pipeline.send_request("/v1/resume", {"request_id": f"new-resume-{index}"})
            (reply,) = pipeline.receive_replies()
            assert "log_index" in reply, reply
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    assert not cluster.get_status()["muted"]
    request_ids = [line["request_id"] for line in cluster.finish_show("--transport")]
    assert request_ids and all(item.startswith("new-") for item in request_ids), request_ids


@pytest.mark.parametrize("pipeline_type", PIPELINE_TYPES)
@pytest.mark.parametrize("voter_index", [0, 1], ids=["leader", "follower"])
def test_stalled_panic_and_mute_act_unless_superseded(
    start_controlled_cluster, voter_index, pipeline_type
):
    cluster = start_controlled_cluster(voter_count=3)
    for command, is_superseded in itertools.product(("mute", "panic"), (False, True)):
        voter = cluster.list_voters_leader_first()[voter_index]
        with closing(pipeline_type(cluster, voter)) as pipeline:
            with pause_voter(cluster, voter):
                pipeline.send_request(
                    f"/v1/{command}", {"request_id": f"superseded-{is_superseded}"}
                )
                time.sleep(STALL_DURATION_S)
                if is_superseded:
                    assert cluster.send_http_request("sink", "POST", "/v1/restore")[0] == 200
            (reply,) = pipeline.receive_replies()
        expected = ("refused", "superseded") if is_superseded else ("acknowledged", None)
        assert (reply["status"], reply.get("reason")) == expected, command
        cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
        # A panic that runs mutes only if that takes over 100 ms.
        if command == "mute" or is_superseded:
            assert cluster.get_status()["muted"] != is_superseded, command
        assert cluster.send_http_request("sink", "POST", "/v1/restore")[0] == 200
    request_ids = [line["request_id"] for line in cluster.finish_show("--transport")]
    assert request_ids == ["superseded-False"]


@pytest.mark.parametrize("pipeline_type", PIPELINE_TYPES)
@pytest.mark.parametrize("voter_index", [0, 1], ids=["leader", "follower"])
def test_new_request_does_not_renew_a_mute(start_controlled_cluster, voter_index, pipeline_type):
    cluster = start_controlled_cluster(voter_count=3)
    voter = cluster.list_voters_leader_first()[voter_index]
    with closing(pipeline_type(cluster, voter)) as pipeline:
        with pause_voter(cluster, voter):
            pipeline.send_request("/v1/mute", {})
            time.sleep(STALL_DURATION_S / 2)
            assert cluster.send_http_request("sink", "POST", "/v1/restore")[0] == 200
            time.sleep(STALL_DURATION_S / 2)
            pipeline.send_request("/v1/cues", CUE | {"request_id": "new"})
        pipeline.receive_replies()
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    # The new request may hide the arrival time of the mute, but must not replace it.
    assert cluster.get_status()["mute_reason"] in (None, "order_unknown")


def test_websocket_request_expires_in_a_short_stall(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    follower = cluster.list_voters_leader_first()[-1]
    with WebSocketClient(cluster, follower) as client:

        def send_go(request_id, **fields):
            body = {"request_id": request_id, "cue_number": 1, "max_delay_frames": 3600}
            client.send_message("request", id=request_id, path="/v1/go", body=body, **fields)

        client.authenticate(cluster.token)
        send_go("first")
        time_ms = client.receive_message("response")["time_ms"]
        with pause_voter(cluster, follower):
            send_go("expired", deadline_ms=time_ms + 50)
            time.sleep(0.1)
        response = client.receive_message("response")
        assert (response["status"], response["body"]["reason"]) == (408, "expired")
        send_go("second", deadline_ms=time_ms + 60_000)
        assert client.receive_message("response")["status"] == 200
    assert {line["request_id"] for line in cluster.finish_show()} == {"first", "second"}
