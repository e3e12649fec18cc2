"""The sizes of the default suite and of `--full`."""

import os
from dataclasses import dataclass


@dataclass(frozen=True)
class Scale:
    surface_count: int
    # For each of kills, stalls and isolation.
    takeover_count: int
    outage_s: int
    repeat_count: int
    random_fault_count: int
    # Acknowledged transport commands of each console.
    min_command_count: int


DEFAULT_SCALE = Scale(
    surface_count=8 if len(os.sched_getaffinity(0)) >= 8 else 4,
    takeover_count=16,
    outage_s=2,
    repeat_count=1,
    random_fault_count=12,
    min_command_count=20,
)
FULL_SCALE = Scale(
    surface_count=48,
    takeover_count=167,
    outage_s=60,
    repeat_count=5,
    random_fault_count=100,
    min_command_count=200,
)
