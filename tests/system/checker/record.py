"""What was observed during one show. All times are CLOCK_MONOTONIC nanoseconds."""

from dataclasses import dataclass, field
from fractions import Fraction
from typing import NamedTuple, Optional


class Violation(NamedTuple):
    check: str
    detail: str


class Row(NamedTuple):
    """One row of `cuelock export frames`. The record fields of a blank row are None."""

    tick: int
    presented_at_ns: int
    surface: str
    node: Optional[str]
    epoch: Optional[int]
    show_frame: Optional[int]
    cue_sequence: Optional[int]
    content_hash: Optional[int]
    verdict: str


@dataclass
class Attempt:
    """One request to one voter. `reply` is None after a connection error or a timeout."""

    voter: str
    request: dict
    sent_at_ns: int
    replied_at_ns: int
    reply: Optional[dict]

    @property
    def request_id(self):
        return self.request["request_id"]

    @property
    def is_cue_or_activation(self):
        return "actions" in self.request or "media_version" in self.request

    @property
    def status(self):
        return self.reply["status"] if self.reply else None

    @property
    def is_released(self):
        return self.status in ("acknowledged", "unconfirmed") and "log_index" in self.reply

    @property
    def is_final(self):
        return self.is_released or (self.status == "refused" and self.reply["final"])


@dataclass
class CutOff:
    """Throughout the interval, `voters` had no path to a majority of admitted voters."""

    voters: list
    start_ns: int
    end_ns: int


@dataclass
class Outage:
    """An interval in which the test itself may have blanked `surfaces`."""

    surfaces: list
    start_ns: int
    end_ns: int
    is_sink_paused: bool = False


@dataclass
class SinkRun:
    """The lifetime of one sink process."""

    start_ns: int
    end_ns: Optional[int] = None
    # No other node kept the show time for this run.
    starts_era: bool = False
    has_full_disk: bool = False
    # The marker and the leader were both lost after this run, so a release that no console had
    # learned of may be revoked ("Limits of agreement" in docs/architecture.md).
    may_revoke: bool = False


@dataclass
class Record:
    surfaces: list
    frame_rate: Fraction
    lead_frames: int
    # For each media version, the initial one first, and each of its assets in index order, the
    # hash of each media frame. A removed asset has no frames.
    media_versions: dict
    min_acknowledged_count: int
    max_takeover_blank_ticks: int = 2
    attempts: list = field(default_factory=list)
    cues: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    # For each voter, the request ids in its cue log file.
    stored_ids: dict = field(default_factory=dict)
    sink_runs: list = field(default_factory=list)
    cut_offs: list = field(default_factory=list)
    outages: list = field(default_factory=list)
    # Disjoint (start_ns, end_ns) pairs in ascending order.
    stalls: list = field(default_factory=list)

    @property
    def frame_ns(self):
        return float(10**9 / self.frame_rate)

    @property
    def initial_version(self):
        return next(iter(self.media_versions))

    def group_attempts(self):
        """Returns the attempts of each request id in the order sent."""
        groups = {}
        for attempt in sorted(self.attempts, key=lambda attempt: attempt.sent_at_ns):
            groups.setdefault(attempt.request_id, []).append(attempt)
        return groups
