"""Serves web/ and the WebSocket of a voter whose rig is too large for one machine.

Usage: mock_voter.py SURFACE_COUNT CUE_COUNT. It prints its URL and accepts any token.
"""

import asyncio
import json
import mimetypes
import random
import sys
import time
from http import HTTPStatus
from pathlib import Path

import websockets

WEB_DIRECTORY = Path(__file__).resolve().parents[3] / "web"
STATUS_INTERVAL_S = 0.1


async def serve_file(path, _headers):
    if path == "/v1/websocket":
        return None
    file = WEB_DIRECTORY / (Path(path).name or "index.html")
    return HTTPStatus.OK, {"Content-Type": mimetypes.guess_type(file)[0]}, file.read_bytes()


def make_surface_status(index, frame):
    """Of each 100 surfaces, one is dark and one has no standby."""
    name, dark = f"surface-{index}", index % 100 == 41
    content_hash = random.randbytes(8).hex()
    output = {"show_frame": frame, "cue_sequence": 1, "content_hash": content_hash}
    return {
        "name": name,
        "epoch": 1,
        "on_air": None if dark else f"{name}-a",
        "standby": None if dark or index % 100 == 19 else f"{name}-b",
        "drained": [],
        "dark": dark,
        "in_service": True,
        "content_differs": False,
        "blocks_cues": False,
        "output": None if dark else {**output, "epoch": 1, "history_hash": content_hash},
    }


class MockVoter:
    def __init__(self, surface_count, cue_count):
        self.surfaces = [
            {"name": f"surface-{index}", "players": [f"surface-{index}-{slot}" for slot in "ab"]}
            for index in range(surface_count)
        ]
        self.cues = [
            {"number": str(number), "label": f"Cue {number}", "continuation": "none"}
            for number in range(1, cue_count + 1)
        ]
        self.playhead_index = 0
        self.subscribers = set()
        self.url = None

    def make_status(self):
        frame = int(time.monotonic() * 60)
        cue_list = {
            "name": "main",
            "playhead_index": self.playhead_index,
            "next_cue": self.cues[self.playhead_index],
        }
        return {
            **dict.fromkeys(["node", "leader"], "voter-0"),
            **dict.fromkeys(["presenting", "chase_armed"], True),
            **dict.fromkeys(["ready", "redundant", "muted"], False),
            "state": "leader",
            "healthy_voters": ["voter-0"],
            "arbiter": "sink",
            "sinks": [{"name": "sink", "reachable": True, "member": True, "presenting": True}],
            "show_frame": frame,
            "clock_error_ns": 50_000,
            "release_margin_ns": None,
            "alarms": [
                {"code": code, "message": "Long advice. " * 50}
                for code in ["go_refused", "no_standby"]
            ],
            "show": {"name": "Mock", "log_index": 1, "lists": [cue_list]},
            "surfaces": [make_surface_status(index, frame) for index in range(len(self.surfaces))],
            "players": [
                {"name": player, "phase": "verified", "progress": 1, "remaining_ns": 0}
                for surface in self.surfaces
                for player in surface["players"]
            ],
        }

    def make_welcome(self):
        rig = {
            "frames_per_second": 60,
            "lead_frames": 3,
            "voters": [{"name": "voter-0", "http_url": self.url}],
            "sinks": [{"name": "sink", "http_url": self.url}],
            "spares": [{"name": "spare-0", "http_url": self.url}],
            "surfaces": self.surfaces,
        }
        return {"access": "operator", "rig": rig}

    def answer_request(self, path):
        if path == "/v1/status":
            return self.make_status()
        if path == "/v1/show":
            return {"lists": [{"name": "main", "cues": self.cues}]}
        if path == "/v1/layers":
            layers = [
                {"layer": 0, "asset": "clip", "position_frames": 0, "remaining_frames": 600}
                | {"opacity": 1, "level": 1, "paused": False}
            ]
            surfaces = [{"master": 1, "layers": layers} for _ in self.surfaces]
            return {"show_frame": 0, "cues": [], "surfaces": surfaces}
        assert path == "/v1/go", f"the mock does not implement {path}"
        self.playhead_index += 1
        return {"status": "acknowledged"}

    async def serve_connection(self, connection):
        async for text in connection:
            message = json.loads(text)
            if message["type"] == "authenticate":
                await connection.send(encode_message("welcome", **self.make_welcome()))
            elif message["type"] == "subscribe":
                self.subscribers.add(connection)
            else:
                fields = {"id": message["id"], "body": self.answer_request(message["path"])}
                await connection.send(encode_message("response", status=200, **fields))

    async def run_server(self):
        options = {"process_request": serve_file, "compression": None}
        server = await websockets.serve(self.serve_connection, "127.0.0.1", 0, **options)
        self.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        print(self.url, flush=True)
        while True:
            await asyncio.sleep(STATUS_INTERVAL_S - time.monotonic() % STATUS_INTERVAL_S)
            message = encode_message("status", status=self.make_status())
            websockets.broadcast(self.subscribers, message)


def encode_message(message_type, **fields):
    return json.dumps({"type": message_type, "time_ms": time.monotonic() * 1000, **fields})


if __name__ == "__main__":
    asyncio.run(MockVoter(*map(int, sys.argv[1:])).run_server())
