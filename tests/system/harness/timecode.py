"""Timecode shows, readers and MTC messages."""

import os
import random

import mido

from .cluster import run_cuelock
from .protocols import HOUR_FRAMES, LOOPBACK_BROADCAST, RATE_CODE, get_label
from .show_generator import format_show, make_timecode_list

READER_COUNT = 3
TIMECODE_LAYER = 11


def start_load_with_readers(show, protocol, first_frame=HOUR_FRAMES):
    """Returns the path of each reader's FIFO."""
    cluster, record = show.cluster, show.record
    paths = [cluster.directory / f"{voter}.fifo" for voter in cluster.voters[:READER_COUNT]]
    with (cluster.directory / "cluster.toml").open("a") as cluster_file:
        for path in paths:
            os.mkfifo(path)
            cluster_file.write(
                f"[[control.timecode]]\nsource = 'main'\n{protocol = }\n"
                f"voter = '{path.stem}'\npath = '{path.name}'\n"
            )
    assets = list(record.media_versions[record.initial_version])
    cues = make_timecode_list(random.Random(0), cluster.surfaces, assets, TIMECODE_LAYER, 4000)
    record.cue_lists = {"songs": cues}
    (cluster.directory / "show.toml").write_text(
        format_show(record.cue_lists, ["main", "backup"], first_frame=first_frame)
    )
    show.start_load()
    run_cuelock("show", "load", "--cluster", cluster.directory)
    return paths


def make_show(trigger_frames):
    """Cue n plays asset n modulo 4."""
    text = "[[lists]]\nname = 'songs'\ntimecode_source = 'main'\ntimecode_rate = 25\ncues = [\n"
    for number, frame in enumerate(trigger_frames):
        label = "{3}:{2}:{1}:{0}".format(*get_label(frame))
        action = f"{{type = 'play', surfaces = 'all', asset = 'asset-{number % 4}', loop = true}}"
        text += f"{{number = {number}, timecode = '{label}', actions = [{action}]}},\n"
    return text + "]"


def make_reader(protocol, voter="voter-0"):
    endpoint = f"broadcast = '{LOOPBACK_BROADCAST}'" if protocol == "artnet" else "path = 'input'"
    return f"[[control.timecode]]\nsource = 'main'\n{voter = }\n{protocol = }\n{endpoint}\n"


def encode_mtc(first_frame, frame_count):
    messages = []
    for frame in range(first_frame, first_frame + frame_count, 2):
        value = int.from_bytes(bytes(get_label(frame)), "little") | RATE_CODE << 29
        messages += [
            mido.Message("quarter_frame", frame_type=index, frame_value=value >> 4 * index & 15)
            for index in range(8)
        ]
    return b"".join(message.bin() for message in messages)


def list_anchors(lines):
    operations = [operation for line in lines for operation in line.get("operations", [])]
    return [operation for operation in operations if operation["anchor"] != "update"]
