"""The last final reply before every voter loses its disk still holds afterwards."""

import json
import signal

import pytest

from harness.waiting import wait_until

SHOW_TEXT = "lists = [{name = 'main', cues = [{number = 1}]}]"


@pytest.fixture
def cluster(start_controlled_cluster):
    return start_controlled_cluster("", SHOW_TEXT, voter_count=3)


@pytest.fixture
def erase_voters(cluster):
    def erase_all_voters():
        cluster.end_nodes(cluster.processes.keys() & cluster.voters, signal.SIGKILL)
        for voter in cluster.voters:
            cluster.replace_data_directory(voter)
        cluster.start_nodes(cluster.voters)
        cluster.wait_for_redundancy()

    return erase_all_voters


def resolve_command(cluster, command, request_id, **fields):
    body = json.dumps({"request_id": request_id, "console": request_id, **fields})

    def get_final_reply():
        _, reply = cluster.send_http_request("voter-0", "POST", f"/v1/{command}", body)
        return "log_index" in reply and reply

    return wait_until(get_final_reply, f"the final reply to {body}")


def test_refused_go_never_fires(cluster, erase_voters):
    assert resolve_command(cluster, "go", "first")["status"] == "acknowledged"
    refusal = resolve_command(cluster, "go", "second")
    assert (refusal["reason"], refusal["final"]) == ("end_of_list", True)
    erase_voters()
    assert resolve_command(cluster, "playhead", "top")["status"] == "acknowledged"
    reply = resolve_command(cluster, "go", "second")
    print(refusal, reply, sep="\n")
    assert [line["request_id"] for line in cluster.finish_show()] == ["first"]
    assert reply == refusal


def test_acknowledged_go_keeps_its_reply(cluster, erase_voters):
    reply = resolve_command(cluster, "go", "first")
    assert reply["status"] == "acknowledged"
    erase_voters()
    assert resolve_command(cluster, "go", "first") == reply


def test_acknowledged_cue_keeps_its_reply_after_a_blank_frame(cluster, erase_voters):
    surface = cluster.surfaces[0]
    players = cluster.get_players(surface)
    fields = {"actions": [{"type": "stop", "surfaces": surface, "layer": 0}], "delay_frames": 20}
    reply = resolve_command(cluster, "cues", "first", **fields)
    # The sink has not heard of the logged result yet.
    cluster.end_nodes([*cluster.voters, *players], signal.SIGKILL)
    assert reply["status"] == "acknowledged"
    cluster.wait_for_log_text("event=cue_missed", "sink")
    cluster.start_nodes(players)
    erase_voters()
    assert resolve_command(cluster, "cues", "first", **fields) == reply


def test_acknowledged_show_load_is_kept(cluster, erase_voters):
    assert resolve_command(cluster, "go", "first")["status"] == "acknowledged"
    body = f"version = 1\nname = 'edited'\n{SHOW_TEXT}"
    assert cluster.send_http_request("voter-0", "POST", "/v1/show", body)[0] == 200
    erase_voters()
    assert cluster.get_status("voter-0")["show"]["name"] == "edited"


def test_acknowledged_service_change_is_kept(cluster, erase_voters):
    assert resolve_command(cluster, "go", "first")["status"] == "acknowledged"
    fields = {"surface": cluster.surfaces[0], "in_service": False}
    reply = resolve_command(cluster, "service", "disable", **fields)
    assert reply["status"] == "acknowledged"
    erase_voters()
    assert not cluster.get_status("voter-0")["surfaces"][0]["in_service"]
    assert resolve_command(cluster, "service", "disable", **fields) == reply
