"""A cluster on two bridges. Each process has its own network stack, with a veth on each bridge."""

import http.client
import json
import re
import subprocess
from contextlib import contextmanager
from pathlib import Path

from .cluster import HTTP_TIMEOUT_S, Cluster, run_cuelock

NETWORKS = (1, 2)


def run_ip_commands(commands, prefix=()):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


class BridgedConnection(http.client.HTTPConnection):
    def __init__(self, cluster, name):
        super().__init__(name, 7811, HTTP_TIMEOUT_S)
        self._cluster, self._name = cluster, name

    def connect(self):
        self.host = self._cluster.nodes[self._name]["hosts"][self._cluster.client_network - 1]
        super().connect()


class BridgedCluster(Cluster):
    """Network N is 10.N.0.0/16. The test itself is on both bridges."""

    INIT_OPTIONS = ("--networks", 2)

    def __init__(self, directory, surface_count, **options):
        super().__init__(directory, surface_count, **options)
        # The network on which the test opens its own connections.
        self.client_network = 1
        self._holders = []
        self._host_numbers = {name: n for n, name in enumerate([*self.nodes, *self.spares], 1)}
        path = directory / "cluster.toml"
        text = re.sub(r'(?m)^host = "127\.\d+\.\d+', 'host = "10.1.0', path.read_text())
        path.write_text(re.sub(r'second_host = "127\.\d+\.\d+', 'second_host = "10.2.0', text))
        nodes = json.loads(run_cuelock("nodes", directory, "--json").stdout)
        self.nodes = {node["name"]: node for node in nodes}
        # Chromium aborts its requests when an IPv6 address becomes usable, 1 to 2 s after its link.
        for setting in Path("/proc/sys/net").glob("ipv6/conf/default/disable_ipv6"):
            setting.write_text("1")
        for network in NETWORKS:
            run_ip_commands(
                [
                    f"link add bridge{network} address 02:00:00:00:00:0{network} up type bridge",
                    f"address add 10.{network}.1.1/16 dev bridge{network}",
                ]
            )
        for name in self._host_numbers:
            self._add_host(name)

    def close(self):
        super().close()
        for holder in self._holders:
            holder.communicate()

    def create_connection(self, name, source_host=None):
        return BridgedConnection(self, name)

    def run_on_host(self, name, command, stdin_text=""):
        subprocess.run(
            [*self._command_prefixes[name], *command], input=stdin_text, text=True, check=True
        )

    def set_interface(self, name, network, is_up):
        """An interface that is down has no address either, as under NetworkManager."""
        verb, state = ("add", "up") if is_up else ("delete", "down")
        address = f"10.{network}.0.{self._host_numbers[name]}/16"
        commands = [f"address {verb} {address} dev eth{network}", f"link set eth{network} {state}"]
        run_ip_commands(commands, self._command_prefixes[name])

    @contextmanager
    def fail_network(self, network):
        """The bridge forwards nothing, not even ARP, and every host keeps its carrier."""
        ports = [f"port{network}-{number}" for number in self._host_numbers.values()]
        run_ip_commands(f"link set {port} nomaster" for port in ports)
        yield
        run_ip_commands(f"link set {port} master bridge{network}" for port in ports)

    def wait_for_down_nodes(self, *expected_names):
        """Takes the names for each network."""
        expected = [{"down": list(names)} for names in expected_names]
        for name in (self.voters[0], "sink"):
            self.wait_for_status(lambda status: status["networks"] == expected, f"{expected}", name)

    def _add_host(self, name):
        holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._holders.append(holder)
        assert holder.stdout.readline(), "cannot create a network namespace"
        self._command_prefixes[name] = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"]
        for network in NETWORKS:
            port = f"port{network}-{self._host_numbers[name]}"
            peer = f"peer eth{network} netns {holder.pid}"
            run_ip_commands([f"link add {port} master bridge{network} up type veth {peer}"])
            self.set_interface(name, network, is_up=True)
        run_ip_commands(["link set lo up"], self._command_prefixes[name])
