#!/usr/bin/python3
"""Replaces `systemctl` on a test machine, which has no systemd.

It takes the command, the user, the limits and the file system sandbox from the installed unit file,
and restarts nothing.
"""

import configparser
import os
import resource
import select
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

UNIT_PATH = Path("/usr/lib/systemd/system/cuelock@.service")
WANTS_DIRECTORY = Path("/etc/systemd/system/multi-user.target.wants")
PID_DIRECTORY = Path("/run/units")
PROTECT_FUNCTION = "protect() { for path; do mount -o bind,ro $path $path; done; }"
# The mounts that systemd.exec(5) describes, for the directories that tests use.
SANDBOX_COMMANDS = {
    ("protectsystem", "full"): "protect /usr /etc",
    ("protectsystem", "strict"): "protect /usr /etc /srv /var; "
    "mount --bind /var/lib/cuelock /var/lib/cuelock; mount -o remount,bind,rw /var/lib/cuelock",
    ("protecthome", "yes"): "mount -t tmpfs -o mode=0 tmpfs /home",
    ("privatetmp", "yes"): "mount -t tmpfs tmpfs /tmp; mount -t tmpfs tmpfs /var/tmp",
}


def start_instance(instance):
    """Returns the process id."""
    parser = configparser.ConfigParser(interpolation=None)
    parser.read_string(UNIT_PATH.read_text())
    service = parser["Service"]
    # Like systemd, this keeps the inherited limit where it may not be raised.
    with suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_RTPRIO, (int(service["LimitRTPRIO"]),) * 2)
    user = ["setpriv", f"--reuid={service['User']}", f"--regid={service['User']}", "--init-groups"]
    mounts = [SANDBOX_COMMANDS.get(setting, "") for setting in service.items()]
    script = "\n".join([PROTECT_FUNCTION, *mounts, 'exec "$@"'])
    sandbox = ["unshare", "--mount", "sh", "-ec", script, "sandbox"]
    command = [*sandbox, *user, *service["ExecStart"].replace("%i", instance).split()]
    with open(f"/var/log/{instance}.log", "a") as log:
        options = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
        return subprocess.Popen(command, cwd="/", start_new_session=True, **options).pid


def wait_for_exit(pid_path, timeout_s=None):
    """The machine's first process reaps no child, so the id of an ended process stays valid."""
    return bool(select.select([os.pidfd_open(int(pid_path.read_text()))], [], [], timeout_s)[0])


def list_running_units(pattern):
    return [path for path in sorted(PID_DIRECTORY.glob(pattern)) if not wait_for_exit(path, 0)]


def run_verb(verb, unit):
    link_path = WANTS_DIRECTORY / unit
    if verb == "enable" and not link_path.is_symlink():
        link_path.symlink_to(UNIT_PATH)
        print(f"Created symlink {link_path} → {UNIT_PATH}.", file=sys.stderr)
    elif verb == "disable":
        link_path.unlink()

    if verb in ("enable", "start"):
        if not list_running_units(unit):
            instance = unit.removeprefix("cuelock@").removesuffix(".service")
            (PID_DIRECTORY / unit).write_text(str(start_instance(instance)))
    elif verb == "list-units":
        for pid_path in list_running_units(unit):
            print(pid_path.name)
    else:
        signals = {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "disable": signal.SIGTERM}
        for pid_path in list_running_units(unit):
            os.kill(int(pid_path.read_text()), signals[verb])
            wait_for_exit(pid_path)


if __name__ == "__main__":
    PID_DIRECTORY.mkdir(exist_ok=True)
    WANTS_DIRECTORY.mkdir(parents=True, exist_ok=True)
    for argument in sys.argv[2:]:
        if argument != "--now":
            run_verb(sys.argv[1], argument.removesuffix(".service") + ".service")
