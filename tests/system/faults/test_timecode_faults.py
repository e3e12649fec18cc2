"""MTC and LTC on several readers, under cue load, while the selected reader fails."""

import time
from contextlib import closing

import pytest

from harness import faults
from harness.protocols import DAY_FRAMES, encode_ltc
from harness.show_generator import TIMECODE_RATE
from harness.timecode import encode_mtc, start_load_with_readers
from harness.timecode_sender import FIFO_INTERVAL_NS, TimecodeSender
from harness.waiting import wait_until

ENCODERS = {"mtc": encode_mtc, "ltc": encode_ltc}
# Per repetition; several times the duration of the faults.
STREAM_FRAME_COUNT = 90 * TIMECODE_RATE
# Midnight falls among the faults.
FIRST_FRAME = DAY_FRAMES - 2 * TIMECODE_RATE
# The pauses are below and above the 100 ms of a jump and the 200 ms of a reader's timeout.
READER_FAULTS = [
    *((faults.pause_nodes, duration_s) for duration_s in (0.06, 0.16, 0.4, 1.0)),
    (faults.kill_nodes, 0.3),
    (faults.isolate_nodes, 0.3),
]


@pytest.mark.parametrize("protocol", ENCODERS)
def test_each_cue_runs_once_while_the_reader_fails(unstarted_show, scale, protocol):
    show, cluster = unstarted_show, unstarted_show.cluster
    frame_count = STREAM_FRAME_COUNT * scale.repeat_count
    stream_path = cluster.directory / "stream"
    stream_bytes = stream_path.write_bytes(ENCODERS[protocol](FIRST_FRAME, frame_count))
    chunk_bytes = stream_bytes // (4 * frame_count)
    paths = start_load_with_readers(show, protocol, FIRST_FRAME)
    with closing(TimecodeSender(protocol, stream_path, chunk_bytes, paths)) as sender:
        for inject_fault, duration_s in READER_FAULTS * scale.repeat_count:
            cluster.wait_for_status(
                lambda status: status["show"]["lists"][0]["chasing"]
                and [source["rank"] for source in status["timecode"]] == [0],
                "the chase of the first reader",
                cluster.voters[-1],
            )
            print(f"{time.monotonic_ns()} ns: {inject_fault.__name__} for {duration_s} s")
            with inject_fault(show, cluster.voters[:1]):
                time.sleep(duration_s)
            cluster.wait_for_redundancy()
            time.sleep(0.3)
        # Audio is delivered after it has been captured.
        start_ns = sender.start_ns - (FIFO_INTERVAL_NS if protocol == "ltc" else 0)
        show.record.timecode_interval = (start_ns, time.monotonic_ns())
        wait_until(
            lambda: "assigned_frame" in show.resolve_request(operations=[{"verb": "disarm_chase"}]),
            "the end of the chase",
        )
    assert show.check_promises().totals["list_cues"] >= 20
