"""A show with two consoles, and pauses of the voter that receives their input."""

import signal
import socket
from contextlib import contextmanager

from .protocols import OscClient

# Exceeds the 500 ms in which the GOs of a console group match.
GO_AGE_S = 0.8
# Exceeds the 2 s for which a voter retries a level.
LEVEL_AGE_S = 2.3
CONTROL_TABLE = 'consoles = {main = "127.0.0.101", backup = "127.0.0.102"}'
SHOW_TEXT = """console_groups = [{name = "desk", consoles = ["main", "backup"]}]
    lists = [{name = "main", cues = [{number = 1}, {number = 2}, {number = 3}, {number = 4}]}]"""
# Just above the 140 ms from which a MIDI reader notices a stall.
SHORT_STALL_S = 0.16


@contextmanager
def pause_voter(cluster, voter):
    cluster.signal_nodes([voter], signal.SIGSTOP)
    cluster.wait_for_status(lambda status: voter not in status["healthy_voters"], "the pause")
    yield
    cluster.signal_nodes([voter], signal.SIGCONT)
    cluster.wait_for_redundancy()


def select_follower(cluster):
    """Excludes voter-0, which `wait_for_playhead` queries."""
    return max(cluster.list_voters_leader_first()[1:])


def connect_osc_tcp(cluster, voter, source_host):
    client = OscClient(cluster.get_osc_address(voter), source_host, socket.SOCK_STREAM)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return client
