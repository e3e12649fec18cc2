"""A bridged cluster of three voters, and a desk that sends to an address that all of them share."""

import socket

import mido

from .protocols import ControlledCluster, decode_osc, encode_osc
from .two_networks import BridgedCluster, run_ip_commands
from .waiting import HANG_TIMEOUT_S

DESK_HOST = "10.1.1.1"
FLOATING_HOST = "10.1.2.1"
OSC_PORT = 7812
MSC_PORT = 6004
CUE_COUNT = 2000


class DeskCluster(BridgedCluster, ControlledCluster):
    def __init__(self, directory):
        super().__init__(directory, 2, voter_count=3)

    def start_desk_show(self, control_keys, show_keys=""):
        cues = ", ".join(f"{{number = {number}}}" for number in range(1, CUE_COUNT + 1))
        self.start_show(
            f"""consoles = {{desk = "{DESK_HOST}"}}
            msc = [{{voter = "all", port = {MSC_PORT}}}]
            {control_keys}""",
            f"{show_keys}\nlists = [{{name = 'main', cues = [{cues}]}}]",
        )

    def get_host_command(self, name, command):
        return [*self._command_prefixes[name], *command]

    def assign_floating_address(self, voter):
        """The flush has the effect of keepalived's gratuitous ARP."""
        self.run_on_host(voter, ["ip", "address", "add", f"{FLOATING_HOST}/32", "dev", "eth1"])
        run_ip_commands(["neighbour flush dev bridge1"])

    def disconnect_host(self, name):
        """Silently and on both networks, as in a power loss."""
        number = self._host_numbers[name]
        run_ip_commands(f"link set port{network}-{number} nomaster" for network in (1, 2))

    def wait_for_cue(self, number, voter):
        """Waits until the playhead is just after that cue."""
        self.wait_for_status(
            lambda status: status["show"]["lists"][0]["playhead_index"] == number,
            f"cue {number}",
            voter,
        )


class Desk(socket.socket):
    def __init__(self, destination_host, source_host=DESK_HOST):
        super().__init__(type=socket.SOCK_DGRAM)
        self.destination_host = destination_host
        self.settimeout(HANG_TIMEOUT_S)
        self.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
        self.bind((source_host, 0))

    def send_osc(self, address, *arguments):
        self.sendto(encode_osc(address, *arguments), (self.destination_host, OSC_PORT))

    def send_msc_go(self, number):
        go = mido.Message("sysex", data=[0x7F, 0x7F, 2, 1, 1, *str(number).encode()])
        self.sendto(go.bin(), (self.destination_host, MSC_PORT))

    def receive_reply(self):
        """Returns the reply's JSON and the host that sent it."""
        packet, (host, _) = self.recvfrom(65536)
        return decode_osc(packet)[1], host
