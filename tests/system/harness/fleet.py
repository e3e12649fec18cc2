"""Machines that the operator's machine reaches with SSH, and the package to install on them."""

import fcntl
import os
import shutil
import subprocess
from contextlib import ExitStack, closing, contextmanager

from .cluster import REPOSITORY
from .machines import Machine, create_bridge

OPERATOR_ADDRESS = "192.0.2.2"
# SSH takes the home directory from the machine's own /etc/passwd.
HOME_SCRIPT = """sed -i "1s|:/root:|:$HOME:|" /etc/passwd
mkdir -m 700 .ssh
"""
CLIENT_SCRIPT = """ssh-keygen -q -t ed25519 -N '' -f .ssh/id_ed25519
echo 'StrictHostKeyChecking accept-new' > .ssh/config
cat > .ansible.cfg <<END
[defaults]
forks = 16
[ssh_connection]
control_path_dir = /run/ssh
transfer_method = piped
END
"""
# The option -e passes the virtual clock on to the commands.
SERVER_SCRIPT = """echo "$PUBLIC_KEY" > .ssh/authorized_keys
dropbearkey -t ed25519 -f /run/host.key
dropbear -e -s -r /run/host.key
"""


def provide_package(output_directory):
    """Returns a copy, because another pytest-xdist worker may build the package again."""
    if built_path := os.environ.get("CUELOCK_PACKAGE"):
        return shutil.copy(built_path, output_directory)
    with open(REPOSITORY / "build/package.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        output = subprocess.check_output([REPOSITORY / "scripts/package"], text=True)
        return shutil.copy(REPOSITORY / output.splitlines()[-1], output_directory)


@contextmanager
def create_fleet(directory, addresses, package_path):
    """Yields the machines by name, and "operator", which has the package in its home directory."""
    create_bridge()
    with ExitStack() as stack:
        machines = {
            name: stack.enter_context(closing(Machine(directory / name, address)))
            for name, address in (addresses | {"operator": OPERATOR_ADDRESS}).items()
        }
        operator = machines["operator"]
        shutil.copy(package_path, operator.home_directory)
        operator.run_script(HOME_SCRIPT + CLIENT_SCRIPT)
        public_key = (operator.home_directory / ".ssh/id_ed25519.pub").read_text()
        for name in addresses:
            machines[name].run_script(HOME_SCRIPT + SERVER_SCRIPT, PUBLIC_KEY=public_key)
        yield machines
