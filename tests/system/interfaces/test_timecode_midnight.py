"""Timecode passes 00:00:00:00 like any other second."""

import itertools
import os
from contextlib import closing

import pytest

from harness.protocols import DAY_FRAMES, encode_artnet, encode_ltc, list_cue_numbers
from harness.timecode import encode_mtc, list_anchors, make_reader, make_show
from harness.timecode_sender import TimecodeSender

STREAM_FRAME_COUNT = 750


def encode_artnet_stream(first_frame, frame_count):
    return b"".join(map(encode_artnet, range(first_frame, first_frame + frame_count)))


@pytest.mark.parametrize(
    ("protocol", "encode_stream", "chunks_per_frame"),
    [("artnet", encode_artnet_stream, 1), ("mtc", encode_mtc, 4), ("ltc", encode_ltc, 4)],
)
def test_cues_a_second_apart_stay_so_across_midnight(
    start_controlled_cluster, protocol, encode_stream, chunks_per_frame
):
    show_text = make_show(range(DAY_FRAMES - 25, DAY_FRAMES + 51, 25))
    cluster = start_controlled_cluster(make_reader(protocol), show_text)
    stream_path, fifo_path = cluster.directory / "stream", cluster.directory / "input"
    stream_bytes = stream_path.write_bytes(encode_stream(DAY_FRAMES - 50, STREAM_FRAME_COUNT))
    chunk_bytes = stream_bytes // (chunks_per_frame * STREAM_FRAME_COUNT)
    os.mkfifo(fifo_path)
    destinations = cluster.get_hosts(["voter-0"]) if protocol == "artnet" else [fifo_path]
    with closing(TimecodeSender(protocol, stream_path, chunk_bytes, destinations)):
        cluster.wait_for_status(
            lambda status: any(
                "00:00:02:05" < source["position"] < "01" for source in status["timecode"]
            ),
            "the position after the last cue",
            "voter-0",
        )
        lines = cluster.finish_show("--transport")
    # Only a second start could remove the running loop.
    assert [anchor["anchor"] for anchor in list_anchors(lines)] == ["start"]
    assert list_cue_numbers(lines) == ["0", "1", "2", "3"]
    frames = [line["assigned_frame"] for line in lines if "cue_number" in line]
    assert [later - earlier for earlier, later in itertools.pairwise(frames)] == [60, 60, 60]
