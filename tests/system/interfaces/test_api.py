"""The HTTP and WebSocket interfaces and the operator commands, against small clusters."""

import http.client
import json
import os
import signal
import ssl
import subprocess
from contextlib import closing
from pathlib import Path
from urllib.parse import urlsplit

import jsonschema
import pytest
from prometheus_client.parser import text_string_to_metric_families

from harness.cluster import BINARY, HTTP_TIMEOUT_S, Cluster, run_cuelock
from harness.operator_commands import create_certificate
from harness.waiting import HANG_TIMEOUT_S, wait_until
from harness.websocket_client import WebSocketClient

VOTER = "voter-1"


@pytest.fixture
def unstarted_cluster(cluster_directory):
    with closing(Cluster(cluster_directory, surface_count=2, voter_count=3)) as cluster:
        yield cluster


@pytest.fixture
def cluster(unstarted_cluster):
    unstarted_cluster.start_nodes(unstarted_cluster.nodes)
    unstarted_cluster.wait_for_redundancy()
    return unstarted_cluster


def fetch_response(cluster, name, method, path, body=None):
    """Returns the status, the media type and the body, which is decoded if it is JSON."""
    with closing(cluster.create_connection(name)) as connection:
        connection.request(method.upper(), path, body, {"Authorization": f"Bearer {cluster.token}"})
        response = connection.getresponse()
        media_type, text = response.headers.get_content_type(), response.read().decode()
    return response.status, media_type, json.loads(text) if "json" in media_type else text


def export_actions(cluster):
    """Stops the cluster, and returns the actions of all its cues."""
    cluster.end_nodes(list(cluster.processes), signal.SIGTERM)
    lines = run_cuelock("export", "cues", cluster.directory).stdout.splitlines()
    return [action for line in lines for action in json.loads(line)["actions"]]


def validate_instance(instance, schema, description):
    jsonschema.validate(
        instance,
        schema | {"components": description["components"]},
        jsonschema.Draft202012Validator,
    )


def check_operation(cluster, description, name, method, path):
    """Sends the operation's example, validates the response and returns its status."""
    operation = description["paths"][path][method]
    content = operation.get("requestBody", {}).get("content", {})
    body = (cluster.directory / "show.toml").read_bytes() if "application/toml" in content else None
    if example := content.get("application/json", {}).get("example"):
        validate_instance(example, content["application/json"]["schema"], description)
        body = json.dumps(example)
    status, media_type, actual = fetch_response(cluster, name, method, path, body)
    response = operation["responses"].get(str(status), operation["responses"]["default"])
    if "$ref" in response:
        response = description["components"]["responses"][response["$ref"].split("/")[-1]]
    validate_instance(actual, response["content"][media_type]["schema"], description)
    return status


def test_openapi_description_matches_the_server(cluster):
    _, _, description = fetch_response(cluster, VOTER, "get", "/v1/openapi.json")
    for schema in description["components"]["schemas"].values():
        jsonschema.Draft202012Validator.check_schema(schema)
    exceptions = {"/v1/levels": 202, "/v1/recover": 202, "/v1/media": 503, "/v1/websocket": 426}
    # The sample show has no timecode list, and its file has no base_revision.
    exceptions |= {"/v1/timecode/start": 400, "/v1/timecode/stop": 202, "/v1/show/edit": 400}
    for path, operations in description["paths"].items():
        for method, operation in operations.items():
            expected = exceptions.get(path, 200)
            assert check_operation(cluster, description, VOTER, method, path) == expected, path
            if "Also on the sink" not in operation["summary"]:
                expected = 404
            assert check_operation(cluster, description, "sink", method, path) == expected, path


def test_transport_commands_move_the_playhead(cluster):
    # Each step has the command, the cue that it fires and the next cue afterwards.
    steps = [
        ("go", "1", "2"),
        ("go 5.000", "5", "6"),
        ("start 9 --list main", "9", "6"),
        ("goto 20", "20", "21"),
        ("back", "19", "20"),
        ("playhead 7", None, "7"),
        ("playhead --next", None, "8"),
        ("playhead --previous", None, "7"),
        ("stop-cue 19", None, "7"),
        ("performance start Leeds", None, "1"),
    ]
    for command, fired_cue, next_cue in steps:
        reply = json.loads(cluster.run_command(*command.split(), "--json").stdout)
        assert fired_cue is None or reply["cue_number"] == fired_cue, command
        assert f"main: next is cue {next_cue} " in cluster.run_command("status").stdout, command

    for command in ["pause", "chase disarm", "performance end", "cue level 0.5 --surfaces all"]:
        cluster.run_command(*command.split())
    assert "unknown_cue" in cluster.run_command("go", "99", expected_status=1).stdout
    report = cluster.run_command("status").stdout
    for expected in ['Performance 2 "Leeds", ended', "chase DISARMED, PAUSED", "ALARM go_refused"]:
        assert expected in report
    for command in ["resume", "chase arm", "stop", "go"]:
        cluster.run_command(*command.split())
    status = json.loads(cluster.run_command("status", "--json").stdout)
    assert (status["paused"], status["chase_armed"], status["refused_go"]) == (False, True, None)


