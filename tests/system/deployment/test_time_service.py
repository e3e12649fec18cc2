"""Nodes whose clocks an emulated time service slews and steps."""

import time

import pytest

from harness import recording
from harness.shims import build_shim

SECOND_NS = 10**9
# The default maximum of chrony.
SLEW_PPM = 83_333


@pytest.fixture(scope="module")
def shim_path():
    return build_shim("time_service_shim")


class TimeService:
    """Slews at each of `slews_ppm` for 2 s from `start_ns`, and steps every 500 ms meanwhile."""

    def __init__(self, start_ns, slews_ppm):
        self.end_ns = start_ns + 2 * SECOND_NS * len(slews_ppm)
        self._adjustments = []
        for index, slew_ppm in enumerate(slews_ppm):
            time_ns = start_ns + 2 * SECOND_NS * index
            self._adjustments += [(time_ns, slew_ppm, 0), (time_ns + 2 * SECOND_NS, -slew_ppm, 0)]
            for step_index, step_ms in enumerate([3_600_000, -5, 5, -7_200_000]):
                self._adjustments.append(
                    (time_ns + step_index * SECOND_NS // 2, 0, step_ms * 10**6)
                )

    def format_schedule(self):
        offset_ns = time.time_ns() - time.monotonic_ns()
        return " ".join(
            f"{start + offset_ns} {ppm} {step}" for start, ppm, step in self._adjustments
        )

    def apply_slew(self, time_ns):
        return time_ns + sum(
            max(0, time_ns - start) * ppm // 10**6 for start, ppm, _ in self._adjustments if ppm
        )

    def remove_slew(self, slewed_ns):
        time_ns = slewed_ns
        while abs(error_ns := self.apply_slew(time_ns) - slewed_ns) > 100:
            time_ns -= error_ns
        return time_ns


@pytest.mark.parametrize("slews_ppm", [(SLEW_PPM, SLEW_PPM), (-SLEW_PPM, SLEW_PPM)], ids=str)
def test_slews_and_steps_do_not_affect_playback(unstarted_show, shim_path, monkeypatch, slews_ppm):
    show, cluster = unstarted_show, unstarted_show.cluster
    start_ns = time.monotonic_ns() + SECOND_NS
    service = TimeService(start_ns, slews_ppm)
    opposite_service = TimeService(start_ns, [-slew_ppm for slew_ppm in slews_ppm])
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(shim_path))
        for name in cluster.nodes:
            node_service = service if name == "sink" else opposite_service
            environment.setenv("TIME_SERVICE_SCHEDULE", node_service.format_schedule())
            show.start_nodes([name])
    cluster.wait_for_redundancy()
    show.workload.start_consoles()
    time.sleep(max(0, service.end_ns - time.monotonic_ns()) / SECOND_NS + 0.5)

    # The checks pass only if `presented_at_ns` is the sink's slewed CLOCK_MONOTONIC.
    parse_row, write_stalls = recording.parse_row, recording.write_stalls

    def parse_slewed_row(fields):
        row = parse_row(fields)
        return row._replace(presented_at_ns=service.remove_slew(row.presented_at_ns))

    def write_slewed_stalls(directory, stalls):
        write_stalls(directory, [tuple(map(service.apply_slew, stall)) for stall in stalls])

    monkeypatch.setattr(recording, "parse_row", parse_slewed_row)
    monkeypatch.setattr(recording, "write_stalls", write_slewed_stalls)
    show.check_promises()
    for name in cluster.nodes:
        assert "clock_stepped" not in cluster.get_log_path(name).read_text(), name
