"""A mute or restore that a rebooted sink takes before its first frame survives a restart."""

import time

import pytest

from harness import faults
from harness.sink_commands import COMMAND_INTERVAL_S, erase_sink_disk, record_command

# Time for a starting sink to reach the connected voters before its first frame.
VOTER_CONTACT_S = 0.3


@pytest.mark.parametrize("old_verb, verb", [("mute", "restore"), ("restore", "mute")])
def test_every_tick_has_the_state_of_the_early_command(show, old_verb, verb):
    cluster = show.cluster
    for is_second_reboot in (False, True):
        record_command(show, "sink", old_verb)
        time.sleep(COMMAND_INTERVAL_S)
        with faults.isolate_nodes(show, ["sink"]):
            with faults.kill_nodes(show, ["sink"]):
                cluster.delete_markers(["sink"])
            record_command(show, "sink", verb)
            assert not cluster.get_status()["presenting"]
            # The acknowledgement waits for the disk for at most 100 ms.
            time.sleep(COMMAND_INTERVAL_S)
            with faults.kill_nodes(show, ["sink"]):
                cluster.delete_markers(["sink"] if is_second_reboot else [])
        cluster.wait_for_redundancy()
        show.wait_past_frame(cluster.get_status()["show_frame"] + 10)
    show.check_promises()


@pytest.mark.parametrize("old_verb, verb", [("mute", "restore"), ("restore", "mute")])
def test_latest_early_command_of_two_voters_survives_disk_loss(show, old_verb, verb):
    """Each voter acknowledges its command during a different run of the sink."""
    cluster = show.cluster
    *majority, stale_voter, voter = cluster.list_voters_leader_first()

    def reboot_sink_with_empty_disk():
        assert not cluster.get_status()["presenting"]
        with faults.erase_nodes(show, ["sink"]):
            cluster.delete_markers(["sink"])
        cluster.get_status()

    record_command(show, voter, old_verb)
    with faults.isolate_nodes(show, majority):
        with faults.kill_nodes(show, ["sink"]):
            cluster.delete_markers(["sink"])
            erase_sink_disk(show)
        cluster.get_status()
        time.sleep(COMMAND_INTERVAL_S)
        record_command(show, stale_voter, old_verb)
        with faults.isolate_nodes(show, [stale_voter]):
            reboot_sink_with_empty_disk()
            time.sleep(COMMAND_INTERVAL_S)
            record_command(show, voter, verb)
            reboot_sink_with_empty_disk()
        time.sleep(VOTER_CONTACT_S)
    show.check_promises()
