"""A small cluster with control inputs, and encoders for the protocols of those inputs."""

import json
import re
import signal
import socket
import struct
import time

from .cluster import Cluster, run_cuelock
from .waiting import HANG_TIMEOUT_S, wait_until

SECONDS_FROM_1900_TO_1970 = 2_208_988_800
HOUR_FRAMES = 3600 * 25
DAY_FRAMES = 24 * HOUR_FRAMES
# 25 fps, in MTC and Art-Net.
RATE_CODE = 1
SAMPLE_RATE = 48000
LOOPBACK_BROADCAST = "127.255.255.255"


def encode_osc_string(text):
    return text.encode() + bytes(4 - len(text.encode()) % 4)


def encode_osc(address, *arguments):
    tags = [{int: "i", float: "f", str: "s"}[type(argument)] for argument in arguments]
    values = [
        encode_osc_string(argument) if tag == "s" else struct.pack(f">{tag}", argument)
        for tag, argument in zip(tags, arguments)
    ]
    return b"".join([encode_osc_string(address), encode_osc_string("," + "".join(tags)), *values])


def add_length_prefix(packet):
    return struct.pack(">I", len(packet)) + packet


def encode_bundle(messages, unix_time=None):
    time_tag = 1 if unix_time is None else int((unix_time + SECONDS_FROM_1900_TO_1970) * 2**32)
    return b"#bundle\0" + struct.pack(">Q", time_tag) + b"".join(map(add_length_prefix, messages))


def decode_osc(packet):
    """Returns the address and the only argument; for a reply, its parsed JSON."""
    address = packet.partition(b"\0")[0].decode()
    rest = packet[len(encode_osc_string(address)) :]
    if rest.startswith(b",i\0"):
        return address, struct.unpack(">i", rest[4:])[0]
    text = rest[4:].partition(b"\0")[0].decode()
    return address, json.loads(text) if address.startswith("/reply/") else text


def get_label(frame):
    """Returns frames, seconds, minutes and hours, at 25 fps."""
    return frame % 25, frame // 25 % 60, frame // 1500 % 60, frame // HOUR_FRAMES % 24


def encode_artnet(frame):
    return b"Art-Net\0\x00\x97\x00\x0e\0\0" + bytes([*get_label(frame), RATE_CODE])


def encode_ltc(first_frame, frame_count):
    half_bits, sample = [], 8000
    for frame in range(first_frame, first_frame + frame_count):
        digits = [digit for field in get_label(frame) for digit in (field % 10, field // 10)]
        bits = int.from_bytes(bytes([*digits, 0xFC, 0xBF]), "little")
        for index in range(160):
            if index % 2 == 0 or bits >> index // 2 & 1:
                sample = -sample
            half_bits.append(struct.pack("<h", sample) * (SAMPLE_RATE // 25 // 160))
    return b"".join(half_bits)


def iterate_in_real_time(count, interval_s, start_s=None):
    """Yields each index at `start_s` + index × `interval_s` on the monotonic clock."""
    start_s = start_s or time.monotonic()
    for index in range(count):
        time.sleep(max(0, start_s + index * interval_s - time.monotonic()))
        yield index


class OscClient(socket.socket):
    def __init__(self, address, source_host="127.0.0.1", socket_type=socket.SOCK_DGRAM):
        super().__init__(type=socket_type)
        self.settimeout(HANG_TIMEOUT_S)
        self.bind((source_host, 0))
        self.connect(address)

    def send_message(self, address, *arguments):
        self.send(encode_osc(address, *arguments))

    def receive_value(self, expected_address):
        def receive_match():
            address, value = decode_osc(self.recv(65536))
            return address == expected_address and [value]

        return wait_until(receive_match, expected_address)[0]

    def request_result(self, address, *arguments):
        self.send_message(address, *arguments)
        return self.receive_value(f"/reply{address}")["data"]


class ControlledCluster(Cluster):
    def start_show(self, control_table, show_text):
        with (self.directory / "cluster.toml").open("a") as cluster_file:
            cluster_file.write(f"\n[control]\n{control_table}\n")
        self.start_nodes(self.nodes)
        self.wait_for_redundancy()
        if show_text:
            body = f"version = 1\nname = 'test'\n{show_text}"
            http_status, result = self.send_http_request("voter-0", "POST", "/v1/show", body)
            assert http_status == 200, result
            for voter in self.voters:
                self.wait_for_status(lambda status: status["show"]["name"] == "test", "show", voter)

    def connect_osc(self, voter="voter-0", source_host="127.0.0.1"):
        """Returns a UDP client that gets a reply to every command."""
        client = OscClient(self.get_osc_address(voter), source_host)
        client.send_message("/alwaysReply", 1)
        return client

    def wait_for_playhead(self, index):
        self.wait_for_status(
            lambda status: status["show"]["lists"][0]["playhead_index"] == index,
            f"playhead index {index}",
            "voter-0",
        )

    def wait_for_timecode(self, queried_voter="voter-0", **expected):
        self.wait_for_status(
            lambda status: any(expected.items() <= source.items() for source in status["timecode"]),
            f"timecode {expected}",
            queried_voter,
        )

    def wait_for_log_text(self, text, name="voter-0"):
        wait_until(lambda: text in self.get_log_path(name).read_text(), f"{text!r} from {name}")

    def finish_show(self, *export_options):
        """Stops the cluster, requires `cuelock verify` to pass and returns the exported cues."""
        self.wait_for_frame(self.get_status()["show_frame"] + 12)
        self.end_nodes(self.sinks, signal.SIGTERM)
        assert set(self.end_nodes(list(self.processes), signal.SIGTERM).values()) == {0}
        run_cuelock("verify", self.directory)
        output = run_cuelock("export", "cues", self.directory, *export_options).stdout
        return [json.loads(line) for line in output.splitlines()]


def remove_base_revision(show_text):
    return re.sub(r'base_revision = "\w{16}"\n', "", show_text, count=1)


def list_cue_numbers(cues):
    return [cue["cue_number"] for cue in cues if "cue_number" in cue]


def list_final_levels(cues):
    actions = [action for cue in cues for action in cue["actions"] if action["type"] == "level"]
    return {action["layer"]: action["level"] for action in actions}
