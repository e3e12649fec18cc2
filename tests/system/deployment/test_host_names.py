"""A rig of two machines whose hosts are names, with the /etc/hosts that Debian installs."""

import json
import os
import shutil
from contextlib import ExitStack, closing

import pytest

from harness.cluster import BINARY
from harness.machines import Machine, create_bridge
from harness.waiting import wait_until

ADDRESSES = {"control": "192.0.2.11", "media": "192.0.2.31"}
RIG = """version = 1
voters = ["control"]
sink = "control"
surfaces = [{ name = "wall", players = ["control", "media"] }]
accepted_risks = ["voters_share_rack"]
settings = { frame_rate = 60 }
hosts.control = { address = "control", rack = "left" }
hosts.media = { address = "media", rack = "right" }
"""
SECOND_NETWORK_SCRIPT = """ip link add office up type veth peer office-switch
ip link set office-switch up
ip address add 198.51.100.2/24 dev office
ip route add default via 198.51.100.1
"""
# Each lookup then blocks for 150 s, which exceeds every timeout of these tests.
SILENT_NAME_SERVER_SCRIPT = """echo 'options timeout:30 attempts:5' >> /etc/resolv.conf
nft 'table ip dns { chain input { type filter hook input priority 0; udp dport 53 drop; }; }'
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a private /etc needs root")


@pytest.fixture
def machines(cluster_directory):
    create_bridge()
    with ExitStack() as stack:
        machines = [
            stack.enter_context(closing(Machine(cluster_directory / name, address)))
            for name, address in ADDRESSES.items()
        ]
        (cluster_directory / "rig.toml").write_text(RIG)
        machines[0].run_script(f"cd {cluster_directory}; {BINARY} rig generate rig.toml hosts")
        for name, machine in zip(ADDRESSES, machines):
            shutil.copytree(cluster_directory / "hosts" / name, machine.home_directory / "rig")
            (machine.home_directory / "operator").symlink_to(cluster_directory / "hosts/operator")
            machine.run_script(f"hostname {name}; echo '127.0.1.1 {name}' > /etc/hosts")
        yield machines


def add_host_entry(machine, name):
    machine.run_script(f"echo '{ADDRESSES[name]} {name}' >> /etc/hosts")


def start_nodes(machine, *names):
    for name in names:
        machine.run_script(f"{BINARY} node rig {name} &> {name}.log &")


def wait_for_log_text(machine, name, text):
    wait_until(lambda: text in machine.run_script(f"cat {name}.log", None), f"{text!r} from {name}")


def wait_until_ready(machine):
    machine.run_script(f"{BINARY} status --cluster operator --wait ready")


def wait_for_standby(machine):
    def get_standby():
        status = json.loads(machine.run_script(f"{BINARY} status --cluster operator --json", None))
        return status["surfaces"][0]["standby"]

    wait_until_ready(machine)
    wait_until(get_standby, "a standby")


def test_own_name_resolves_to_loopback(machines):
    control, media = machines
    add_host_entry(control, "media")
    add_host_entry(media, "control")
    for machine in machines:
        machine.run_script(f"{SECOND_NETWORK_SCRIPT}{BINARY} up rig &> up.log &")
    for machine in machines:
        wait_for_standby(machine)
        report = json.loads(machine.run_script(f"{BINARY} preflight --cluster operator --json", 1))
        assert report["checks"][0] == {"name": "hosts", "status": "passed", "findings": []}


def test_node_moves_to_the_interface_that_comes_up_last(machines):
    control, media = machines
    add_host_entry(control, "media")
    add_host_entry(media, "control")
    media.run_script(f"ip address flush dev eth0\n{SECOND_NETWORK_SCRIPT}")
    start_nodes(control, "voter-0", "sink", "wall-a")
    start_nodes(media, "wall-b")
    wait_for_log_text(media, "wall-b", "started on")
    media.run_script(f"ip address add {ADDRESSES['media']}/24 dev eth0")
    wait_for_standby(media)


def test_peer_joins_and_repairs_its_media_when_its_name_resolves(machines):
    control, media = machines
    control.run_script(f"{BINARY} up rig &> up.log &")
    wait_until_ready(control)

    media.run_script("> /etc/hosts")
    add_host_entry(media, "control")
    damaged_path = next(
        path for path in (media.home_directory / "rig/media").rglob("*") if path.is_file()
    )
    content = damaged_path.read_bytes()
    damaged_path.write_bytes(bytes(len(content)))
    start_nodes(media, "wall-b")
    wait_for_log_text(media, "wall-b", 'cannot resolve host "media"')
    for machine in machines:
        add_host_entry(machine, "media")
    wait_for_standby(control)
    wait_until(lambda: damaged_path.read_bytes() == content, "the repair")
    assert control.run_script("cat rig/logs/sink.log").count("started on") == 1


def test_silent_name_server_delays_no_node(machines):
    control, _ = machines
    control.run_script(SILENT_NAME_SERVER_SCRIPT)
    start_nodes(control, "voter-0", "sink", "wall-a")
    wait_until_ready(control)


def generate_rig_with_silent_name(machine, rig_text):
    """Only the name "control" resolves. The operator's directory is hosts/operator."""
    (machine.home_directory / "rig.toml").write_text(rig_text)
    machine.run_script(f"{BINARY} rig generate rig.toml hosts\n{SILENT_NAME_SERVER_SCRIPT}")


def test_command_skips_a_name_whose_lookup_hangs(machines):
    control, _ = machines
    rig_text = RIG.replace('voters = ["control"]', 'voters = ["media", "control", "control"]')
    generate_rig_with_silent_name(control, rig_text)
    command = f"timeout 20 {BINARY} status --node voter-0 --cluster hosts/operator 2>&1"
    assert 'cannot resolve host "media" within' in control.run_script(command, 1)


def test_mute_waits_for_the_name_of_the_sink(machines):
    control, _ = machines
    generate_rig_with_silent_name(control, RIG.replace('sink = "control"', 'sink = "media"'))
    timeout_status = 124
    control.run_script(f"timeout 2 {BINARY} mute --cluster hosts/operator", timeout_status)
