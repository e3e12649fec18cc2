"""Machines for tests: each has its own network stack, host name, /dev/shm, /etc, /usr and /var."""

import os
import subprocess
from pathlib import Path

from .cluster import COMMAND_TIMEOUT_S

BRIDGE = "bridge0"
SYSTEMCTL = Path(__file__).with_name("systemctl.py")
# Runs as the first process of the machine. When its input closes, all of its processes end.
INIT_SCRIPT = """
for name in etc usr var; do
  mkdir -p layers/$name layers/$name.work
  mount -t overlay overlay /$name -o lowerdir=/$name,upperdir=layers/$name,workdir=layers/$name.work
done
for path in /dev/shm /run /var/cache /var/lib/apt/lists; do mount -t tmpfs tmpfs $path; done
rm -f /etc/resolv.conf
echo 'hosts: files dns' > /etc/nsswitch.conf
echo 'nameserver 127.0.0.1' > /etc/resolv.conf
mkdir /var/cache/debconf
rm -f /var/lib/man-db/auto-update
install "$1" /usr/bin/systemctl
echo ready
exec cat
"""


def run_ip(command):
    subprocess.run(["ip", *command.split()], check=True)


def create_bridge():
    run_ip(f"link add {BRIDGE} up type bridge")


class Machine:
    def __init__(self, directory, address):
        self.home_directory = directory / "home"
        self.home_directory.mkdir(parents=True)
        self._interface = f"port{address.rpartition('.')[2]}"
        namespaces = ["--net", "--uts", "--mount", "--pid", "--fork", "--mount-proc"]
        self._init = subprocess.Popen(
            ["unshare", *namespaces, "sh", "-ec", INIT_SCRIPT, "init", SYSTEMCTL],
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        assert self._init.stdout.readline() == b"ready\n", "the machine's mounts failed"
        peer = f"peer eth0 netns {self._init.pid}"
        run_ip(f"link add {self._interface} master {BRIDGE} up type veth {peer}")
        self.run_script(
            f"ip address add {address}/24 dev eth0; ip link set eth0 up; ip link set lo up"
        )

    def close(self):
        self._init.communicate()

    def set_connected(self, is_connected):
        run_ip(f"link set {self._interface} {'up' if is_connected else 'down'}")

    def run_script(self, script, expected_status=0, **variables):
        """Runs as root in the home directory. `expected_status` None accepts any status."""
        namespaces = f"/proc/{self._init.pid}/ns"
        result = subprocess.run(
            ["nsenter", f"--net={namespaces}/net", f"--mount={namespaces}/mnt"]
            + [f"--uts={namespaces}/uts", f"--pid={namespaces}/pid_for_children"]
            + ["bash", "-ec", f"cd\n{script}"],
            env={
                "PATH": f"/usr/local/sbin:/usr/sbin:{os.defpath}",
                "HOME": str(self.home_directory),
                **variables,
            },
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=COMMAND_TIMEOUT_S,
        )
        assert expected_status in (None, result.returncode), (
            f"exit status {result.returncode}, expected {expected_status}:\n"
            f"{script}\n{result.stdout[-6000:]}"
        )
        return result.stdout
