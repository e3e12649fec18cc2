"""The playbook of `rig generate`, with the commands of docs/operating/deployment.md."""

import os

import pytest

from harness.fleet import create_fleet
from harness.manual import list_blocks

ADDRESSES = {"main": "192.0.2.11", "reserve": "192.0.2.12"}
RIG_TEXT = """version = 1
accepted_risks = ["players_share_rack", "voters_share_rack", "sinks_share_rack"]
voters = ["main"]
sinks = ["main", "main"]
surfaces = [{ name = "wall", players = ["main", "main"] }]
spares = ["main", "reserve"]
settings = { frame_rate = 60 }
[hosts]
main = { address = "192.0.2.11", rack = "left" }
reserve = { address = "192.0.2.12", rack = "right" }
"""
NODES = ["sink", "sink-1", "voter-0", "wall-a", "wall-b"]
# Raises the version, so that APT installs the same program again.
NEXT_PACKAGE_SCRIPT = """dpkg-deb --raw-extract cuelock_*.deb unpacked && rm cuelock_*.deb
sed -i 's/^Version: .*/&+1/' unpacked/DEBIAN/control
dpkg-deb -Znone --build unpacked cuelock_next.deb
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="installing the package needs root")


def assert_units(machine, names):
    expected_units = sorted(f"cuelock@{name}.service" for name in names)
    for command in (
        "systemctl list-units 'cuelock@*'",
        "find /etc/systemd/system -name 'cuelock@*' -printf '%f\\n'",
    ):
        assert sorted(machine.run_script(command).split()) == expected_units, command


def read_process_ids(machine):
    return set(machine.run_script("cd /run/units; grep . *{sink,voter,wall}*").split())


def test_playbook_installs_changes_upgrades_and_removes_a_rig(package_path, cluster_directory):
    with create_fleet(cluster_directory, ADDRESSES, package_path) as machines:
        operator, main, reserve = (machines[name] for name in ("operator", "main", "reserve"))

        def run_section(heading, expected_status=0):
            script = "".join(list_blocks(heading)).replace("hosts/control-1", "hosts/main")
            return operator.run_script(script, expected_status)

        def send_cue():
            return operator.run_script(
                "cuelock status --wait ready >/dev/null; cuelock go --request-id first",
                CUELOCK_CLUSTER="hosts/operator",
            ).splitlines()[0]

        rig_path = operator.home_directory / "rig.toml"
        rig_path.write_text(RIG_TEXT)
        run_section("Describe the rig")
        run_section("Install the hosts")
        assert_units(main, [*NODES, "main"])
        assert_units(reserve, ["reserve"])
        assert not list(operator.home_directory.glob("hosts/*/data/*"))
        reply = send_cue()
        process_ids = read_process_ids(main)

        operator.run_script("mv hosts kept; cuelock rig generate rig.toml hosts")
        # Only this host has the new cluster, in a later revision.
        new_file = operator.home_directory / "hosts/reserve/cluster.toml"
        reserve.run_script(f"sed '1a rig_revision = 1' {new_file} > /var/lib/cuelock/cluster.toml")
        output = run_section("Install the hosts", 2)
        assert "main has the files of another cluster" in output
        assert "reserve has the files of a later rig" in output
        operator.run_script("rm -r hosts; mv kept hosts")

        rig_path.write_text(RIG_TEXT.replace("spares =", "# ").replace("reserve =", "# "))
        run_section("Change the rig")
        assert_units(main, NODES)
        assert_units(reserve, [])
        assert read_process_ids(main) == process_ids

        operator.run_script(NEXT_PACKAGE_SCRIPT)
        run_section("Upgrade")
        assert main.run_script("dpkg-query --show cuelock").endswith("+1\n")
        assert_units(main, NODES)
        assert not read_process_ids(main) & process_ids
        assert send_cue() == reply

        run_section("Remove")
        for machine in (main, reserve):
            assert_units(machine, [])
            machine.run_script("test ! -e /usr/bin/cuelock -a -s /var/lib/cuelock/cluster.key")
