"""The playheads and chains that docs/operating/cue-lists.md defines, computed from the show."""

import itertools
from dataclasses import dataclass
from typing import Optional

FIRING_VERBS = ("go", "start", "goto", "back")


def collect_layers(actions):
    return {(surface, action["layer"]) for action in actions for surface in action["surfaces"]}


def collect_played_layers(cues):
    return collect_layers(item for cue in cues for item in cue.actions if item["type"] == "play")


def find_chain_start(cues, index):
    while index > 0 and cues[index - 1].continuation != "none":
        index -= 1
    return index


def find_chain_end(cues, index):
    """Returns the index after the chain that starts at `index`."""
    while index < len(cues) and cues[index].continuation != "none":
        index += 1
    return min(index + 1, len(cues))


def find_cue_index(cues, number):
    return next((index for index, cue in enumerate(cues) if cue.number == number), None)


def map_playhead(old_cues, playhead, cues):
    """Returns the playhead after a show load replaces `old_cues` with `cues`."""
    for offset in (0, 1):
        if 0 <= playhead - offset < len(old_cues):
            index = find_cue_index(cues, old_cues[playhead - offset].number)
            if index is not None:
                return index + offset
    return 0


def resolve_operation(cues, playhead, operation):
    """Returns the index of the cue that `operation` fires or stops, and the next playhead."""
    verb, index = operation["verb"], playhead
    if verb == "next_playhead":
        return None, find_chain_end(cues, playhead)
    if verb == "previous_playhead":
        return None, max(0, find_chain_start(cues, playhead - 1))
    if verb == "back":
        index = find_chain_start(cues, find_chain_start(cues, playhead - 1) - 1)
        if index < 0:
            return None, 0
    elif "cue_number" in operation:
        index = find_cue_index(cues, operation["cue_number"])
    if verb == "set_playhead" or index == len(cues):
        return None, index
    return index, playhead if verb in ("start", "stop_cue") else find_chain_end(cues, index)


@dataclass
class Chain:
    list_name: str
    log_index: int
    # The list when the chain started; a show load does not change it.
    cues: list
    first_number: str
    next_index: int
    # The frame of the next cue; None once the chain has ended.
    due_frame: Optional[int]
    # The (surface, layer) of a followed clip, and the frames from its end to `due_frame`.
    followed_layer: Optional[tuple] = None
    wait_frames: int = 0
    is_suspended: bool = False


class ChainRunner:
    """Computes the steps that run, as export lines, one frame at a time."""

    def __init__(self, record):
        self.lines = []
        self._record = record
        self._chains = []
        self._frame = 0

    def advance_to_entry(self, frame, log_index):
        """Runs the list cues that precede the entry with `frame` and `log_index`."""
        while self._frame < frame and self._chains:
            self._run_due_cues(self._chains)
            self._chains = [chain for chain in self._chains if chain.due_frame is not None]
            for chain in self._chains:
                chain.due_frame += chain.is_suspended
            self._frame += 1
        self._frame = frame
        self._run_due_cues([chain for chain in self._chains if chain.log_index < log_index])

    def finish_chains(self):
        while any(not chain.is_suspended for chain in self._chains):
            self.advance_to_entry(self._frame + 1, 0)

    def apply_command(self, log_index, verb, list_name, cue_index):
        cues = self._record.get_cue_lists(log_index).get(list_name)
        cue = None if cue_index is None else cues[cue_index]
        for chain in self._chains:
            if verb in ("pause", "resume", "start_performance"):
                chain.is_suspended = verb == "pause"
            is_stopped = verb == "stop_cue" and chain.first_number == cue.number
            is_ended = chain.list_name == list_name and (verb in ("goto", "back") or is_stopped)
            if is_ended or verb in ("stop", "panic"):
                chain.due_frame = None
        if verb == "stop_cue":
            actions = [
                {"type": "stop", "surfaces": [surface], "layer": layer}
                for surface, layer in collect_played_layers([cue])
            ]
            self._add_line(log_index, actions)
            self._end_follows(cue)
        if verb in FIRING_VERBS and cue:
            due_frame = self._frame + cue.pre_wait_frames
            self._chains.append(Chain(list_name, log_index, cues, cue.number, cue_index, due_frame))
            self._chains.sort(key=lambda chain: chain.log_index)

    def _add_line(self, log_index, actions, **fields):
        entry = {"log_index": log_index, "assigned_frame": self._frame}
        self.lines.append({**entry, "actions": actions, **fields})

    def _end_follows(self, cue):
        """Ends the chains that follow an unfinished clip on a layer that `cue` plays on."""
        layers = collect_played_layers([cue])
        for chain in self._chains:
            if chain.due_frame is not None and chain.followed_layer in layers:
                if chain.due_frame - chain.wait_frames > self._frame:
                    chain.due_frame = None

    def _run_due_cues(self, chains):
        for chain in chains:
            while chain.due_frame == self._frame:
                self._run_cue(chain)

    def _run_cue(self, chain):
        record, cues = self._record, chain.cues
        cue = cues[chain.next_index]
        self._add_line(chain.log_index, cue.actions, list=chain.list_name, cue_number=cue.number)
        chain.due_frame = chain.followed_layer = None
        self._end_follows(cue)
        if cue.continuation == "none":
            return
        chain.next_index += 1
        chain.wait_frames = cue.post_wait_frames + cues[chain.next_index].pre_wait_frames
        chain.due_frame = self._frame + chain.wait_frames
        if cue.continuation == "auto-follow":
            (play,) = [action for action in cue.actions if action["type"] == "play"]
            frame_count = len(record.media_versions[record.initial_version][play["asset"]])
            chain.due_frame += frame_count - play.get("position_frames", 0)
            chain.followed_layer = (min(play["surfaces"], key=record.surfaces.index), play["layer"])


def play_list_to_cue(record, list_name, cue_index):
    """Returns the lines that give the state before `cue_index`, and the frame of that state."""
    runner, frame, index = ChainRunner(record), 0, 0
    for log_index in itertools.count():
        if index >= cue_index:
            return runner.lines, frame
        runner.advance_to_entry(frame, log_index)
        runner.apply_command(log_index, "go", list_name, index)
        runner.finish_chains()
        frame = max(
            line["assigned_frame"] + action.get("duration_frames", 0)
            for line in runner.lines
            for action in line["actions"] or [{}]
        )
        index = find_chain_end(record.cue_lists[list_name], index)
