"""The markers of an ordinary user, whose files in /dev/shm systemd-logind removes at logout."""

import os
from contextlib import closing

import pytest

from harness.cluster import BINARY
from harness.machines import Machine, create_bridge

USER_ID = 1500
AS_USER = f"setpriv --reuid={USER_ID} --regid={USER_ID} --clear-groups"
RUN_SCRIPT = f"""{AS_USER} cuelock up /var/tmp/cluster &
trap "kill $!; wait" EXIT
cuelock status --cluster /var/tmp/cluster --wait "$CONDITION"
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")


@pytest.fixture
def machine(cluster_directory):
    create_bridge()
    with closing(Machine(cluster_directory, "192.0.2.2")) as machine:
        machine.run_script(f"install {BINARY} /usr/local/sbin/cuelock; mkdir -m 1777 /run/lock")
        machine.run_script(
            f"{AS_USER} cuelock init /var/tmp/cluster --voters 3 --sinks 1 --surfaces 1 --assets 1"
        )
        machine.run_script(RUN_SCRIPT, CONDITION="redundant")
        # Two of three voters can elect a leader only if they have their markers.
        machine.run_script(
            "echo cuelock@{voter-0,voter-1,sink,surface-0-a}.service > /var/tmp/cluster/units"
        )
        yield machine


def test_markers_survive_a_logout(machine):
    machine.run_script(f"find /dev/shm -uid {USER_ID} -delete")
    machine.run_script(RUN_SCRIPT, CONDITION="ready")


def test_markers_of_the_previous_version_are_moved(machine):
    machine.run_script("mv /run/lock/*-sink.marker /run/lock/*-voter-?.marker /dev/shm")
    machine.run_script(RUN_SCRIPT, CONDITION="ready")
    assert machine.run_script("ls --ignore='*voter-2*' /dev/shm") == ""
