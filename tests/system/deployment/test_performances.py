"""What a start of a performance resets, and the alarms for state that would stop a show."""

import json
import signal

SHOW_TEXT = """[[lists]]
name = "songs"
timecode_source = "house"
timecode_rate = "25"
cues = [{number = 1, timecode = "01:00:00:00"}]"""
PLAY = {"type": "play", "surfaces": "all", "layer": 2, "asset": "asset-0", "loop": True}


def post_command(cluster, path, voter="voter-0", **body):
    status, reply = cluster.send_http_request(voter, "POST", f"/v1/{path}", json.dumps(body))
    assert status in (200, 202), reply
    return reply


def get_alarms(status):
    return {alarm["code"]: alarm["message"] for alarm in status["alarms"]}


def get_content_hash(status):
    return (status["surfaces"][0]["output"] or {}).get("content_hash")


def test_state_of_the_last_night_raises_alarms_until_the_next_start(start_controlled_cluster):
    cluster = start_controlled_cluster("", SHOW_TEXT, voter_count=3)
    post_command(cluster, "levels", surfaces="surface-0", layer=2, level=0)
    cluster.wait_for_status(lambda status: status["levels"], "the level", "voter-0")
    post_command(cluster, "panic")
    post_command(cluster, "cues", request_id="play", actions=[PLAY])
    post_command(cluster, "pause")
    cluster.end_nodes(list(cluster.nodes), signal.SIGTERM)
    cluster.start_nodes(list(cluster.nodes))
    cluster.wait_for_redundancy()

    status = cluster.wait_for_status(get_content_hash, "an output", "voter-0")
    assert status["levels"] == [{"surfaces": ["surface-0"], "layer": 2, "level": 0}]
    alarms, black_hash = get_alarms(status), get_content_hash(status)
    assert "layer 2 of surface-0" in alarms["layer_level_zero"]
    assert "songs" in alarms["chase_disarmed"] and "show_paused" in alarms
    assert '"house" (list songs)' in alarms["timecode_reader_missing"]

    post_command(cluster, "performance/start")
    status = cluster.get_status("voter-0")
    assert not get_alarms(status).keys() & {"layer_level_zero", "chase_disarmed", "show_paused"}
    assert (status["levels"], status["chase_armed"], status["paused"]) == ([], True, False)
    cluster.wait_for_status(
        lambda status: get_content_hash(status) not in (None, black_hash), "a visible layer"
    )


def test_request_id_runs_again_directly_after_each_start(start_controlled_cluster):
    cluster = start_controlled_cluster(voter_count=3)
    voters, log_indexes = cluster.voters * 10, []
    for cue_voter, start_voter in zip(voters, reversed(voters)):
        # An equal request could be the retry of a lost answer, so each has other content.
        cue = {"request_id": "play", "actions": [PLAY], "max_delay_frames": 60 + len(log_indexes)}
        reply = post_command(cluster, "cues", cue_voter, **cue)
        log_indexes.append(reply["log_index"])
        post_command(cluster, "performance/start", start_voter)
    _, reply = cluster.send_http_request("voter-0", "POST", "/v1/cues", json.dumps(cue))
    assert reply["reason"] == "ambiguous_retry", reply
    assert [line["log_index"] for line in cluster.finish_show()] == log_indexes
