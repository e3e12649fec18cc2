"""Consoles that send transport commands through WebSocket and OSC, and record each attempt."""

import socket
import time

import websocket

from checker.record import Attempt

from .cluster import HTTP_TIMEOUT_S
from .console import Console
from .protocols import OscClient, add_length_prefix, decode_osc, encode_bundle, encode_osc
from .websocket_client import WebSocketClient

OSC_ADDRESSES = {
    "start": "/cue/{cue_number}/start",
    "goto": "/goto/{cue_number}",
    "stop_cue": "/cue/{cue_number}/stop",
    "set_playhead": "/playhead/{cue_number}",
    "next_playhead": "/playhead/next",
    "previous_playhead": "/playhead/previous",
    "arm_chase": "/chase/arm",
}


def format_osc_address(operation):
    default = "/{verb}/{cue_number}" if "cue_number" in operation else "/{verb}"
    prefix = "/list/{list}" if "list" in operation else ""
    return (prefix + OSC_ADDRESSES.get(operation["verb"], default)).format(**operation)


def encode_operations(operations):
    messages = [encode_osc(format_osc_address(operation)) for operation in operations]
    return encode_bundle(messages) if len(messages) > 1 else messages[0]


class WebSocketConsole(Console):
    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self._cluster = cluster

    def send_requests(self, voter, requests):
        (request,) = requests
        sent_at_ns = time.monotonic_ns()
        try:
            with WebSocketClient(self._cluster, voter) as client:
                client.authenticate(self._cluster.token)
                _, reply = client.send_request("/v1/transport", request)
        except (OSError, websocket.WebSocketException):
            reply = None
        self.attempts.append(Attempt(voter, request, sent_at_ns, time.monotonic_ns(), reply))
        return self.attempts[-1:]


class OscConsole(Console):
    """The voter chooses the request id, so an attempt without a reply has none."""

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.unanswered_attempts = []
        self._cluster = cluster

    def send_operations(self, voter, operations):
        """Returns the attempt. Each has its own port, so a late reply cannot match another."""
        request = {"console": self.name, "operations": operations}
        sent_at_ns = time.monotonic_ns()
        try:
            reply = self._request_result(self._cluster.get_osc_address(voter), operations)
            request["request_id"] = reply["request_id"]
        except OSError:
            reply = None
        attempt = Attempt(voter, request, sent_at_ns, time.monotonic_ns(), reply)
        (self.attempts if reply else self.unanswered_attempts).append(attempt)
        return attempt

    def _request_result(self, address, operations):
        with OscClient(address, self.host) as client:
            client.settimeout(HTTP_TIMEOUT_S)
            client.send_message("/alwaysReply", 1)
            client.send(encode_operations(operations))
            return client.receive_value(f"/reply{format_osc_address(operations[0])}")["data"]


class OscTcpConsole(OscConsole):
    def _request_result(self, address, operations):
        with OscClient(address, self.host, socket.SOCK_STREAM) as client:
            client.settimeout(HTTP_TIMEOUT_S)
            packets = [encode_osc("/alwaysReply", 1), encode_operations(operations)]
            client.sendall(b"".join(map(add_length_prefix, packets)))
            with client.makefile("rb") as stream:
                packet = stream.read(int.from_bytes(stream.read(4)))
        if not packet:
            raise ConnectionError(f"{address} closed the connection without a reply")
        return decode_osc(packet)[1]["data"]
