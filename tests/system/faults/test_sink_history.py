"""The sink restarts after a long history, during a timecode chase and among scheduled cues."""

import random
import time
from contextlib import closing

from harness import faults
from harness.catch_up import (
    HISTORY_CUE_COUNT,
    check_long_history,
    replace_cue_log,
    wait_for_recovery,
    wait_for_stored_history,
)
from harness.cluster import run_cuelock
from harness.protocols import HOUR_FRAMES
from harness.show_generator import TIMECODE_RATE
from harness.timecode import encode_mtc, start_load_with_readers
from harness.timecode_sender import TimecodeSender
from harness.waiting import wait_until

STREAM_FRAME_COUNT = 600 * TIMECODE_RATE
# The state of the sink's cue log, and whether its marker, the voters or both are lost too.
RESTARTS = (("intact", "both"), ("old", "nothing"), ("damaged", "marker"), ("empty", "voters"))
CUES_PER_RESTART = 4


def schedule_and_cancel_cues(show, generator):
    cues = [
        show.workload.make_cue(show.console, generator, delay_frames=delay_frames)
        for delay_frames in range(6, 66, 3)
    ]
    for reply in show.retry_requests(cues)[::3]:
        show.resolve_request(target_request_id=reply["request_id"])


def wait_for_timecode_cues(cluster):
    def count_cues():
        return run_cuelock("export", "cues", cluster.directory).stdout.count('"cue_number"')

    expected_count = count_cues() + CUES_PER_RESTART
    wait_until(lambda: count_cues() >= expected_count, f"{expected_count} timecode cues")


def test_sink_restarts_during_a_chase(unstarted_show):
    show, cluster, generator = unstarted_show, unstarted_show.cluster, random.Random(8101)
    stream_path = cluster.directory / "stream"
    stream_bytes = stream_path.write_bytes(encode_mtc(HOUR_FRAMES, STREAM_FRAME_COUNT))
    chunk_bytes = stream_bytes // (4 * STREAM_FRAME_COUNT)
    paths = start_load_with_readers(show, "mtc")
    with faults.kill_nodes(show, ["sink"]):
        old_directory = cluster.copy_data_directory("sink")
    show.acknowledge_history(HISTORY_CUE_COUNT)
    with closing(TimecodeSender("mtc", stream_path, chunk_bytes, paths)):
        # The first restart precedes the first trigger, so it is repeated at the end.
        for disk, loss in (*RESTARTS, RESTARTS[0]):
            print(f"{time.monotonic_ns()} ns: {disk} disk, loss of {loss}")
            cluster.wait_for_status(
                lambda status: status["show"]["lists"][0]["chasing"], "the chase", "voter-0"
            )
            wait_for_stored_history(show, "sink")
            schedule_and_cancel_cues(show, generator)
            with faults.kill_nodes(show, cluster.voters if loss in ("voters", "both") else []):
                with faults.kill_nodes(show, ["sink"]):
                    show.record.sink_runs[-1].may_revoke = loss == "both"
                    replace_cue_log(cluster, "sink", disk, old_directory)
                    cluster.delete_markers(["sink"] if loss in ("marker", "both") else [])
                if loss == "both":
                    assert not cluster.get_status()["presenting"]
                else:
                    faults.force_takeovers(show, cluster.surfaces[:1])
            wait_for_recovery(show)
            wait_for_timecode_cues(cluster)
        wait_until(
            lambda: "assigned_frame" in show.resolve_request(operations=[{"verb": "disarm_chase"}]),
            "the end of the chase",
        )
    check_long_history(show)
    assert show.report.totals["list_cues"] >= 20
