"""What was observed during one show. All times are CLOCK_MONOTONIC nanoseconds."""

from dataclasses import dataclass, field
from fractions import Fraction
from typing import NamedTuple, Optional

PERFORMANCE_VERBS = ("start_performance", "end_performance")


def get_operation(request_or_line):
    """Returns the first operation of a transport command, or an empty one for anything else."""
    return request_or_line.get("operations", [{}])[0]


def has_level_action(line):
    return any(action["type"] == "level" for action in line["actions"])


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
    muted: bool = False
    sink: Optional[str] = None


class ListCue(NamedTuple):
    number: str
    actions: list
    pre_wait_frames: int = 0
    continuation: str = "none"
    post_wait_frames: int = 0
    # The timecode trigger, relative to the first frame that the source sent.
    trigger_ns: Optional[int] = None


class SinkCommand(NamedTuple):
    """One attempt of a mute, restore, takeover or drain."""

    verb: str
    body: dict
    sent_at_ns: int
    replied_at_ns: int
    is_acknowledged: bool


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
    def is_exportable(self):
        return any(key in self.request for key in ("actions", "media_version", "operations"))

    @property
    def operation(self):
        return get_operation(self.request)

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
    # The marker and the leader were both lost after this run, so its last ticks may lack an
    # unconfirmed entry that kept its frame ("Limits of agreement" in promises.md).
    may_revoke: bool = False


class SinkOutput(NamedTuple):
    # The sink epoch, as a (term, index) pair.
    epoch: tuple
    lateness_ns: int


@dataclass
class SinkLog:
    """The own frame log of one sink of a pair."""

    name: str
    runs: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    # A `SinkOutput` for each tick number.
    outputs: dict = field(default_factory=dict)
    # (first tick, sink epoch) pairs.
    assertions: list = field(default_factory=list)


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
    # The exported cues, activations and transport commands of clients.
    cues: list = field(default_factory=list)
    # The other exported lines: the steps of commands, timecode anchors and fader levels.
    generated_lines: list = field(default_factory=list)
    # The export as printed, where the steps of a command may separate its operations.
    execution_lines: list = field(default_factory=list)
    rows: list = field(default_factory=list)
    # For each voter, the request ids in its cue log file.
    stored_ids: dict = field(default_factory=dict)
    sink_runs: list = field(default_factory=list)
    # The main's and the backup's. Empty for a single sink.
    sink_logs: list = field(default_factory=list)
    cut_offs: list = field(default_factory=list)
    outages: list = field(default_factory=list)
    # Disjoint (start_ns, end_ns) pairs in ascending order.
    stalls: list = field(default_factory=list)
    # Ascending pairs of a time and its offset from CLOCK_MONOTONIC_RAW, which paces the ticks.
    slew_samples: list = field(default_factory=lambda: [(0, 0)])
    # The first show: the `ListCue`s of each list, and the consoles of its only console group.
    cue_lists: dict = field(default_factory=dict)
    console_group: list = field(default_factory=list)
    # The cue lists of each later show load, by its log index in ascending order.
    show_loads: dict = field(default_factory=dict)
    # For each tuple of consoles, the minimum number of acknowledged transport commands.
    min_command_counts: dict = field(default_factory=dict)
    # OSC attempts without a reply. Their request ids are unknown.
    unanswered_attempts: list = field(default_factory=list)
    sink_commands: list = field(default_factory=list)
    # For each layer, the levels (0 to 65535) that its fader sent for all surfaces, in order.
    sent_levels: dict = field(default_factory=dict)
    # The (start_ns, end_ns) of uninterrupted timecode.
    timecode_interval: Optional[tuple] = None

    @property
    def frame_ns(self):
        return float(10**9 / self.frame_rate)

    @property
    def initial_version(self):
        return next(iter(self.media_versions))

    @property
    def list_cue_lines(self):
        return [line for line in self.generated_lines if "cue_number" in line]

    def get_cue_lists(self, log_index):
        """Returns the show against which the entry at `log_index` is resolved."""
        load_index = max((index for index in self.show_loads if index < log_index), default=0)
        return self.show_loads.get(load_index, self.cue_lists)

    def group_attempts(self):
        """Returns the attempts of each request id in the order sent."""
        groups = {}
        for attempt in sorted(self.attempts, key=lambda attempt: attempt.sent_at_ns):
            groups.setdefault(attempt.request_id, []).append(attempt)
        return groups
