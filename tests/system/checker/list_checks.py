"""Checks of transport commands against the loaded show. Each yields violations.

The cue checks apply to these commands too, and match the exported ones with the replies.
"""

from collections import defaultdict
from typing import NamedTuple, Optional

from .cue_checks import normalize_actions
from .cue_lists import (
    FIRING_VERBS,
    ChainRunner,
    collect_layers,
    collect_played_layers,
    play_list_to_cue,
    resolve_operation,
)
from .playback import Playback
from .record import Violation, get_operation, has_level_action

# The restored state is compared this many frames after the command, to cover rates and fades.
RESTORE_SAMPLE_FRAMES = (0, 1, 50)


class Command(NamedTuple):
    """An exported transport command. These sort in execution order."""

    frame: int
    log_index: int
    request_id: str
    operation: dict
    # The cue that it must fire or stop, given the requests that precede it in the log.
    cue_index: Optional[int]


def resolve_commands(record):
    groups, playheads = record.group_attempts(), defaultdict(int)
    for line in sorted(record.cues, key=lambda line: line["log_index"]):
        if not (operation := get_operation(line)):
            continue
        attempts, cue_index = groups.get(line["request_id"]), None
        requested = attempts[0].operation if attempts else operation
        if name := requested.get("list"):
            cues = record.cue_lists[name]
            cue_index, playheads[name] = resolve_operation(cues, playheads[name], requested)
        entry = (line["assigned_frame"], line["log_index"], line["request_id"])
        yield Command(*entry, operation, cue_index)


def check_command_counts(record, _ticks):
    consoles = {
        attempt.request_id: attempt.request["console"]
        for attempt in record.attempts
        if attempt.operation and attempt.status == "acknowledged"
    }
    for names, min_count in record.min_command_counts.items():
        command_count = sum(console in names for console in consoles.values())
        if command_count < min_count:
            yield Violation("too_few_commands", f"{names}: {command_count} < {min_count}")


def check_selected_cues(record, _ticks):
    groups = record.group_attempts()
    for command in resolve_commands(record):
        operation, attempts = command.operation, groups.get(command.request_id, [])
        if attempts and not attempts[0].operation.items() <= operation.items():
            yield Violation("operation_differs", f"{attempts[0]} was exported as {operation}")
        elif operation["verb"] in FIRING_VERBS:
            cues, index = record.cue_lists[operation["list"]], command.cue_index
            expected_number = None if index is None else cues[index].number
            results = [operation] + [attempt.reply for attempt in attempts if attempt.is_released]
            if any((result.get("cue_number") or None) != expected_number for result in results):
                yield Violation("wrong_playhead", f"expected cue {expected_number}: {command}")


def get_step_key(line):
    return tuple(line.get(key) for key in ("log_index", "list", "cue_number", "assigned_frame"))


def group_actions_by_surface(line):
    actions = defaultdict(list)
    for action in normalize_actions(line["actions"]):
        for surface in action.pop("surfaces"):
            actions[surface].append(action)
    return actions


def check_chains(record, _ticks):
    runner = ChainRunner(record)
    for frame, log_index, _, operation, cue_index in sorted(resolve_commands(record)):
        runner.advance_to_entry(frame, log_index)
        runner.apply_command(log_index, operation["verb"], operation.get("list"), cue_index)
    runner.finish_chains()
    steps = [
        line
        for line in record.generated_lines
        if line["request_id"] and "operations" not in line and not has_level_action(line)
    ]
    expected_steps = {get_step_key(line): line for line in runner.lines}
    for step in steps:
        expected_step = expected_steps.pop(get_step_key(step), None)
        if expected_step is None:
            yield Violation("chain_cue_unexpected", str(step))
        elif group_actions_by_surface(step) != group_actions_by_surface(expected_step):
            yield Violation("chain_actions_differ", f"{step}, expected {expected_step}")
    for step in expected_steps.values():
        yield Violation("chain_cue_missing", str(step))


def sample_content_hashes(record, lines, first_frame):
    playback, hashes = Playback(lines, record.media_versions, record.initial_version), []
    for offset in RESTORE_SAMPLE_FRAMES:
        playback.advance_to_frame(first_frame + offset)
        hashes += map(playback.compute_content_hash, record.surfaces)
    return hashes


def check_restored_layers(record, _ticks):
    for command in resolve_commands(record):
        operation, cue_index = command.operation, command.cue_index or 0
        if operation["verb"] not in ("goto", "back"):
            continue
        cues = record.cue_lists[operation["list"]]
        line = {"assigned_frame": command.frame, "log_index": 0, "operations": [operation]}
        expected_state = play_list_to_cue(record, operation["list"], cue_index)
        expected_hashes = sample_content_hashes(record, *expected_state)
        if collect_layers(operation.get("layers", [])) != collect_played_layers(cues):
            yield Violation("wrong_restored_layers", str(command))
        elif sample_content_hashes(record, [line], command.frame) != expected_hashes:
            yield Violation("wrong_restored_state", str(command))


LIST_CHECKS = (
    check_command_counts,
    check_selected_cues,
    check_chains,
    check_restored_layers,
)
