"""Moves nodes to spares and back with `cuelock replace`."""

import json
import socket
import subprocess
import tomllib

from .cluster import BINARY, run_cuelock
from .waiting import wait_until


def get_maintenance_address(cluster, name):
    configuration = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    node = (configuration["nodes"] | configuration.get("spares", {}))[name]
    return node["host"], node["cluster_port"] + 1


def wait_for_maintenance_port(cluster, name):
    address = get_maintenance_address(cluster, name)

    def is_listening():
        with socket.socket() as client:
            return client.connect_ex(address) == 0

    wait_until(is_listening, f"the maintenance port of {name}")


def replace_node(cluster, name, *options):
    cluster.run_command("replace", name, *options)
    nodes = json.loads(run_cuelock("nodes", cluster.directory, "--json").stdout)
    cluster.nodes.update({node["name"]: node for node in nodes})


def start_replacement(cluster, name, spare):
    """Returns the process of `cuelock replace`."""
    return subprocess.Popen(
        [BINARY, "replace", name, "--with", spare, "--cluster", cluster.directory]
    )


def restore_node(cluster, name):
    wait_for_maintenance_port(cluster, name)
    replace_node(cluster, name, "--restore")
    cluster.wait_for_redundancy()


def get_refusal(cluster, name, spare):
    return cluster.run_command("replace", name, "--with", spare, expected_status=1).stderr
