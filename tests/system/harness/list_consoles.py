"""Consoles that send transport commands through WebSocket and OSC, and record each attempt."""

import time

import websocket

from checker.record import Attempt

from .cluster import HTTP_TIMEOUT_S
from .console import Console
from .protocols import OscClient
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

    def send_datagram(self, voter, operation):
        """Returns the attempt. Each has its own port, so a late reply cannot match another."""
        request = {"console": self.name, "operations": [operation]}
        sent_at_ns = time.monotonic_ns()
        try:
            with OscClient(self._cluster.get_osc_address(voter), self.host) as client:
                client.settimeout(HTTP_TIMEOUT_S)
                client.send_message("/alwaysReply", 1)
                reply = client.request_result(format_osc_address(operation))
            request["request_id"] = reply["request_id"]
        except OSError:
            reply = None
        attempt = Attempt(voter, request, sent_at_ns, time.monotonic_ns(), reply)
        (self.attempts if reply else self.unanswered_attempts).append(attempt)
        return attempt
