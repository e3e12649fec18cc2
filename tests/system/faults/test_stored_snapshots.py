"""Voters and the sink restart from stored snapshots."""

from harness import faults
from harness.catch_up import restart_both_players, wait_for_recovery
from harness.waiting import wait_until

CUES_PER_ROUND = 1000


def test_rig_restarts_from_intact_and_damaged_snapshots(unstarted_show):
    show, cluster = unstarted_show, unstarted_show.cluster
    names = [*cluster.voters, "sink"]
    paths = {name: cluster.get_data_directory(name) / "snapshot" for name in names}
    show.start_load()
    show.acknowledge_play_cue(cluster.surfaces)

    def extend_history():
        show.acknowledge_history(CUES_PER_ROUND)
        return all(path.exists() for path in paths.values())

    wait_until(extend_history, "a snapshot on every disk")
    with faults.kill_nodes(show, [*names, *cluster.players]):
        paths["voter-0"].write_bytes(paths["voter-0"].read_bytes()[:-1])
        paths["voter-1"].with_name("spill").write_bytes(b"")
    wait_for_recovery(show)
    for name in names:
        log = cluster.get_log_path(name).read_text()
        is_damaged = name in ("voter-0", "voter-1")
        assert ("stored_snapshot_loaded" in log, "replaying the cue log" in log) == (
            not is_damaged,
            is_damaged,
        ), name
    # The old entries now come from the pages of earlier processes.
    with faults.erase_nodes(show, ["voter-0"]):
        restart_both_players(show)
    wait_for_recovery(show)
    # This sends every cue again, and compares the answers.
    assert show.check_promises().totals["acknowledged"] >= CUES_PER_ROUND
