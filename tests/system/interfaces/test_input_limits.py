"""Unauthorized, oversized and forged input, sent to a show in the test's own network namespace."""

import json
import random
import re
import resource
import socket
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import websocket

from harness.cluster import Cluster
from harness.waiting import HANG_TIMEOUT_S, wait_until
from harness.websocket_client import WebSocketClient

VOTER = "voter-1"
MAX_DATAGRAM_BYTES = 1472
# The cue log of the show also grows meanwhile.
MAX_MEMORY_GROWTH_BYTES = 8 << 20


def read_resident_bytes(cluster, name):
    status = Path(f"/proc/{cluster.processes[name].pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) << 10


def assert_flat_memory(cluster, name, send_input, repeat_count=3):
    """The first two calls of `send_input` may grow buffers, which later calls must reuse."""
    for _ in range(2):
        send_input()
    initial_bytes = read_resident_bytes(cluster, name)
    for _ in range(repeat_count):
        send_input()
    assert read_resident_bytes(cluster, name) - initial_bytes < MAX_MEMORY_GROWTH_BYTES


def open_socket(cluster, name):
    url = urlsplit(cluster.nodes[name]["http_url"])
    return socket.create_connection((url.hostname, url.port), HANG_TIMEOUT_S)


def check_tokens(cluster, name, paths, viewer_token):
    with WebSocketClient(cluster, name) as viewer:
        viewer.authenticate(viewer_token)
        for path, operations in paths.items():
            if "post" not in operations:
                continue
            with closing(cluster.create_connection(name)) as connection:
                connection.request("POST", path)
                assert connection.getresponse().status == 401
            assert cluster.send_http_request(name, "POST", path, token=viewer_token)[0] == 403
            assert "get" in operations or cluster.send_http_request(name, "GET", path)[0] == 405
            assert viewer.send_request(path)[0] == 403
            with WebSocketClient(cluster, name) as anonymous:
                assert anonymous.send_request(path)[0] == 401
                assert anonymous.receive_close_code() == 1008
    for path in paths:
        assert cluster.send_http_request(name, "GET", path, token=cluster.token + "0")[0] == 401
    with pytest.raises(websocket.WebSocketBadStatusException, match="403"):
        WebSocketClient(cluster, name, origin="http://other.invalid")


def test_only_the_operator_token_changes_state(show):
    cluster = show.cluster
    viewer_token = (cluster.directory / "viewer.token").read_text()
    _, description = cluster.send_http_request(VOTER, "GET", "/v1/openapi.json", token=viewer_token)
    for name in [VOTER, "sink"]:
        check_tokens(cluster, name, description["paths"], viewer_token)
    status = cluster.get_status(VOTER)
    assert not status["muted"] and status["show"]["lists"][0]["playhead_index"] == 0
    show.check_promises()
    logs = "".join(cluster.get_log_path(name).read_text() for name in cluster.nodes)
    for secret in [cluster.token, viewer_token, (cluster.directory / "cluster.key").read_text()]:
        assert secret not in logs


def send_oversized_input(cluster):
    cases = [
        ("/v1/cues", b" " * ((16 << 20) + 1), 413, "too_large"),
        ("/v1/cues", b"[" + b"0," * 1_000_000 + b"0]", 413, "too_large"),
        ("/v1/cues", b"[" * (4 << 20), 400, "invalid_json"),
        ("/v1/go", b'{"a":' * 100_000, 400, "invalid_json"),
        ("/v1/show", b"a = " + b"[" * 100_000, 400, "invalid_show"),
    ]
    for path, body, *expected in cases:
        status, reply = cluster.send_http_request(VOTER, "POST", path, body)
        assert [status, reply["reason"]] == expected
    with WebSocketClient(cluster, VOTER) as client:
        client.authenticate(cluster.token)
        client.socket.send("[" * 100_000)
        assert "nesting" in client.receive_message("response")["body"]["message"]
        client.socket.send(" " * ((1 << 20) + 1))
        assert client.receive_close_code() == 1009


def hold_idle_connections(show, name):
    with ExitStack() as stack:
        for index in range(1000):
            connection = stack.enter_context(open_socket(show.cluster, name))
            if index % 2 == 0:
                connection.sendall(b"POST /v1/cues HTTP/1.1\r\n")
        show.cluster.get_status(name)
        show.acknowledge_play_cue(show.cluster.surfaces)


def test_oversized_input_and_idle_clients_cost_flat_memory(show):
    cluster = show.cluster
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    assert_flat_memory(cluster, VOTER, lambda: send_oversized_input(cluster))
    assert_flat_memory(cluster, VOTER, lambda: hold_idle_connections(show, VOTER))
    assert_flat_memory(cluster, "sink", lambda: hold_idle_connections(show, "sink"))

    with WebSocketClient(cluster, VOTER) as client:
        client.authenticate((cluster.directory / "viewer.token").read_text())
        client.send_message("subscribe", topics=["status", "decisions"])

        def request_without_reading():
            for index in range(200):
                client.send_message("request", id=index, method="GET", path="/v1/openapi.json")
            show.wait_past_frame(cluster.get_status()["show_frame"] + 10)

        assert_flat_memory(cluster, VOTER, request_without_reading)
    show.check_promises()


def set_drained(cluster, name, drained):
    body = json.dumps({"player": "surface-0-b", "drained": drained})
    assert cluster.send_http_request(name, "POST", "/v1/drain", body)[0] == 200


def capture_datagrams_of_drain(cluster):
    """Returns (node name, port offset, datagram) of the traffic while a voter drains a player."""
    node_by_host = {node["host"]: node for node in cluster.nodes.values()}
    with socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_UDP) as raw_socket:
        raw_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
        raw_socket.settimeout(HANG_TIMEOUT_S)
        set_drained(cluster, VOTER, True)
        packets = [raw_socket.recv(1 << 16) for _ in range(300)]
    datagrams = []
    for packet in packets:
        node = node_by_host[socket.inet_ntoa(packet[16:20])]
        port_offset = int.from_bytes(packet[22:24]) - node["cluster_port"]
        if port_offset in (0, 1):
            for offset in range(28, len(packet), MAX_DATAGRAM_BYTES):
                datagram = packet[offset : offset + MAX_DATAGRAM_BYTES]
                datagrams.append((node["name"], port_offset, datagram))
    return datagrams


