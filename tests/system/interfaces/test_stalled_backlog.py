"""A new message on a TCP connection does not renew the older ones that a paused voter has."""

import time

import pytest

from harness.media import list_alarm_codes
from harness.protocols import add_length_prefix, encode_osc, list_cue_numbers, list_final_levels
from harness.stalled_inputs import (
    CONTROL_TABLE,
    GO_AGE_S,
    LEVEL_AGE_S,
    SHOW_TEXT,
    connect_osc_tcp,
    pause_voter,
    select_follower,
)
from harness.websocket_client import WebSocketClient


@pytest.fixture
def cluster(start_controlled_cluster):
    return start_controlled_cluster(CONTROL_TABLE, SHOW_TEXT, voter_count=3)


def test_paused_voter_does_not_repeat_grouped_gos_over_websocket(cluster):
    follower = select_follower(cluster)
    with WebSocketClient(cluster, "voter-0") as main, WebSocketClient(cluster, follower) as backup:
        main.authenticate(cluster.token)
        backup.authenticate(cluster.token)

        def send_go(number):
            for console, client in (("main", main), ("backup", backup)):
                body = {"console": console, "cue_number": number}
                client.send_message("request", path="/v1/go", body=body)
            cluster.wait_for_playhead(number)

        with pause_voter(cluster, follower):
            send_go(1)
            time.sleep(GO_AGE_S)
            send_go(2)
        assert list_cue_numbers(cluster.finish_show()) == ["1", "2"]


# The longer wait makes the stall just exceed the 450 ms of docs/reference/configuration.md.
@pytest.mark.parametrize("wait_s", [0.06, 0.4])
@pytest.mark.parametrize("is_order_known", [True, False])
def test_old_mute_acts_after_a_restore_only_if_their_order_is_unknown(
    cluster, is_order_known, wait_s
):
    follower = select_follower(cluster)
    with connect_osc_tcp(cluster, follower, "127.0.0.102") as client:
        client.sendall(add_length_prefix(encode_osc("/go/1")))
        cluster.wait_for_playhead(1)
        with pause_voter(cluster, follower):
            client.sendall(add_length_prefix(encode_osc("/mute")))
            time.sleep(0.1)
            for command in ("mute", "restore"):
                assert cluster.send_http_request("sink", "POST", f"/v1/{command}")[0] == 200
            time.sleep(wait_s)
            if not is_order_known:
                client.sendall(add_length_prefix(encode_osc("/surface/all/layer/0/level", 1.0)))
        time.sleep(GO_AGE_S)
        # This follows the backlog on its connection.
        client.sendall(add_length_prefix(encode_osc("/go/2")))
        cluster.wait_for_playhead(2)
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    status = cluster.get_status()
    assert status["mute_reason"] == (None if is_order_known else "order_unknown")
    assert ("muted_order_unknown" in list_alarm_codes(status)) != is_order_known


def test_old_level_before_a_new_command_does_not_replace_a_newer_level(cluster):
    follower = select_follower(cluster)
    with cluster.connect_osc() as main, connect_osc_tcp(cluster, follower, "127.0.0.102") as backup:
        with pause_voter(cluster, follower):
            backup.sendall(add_length_prefix(encode_osc("/surface/all/layer/0/level", 0.0)))
            time.sleep(LEVEL_AGE_S / 2)
            main.send_message("/surface/all/layer/0/level", 1.0)
            time.sleep(LEVEL_AGE_S / 2)
            backup.sendall(add_length_prefix(encode_osc("/resume")))
    assert list_final_levels(cluster.finish_show()) == {0: 1}
