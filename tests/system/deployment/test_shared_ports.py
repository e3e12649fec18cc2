"""Another program on a voter's host binds one of its UDP ports with SO_REUSEADDR."""

import errno
import socket
import subprocess

import pytest

from harness.protocols import HOUR_FRAMES, encode_artnet
from harness.waiting import HANG_TIMEOUT_S, wait_until

ARTNET_PORT = 6454
MSC_PORT = 6004
BROADCAST_HOST = "192.0.2.255"
READER = "[[control.timecode]]\nsource = 'main'\nvoter = 'voter-0'\nprotocol = 'artnet'\n"
MSC_INPUT = f"[[control.msc]]\nvoter = 'voter-0'\nport = {MSC_PORT}\n"
CONNECT_SCRIPT = b"""link add lighting up type veth peer desk
link set desk up
address add 192.0.2.1/24 broadcast + dev lighting
"""


def create_shared_socket():
    shared_socket = socket.socket(type=socket.SOCK_DGRAM)
    shared_socket.settimeout(HANG_TIMEOUT_S)
    for option in (socket.SO_REUSEADDR, socket.SO_BROADCAST):
        shared_socket.setsockopt(socket.SOL_SOCKET, option, 1)
    return shared_socket


def send_until_received(cluster, host, hour):
    def is_received():
        with create_shared_socket() as sender:
            sender.sendto(encode_artnet(hour * HOUR_FRAMES), (host, ARTNET_PORT))
        sources = cluster.get_status("voter-0")["timecode"]
        return any(source["position"].startswith(f"{hour:02}:") for source in sources)

    wait_until(is_received, f"the timecode that is sent to {host}")


def test_port_without_broadcast_is_exclusive(start_controlled_cluster):
    voter = start_controlled_cluster(READER + MSC_INPUT).nodes["voter-0"]
    cluster_port = voter["cluster_port"]
    for port in (ARTNET_PORT, MSC_PORT, voter["osc_port"], cluster_port, cluster_port + 1):
        with create_shared_socket() as other_socket, pytest.raises(OSError) as error:
            other_socket.bind((voter["host"], port))
        assert error.value.errno == errno.EADDRINUSE


def test_voter_starts_after_another_artnet_receiver(start_controlled_cluster):
    with create_shared_socket() as other_socket:
        other_socket.bind(("0.0.0.0", ARTNET_PORT))
        cluster = start_controlled_cluster(READER)
        send_until_received(cluster, cluster.nodes["voter-0"]["host"], 1)


def test_shared_port_delivers_unicast_to_the_voter(start_controlled_cluster):
    cluster = start_controlled_cluster(f"{READER}broadcast = '127.255.255.255'")
    host = cluster.nodes["voter-0"]["host"]
    with create_shared_socket() as other_socket:
        other_socket.bind((host, ARTNET_PORT))
        send_until_received(cluster, host, 1)


def test_broadcast_on_a_late_interface_reaches_both_programs(start_controlled_cluster):
    cluster = start_controlled_cluster(
        f"allowed_sources = '192.0.2.0/24'\n{READER}broadcast = '{BROADCAST_HOST}'"
    )
    problem = f"voter-0: has no interface with the broadcast address {BROADCAST_HOST}"
    assert problem in cluster.run_command("preflight", expected_status=1).stdout
    subprocess.run(["ip", "-batch", "-"], input=CONNECT_SCRIPT, check=True)
    with create_shared_socket() as other_socket:
        other_socket.bind(("0.0.0.0", ARTNET_PORT))
        send_until_received(cluster, BROADCAST_HOST, 2)
        assert other_socket.recv(100) == encode_artnet(2 * HOUR_FRAMES)
    # One voter is not redundant.
    assert problem not in cluster.run_command("preflight", expected_status=1).stdout