def test_layers_follow_the_released_cues(cluster):
    def submit_actions(request_id, *actions, **fields):
        actions = [{"surfaces": "surface-1"} | action for action in actions]
        body = json.dumps({"request_id": request_id, "actions": actions} | fields)
        status, reply = cluster.send_http_request("voter-0", "POST", "/v1/cues", body)
        assert status == 200, reply
        return reply["assigned_frame"]

    def fetch_layers():
        return fetch_response(cluster, VOTER, "get", "/v1/layers")[2]

    assert cluster.run_command("status", "--layers").stdout == "Every layer is empty.\n"
    submit_actions("later", {"type": "play", "layer": 9, "asset": "asset-0"}, delay_frames=36_000)
    play_frame = submit_actions(
        "now",
        {"type": "play", "layer": 0, "asset": "asset-1", "loop": True},
        {"type": "play", "layer": 2, "asset": "asset-2", "position_frames": 120},
        {"type": "pause", "layer": 2},
        {"type": "fade", "layer": 2, "opacity": 0.2, "duration_frames": 0},
        {"type": "level", "layer": 2, "level": 0.6},
        {"type": "play", "layer": 3, "asset": "asset-2", "position_frames": 599},
    )
    wait_until(lambda: fetch_layers()["surfaces"][1]["layers"], "the layers of the cue")
    wait_until(lambda: fetch_layers()["show_frame"] > play_frame, "the end of the clip")

    body = fetch_layers()
    description = fetch_response(cluster, VOTER, "get", "/v1/openapi.json")[2]
    validate_instance(body, {"$ref": "#/components/schemas/Layers"}, description)
    assert body["surfaces"][0] == {"name": "surface-0", "master": 1, "layers": []}
    defaults = {"asset": "asset-2", "opacity": 1, "level": 1, "paused": False}
    loop_position = (body["show_frame"] - play_frame) % 600
    assert body["surfaces"][1]["layers"] == [
        defaults
        | {"layer": 0, "asset": "asset-1"}
        | {"position_frames": loop_position, "remaining_frames": None},
        defaults
        | {"layer": 2, "position_frames": 120, "remaining_frames": 480}
        | {"opacity": 0.2, "level": 0.6, "paused": True},
        defaults | {"layer": 3, "position_frames": 599, "remaining_frames": 0},
    ]

    def list_rows():
        lines = cluster.run_command("status", "--layers").stdout.splitlines()
        return [" ".join(line.split()) for line in lines]

    expected_row = "surface-1 2 2.0 s 8.0 s 20% 60% paused asset-2"
    wait_until(lambda: expected_row in list_rows(), "the row of the paused layer")


def test_cues_address_the_surface_groups_of_a_loaded_show(cluster):
    text = """version = 1
        surface_groups = [{ name = "right", surfaces = "surface-1" }]
        lists = [{ name = "main" }]"""
    status, reply = cluster.send_http_request("voter-0", "POST", "/v1/show", text)
    assert status == 200, reply
    assert "right" in fetch_response(cluster, "voter-0", "get", "/v1/show.toml")[2]
    action = {"type": "stop", "surfaces": "right", "layer": 0}
    cluster.run_command("cue", "stop", "--surfaces", "right")
    cluster.run_command("cue", "--file", "-", stdin_text=json.dumps({"actions": [action]}))
    assert [action["surfaces"] for action in export_actions(cluster)] == [["surface-1"]] * 2


def test_only_the_control_thread_shares_the_priority_of_the_protocol(cluster):
    process_id = cluster.processes["sink"].pid
    policies = {
        (task / "comm").read_text().strip(): os.sched_getscheduler(int(task.name))
        for task in Path(f"/proc/{process_id}/task").iterdir()
    }
    assert policies["control"] == os.sched_getscheduler(process_id)
    for name in ["status", "show", "events", "connections", "large-bodies"]:
        assert policies[name] == os.SCHED_OTHER


