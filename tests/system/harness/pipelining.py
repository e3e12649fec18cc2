"""Clients that send several requests on one connection before they read the replies."""

import http.client
import json
import socket

from .waiting import HANG_TIMEOUT_S
from .websocket_client import WebSocketClient


class HttpPipeline:
    def __init__(self, cluster, voter):
        self._token = cluster.token
        self._connection = cluster.create_connection(voter)
        self._connection.timeout = HANG_TIMEOUT_S
        self._connection.connect()
        self._connection.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._stream = self._connection.sock.makefile("rb")
        self._pending_count = 0

    def close(self):
        self._stream.close()
        self._connection.close()

    def send_request(self, path, request):
        body = json.dumps(request)
        headers = f"Host: voter\r\nAuthorization: Bearer {self._token}\r\n"
        message = f"POST {path} HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n{body}"
        self._connection.sock.sendall(message.encode())
        self._pending_count += 1

    def finish_sending(self):
        self._connection.sock.shutdown(socket.SHUT_WR)

    def receive_replies(self):
        """Returns the replies to all pending requests, in the order sent."""
        replies = []
        for _ in range(self._pending_count):
            assert self._stream.readline().startswith(b"HTTP/1.1 ")
            headers = http.client.parse_headers(self._stream)
            replies.append(json.loads(self._stream.read(int(headers["Content-Length"]))))
        self._pending_count = 0
        return replies


class WebSocketPipeline:
    def __init__(self, cluster, voter):
        self._client = WebSocketClient(cluster, voter)
        self._client.authenticate(cluster.token)
        self._pending_count = 0

    def close(self):
        self._client.socket.shutdown()

    def send_request(self, path, request):
        self._client.send_message("request", id=self._pending_count, path=path, body=request)
        self._pending_count += 1

    def receive_replies(self):
        """Returns the replies to all pending requests, in the order sent."""
        responses = [self._client.receive_message("response") for _ in range(self._pending_count)]
        self._pending_count = 0
        return [item["body"] for item in sorted(responses, key=lambda item: item["id"])]


PIPELINE_TYPES = (HttpPipeline, WebSocketPipeline)
