"""A mute, restore or panic that is delayed over the start of a node undoes no later command."""

import signal
import time
from contextlib import ExitStack, closing
from types import SimpleNamespace

import pytest

from harness import faults
from harness.pipelining import PIPELINE_TYPES, HttpPipeline
from harness.protocols import add_length_prefix, encode_osc
from harness.sink_commands import acknowledge_command, restart_nodes, wait_for_old_commands
from harness.stalled_inputs import connect_osc_tcp

# Exceeds the 50 ms of "Mute" in docs/operating/cue-lists.md.
# A panic mutes 100 ms after its arrival.
COMMAND_AGES_S = {"mute": 0.07, "panic": 0.17}
REBOOT_COMMAND_AGE_S = 0.2
REBOOT_OUTAGE_S = 0.6
# Exceeds the 450 ms of "Stalled voters" in docs/reference/configuration.md.
LONG_STALL_S = 0.5


def wait_for_sink(cluster, is_presenting):
    cluster.wait_for_status(lambda status: status["presenting"] or not is_presenting, "the start")


def assert_new_commands_apply(cluster, voter):
    for command in ("mute", "restore"):
        acknowledge_command(cluster, voter, command)
        is_muted = cluster.get_status()["muted"]
        assert is_muted == (command == "mute"), f"the new {command} had no effect"


@pytest.mark.parametrize(
    "restart, command, is_long_stall",
    [
        ("rig", "mute", True),
        ("rig_reboot", "panic", False),
        ("sink_before_mute", "mute", False),
        ("sink_before_restore", "panic", True),
        ("sink_after_restore", "mute", False),
        ("sink_after_restore", "panic", True),
    ],
)
def test_old_command_does_not_undo_a_restore(
    start_controlled_cluster, restart, command, is_long_stall
):
    """Only a long stall waits for the first frame of a restarted sink."""
    cluster = start_controlled_cluster(voter_count=3)
    voter = cluster.list_voters_leader_first()[-1]
    if restart in ("rig", "rig_reboot"):
        restart_nodes(cluster, cluster.nodes, has_markers=restart == "rig")
    if restart == "sink_before_mute":
        restart_nodes(cluster, ["sink"])
    cluster.get_status(voter)
    with ExitStack() as stack:
        pipelines = [stack.enter_context(closing(item(cluster, voter))) for item in PIPELINE_TYPES]
        udp_client = stack.enter_context(cluster.connect_osc(voter))
        tcp_client = stack.enter_context(connect_osc_tcp(cluster, voter, "127.0.0.1"))
        cluster.signal_nodes([voter], signal.SIGSTOP)
        time.sleep(0.01)
        for pipeline in pipelines:
            pipeline.send_request(f"/v1/{command}", {})
        udp_client.send_message(f"/{command}")
        tcp_client.sendall(add_length_prefix(encode_osc(f"/{command}")))
        time.sleep(COMMAND_AGES_S[command])
        if restart == "sink_before_restore":
            restart_nodes(cluster, ["sink"])
        wait_for_sink(cluster, is_presenting=is_long_stall)
        acknowledge_command(cluster, "sink", "restore")
        time.sleep(LONG_STALL_S if is_long_stall else 0)
        if restart == "sink_after_restore":
            restart_nodes(cluster, ["sink"])
            wait_for_sink(cluster, is_presenting=is_long_stall)
        assert not cluster.get_status()["muted"], "muted before the voter resumed"
        cluster.signal_nodes([voter], signal.SIGCONT)
        for pipeline in pipelines:
            pipeline.receive_replies()
        wait_for_old_commands(cluster)
    assert not cluster.get_status()["muted"], f"the old {command} undid the restore"
    assert_new_commands_apply(cluster, voter)


@pytest.mark.parametrize(
    "inject_fault, protocol, old_command, has_disk",
    [
        (faults.pause_nodes, "udp", "restore", True),
        (faults.isolate_nodes, "http", "mute", False),
        (faults.isolate_nodes, "http", "panic", True),
    ],
)
def test_rebooted_sink_does_not_run_an_old_command(
    start_controlled_cluster, inject_fault, protocol, old_command, has_disk
):
    cluster = start_controlled_cluster(voter_count=3)
    leader, _, voter = cluster.list_voters_leader_first()
    is_muted = old_command == "restore"
    with closing(HttpPipeline(cluster, voter)) as pipeline, cluster.connect_osc(voter) as client:
        with inject_fault(SimpleNamespace(cluster=cluster), [voter]):
            time.sleep(0.01)
            if protocol == "http":
                pipeline.send_request(f"/v1/{old_command}", {})
            else:
                client.send_message(f"/{old_command}")
            time.sleep(REBOOT_COMMAND_AGE_S)
            acknowledge_command(cluster, "sink", "mute" if is_muted else "restore")
            cluster.wait_for_status(lambda status: status["muted"] == is_muted, "muted", leader)
            time.sleep(0.05)
            cluster.end_nodes(["sink"], signal.SIGKILL)
            cluster.delete_markers(["sink"])
            if not has_disk:
                cluster.replace_data_directory("sink")
            time.sleep(REBOOT_OUTAGE_S)
            cluster.start_nodes(["sink"])
            status = cluster.wait_for_status(lambda status: status["presenting"], "a frame")
            assert status["muted"] == is_muted, "the reboot changed muted"
        wait_for_old_commands(cluster)
    assert cluster.get_status()["muted"] == is_muted, f"the old {old_command} took effect"
    assert_new_commands_apply(cluster, voter)