def test_sink_commands_and_panic_work_without_voters(cluster):
    cluster.end_nodes(cluster.voters, signal.SIGKILL)
    for command, exit_status, muted in [
        ("mute", 0, True),
        ("restore", 0, False),
        ("panic", 1, True),
    ]:
        cluster.run_command(command, expected_status=exit_status)
        assert cluster.get_status()["muted"] == muted

    player = cluster.wait_for_standby("surface-0")["on_air"]
    cluster.run_command("drain", player)
    cluster.wait_for_surface("surface-0", lambda state: state["standby"] == player, "a drain")
    cluster.run_command("undrain", player)
    cluster.run_command("takeover", player)
    cluster.wait_for_surface("surface-0", lambda state: state["on_air"] == player, "a takeover")

    command = [BINARY, "status", "--watch", "--json", "--cluster", cluster.directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watcher:
        lines = [watcher.stdout.readline() for _ in range(2)]
        watcher.terminate()
        assert watcher.wait(HANG_TIMEOUT_S) == 0
    first, second = map(json.loads, lines)
    assert second["show_frame"] > first["show_frame"]
    assert {"muted", "no_quorum"} <= {alarm["code"] for alarm in second["alarms"]}


def test_websocket_carries_requests_faders_and_events(cluster):
    viewer_token = (cluster.directory / "viewer.token").read_text()
    header = [f"Authorization: Bearer {cluster.token}"]
    with WebSocketClient(cluster, "voter-0") as viewer, WebSocketClient(
        cluster, VOTER, header=header
    ) as operator:
        assert viewer.authenticate(viewer_token)["access"] == "viewer"
        assert operator.receive_message("welcome")["rig"]["node"] == VOTER
        viewer.send_message("subscribe", topics=["status", "decisions"])
        status, reply = operator.send_request("/v1/go", {"console": "foh"})
        assert (status, reply["cue_number"]) == (200, "1")
        expected = reply | {"console": "foh", "verb": "go"}
        wait_until(lambda: expected in viewer.receive_message("decisions")["decisions"], "the GO")

        for step in range(1, 1001):
            fader = {"surfaces": "all", "layer": 0, "level": step / 4000}
            operator.send_message("request", path="/v1/levels", body=fader)
        _, reply = operator.send_request("/v1/start", {"cue_number": 2, "delay_frames": 20})

        def is_presented():
            output = viewer.receive_message("status")["status"]["surfaces"][0]["output"]
            return output and output["show_frame"] > reply["assigned_frame"]

        wait_until(is_presented, "the assigned frame at the output")
    levels = [action["level"] for action in export_actions(cluster) if "level" in action]
    assert len(levels) < 500 and levels[-1] == 0.25


def read_metrics(cluster, name):
    _, _, text = fetch_response(cluster, name, "get", "/metrics")
    return {
        (sample.name.removeprefix("cuelock_"), *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def test_metrics_count_replies_and_report_alarms(cluster):
    for path, body in [("/v1/go", None), ("/v1/go", '{"cue_number": 99}'), ("/v1/mute", None)]:
        cluster.send_http_request(VOTER, "POST", path, body)
    metrics = read_metrics(cluster, VOTER)
    assert metrics["replies_total", "acknowledged"] == metrics["replies_total", "refused"] == 1
    assert metrics["reply_latency_seconds_bucket", "+Inf"] == 2
    assert metrics["alarm", "go_refused"] == 1
    metrics = read_metrics(cluster, "sink")
    assert metrics["alarm", "muted"] == metrics["surface_in_service", "surface-1"] == 1


def test_tls_protects_http_and_websocket(unstarted_cluster):
    cluster, directory = unstarted_cluster, unstarted_cluster.directory
    with (directory / "cluster.toml").open("a") as file:
        file.write('\n[tls]\ncertificate = "tls.crt"\nkey = "tls.key"\n')
    assert (
        "tls.crt: No such file" in run_cuelock("node", directory, VOTER, expected_status=1).stderr
    )
    certificate = create_certificate(
        directory, "tls", cluster.get_hosts(["voter-0", VOTER, "sink"])
    )
    for node in json.loads(run_cuelock("nodes", directory, "--json").stdout):
        cluster.nodes[node["name"]] = node
    cluster.start_nodes(cluster.nodes)
    cluster.run_command("status", "--wait", "redundant")
    cluster.run_command("go")
    cluster.run_command("mute")

    action = {"type": "stop", "surfaces": "all", "layer": 0}
    cues = [{"request_id": f"tls-{index}", "actions": [action]} for index in range(1500)]
    with WebSocketClient(cluster, VOTER, sslopt={"ca_certs": certificate}) as client:
        client.authenticate(cluster.token)
        client.send_message("subscribe", topics=["status"])
        assert client.receive_message("status")["status"]["node"] == VOTER
        _, replies = client.send_request("/v1/cues", cues)
    assert [reply["status"] for reply in replies] == ["acknowledged"] * len(cues)

    context = ssl.create_default_context(cafile=certificate)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    address = urlsplit(cluster.nodes[VOTER]["http_url"]).netloc
    connection = http.client.HTTPSConnection(address, timeout=HTTP_TIMEOUT_S, context=context)
    with closing(connection):
        connection.request("GET", "/v1/status")
        assert connection.getresponse().status == 401
    with pytest.raises((OSError, http.client.HTTPException)):
        cluster.send_http_request(VOTER, "GET", "/v1/status")

    result = cluster.run_command("status", "--node", "voter-2", expected_status=1)
    assert "certificate verify failed" in result.stderr
    create_certificate(directory, "tls", cluster.get_hosts(cluster.voters))
    assert "certificate verify failed" in cluster.run_command("status", expected_status=1).stderr
