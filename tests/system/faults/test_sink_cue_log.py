"""The sink's cue log is complete after a full disk, and has the entries after the last cue."""

import signal
import struct
import time

import pytest
import xxhash

from harness import faults, recording
from harness.waiting import wait_until

# "Cue log" in docs/reference/formats.md.
RECORD_HEADER = struct.Struct("<Q4sIQQQQ")
RECORD_ALIGNMENT = 4096
SEALING_FLAG, COMPACTED_FLAG = 1, 2
# With 1,024 actions each, these exceed the 8 MiB that a log preallocates.
LARGE_CUE_COUNT = 700

# The sink stores its released entries in the background.
STORAGE_DELAY_S = 1


def assert_chain_is_intact(directory):
    """Returns the number of sealed segments."""
    assert not list(directory.glob("*.orphaned"))
    expected_hash, sealed_count = 0, 0
    for index, path in enumerate(sorted(directory.glob("*.log"))):
        content, offset = path.read_bytes(), 0
        end_offset = len(content.rstrip(b"\0"))
        while offset < end_offset:
            header = RECORD_HEADER.unpack_from(content, offset)
            record_hash, magic, _, previous_hash, size, flags, replaced_hash = header
            assert (magic, previous_hash, index) == (b"CUEL", expected_hash, sealed_count), path
            size += RECORD_HEADER.size
            assert xxhash.xxh3_64_intdigest(content[offset + 8 : offset + size]) == record_hash
            expected_hash = replaced_hash if flags & COMPACTED_FLAG else record_hash
            sealed_count += flags & SEALING_FLAG
            offset += size + -size % RECORD_ALIGNMENT
            if flags & SEALING_FLAG:
                # The rest of a longer, torn record may follow, but no other record.
                assert b"CUEL" not in content[offset:], path
                assert not flags & COMPACTED_FLAG or offset >= end_offset, path
                break
    return sealed_count


def move_sink_to_tmpfs(cluster):
    cluster.end_nodes(["sink", *cluster.voters], signal.SIGTERM)
    cluster.move_data_to_tmpfs("sink")
    cluster.start_nodes(["sink", *cluster.voters])
    cluster.wait_for_redundancy()


def find_missing_ids(history):
    expected_ids = {request_id for request_id, _ in history.expected_entries.values()}
    return expected_ids - recording.read_stored_ids(history.cluster, "sink")


def exceed_preallocation(history):
    action = dict(type="fade", surfaces="all", layer=15, opacity=0.5, duration_frames=2**30)
    for _ in range(LARGE_CUE_COUNT):
        history.add_request(history.make_request(actions=[action] * 1024))
    # A working disk has every entry by then.
    time.sleep(STORAGE_DELAY_S)
    assert find_missing_ids(history), "no write of the cue log failed"
    history.add_request(history.make_cue())


def test_sigterm_retries_a_failed_write(history):
    move_sink_to_tmpfs(history.cluster)
    with faults.fill_disk(history, "sink"):
        exceed_preallocation(history)
        # The pause prevents a periodic retry between the end of the fault and the signal.
        history.cluster.signal_nodes(["sink"], signal.SIGSTOP)
    history.cluster.signal_nodes(["sink"], signal.SIGTERM)
    assert history.cluster.end_nodes(["sink"], signal.SIGCONT) == {"sink": 0}
    assert not find_missing_ids(history)


def test_cue_log_resumes_after_each_full_disk(history):
    cluster = history.cluster
    move_sink_to_tmpfs(cluster)

    def restart_sink():
        cluster.end_nodes(["sink"], signal.SIGKILL)
        cluster.start_nodes(["sink"])

    for kill_phase in ("backlog", "full_disk"):
        with faults.fill_disk(history, "sink"):
            exceed_preallocation(history)
            if kill_phase == "full_disk":
                restart_sink()
                history.add_request(history.make_cue())
        if kill_phase == "backlog":
            time.sleep(0.05)
            restart_sink()
        wait_until(lambda: not find_missing_ids(history), "every released cue on the sink's disk")
    cluster.wait_for_redundancy()
    # The result of the last cue need not survive the sink's restart (docs/known-issues.md).
    attempts = list(history.final_attempts.values())[::-10]
    history.add_request(history.make_cue())
    wait_until(lambda: not find_missing_ids(history), "the last cue on the sink's disk")
    cluster.end_nodes(cluster.nodes, signal.SIGTERM)
    assert assert_chain_is_intact(cluster.get_data_directory("sink") / "cues") >= 1
    for voter in cluster.voters:
        cluster.replace_data_directory(voter)
    cluster.delete_markers(["sink"])
    cluster.start_nodes(cluster.nodes)
    cluster.wait_for_redundancy()
    for attempt in attempts:
        assert history.resolve_requests([attempt.request])[0].reply == attempt.reply


@pytest.mark.parametrize("fault", ["leader", "sink", "dark_surface", "refusals", "rig"])
def test_entries_after_the_last_cue_survive_erased_voters(history, fault):
    cluster = history.cluster
    history.add_request(history.make_cue(delay_frames=1_000_000))
    if fault == "dark_surface":
        cluster.end_nodes(cluster.get_players(cluster.surfaces[1]), signal.SIGKILL)
        cluster.wait_for_surface(cluster.surfaces[1], lambda state: state["dark"], "the dark state")
    cues = ",\n".join(f"{{number = {number}, label = 'cue {number}'}}" for number in range(1, 5000))
    body = f"version = 1\nname = 'edited'\n[[lists]]\nname = 'main'\ncues = [{cues}]"
    assert cluster.send_http_request("voter-0", "POST", "/v1/show", body)[0] == 200
    is_in_service = fault == "dark_surface"
    history.add_request({"surface": cluster.surfaces[0], "in_service": is_in_service})
    history.add_requests([history.make_cue(at_frame=0, max_delay_frames=0) for _ in range(3000)])
    history.add_request(history.make_command("go", cue_number="9999"), "unknown_cue")
    if fault in ("leader", "sink"):
        name = "sink" if fault == "sink" else cluster.wait_for_leader()
        cluster.end_nodes([name], signal.SIGKILL)
        cluster.start_nodes([name])
        cluster.wait_for_redundancy()
    end_s = time.monotonic() + STORAGE_DELAY_S
    while time.monotonic() < end_s:
        if fault == "refusals":
            history.resolve_requests([history.make_command("go", cue_number="9999")])
        time.sleep(0.005)
    cluster.end_nodes(cluster.nodes if fault == "rig" else cluster.voters, signal.SIGKILL)
    for voter in cluster.voters:
        cluster.replace_data_directory(voter)
    cluster.start_nodes(cluster.nodes.keys() - cluster.processes.keys())
    cluster.wait_for_redundancy()
    status = cluster.get_status("voter-0")
    assert status["show"]["name"] == "edited"
    assert status["surfaces"][0]["in_service"] == is_in_service
    history.assert_retries_get_final_replies()
