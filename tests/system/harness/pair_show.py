"""A show with a pair of sinks. A sink run of its record lasts while either sink runs."""

import csv
import time
from contextlib import contextmanager

from checker.record import SinkLog, SinkOutput, SinkRun

from . import recording
from .cluster import run_cuelock
from .show import Show


class PairShow(Show):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.sink_logs = {name: SinkLog(name) for name in cluster.sinks}
        # A fault of a sink must not blank a tick, whether or not the player changes.
        self.record.max_takeover_blank_ticks = 0

    def start_nodes(self, names):
        for name in self.sink_logs.keys() & names:
            self.sink_logs[name].runs.append(SinkRun(time.monotonic_ns()))
        super().start_nodes(names)

    def get_partner(self, sink):
        (partner,) = set(self.cluster.sinks) - {sink}
        return partner

    @contextmanager
    def observe_partner(self, sink):
        """Reads the status from the partner of `sink`."""
        previous_name, self.cluster.status_sink = self.cluster.status_sink, self.get_partner(sink)
        yield
        self.cluster.status_sink = previous_name

    def erase_sink(self, name):
        """Erases the disk and the marker, but keeps the frame logs as those of a former host."""
        directory = self.cluster.directory / "erased"
        directory.mkdir()
        (self.cluster.get_data_directory(name) / "frames").rename(directory / "frames")
        self.cluster.replace_data_directory(name)
        self.cluster.delete_markers([name])
        directory.rename(self.cluster.get_data_directory(name) / "former-0")

    def read_recording(self):
        recording.read_exports(self.cluster, self.record)
        directory = self.cluster.directory
        for name, log in self.sink_logs.items():
            lines = run_cuelock("export", "frames", directory, "--sink", name).stdout.splitlines()
            log.rows = recording.parse_rows(lines)
        for row in csv.DictReader(run_cuelock("export", "ticks", directory).stdout.splitlines()):
            log, epoch = self.sink_logs[row["sink"]], (row["epoch_term"], row["epoch_index"])
            tick, epoch = int(row["tick"]), tuple(map(int, epoch))
            if row["type"] == "assertion":
                log.assertions.append((tick, epoch))
            else:
                log.outputs[tick] = SinkOutput(epoch, int(row["lateness_ns"]))
        self.record.sink_logs = list(self.sink_logs.values())
