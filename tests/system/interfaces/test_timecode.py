"""Timecode sources drive a cluster. They run at 25 fps, and the show at 60."""

import csv
import os
import signal
import socket
import time
import wave
from itertools import groupby
from operator import itemgetter

import pytest

from harness.cluster import run_cuelock
from harness.protocols import (
    HOUR_FRAMES,
    LOOPBACK_BROADCAST,
    SAMPLE_RATE,
    encode_artnet,
    encode_ltc,
    iterate_in_real_time,
    list_cue_numbers,
)
from harness.timecode import encode_mtc, list_anchors, make_reader, make_show

FRAME_S = 1 / 25
MIN_JUMP_S = 0.1


def send_artnet(frame):
    packet = encode_artnet(frame)
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        sender.sendto(packet, (LOOPBACK_BROADCAST, 6454))


def assert_exact_frames(cluster, cues, trigger_frames, start_s):
    """The source sent 01:00:00:00 at `start_s` on the monotonic clock."""
    assert list_cue_numbers(cues) == [str(number) for number in range(len(trigger_frames))]
    start_frames = {
        cue["assigned_frame"] - round((frame - HOUR_FRAMES) * FRAME_S * 60)
        for cue, frame in zip(cues, trigger_frames)
    }
    assert len(start_frames) == 1
    rows = csv.DictReader(run_cuelock("export", "frames", cluster.directory).stdout.splitlines())
    origin_s = min(int(row["presented_at_ns"]) / 1e9 - int(row["tick"]) / 60 for row in rows)
    # The chase trims an error of one frame; the rest allows for the sender's latency.
    assert start_frames.pop() == pytest.approx((start_s - origin_s) * 60, abs=1.25)


def test_200_cues_in_one_second_survive_the_leader_and_the_reader(start_controlled_cluster):
    trigger_frames = [HOUR_FRAMES + 25 + index // 8 for index in range(200)]
    readers = "".join(make_reader("artnet", f"voter-{index}") for index in range(3))
    cluster = start_controlled_cluster(readers, make_show(trigger_frames), voter_count=5)
    start_s = time.monotonic()
    # The source outlasts the freewheel, so the chase would stop unless another reader took over.
    for index in iterate_in_real_time(100, FRAME_S, start_s):
        send_artnet(HOUR_FRAMES + index)
        if index == 37:
            status = cluster.get_status("voter-4")
            cluster.end_nodes({status["leader"], status["timecode"][0]["voter"]}, signal.SIGKILL)
    survivor = next(voter for voter in cluster.voters if voter in cluster.processes)
    assert cluster.get_status(survivor)["show"]["lists"][0]["chasing"]
    assert_exact_frames(cluster, cluster.finish_show(), trigger_frames, start_s)


@pytest.mark.parametrize("protocol", ["mtc", "ltc"])
def test_a_stream_fires_cues_on_their_frames(start_controlled_cluster, protocol):
    trigger_frames = [HOUR_FRAMES + offset for offset in (20, 21, 25)]
    cluster = start_controlled_cluster(make_reader(protocol), make_show(trigger_frames))
    stream = (encode_mtc if protocol == "mtc" else encode_ltc)(HOUR_FRAMES, 30)
    quarter_bytes = len(stream) // 120
    os.mkfifo(cluster.directory / "input")
    with (cluster.directory / "input").open("wb", buffering=0) as fifo:
        start_s = time.monotonic()
        # Audio is delivered after it has been captured.
        delay_s = FRAME_S / 4 if protocol == "ltc" else 0
        for index in iterate_in_real_time(120, FRAME_S / 4, start_s + delay_s):
            fifo.write(stream[index * quarter_bytes : (index + 1) * quarter_bytes])
    cluster.wait_for_timecode(rate="25")
    assert_exact_frames(cluster, cluster.finish_show(), trigger_frames, start_s)


def test_an_ltc_backlog_in_small_writes_repeats_no_cue(start_controlled_cluster):
    trigger_frames = [HOUR_FRAMES + offset for offset in (15, 32, 50, 60)]
    cluster = start_controlled_cluster(make_reader("ltc"), make_show(trigger_frames))
    stream = encode_ltc(HOUR_FRAMES, 65)
    quarter_bytes = len(stream) // 260
    os.mkfifo(cluster.directory / "input")
    with (cluster.directory / "input").open("wb", buffering=0) as fifo:
        start_s = time.monotonic()
        for index in range(260):
            # After 1 s the writer stalls for 300 ms, and then catches up at twice the speed.
            backlog_s = 1.3 + (index - 100) * FRAME_S / 8 if index >= 100 else 0
            time.sleep(max(0, start_s + max(index * FRAME_S / 4, backlog_s) - time.monotonic()))
            fifo.write(stream[index * quarter_bytes : (index + 1) * quarter_bytes])
    assert list_cue_numbers(cluster.finish_show()) == ["0", "1", "2", "3"]


def test_a_wav_file_plays_in_real_time(start_controlled_cluster):
    cluster = start_controlled_cluster(
        make_reader("ltc"), make_show([HOUR_FRAMES + 15, HOUR_FRAMES + 30])
    )
    with wave.open(str(cluster.directory / "new.wav"), "wb") as file:
        file.setparams((1, 2, SAMPLE_RATE, 0, "NONE", ""))
        file.writeframes(encode_ltc(HOUR_FRAMES, 35))
    (cluster.directory / "new.wav").rename(cluster.directory / "input")
    cluster.wait_for_timecode(position="01:00:01:08")
    first, second = cluster.finish_show()
    assert second["assigned_frame"] - first["assigned_frame"] == 36


def test_a_backward_jump_shows_the_first_song_ten_seconds_in(start_controlled_cluster):
    cluster = start_controlled_cluster(
        make_reader("artnet"), make_show([HOUR_FRAMES, 2 * HOUR_FRAMES])
    )
    offsets_s = []
    for hour in (2, 1):
        jump_frame = cluster.get_status()["show_frame"]
        start_s = time.monotonic()
        for index in iterate_in_real_time(15, FRAME_S, start_s):
            send_artnet(hour * HOUR_FRAMES + 250 + index)
            offsets_s.append(time.monotonic() - start_s - index * FRAME_S)
        end_frame = cluster.get_status()["show_frame"]
    lines = cluster.finish_show("--transport")
    layers = [anchor["layers"][0] for anchor in list_anchors(lines)]
    if max(offsets_s) >= MIN_JUMP_S:
        # A stalled sender has really jumped within a song.
        layers = [next(group) for _, group in groupby(layers, itemgetter("asset"))]
    assert [layer["asset"] for layer in layers] == ["asset-1", "asset-0"]
    ten_second_frame = layers[1]["at_frame"] - layers[1]["position_frames"] + 600
    assert jump_frame - 1 <= ten_second_frame <= end_frame - 14 * FRAME_S * 60 + 3
    assert list_cue_numbers(lines) == []


def test_an_mtc_full_frame_moves_the_position_and_nothing_rolls(start_controlled_cluster):
    cluster = start_controlled_cluster(
        make_reader("mtc"), make_show([HOUR_FRAMES + 450, HOUR_FRAMES + 501])
    )
    (cluster.directory / "input").write_bytes(bytes.fromhex("F0 7F 7F 01 01 21 00 14 00 F7"))
    cluster.wait_for_timecode(position="01:00:20:00", state="stopped")
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)
    lines = cluster.finish_show("--transport")
    [anchor] = list_anchors(lines)
    assert anchor["anchor"] == "locate"
    assert {"paused": True, "position_frames": 120}.items() <= anchor["layers"][0].items()
    assert list_cue_numbers(lines) == []
