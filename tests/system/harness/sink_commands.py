"""Mutes and restores, and the restarts that they must survive."""

import signal
import time

from checker.record import SinkCommand

from .waiting import wait_until

# Exceeds the 50 ms within which two commands have no defined order.
COMMAND_INTERVAL_S = 0.1


def restart_nodes(cluster, names, has_markers=True):
    cluster.end_nodes(names, signal.SIGKILL)
    if not has_markers:
        cluster.delete_markers(set(names) - set(cluster.players))
    cluster.start_nodes(names)


def acknowledge_command(cluster, name, command):
    cluster.get_status(name)
    wait_until(
        lambda: cluster.send_http_request(name, "POST", f"/v1/{command}")[0] == 200,
        f"an acknowledged {command} on {name}",
    )


def wait_for_old_commands(cluster):
    cluster.wait_for_redundancy()
    cluster.wait_for_frame(cluster.get_status()["show_frame"] + 30)


def erase_sink_disk(show):
    """Keeps the frame logs for the checker."""
    directory = show.cluster.directory / f"frames-{len(show.record.sink_runs)}"
    (show.cluster.get_data_directory("sink") / "frames").rename(directory)
    show.erased_frame_logs += sorted(directory.iterdir())
    show.cluster.replace_data_directory("sink")


def record_command(show, voter, verb):
    sent_at_ns = time.monotonic_ns()
    acknowledge_command(show.cluster, voter, verb)
    show.record.sink_commands.append(SinkCommand(verb, {}, sent_at_ns, time.monotonic_ns(), True))
