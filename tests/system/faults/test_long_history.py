"""Recovery from snapshots and from compacted log segments."""

import random
import struct

from harness import faults, media
from harness.show import TEST_LAYER
from harness.waiting import wait_until

# A player keeps about 2,000 entries, so the start of this history exists only in its snapshot.
HISTORY_CUE_COUNT = 5200
# "Cue log" in docs/reference/formats.md.
RECORD_HEADER = struct.Struct("<32xQ")
SEALING_AND_COMPACTED_FLAGS = 3


def start_load_after_activation(show):
    version = media.start_load_with_staged_version(show)
    media.wait_for_staged_version(show.cluster, version)
    media.activate_version(show, version)
    show.acknowledge_play_cue(show.cluster.surfaces, asset=media.ADDED_ASSET, layer=TEST_LAYER + 1)
    return version


def get_first_segment_path(cluster, voter):
    return cluster.get_data_directory(voter) / "cues/00000000.log"


def is_first_segment_compacted(cluster, voter):
    with get_first_segment_path(cluster, voter).open("rb") as file:
        (flags,) = RECORD_HEADER.unpack(file.read(RECORD_HEADER.size))
    return flags == SEALING_AND_COMPACTED_FLAGS


def test_empty_sink_and_players_resume_from_snapshots_without_voters(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    version = start_load_after_activation(show)
    last_frame = show.schedule_cues(6)
    show.acknowledge_history(HISTORY_CUE_COUNT)
    # With both players lost, the snapshot must come from a voter.
    surface = cluster.surfaces[0]
    with show.permit_blanks([surface]), faults.kill_nodes(show, cluster.get_players(surface)):
        cluster.wait_for_surface(surface, lambda state: state["dark"], "the dark state")
    with faults.kill_nodes(show, cluster.voters):
        with faults.kill_nodes(show, ["sink"]):
            first_run_directory = cluster.copy_data_directory("sink")
            cluster.replace_data_directory("sink")
            show.erased_frame_logs = sorted((first_run_directory / "frames").iterdir())
        # The second round puts players on air that caught up from their partners.
        for _ in range(2):
            faults.force_takeovers(show, cluster.surfaces)
        assert cluster.get_status()["media_version"] == version
        show.wait_past_frame(last_frame)
    assert show.check_promises().totals["acknowledged"] >= HISTORY_CUE_COUNT


def test_voters_restart_from_compacted_and_damaged_segments(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    # A segment holds 4,096 synced writes; tmpfs makes their duration independent of the disk.
    for voter in cluster.voters:
        cluster.move_data_to_tmpfs(voter)
    start_load_after_activation(show)
    generator = random.Random(0)

    def fill_first_segments():
        for _ in range(100):
            show.retry_requests([show.workload.make_cue(show.console, generator)])
        return all(is_first_segment_compacted(cluster, voter) for voter in cluster.voters)

    wait_until(fill_first_segments, "a compacted segment on every voter")
    path = get_first_segment_path(cluster, cluster.wait_for_leader())
    with faults.kill_nodes(show, cluster.voters):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    # This sends every cue again, so the voters must have rebuilt their tables of request ids.
    show.check_promises()
    assert list(path.parent.glob("*.orphaned"))
    request_ids = {cue["request_id"] for cue in show.record.cues}
    for voter, stored_ids in show.record.stored_ids.items():
        assert not request_ids - stored_ids, f"{voter} lacks exported cues"
