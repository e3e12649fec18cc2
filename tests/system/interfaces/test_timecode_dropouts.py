"""The preferred reader loses its input and regains it. Its voter stays healthy."""

import time
from contextlib import closing

from harness import network
from harness.protocols import HOUR_FRAMES, encode_artnet, list_cue_numbers
from harness.timecode import list_anchors, make_reader, make_show
from harness.timecode_sender import ARTNET_PORT, TimecodeSender

STREAM_FRAME_COUNT = 3000
# Below and above the 200 ms of a reader's timeout, the 32 frames after which a signal must be
# confirmed again, and the 2 s of the freewheel.
DROPOUT_DURATIONS_S = (0.1, 0.3, 1.1, 1.5, 2.3)


def test_returning_reader_does_not_restart_the_chase(start_controlled_cluster):
    frames = range(HOUR_FRAMES, HOUR_FRAMES + STREAM_FRAME_COUNT)
    voters = ["voter-0", "voter-1"]
    readers = "".join(make_reader("artnet", voter) for voter in voters)
    cluster = start_controlled_cluster(readers, make_show(frames[25:]), voter_count=3)
    stream_path, hosts = cluster.directory / "stream", cluster.get_hosts(voters)
    packet_bytes = stream_path.write_bytes(b"".join(map(encode_artnet, frames))) // len(frames)
    with closing(TimecodeSender("artnet", stream_path, packet_bytes, hosts)):
        cluster.wait_for_timecode("voter-2", state="rolling", rank=0)
        for duration_s in DROPOUT_DURATIONS_S:
            with network.drop_packets([f"ip daddr {hosts[0]} udp dport {ARTNET_PORT}"]):
                time.sleep(duration_s)
                if duration_s > 0.2:
                    cluster.wait_for_timecode("voter-2", state="rolling", rank=1)
            cluster.wait_for_timecode("voter-2", state="rolling", rank=0)
            time.sleep(0.3)
        lines = cluster.finish_show("--transport")
    assert [anchor["anchor"] for anchor in list_anchors(lines)] == ["start"]
    numbers = list_cue_numbers(lines)
    assert numbers == [str(number) for number in range(len(numbers))]
    assert len(numbers) > 25 * sum(DROPOUT_DURATIONS_S)