def send_datagrams(cluster, datagrams):
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for name, port_offset, datagram in datagrams:
            node = cluster.nodes[name]
            sender.sendto(datagram, (node["host"], node["cluster_port"] + port_offset))


def flip_bit(datagram, generator):
    changed = bytearray(datagram)
    changed[generator.randrange(len(changed))] ^= 1 << generator.randrange(8)
    return changed


def test_forged_replayed_and_foreign_datagrams_have_no_effect(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    with closing(Cluster(cluster.directory.with_name("other"), len(cluster.surfaces))) as other:
        other.start_nodes(other.nodes)
        other.wait_for_redundancy()
        foreign = capture_datagrams_of_drain(other)
    show.start_load()
    recorded = capture_datagrams_of_drain(cluster)
    set_drained(cluster, "sink", False)
    generator = random.Random(1)
    forged = [
        (name, port_offset, forgery)
        for name, port_offset, datagram in recorded
        for forgery in [
            flip_bit(datagram, generator),
            datagram[:-1],
            generator.randbytes(len(datagram)),
        ]
    ]

    def send_all_datagrams():
        send_datagrams(cluster, foreign + recorded + forged)
        show.acknowledge_play_cue(cluster.surfaces)

    assert_flat_memory(cluster, "sink", send_all_datagrams, repeat_count=20)
    sink_log = cluster.get_log_path("sink")
    wait_until(lambda: "datagram_failed_authentication" in sink_log.read_text(), "the warning")
    assert cluster.get_status()["surfaces"][0]["drained"] == []
    show.check_promises()
