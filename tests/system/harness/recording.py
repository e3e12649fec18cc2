"""Reads a cluster's files into a record, and gives the same history to `cuelock verify`."""

import csv
import json
import re
import sys
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from fractions import Fraction

from checker.playback import hash_media_blocks
from checker.record import Record, Row, get_operation, has_level_action

from .cluster import run_cuelock
from .console import REQUEST_ID_PATTERN

MIN_ACKNOWLEDGED_COUNT = 400


def create_record(cluster):
    configuration = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    manifest = tomllib.loads((cluster.directory / "manifest.toml").read_text())
    media_directory = cluster.get_media_directory(cluster.players[0])
    media_hashes = {
        asset["name"]: hash_media_blocks((media_directory / f"{asset['name']}.media").read_bytes())
        for asset in manifest["assets"]
    }
    return Record(
        surfaces=cluster.surfaces,
        frame_rate=Fraction(configuration["frame_rate"]),
        lead_frames=configuration["lead_frames"],
        media_versions={manifest["media_version"]: media_hashes},
        min_acknowledged_count=MIN_ACKNOWLEDGED_COUNT,
    )


def parse_row(fields):
    tick, presented_at_ns, surface, node, *integers, content_hash, verdict, muted, sink = fields
    assert muted in ("0", "1"), f"muted is {muted!r} in row {fields}"
    if verdict == "blank":
        assert not any([node, *integers, content_hash, sink]), f"blank row {fields} has a record"
        record_fields = [None] * 5
    else:
        record_fields = [sys.intern(node), *map(int, integers), int(content_hash, 16)]
    surface, verdict = sys.intern(surface), sys.intern(verdict)
    output_fields = verdict, muted == "1", sys.intern(sink) or None
    return Row(int(tick), int(presented_at_ns), surface, *record_fields, *output_fields)


def parse_rows(lines):
    reader = csv.reader(lines)
    header = next(reader)
    assert header == list(Row._fields), f"unexpected CSV header {header}"
    return [parse_row(fields) for fields in reader]


def add_sink_column(text):
    """Returns a single sink's export of frames with the column that versions before 0.3.0 lack."""
    if text.partition("\n")[0].endswith(",sink"):
        return text
    return "".join(line + (",\n" if ",blank," in line else ",sink\n") for line in text.splitlines())


def restore_frame_logs(cluster, earlier_paths):
    """Renumbers the sink's frame logs so that those in `earlier_paths` precede them."""
    directory = cluster.get_data_directory("sink") / "frames"
    paths = earlier_paths + sorted(directory.iterdir())
    for number, path in reversed(list(enumerate(paths, start=1))):
        path.rename(directory / f"{number:08}.frames")


def is_generated_line(line, command_indexes):
    if "operations" in line:
        return "anchor" in get_operation(line)
    return has_level_action(line) or line["log_index"] in command_indexes


def merge_operations(lines):
    """Returns one line per transport command in place of one per operation."""
    merged_lines, commands = [], {}
    for line in lines:
        if "operations" not in line:
            merged_lines.append(line)
            continue
        if line["log_index"] not in commands:
            merged_lines.append(commands.setdefault(line["log_index"], line | {"operations": []}))
        command, (operation,) = commands[line["log_index"]], line["operations"]
        assert line == command | {"operations": [operation]}, "the lines of one command differ"
        command["operations"].append(operation)
    return merged_lines


def read_exports(cluster, record):
    def export_lines(arguments):
        return run_cuelock("export", *arguments, cluster.directory).stdout.splitlines()

    with ThreadPoolExecutor() as executor:
        exports = executor.map(export_lines, [["cues", "--transport"], ["cues"], ["frames"]])
        record.stored_ids = {voter: read_stored_ids(cluster, voter) for voter in cluster.voters}
    transport_texts, plain_texts, frame_texts = exports
    lines = [{"actions": []} | json.loads(text) for text in transport_texts]
    expected_lines = [line for line in lines if "operations" not in line]
    expected_lines.sort(key=lambda line: line["log_index"])
    assert list(map(json.loads, plain_texts)) == expected_lines, "--transport changes the cue lines"
    command_indexes = {line["log_index"] for line in lines if "operations" in line}
    record.execution_lines = lines
    for line in merge_operations(lines):
        is_generated = is_generated_line(line, command_indexes)
        (record.generated_lines if is_generated else record.cues).append(line)
    record.rows = parse_rows(frame_texts)


def read_stored_ids(cluster, voter):
    paths = sorted((cluster.get_data_directory(voter) / "cues").glob("*.log"))
    assert paths, f"{voter} has no log segment"
    content = b"".join(path.read_bytes() for path in paths)
    # One search per alternative is several times faster, because each has a literal prefix.
    patterns = REQUEST_ID_PATTERN.pattern.split(b"|")
    return {match.decode() for pattern in patterns for match in re.findall(pattern, content)}


def write_json_lines(path, objects):
    path.write_text("".join(json.dumps(item) + "\n" for item in objects))


def write_verifier_inputs(cluster, record):
    # The history format has no transport commands or show loads.
    attempts = [attempt for attempt in record.attempts if not attempt.operation]
    is_complete = len(attempts) == len(record.attempts) and not record.cue_lists
    history = [{"format": "cuelock-history", "version": 1, "complete": is_complete}]
    for attempt in attempts:
        line = {"type": "attempt", **vars(attempt)}
        if attempt.reply is None:
            del line["reply"], line["replied_at_ns"]
        history.append(line)
    history += [{"type": "cut_off", **asdict(cut_off)} for cut_off in record.cut_offs]
    write_json_lines(cluster.directory / "history.jsonl", history)
    write_stalls(cluster.directory, record.stalls)


def write_stalls(directory, intervals):
    stalls = [{"format": "cuelock-stalls", "version": 1}]
    stalls += [{"start_ns": start_ns, "end_ns": end_ns} for start_ns, end_ns in intervals]
    write_json_lines(directory / "stalls.jsonl", stalls)


def has_muted_records(missed_cues, ticks):
    """Whether one of `missed_cues` has a muted record on each surface, which is still verified."""
    records = {
        (row.tick, row.surface) for tick in ticks for row in tick.presented_rows if row.muted
    }
    return any(
        all((cue["frame"], surface) in records for surface in cue["surfaces"])
        for cue in missed_cues
        if cue["cause"] == "muted_after_restart"
    )


def assert_verifier_agrees(cluster, record, report):
    """Requires `cuelock verify` to pass, and to count what the checker counted."""
    verification = json.loads(run_cuelock("verify", cluster.directory, "--json").stdout)
    missed_cues = [cue for cue in verification["misses"]["missed_cues"] if cue["acknowledged"]]
    for promise in ["P1", "P2", "P3", "P4", "P6"] + (["P5"] if record.cut_offs else []):
        result = verification["promises"][promise]
        expected_status = "missed" if promise == "P1" and missed_cues else "held"
        assert result["status"] == expected_status, f"verify reports {promise} as {result}"
    ticks = report.ticks
    assert verification["cues"]["observed_count"] > 0 or has_muted_records(missed_cues, ticks)
    expected_counts = {
        "tick_count": len(ticks),
        "missing_tick_count": ticks[-1].number - ticks[0].number + 1 - len(ticks),
        "presented_count": sum(row.verdict == "presented" for row in record.rows),
        "standby_count": sum(row.verdict == "standby" for row in record.rows),
        "takeover_count": report.totals["takeovers"],
    }
    counts = {name: verification["ticks"][name] for name in expected_counts}
    assert counts == expected_counts, f"verify counted {counts}, expected {expected_counts}"
