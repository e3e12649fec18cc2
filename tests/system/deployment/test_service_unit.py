"""Nodes in the file system sandbox of the systemd unit."""

import os
from contextlib import closing

import pytest

from harness.cluster import BINARY, REPOSITORY
from harness.machines import Machine, create_bridge
from harness.waiting import wait_until

MEDIA_DIRECTORIES = {"surface-0-b": "/srv", "surface-1-a": "/home", "surface-1-b": "/var/tmp"}
INSTALL_SCRIPT = f"""install {BINARY} /usr/local/sbin/cuelock
cp {REPOSITORY}/packaging/cuelock@.service /usr/lib/systemd/system
sh {REPOSITORY}/packaging/debian/postinst configure
runuser -u cuelock -- cuelock init /var/lib/cuelock --voters 1 --sinks 1 --surfaces 2 --assets 1
"""
EMPTY_MEDIA_SCRIPT = """mount -t tmpfs tmpfs $DIRECTORY
rm -r /var/lib/cuelock/media/$PLAYER
ln -s $DIRECTORY /var/lib/cuelock/media/$PLAYER
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="installing the unit needs root")


def test_media_outside_the_state_directory_is_repaired(cluster_directory):
    create_bridge()
    with closing(Machine(cluster_directory, "192.0.2.2")) as machine:
        machine.run_script(INSTALL_SCRIPT)
        for player, directory in MEDIA_DIRECTORIES.items():
            machine.run_script(EMPTY_MEDIA_SCRIPT, PLAYER=player, DIRECTORY=directory)
        for name in ["voter-0", "sink", "surface-0-a", *MEDIA_DIRECTORIES]:
            machine.run_script(f"systemctl start cuelock@{name}")
        for directory in MEDIA_DIRECTORIES.values():
            command = f"diff -rq /var/lib/cuelock/media/surface-0-a {directory}"
            wait_until(lambda: machine.run_script(command, None) == "", f"media in {directory}")
