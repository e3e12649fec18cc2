"""Writes steady MTC or LTC to FIFOs from a real-time process, like a splitter and its devices."""

import gc
import os
import subprocess
import sys
import time

# Above the voters, so that their load does not delay the source.
SENDER_PRIORITY = 25
# A quarter of a frame at 25 fps.
CHUNK_INTERVAL_NS = 10_000_000


class TimecodeSender:
    """Writes chunk n of `stream_path` to each of `fifo_paths` at `start_ns` + n intervals."""

    def __init__(self, stream_path, chunk_bytes, fifo_paths):
        command = [sys.executable, "-I", "-S", __file__, stream_path, str(chunk_bytes), *fifo_paths]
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


def send_stream(stream_path, chunk_bytes, fifo_paths):
    gc.disable()
    try:
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(SENDER_PRIORITY))
    except PermissionError:
        pass
    descriptors, due_ns = {}, time.monotonic_ns()
    print(due_ns, flush=True)
    with open(stream_path, "rb") as stream:
        while chunk := stream.read(chunk_bytes):
            time.sleep(max(0, due_ns - time.monotonic_ns()) / 1e9)
            for path in fifo_paths:
                write_chunk(descriptors, path, chunk)
            due_ns += CHUNK_INTERVAL_NS


if __name__ == "__main__":
    send_stream(sys.argv[1], int(sys.argv[2]), sys.argv[3:])
