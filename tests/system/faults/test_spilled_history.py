"""Voters, players and the sink catch up under load when most of the log is in spill files."""

import random
import signal

from harness import faults
from harness.catch_up import (
    HISTORY_CUE_COUNT,
    check_long_history,
    replace_cue_log,
    restart_both_players,
    wait_for_recovery,
    wait_for_stored_history,
)

# These cues precede the history in the log, and fall due during it and the faults.
SCHEDULED_DELAYS_FRAMES = range(6, 900, 6)


def start_load_with_scheduled_cues(show):
    """Returns the final replies to the scheduled cues."""
    show.start_load()
    show.acknowledge_play_cue(show.cluster.surfaces)
    generator = random.Random(1)
    return show.retry_requests(
        [
            show.workload.make_cue(show.console, generator, delay_frames=delay_frames)
            for delay_frames in SCHEDULED_DELAYS_FRAMES
        ]
    )


def test_nodes_catch_up_with_any_disk(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    scheduled_replies = start_load_with_scheduled_cues(show)
    with faults.kill_nodes(show, ["sink", "voter-0"]):
        old_directories = {name: cluster.copy_data_directory(name) for name in ("sink", "voter-0")}
    show.acknowledge_history(HISTORY_CUE_COUNT)
    for reply in scheduled_replies[::2]:
        show.resolve_request(target_request_id=reply["request_id"], max_delay_frames=3600)
    for disk in ("intact", "old", "damaged", "empty"):
        print(f"{disk} disk")
        with faults.kill_nodes(show, ["sink", "voter-0", *cluster.players]):
            cluster.delete_markers(["sink", "voter-0"])
            for name, old_directory in old_directories.items():
                replace_cue_log(cluster, name, disk, old_directory)
        wait_for_recovery(show)
        wait_for_stored_history(show, "sink")
        with faults.kill_nodes(show, cluster.voters):
            # The sink is the only source of the log.
            restart_both_players(show)
            with faults.kill_nodes(show, ["sink"]):
                replace_cue_log(cluster, "sink", disk, old_directories["sink"])
            for _ in range(2):
                faults.force_takeovers(show, cluster.surfaces)
        wait_for_recovery(show)
        wait_for_stored_history(show, "sink")
    with faults.erase_nodes(show, cluster.voters):
        cluster.delete_markers(cluster.voters)
    check_long_history(show)


def test_nodes_catch_up_from_a_sink_with_a_full_disk(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    cluster.move_data_to_tmpfs("sink")
    start_load_with_scheduled_cues(show)
    show.record.sink_runs[-1].has_full_disk = True
    with faults.fill_disk(show, "sink"):
        show.acknowledge_history(HISTORY_CUE_COUNT)
        with faults.erase_nodes(show, cluster.voters):
            restart_both_players(show)
        wait_for_recovery(show)
    wait_for_stored_history(show, "sink")
    # The restarted sink has the whole log, but no space for a spill file.
    with faults.kill_nodes(show, cluster.voters):
        show.end_nodes(["sink"], signal.SIGTERM)
        with faults.fill_disk(show, "sink"):
            show.start_nodes(["sink"])
            show.record.sink_runs[-1].has_full_disk = True
            restart_both_players(show)
    wait_for_recovery(show)
    show.end_nodes(["voter-0"])
    cluster.move_data_to_tmpfs("voter-0")
    with faults.fill_disk(show, "voter-0"):
        show.start_nodes(["voter-0"])
        assert cluster.wait_for_exit("voter-0") == 1
        assert "No space left on device" in cluster.get_log_path("voter-0").read_text()
    show.start_nodes(["voter-0"])
    check_long_history(show)
