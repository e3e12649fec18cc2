"""Sends timecode from a real-time process, which a pause of the test process does not stop."""

import gc
import os
import socket
import subprocess
import sys
import time

# Above the voters, so that their load does not delay the source.
SENDER_PRIORITY = 25
# A quarter of a frame at 25 fps.
FIFO_INTERVAL_NS = 10_000_000
ARTNET_INTERVAL_NS = 4 * FIFO_INTERVAL_NS
ARTNET_PORT = 6454
# A packet that would be later is dropped, so that the source does not appear to jump.
MAX_ARTNET_DELAY_NS = 10_000_000


class TimecodeSender:
    """Sends chunk n of `stream_path` to each of `destinations` at `start_ns` + n intervals.

    The destinations are hosts if `protocol` is "artnet", and otherwise the paths of FIFOs.
    """

    def __init__(self, protocol, stream_path, chunk_bytes, destinations):
        arguments = [protocol, stream_path, str(chunk_bytes), *destinations]
        command = [sys.executable, "-I", "-S", __file__, *arguments]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE)
        self.start_ns = int(self._process.stdout.readline())

    def close(self):
        exit_status = self._process.poll()
        self._process.kill()
        self._process.communicate()
        assert exit_status is None, f"the timecode stream ended early with status {exit_status}"


def write_chunk(descriptors, path, chunk):
    """A FIFO without a reader loses its bytes, as a closed device does."""
    try:
        if path not in descriptors:
            descriptors[path] = os.open(path, os.O_WRONLY | os.O_NONBLOCK)
        os.write(descriptors[path], chunk)
    except BlockingIOError:
        pass
    except OSError:
        if path in descriptors:
            os.close(descriptors.pop(path))


def send_stream(protocol, stream_path, chunk_bytes, destinations):
    gc.disable()
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(SENDER_PRIORITY))
    except PermissionError:
        pass
    descriptors, due_ns = {}, time.monotonic_ns()
    print(due_ns, flush=True)
    with open(stream_path, "rb") as stream, socket.socket(type=socket.SOCK_DGRAM) as sender:
        while chunk := stream.read(chunk_bytes):
            time.sleep(max(0, due_ns - time.monotonic_ns()) / 1e9)
            for destination in destinations:
                if protocol != "artnet":
                    write_chunk(descriptors, destination, chunk)
                elif time.monotonic_ns() - due_ns <= MAX_ARTNET_DELAY_NS:
                    sender.sendto(chunk, (destination, ARTNET_PORT))
            due_ns += ARTNET_INTERVAL_NS if protocol == "artnet" else FIFO_INTERVAL_NS


if __name__ == "__main__":
    send_stream(sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:])
