"""MIDI Time Code waits in a stalled voter."""

import os
import signal
import time

import mido

PAUSE_DURATION_S = 0.3


def encode_full_frame(hour):
    return mido.Message("sysex", data=[0x7F, 0x7F, 1, 1, hour, 0, 0, 0]).bin()


def test_full_frame_at_the_end_of_a_backlog_sets_the_position(start_controlled_cluster):
    cluster = start_controlled_cluster(
        'timecode = [{voter = "voter-0", path = "midi", protocol = "mtc", source = "main"}]'
    )
    os.mkfifo(path := cluster.directory / "midi")
    with path.open("wb", buffering=0) as device:
        device.write(encode_full_frame(1))
        cluster.wait_for_timecode(position="01:00:00:00")
        cluster.signal_nodes(["voter-0"], signal.SIGSTOP)
        time.sleep(PAUSE_DURATION_S)
        device.write(encode_full_frame(2))
        cluster.signal_nodes(["voter-0"], signal.SIGCONT)
        cluster.wait_for_timecode(position="02:00:00:00")
