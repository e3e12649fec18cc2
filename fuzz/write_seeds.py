"""Writes the seed inputs of each fuzz target to OUTPUT_DIRECTORY/TARGET/. scripts/fuzz runs it."""

import json
import struct
import sys
from pathlib import Path

from harness.dmx import encode_art_dmx, encode_sacn
from harness.protocols import add_length_prefix, encode_bundle, encode_ltc, encode_osc

OSC_MESSAGES = [
    encode_osc("/workspace/1/list/main/go", "5.1", 1.0),
    encode_osc("/cue/{1,2}[0-5]*/start"),
    encode_osc("/playhead", 5.1),
    encode_osc("/eos/out/event/cue/1/5/fire", "Label"),
    encode_osc("/surface/l?ft/layer/[!1]/fade", 0.5, 30),
    encode_osc("/surface/all/layer/0/play", "intro"),
    encode_osc("/udpReplyPort", 53001),
]
WAV_FORMAT = struct.pack("<IHHIIHH8xH14x", 40, 0xFFFE, 1, 48000, 192000, 4, 32, 3)
ACTION = {"type": "play", "surfaces": ["left"], "layer": 0, "asset": "intro", "loop": True}
REQUESTS: list[dict[str, object]] = [
    {"actions": [ACTION, {"type": "level", "surfaces": "all", "layer": 1, "level": 0.5}]},
    {"operations": [{"verb": "go", "cue_number": 5}, {"verb": "actions", "actions": [ACTION]}]},
    {"actions": [{"type": "play", "canvas": [["left"]], "layer": 0, "asset": "intro"}]},
    {"actions": [ACTION | {"region": [0, 0.5, 1, 1], "duration_frames": 9}]},
    {"target_request_id": "a", "console": "foh", "delay_frames": 9},
    {"surface": "left", "in_service": False},
]
CUE_SHEETS = [
    b"Cue;List;Label;TC;Pre (ms);Follow;Post;Action;Surfaces;Layer;Asset;Loop;In;Level %;Fade\n"
    b'1,5;a;"b";01:00:00:00;20;continue;1:30;play;ALL;1;asset-0.mov;x;2f\n'
    b";;;;;;;fade;surface-0..surface-1;;;;;50;2\n",
    b"#,Name,Start\nM1,Hit,1:24.400\nR1,End,00:00:05:15\n",
    b"START_TARGETS\nTARGET_TYPE,TARGET_LIST_NUMBER,TARGET_ID,LABEL,DURATION,FOLLOW,LINK\n"
    b"1,1,5,a,3,H-1,\nEND_TARGETS\nSTART_SHOWCONTROL\nTARGET_TYPE,TIME_ADDRESS,ACTION\n"
    b"28,01:00:00:05,Cue 1 / 5\nEND_SHOWCONTROL\n",
]
SHOW_FILE = b"""version = 1
surface_groups = [{name = "wall", surfaces = "surface-0..surface-1"}]
canvases = [{name = "pair", surfaces = "wall", columns = 2},
  {name = "one", width = 4, height = 2, regions = [
  {surfaces = "surface-0", x = 1, y = 0, width = 2, height = 2}]}]
console_groups = [{name = "desks", consoles = ["a", "b"]}]
[[lists]]
name = "main"
timecode_source = "main"
timecode_rate = "29.97df"
[[lists.cues]]
number = 1.5
label = "Intro"
timecode = "01:00:00;00"
continuation = "auto-follow"
post_wait = "1:30"
actions = [{type = "play", surfaces = "wall", asset = "asset-0", position = "3f"},
  {type = "play", canvas = "pair", asset = "asset-0", layer = 2, duration = 1},
  {type = "fade", surfaces = ["all"], layer = 1, opacity = 0.5, duration_frames = 9}]
"""
SEEDS = {
    "artnet": [b"Art-Net\0" + bytes.fromhex("0097 000e 0000 1d3b3b17 02")],
    # For each type of message: its field, which holds an integer and a nested message.
    "cluster_message": [
        bytes([(number << 3 | 2) & 127 | 128, number >> 4, 6, 8, 1, 18, 2, 8, 1])
        for number in range(1, 40)
    ],
    "cue_sheet": CUE_SHEETS,
    "dmx": [
        encode(1, bytes([1, 2, 0, 1, 90, 0, 5]), 1) for encode in (encode_art_dmx, encode_sacn)
    ],
    "ltc": [encode_ltc(0, 3), b"RIFF\0\0\0\0WAVEfmt " + WAV_FORMAT + b"data" + bytes(range(68))],
    "msc": [
        bytes.fromhex("f07f7f0201 04 0000050000 352e31 00 31 f7 f07f000230 06 01007f7f f7"),
        b"GMA\0MSC\0\x1c\0\0\0\xf0\x7f\x7f\x02\x7f\x015.000\x002.1\xf7",
    ],
    "mtc": [bytes.fromhex("f07f7f0101 21001400 f7 f100 f110 f124 f131 f140 f150 f161 f172")],
    "osc_packet": [*OSC_MESSAGES, encode_bundle([encode_bundle(OSC_MESSAGES, unix_time=1)])],
    "osc_stream": [add_length_prefix(encode_osc("/go")), b"\xc0/\xdb\xdc\xdb\xdd\xc0"],
    "request_json": [json.dumps({"request_id": "b", **fields}).encode() for fields in REQUESTS],
    "show_file": [SHOW_FILE],
    # Zeros decode as empty fields, so these reach each field of a voter's state.
    "stored_snapshot": [bytes(5), bytes(200), b"\1" * 2000],
    "timecode_text": [b"00:09:59;29", b"29.97 NDF"],
    "push_record": [
        struct.pack("<16s4QI48x", b"cuelock-push-1\n", 1, 2, 3, 4, 1)
        + b'version = 2\nmedia_version = "0"\nchunk_table_hash = "0"\nframe_rate = "60"\n'
        + b'[[assets]]\nname = "a"\nframe_count = 0\n'
    ],
    "trace": [b"cuelock-trace 1\nFrameRecord Other\n" + bytes(48)],
    "websocket": [b"\x01\x81\0\0\0\0{\x89\x80\0\0\0\0\x80\xfe\0\x80\0\0\0\0" + b"}" * 128],
}

for target, seeds in SEEDS.items():
    directory = Path(sys.argv[1], target)
    directory.mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(seeds):
        (directory / f"seed-{index}").write_bytes(seed)
